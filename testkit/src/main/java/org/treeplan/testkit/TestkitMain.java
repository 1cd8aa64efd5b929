package org.treeplan.testkit;

import org.treeplan.cli.Main;
import org.treeplan.testkit.benchmark.BenchmarkCommand;
import org.treeplan.testkit.benchmark.FleetBenchmarkCommand;
import org.treeplan.testkit.deployment.ManifestCommand;
import org.treeplan.testkit.deployment.RosterCommand;
import org.treeplan.testkit.fault.FaultsCommand;
import org.treeplan.testkit.fault.FleetFaultsCommand;
import org.treeplan.testkit.field.FieldCommand;
import org.treeplan.testkit.field.FleetFieldCommand;
import org.treeplan.testkit.history.CheckCommand;
import org.treeplan.testkit.ledger.LedgerLoadCommand;
import org.treeplan.testkit.ledger.LedgerMonthCommand;
import org.treeplan.testkit.privacy.PrivacyCommand;
import org.treeplan.testkit.search.BurdenCommand;
import org.treeplan.testkit.search.SearchCommand;
import org.treeplan.testkit.simulation.command.LimitsCommand;
import org.treeplan.testkit.simulation.command.SimulateCommand;
import picocli.CommandLine.Command;

/** The CLI with the development commands, which are not shipped. */
public final class TestkitMain {
  @Command(
      name = "fleet",
      description = "Run thousands of enrolled homes in few processes.",
      subcommands = {
        FleetBenchmarkCommand.class,
        FleetFieldCommand.class,
        FleetFaultsCommand.class
      })
  static final class FleetCommand {}

  private TestkitMain() {}

  public static void main(String[] arguments) {
    System.exit(
        Main.createCommandLine(
                new BenchmarkCommand(),
                new FleetCommand(),
                new SimulateCommand(),
                new LimitsCommand(),
                new FieldCommand(),
                new SearchCommand(),
                new BurdenCommand(),
                new PrivacyCommand(),
                new CheckCommand(),
                new RosterCommand(),
                new ManifestCommand(),
                new FaultsCommand(),
                new LedgerLoadCommand(),
                new LedgerMonthCommand())
            .execute(arguments));
  }
}
