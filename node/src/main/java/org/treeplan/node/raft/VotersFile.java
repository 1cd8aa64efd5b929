package org.treeplan.node.raft;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.node.raft.ReplicaProtocol.LogCondition;
import org.treeplan.node.raft.ReplicaProtocol.LogSummary;
import org.treeplan.node.storage.DurableFiles;
import org.treeplan.protocol.schema.Codec;

/**
 * Keeps the last change of the voters in a writable configuration directory. The {@link
 * SoleVoterRule} then detects an old copy of the data directory before any other replica calls.
 * Called from one thread.
 */
final class VotersFile {
  static final String FILE_NAME = "voters";

  private static final Logger LOG = LoggerFactory.getLogger(VotersFile.class);
  private static final Codec<LogSummary> CODEC = Codec.of(LogSummary.class);

  private final Path directory;
  private List<?> writtenState = List.of();

  VotersFile(Path configDirectory) {
    directory = configDirectory;
  }

  /** Returns the stored summary, unless it is from before a format or restore of {@code log}. */
  Optional<LogSummary> readSummary(LogSummary log) {
    Path file = directory.resolve(FILE_NAME);
    try {
      return Files.exists(file)
          ? Optional.of(CODEC.decode(Files.readAllBytes(file)))
              .filter(stored -> stored.history().equals(log.history()))
          : Optional.empty();
    } catch (IOException | RuntimeException e) {
      LOG.warn("Ignoring {}, which this replica will replace: {}", file, e.toString());
      return Optional.empty();
    }
  }

  void writeIfChanged(LogSummary log) {
    List<?> state =
        List.of(
            log.history(),
            log.lastChange()
                .map(change -> List.of(change.voters().current(), change.voters().previous())));
    if (log.condition() == LogCondition.INTACT
        && !state.equals(writtenState)
        && Files.isWritable(directory)) {
      writtenState = state;
      try {
        DurableFiles.writeAtomically(directory.resolve(FILE_NAME), CODEC.encode(log));
      } catch (IOException e) {
        LOG.warn("Cannot store the voters in {}: {}", directory, e.toString());
      }
    }
  }
}
