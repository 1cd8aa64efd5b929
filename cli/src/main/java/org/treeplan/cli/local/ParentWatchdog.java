package org.treeplan.cli.local;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.locks.LockSupport;
import org.treeplan.node.process.LibraryPreloader;

/**
 * Terminates a child process when its launcher dies, even by SIGKILL: the launcher holds the only
 * write end of the child's standard input. It is enabled by an environment variable, not by an
 * argument, so a process that is restarted from its recorded command line is independent.
 */
public final class ParentWatchdog {
  static final String ENVIRONMENT_VARIABLE = "TREEPLAN_EXIT_ON_STDIN_EOF";

  static final String EARLY_START_PROPERTY = "treeplan.early.start";
  private static final long POLL_INTERVAL_NANOS = 5_000_000;

  private ParentWatchdog() {}

  public static void startIfEnabled() {
    if (System.getenv(ENVIRONMENT_VARIABLE) != null) {
      Thread thread = new Thread(ParentWatchdog::haltOnEndOfInput, "parent-watchdog");
      thread.setDaemon(true);
      thread.start();
    }
  }

  /**
   * A launcher starts its children before it has written {@code configDirectory}. They load their
   * libraries meanwhile.
   */
  public static void waitForConfiguration(Path configDirectory) {
    if (System.getenv(ENVIRONMENT_VARIABLE) != null && Boolean.getBoolean(EARLY_START_PROPERTY)) {
      LibraryPreloader.loadLibraries();
      while (!Files.exists(configDirectory)) {
        LockSupport.parkNanos(POLL_INTERVAL_NANOS);
      }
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
