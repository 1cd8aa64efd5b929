package org.treeplan.cli.solve;

import java.lang.management.ManagementFactory;
import java.util.Locale;

/** Prints progress to standard error, with the seconds since the start of this process. */
public final class ProgressLog {
  private ProgressLog() {}

  public static void printStep(String message) {
    System.err.printf(
        Locale.ROOT,
        "[%5.1f s] %s%n",
        ManagementFactory.getRuntimeMXBean().getUptime() / 1e3,
        message);
  }
}
