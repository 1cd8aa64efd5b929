package org.treeplan.testkit.fault;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Runs commands under libfaketime, which offsets only their wall clock. */
public final class ClockOffset {
  /**
   * The loader expands $LIB. The {@code faketime} wrapper would fail whenever a killed process has
   * left a semaphore under the same process id.
   */
  private static final String PRELOAD = "LD_PRELOAD=/usr/$LIB/faketime/libfaketimeMT.so.1";

  private ClockOffset() {}

  public static List<String> createCommandPrefix(long offsetSeconds) throws IOException {
    return createCommandPrefix("FAKETIME=%+d".formatted(offsetSeconds));
  }

  /** The command reads its offset, such as {@code +3600}, from {@code offsetFile} every second. */
  public static List<String> createCommandPrefix(Path offsetFile) throws IOException {
    return createCommandPrefix("FAKETIME_TIMESTAMP_FILE=" + offsetFile);
  }

  private static List<String> createCommandPrefix(String offsetVariable) throws IOException {
    String year =
        SystemCommand.runCommand("env", PRELOAD, "FAKETIME=2000-06-01 00:00:00", "date", "+%Y");
    if (!year.equals("2000")) {
      throw new IOException(PRELOAD + " has no effect; install the package faketime");
    }
    return List.of(
        "env",
        PRELOAD,
        offsetVariable,
        "FAKETIME_CACHE_DURATION=1",
        "FAKETIME_DONT_FAKE_MONOTONIC=1",
        "FAKETIME_FORCE_MONOTONIC_FIX=0");
  }
}
