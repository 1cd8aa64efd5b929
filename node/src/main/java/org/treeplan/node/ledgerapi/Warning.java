package org.treeplan.node.ledgerapi;

import org.jspecify.annotations.Nullable;

/**
 * A condition that needs an operator, as JSON. The dashboard and {@code status} show it verbatim.
 *
 * @param code identifies the kind of condition
 * @param agentStatus the status of the homes that it concerns, if any
 */
public record Warning(String code, String message, String nextStep, @Nullable String agentStatus) {
  /** Returns the quoted command that repeats the ISO {@code date}. */
  public static String formatRepeatCommand(String date) {
    return "'treeplan run --date %s --cutoff PT5M --finalize converged'".formatted(date);
  }
}
