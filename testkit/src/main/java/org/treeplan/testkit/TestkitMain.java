package org.treeplan.testkit;

import org.treeplan.cli.Main;
import org.treeplan.testkit.benchmark.BenchmarkCommand;
import org.treeplan.testkit.history.CheckCommand;

/** The CLI with the development commands, which are not shipped. */
public final class TestkitMain {
  private TestkitMain() {}

  public static void main(String[] arguments) {
    System.exit(
        Main.createCommandLine(new BenchmarkCommand(), new CheckCommand()).execute(arguments));
  }
}
