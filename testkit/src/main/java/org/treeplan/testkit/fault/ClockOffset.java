package org.treeplan.testkit.fault;

import java.io.IOException;
import java.util.List;

/** Runs commands under libfaketime, which offsets only their wall clock. */
public final class ClockOffset {
  private ClockOffset() {}

  public static List<String> createCommandPrefix(long offsetSeconds) throws IOException {
    return List.of(
        "env",
        "LD_PRELOAD=" + findFaketimeLibrary(),
        "FAKETIME=%+d".formatted(offsetSeconds),
        "FAKETIME_DONT_FAKE_MONOTONIC=1",
        "FAKETIME_FORCE_MONOTONIC_FIX=0");
  }

  private static String findFaketimeLibrary() throws IOException {
    return SystemCommand.runCommand("faketime", "-m", "-f", "+0", "printenv", "LD_PRELOAD");
  }
}
