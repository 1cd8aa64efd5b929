package org.treeplan.cli.command;

import org.treeplan.node.ledgerapi.RunView;
import picocli.CommandLine.ExitCode;

/** The exit status of a command that waits for a final run. */
final class RunExitCode {
  private static final int LIMIT_NOT_MET = 3;

  private RunExitCode() {}

  static int computeExitCode(RunView run) {
    return run.meetsLimits() ? ExitCode.OK : LIMIT_NOT_MET;
  }
}
