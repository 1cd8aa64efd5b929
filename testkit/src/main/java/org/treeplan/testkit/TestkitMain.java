package org.treeplan.testkit;

import org.treeplan.cli.Main;
import org.treeplan.testkit.benchmark.BenchmarkCommand;

/** The CLI with the development commands, which are not shipped. */
public final class TestkitMain {
  private TestkitMain() {}

  public static void main(String[] arguments) {
    System.exit(Main.createCommandLine(new BenchmarkCommand()).execute(arguments));
  }
}
