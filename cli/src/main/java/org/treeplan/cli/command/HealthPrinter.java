package org.treeplan.cli.command;

import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.treeplan.node.ledgerapi.RunView;
import org.treeplan.node.ledgerapi.VersionView;
import org.treeplan.node.ledgerapi.Warning;

/** Prints the warnings and the software versions of {@code status}. */
record HealthPrinter(StatusPrinter printer) {
  void printWarnings(List<Warning> warnings) {
    for (Warning warning : warnings) {
      printer.printRow("WARNING", warning.message());
      printer.printRow("  Next step", warning.nextStep());
    }
  }

  void printRunWarnings(RunView run) {
    printWarnings(run.warnings());
    String statuses =
        run.warnings().stream()
            .map(Warning::agentStatus)
            .filter(Objects::nonNull)
            .distinct()
            .collect(Collectors.joining(","));
    if (!statuses.isEmpty()) {
      printer.printRow(
          "List the homes", "treeplan homes --run " + run.id() + " --status " + statuses);
    }
  }

  void printVersions(List<VersionView> versions) {
    for (VersionView version : versions) {
      printer.printRow(
          "Version",
          "%s%s  replicas %s, gateways %s, hosts %s"
              .formatted(
                  version.version(),
                  version.compatible() ? "" : " (incompatible)",
                  version.replicaCount(),
                  version.gatewayCount(),
                  version.hostCount()));
    }
  }
}
