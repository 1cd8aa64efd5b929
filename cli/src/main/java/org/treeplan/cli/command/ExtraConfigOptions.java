package org.treeplan.cli.command;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.treeplan.cli.local.ParentWatchdog;
import org.treeplan.node.process.ProcessSettings;
import picocli.CommandLine.Option;

/** Lets one process run several hosts, gateways or replicas. */
final class ExtraConfigOptions {
  @Option(
      names = "--extra-config",
      paramLabel = "DIR",
      description =
          "Another configuration directory to run in this process, with its configured ports and default data directory; repeatable.")
  private List<Path> configDirectories = new ArrayList<>();

  List<ProcessSettings> listSettings(ProcessOptions first) {
    ParentWatchdog.waitForConfiguration(first.getConfigDirectory());
    return Stream.concat(
            Stream.of(first.toSettings()), configDirectories.stream().map(first::toSettings))
        .toList();
  }
}
