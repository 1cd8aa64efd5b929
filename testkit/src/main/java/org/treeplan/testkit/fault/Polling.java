package org.treeplan.testkit.fault;

import java.io.IOException;
import java.time.Duration;

/** Waits for a state of the cluster. */
public final class Polling {
  private static final Duration TIMEOUT = Duration.ofSeconds(150);
  private static final int INTERVAL_MILLIS = 20;

  /** An {@link IOException} counts as false, because servers may be down. */
  public interface Condition {
    boolean isSatisfied() throws IOException, InterruptedException;
  }

  private Polling() {}

  public static void waitUntil(String description, Condition condition)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    IOException lastError = null;
    while (System.nanoTime() - deadlineNanos < 0) {
      try {
        if (condition.isSatisfied()) {
          return;
        }
      } catch (IOException error) {
        lastError = error;
      }
      Thread.sleep(INTERVAL_MILLIS);
    }
    throw new IllegalStateException(
        "timeout after " + TIMEOUT.toSeconds() + " s waiting until " + description, lastError);
  }
}
