package org.treeplan.cli.command;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.treeplan.cli.client.DirectoryOptions;
import org.treeplan.node.config.LedgerConfig;
import org.treeplan.node.raft.BootstrapMarker;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

@Command(
    name = "bootstrap",
    description =
        "Let a replica with a read-only configuration format a new ledger at its next start.")
public final class BootstrapCommand implements Callable<Integer> {
  @Spec private CommandSpec spec = CommandSpec.create();
  @Mixin private DirectoryOptions directories = new DirectoryOptions();

  @Override
  public Integer call() throws IOException {
    int number = LedgerConfig.read(directories.getConfigDirectory()).replicaIndex();
    Path dataDirectory = directories.requireKnownDataDirectory();
    BootstrapMarker.createForReadOnlyConfig(directories.getConfigDirectory(), dataDirectory);
    spec.commandLine()
        .getOut()
        .printf(
            "Replica %d formats %s at its next start, unless a replica has a log. Never run this from a service's start script.%n",
            number, dataDirectory);
    return 0;
  }
}
