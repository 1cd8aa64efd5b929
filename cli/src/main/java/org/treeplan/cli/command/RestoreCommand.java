package org.treeplan.cli.command;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import org.treeplan.cli.client.DirectoryOptions;
import org.treeplan.node.raft.LogBackup;
import org.treeplan.node.raft.RaftConfig;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "restore",
    description = "Install a backup in a stopped replica's empty data directory.")
public final class RestoreCommand implements Callable<Integer> {
  @Mixin private DirectoryOptions directories = new DirectoryOptions();

  @Option(
      names = "--input",
      required = true,
      paramLabel = "FILE",
      description = "File written by 'backup'.")
  private Path archive = Path.of("");

  @Option(
      names = "--replicas",
      split = ",",
      paramLabel = "NUMBER",
      description = "The replicas of the restored ledger (default: those in the backup).")
  private Set<Integer> replicas = new TreeSet<>();

  @Override
  public Integer call() throws IOException {
    RaftConfig config =
        RaftConfig.read(directories.getConfigDirectory(), directories.requireKnownDataDirectory());
    long lastIndex = LogBackup.restoreBackup(config, archive, replicas);
    System.out.printf(
        Locale.ROOT,
        "Restored log index %d into %s. Restore the same file at every replica before starting any.%n",
        lastIndex,
        config.dataDirectory());
    return 0;
  }
}
