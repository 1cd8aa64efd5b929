package org.treeplan.protocol.run;

import org.treeplan.core.optimize.SearchSettings;

/**
 * What the operator asks for. Instants are epoch milliseconds on the ledger's clock.
 *
 * @param nonce identifies the request, so that a retry opens no second run
 * @param date the delivery day in ISO 8601
 * @param profileShape the standard profile's shape, one value per slot
 */
public record RunRequest(
    long nonce,
    String date,
    String timeZone,
    long dayStartMillis,
    int slotSeconds,
    int[] profileShape,
    long startAtMillis,
    long cutoffMillis,
    boolean finalizeWhenConverged,
    TreeSettings tree,
    SearchSettings search) {
  public RunRequest {
    tree.requireSupport(search);
  }

  public RunRequest withAgentCount(int agentCount) {
    return new RunRequest(
        nonce,
        date,
        timeZone,
        dayStartMillis,
        slotSeconds,
        profileShape,
        startAtMillis,
        cutoffMillis,
        finalizeWhenConverged,
        tree,
        search.withAgentCount(agentCount));
  }

  public int getSlotCount() {
    return profileShape.length;
  }

  public RunRequest withProfileShape(int[] shape) {
    return new RunRequest(
        nonce,
        date,
        timeZone,
        dayStartMillis,
        slotSeconds,
        shape,
        startAtMillis,
        cutoffMillis,
        finalizeWhenConverged,
        tree,
        search);
  }
}
