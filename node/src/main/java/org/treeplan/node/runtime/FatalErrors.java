package org.treeplan.node.runtime;

import org.slf4j.LoggerFactory;

/** Ends a server process after an error that leaves its state undefined. */
public final class FatalErrors {
  /** Equals the exit status of {@code -XX:+ExitOnOutOfMemoryError}. */
  static final int EXIT_STATUS = 3;

  private static volatile boolean isEnabled;

  private FatalErrors() {}

  /** Enables {@link #haltIfFatal} for this JVM, and applies it to all uncaught exceptions. */
  public static void installHandler() {
    isEnabled = true;
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, error) -> {
          haltIfFatal(error);
          LoggerFactory.getLogger(FatalErrors.class)
              .error("Thread {} failed", thread.getName(), error);
        });
  }

  /** Halts without shutdown hooks, which could wait for the thread that has failed. */
  public static void haltIfFatal(Throwable error) {
    if (isEnabled && isFatal(error)) {
      try {
        LoggerFactory.getLogger(FatalErrors.class).error("Exiting after a fatal error", error);
      } finally {
        Runtime.getRuntime().halt(EXIT_STATUS);
      }
    }
  }

  /** A stack overflow is not fatal, because deeply nested input can cause one. */
  private static boolean isFatal(Throwable error) {
    for (Throwable cause = error; cause != null; cause = cause.getCause()) {
      if (cause instanceof LinkageError
          || (cause instanceof VirtualMachineError && !(cause instanceof StackOverflowError))) {
        return true;
      }
    }
    return false;
  }
}
