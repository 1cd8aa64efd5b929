package org.treeplan.node.transport;

import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;

/** Logs at most one warning per 10 s, because peers can cause them at any rate. Thread-safe. */
final class ThrottledLog {
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final Logger logger;
  private long nextWarningNanos = System.nanoTime();

  ThrottledLog(Logger logger) {
    this.logger = logger;
  }

  /** Logs at the debug level if the previous warning is more recent than the interval. */
  synchronized void logWarning(String format, Object... arguments) {
    long now = System.nanoTime();
    if (now - nextWarningNanos >= 0) {
      nextWarningNanos = now + INTERVAL_NANOS;
      logger.warn(format, arguments);
    } else {
      logger.debug(format, arguments);
    }
  }
}
