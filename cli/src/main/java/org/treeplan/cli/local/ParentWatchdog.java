package org.treeplan.cli.local;

import java.io.IOException;
import java.io.OutputStream;

/**
 * Terminates a child process when its launcher dies, even by SIGKILL: the launcher holds the only
 * write end of the child's standard input. It is enabled by an environment variable, not by an
 * argument, so a process that is restarted from its recorded command line is independent.
 */
public final class ParentWatchdog {
  static final String ENVIRONMENT_VARIABLE = "TREEPLAN_EXIT_ON_STDIN_EOF";

  private ParentWatchdog() {}

  public static void startIfEnabled() {
    if (System.getenv(ENVIRONMENT_VARIABLE) != null) {
      Thread thread = new Thread(ParentWatchdog::haltOnEndOfInput, "parent-watchdog");
      thread.setDaemon(true);
      thread.start();
    }
  }

  private static void haltOnEndOfInput() {
    try {
      System.in.transferTo(OutputStream.nullOutputStream());
    } catch (IOException error) {
      System.err.println("treeplan: lost the pipe to the launcher: " + error.getMessage());
    }
    // Hosts and replicas are crash-safe, and a halt cannot block as a shutdown hook can.
    Runtime.getRuntime().halt(0);
  }
}
