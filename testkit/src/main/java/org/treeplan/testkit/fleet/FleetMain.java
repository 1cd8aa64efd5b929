package org.treeplan.testkit.fleet;

import org.treeplan.cli.Main;
import org.treeplan.cli.local.ParentWatchdog;

/** The entry point of the fleet processes that a {@link FleetCluster} starts. */
public final class FleetMain {
  private FleetMain() {}

  public static void main(String[] arguments) {
    ParentWatchdog.startIfEnabled();
    System.exit(Main.createCommandLine(new FleetServeCommand()).execute(arguments));
  }
}
