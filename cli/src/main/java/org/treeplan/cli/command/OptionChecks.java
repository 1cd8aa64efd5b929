package org.treeplan.cli.command;

/** Range checks of command-line options. */
final class OptionChecks {
  static final int MAX_AGENT_COUNT = 2_000_000;

  private OptionChecks() {}

  static int requireRange(String option, int value, int min, int max) {
    if (value < min || value > max) {
      throw new IllegalArgumentException(
          option + " is " + value + ", expected " + min + " to " + max);
    }
    return value;
  }
}
