package org.treeplan.cli.command;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.treeplan.node.raft.LogBackup;
import org.treeplan.node.raft.RaftConfig;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "backup", description = "Download a backup of the running ledger.")
public final class BackupCommand implements Callable<Integer> {
  @Option(
      names = "--config",
      required = true,
      paramLabel = "DIR",
      description = "Configuration directory of any ledger replica.")
  private Path configDirectory = Path.of("");

  @Option(
      names = "--output",
      required = true,
      paramLabel = "FILE",
      description = "ZIP file to create.")
  private Path archive = Path.of("");

  @Option(
      names = "--allow-stale",
      description =
          "Without a quorum, back up the highest reachable log. It may lack committed data.")
  private boolean allowsStale;

  @Override
  public Integer call() throws IOException {
    if (Files.exists(archive)) {
      throw new FileAlreadyExistsException(archive.toString());
    }
    LogBackup.Summary summary =
        LogBackup.createBackup(
            RaftConfig.read(configDirectory, configDirectory), archive, allowsStale);
    System.out.printf(
        Locale.ROOT,
        "Wrote %s: log index %d from replica %d, %s.%n",
        archive,
        summary.lastIndex(),
        summary.sourceReplica(),
        summary.isCurrent()
            ? "confirmed by a quorum"
            : "not confirmed by a quorum and possibly stale");
    return 0;
  }
}
