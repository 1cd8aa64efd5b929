package org.treeplan.node.raft;

import java.io.Closeable;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.node.raft.ReplicaProtocol.History;
import org.treeplan.node.raft.ReplicaProtocol.LogCondition;
import org.treeplan.node.raft.ReplicaProtocol.LogPosition;
import org.treeplan.node.raft.ReplicaProtocol.LogSummary;
import org.treeplan.node.storage.DirectoryLock;
import org.treeplan.node.storage.DurableFiles;
import org.treeplan.node.tls.Credentials;

/**
 * A replica's locked data directory.
 *
 * <pre>
 * raft/GROUP_ID/  the log that Ratis runs on; see {@link #assignGroup}
 * staging/        an incomplete copy or snapshot, discarded at boot
 * verified/       a complete copy that is replacing the log, installed at boot
 * superseded/     the logs that were replaced by one without their commits; never read
 * </pre>
 */
final class ReplicaStorage implements Closeable {
  /** The entries that opening a data directory and installing a log can create in it. */
  static final Set<String> ENTRY_NAMES =
      Set.of(DirectoryLock.FILE_NAME, "raft", "staging", "verified");

  private static final Logger LOG = LoggerFactory.getLogger(ReplicaStorage.class);

  /** The characters of a UUID's upper 64 bits. */
  private static final int CLUSTER_PREFIX_LENGTH = 18;

  private final DirectoryLock lock;
  private final UUID clusterId;
  private final LogDirectory staging;
  private final Path verifiedDirectory;
  private volatile LogDirectory log;
  private volatile boolean isLogVerified;

  private ReplicaStorage(Path dataDirectory, UUID groupId) throws IOException {
    lock = DirectoryLock.acquire(dataDirectory);
    clusterId = groupId;
    log = new LogDirectory(dataDirectory.resolve("raft").resolve(groupId.toString()));
    staging = new LogDirectory(dataDirectory.resolve("staging"));
    verifiedDirectory = dataDirectory.resolve("verified");
  }

  /** Derives the id that binds stored data to its format, cluster CA and initial replica count. */
  static UUID deriveGroupId(Credentials credentials, int replicaCount) {
    String authority =
        HexFormat.of().formatHex(credentials.authority().getPublicKey().getEncoded());
    return UUID.nameUUIDFromBytes(
        ("treeplan-log-v1/" + replicaCount + "/" + authority).getBytes(StandardCharsets.UTF_8));
  }

  static ReplicaStorage open(Path dataDirectory, UUID groupId) throws IOException {
    var storage = new ReplicaStorage(dataDirectory, groupId);
    try {
      File[] groups = storage.getGroupParent().toFile().listFiles(File::isDirectory);
      String clusterPrefix = groupId.toString().substring(0, CLUSTER_PREFIX_LENGTH);
      if (groups != null && groups.length > 0) {
        if (groups.length > 1 || !groups[0].getName().startsWith(clusterPrefix)) {
          throw new IOException(
              "Data directory "
                  + dataDirectory
                  + " belongs to a ledger with another cluster CA, initial replica count or format version");
        }
        storage.log = new LogDirectory(groups[0].toPath());
      }

      storage.finishInstallation();
      DurableFiles.deleteRecursively(storage.staging.root());

      return storage;
    } catch (IOException e) {
      storage.close();
      throw e;
    }
  }

  Path getGroupParent() {
    return Objects.requireNonNull(log.root().getParent());
  }

  LogDirectory getLog() {
    return log;
  }

  /**
   * Returns the Raft group of {@code history}, and renames the log to it, as Ratis requires. Every
   * Ratis message names its group, so replicas of different histories exchange no entry or vote.
   */
  UUID assignGroup(History history) throws IOException {
    var group =
        new UUID(
            clusterId.getMostSignificantBits(),
            clusterId.getLeastSignificantBits() ^ history.restoreId());
    Path root = getGroupParent().resolve(group.toString());
    if (!root.equals(log.root())) {
      DurableFiles.moveAtomically(log.root(), root);
      log = new LogDirectory(root);
    }
    return group;
  }

  LogDirectory getStaging() {
    return staging;
  }

  /** Verifies the log, and removes a torn tail from it. */
  LogSummary inspectLog(boolean hasBootstrapMarker) throws IOException {
    OptionalLong term = log.readTerm();
    if (term.isEmpty() && log.listDataFiles().isEmpty()) {
      return LogSummary.createUnusable(
          hasBootstrapMarker ? LogCondition.NEW : LogCondition.MISSING, 0);
    }
    try {
      LogPosition last = log.verifyAndTrim();
      isLogVerified = true;
      return log.readSummary(Math.max(term.orElse(0), last.term()), last);
    } catch (CorruptLogException e) {
      LOG.warn(
          "{}. The log will be replaced by another replica's copy. Check this disk.",
          e.getMessage());
      return LogSummary.createUnusable(LogCondition.CORRUPT, term.orElse(0));
    }
  }

  /** Returns whether {@link #inspectLog} has found every file intact. */
  boolean isLogVerified() {
    return isLogVerified;
  }

  /** Atomically replaces the log with the staging directory, which is verified and synced. */
  void installStaging() throws IOException {
    DurableFiles.moveAtomically(staging.root(), verifiedDirectory);
    finishInstallation();
  }

  /** Moves the log out of use, and returns the new path of the directory {@code raft}. */
  Path archiveLog() throws IOException {
    Path parent = verifiedDirectory.resolveSibling("superseded");
    DurableFiles.createDirectories(parent);
    int number = 1;
    while (Files.exists(parent.resolve("raft-" + number))) {
      number++;
    }
    Path directory = parent.resolve("raft-" + number);
    DurableFiles.moveAtomically(getGroupParent(), directory);
    return directory;
  }

  private void finishInstallation() throws IOException {
    if (Files.exists(verifiedDirectory)) {
      DurableFiles.deleteRecursively(log.root());
      DurableFiles.createDirectories(getGroupParent());
      DurableFiles.moveAtomically(verifiedDirectory, log.root());
      DurableFiles.syncDirectory(Objects.requireNonNull(verifiedDirectory.getParent()));
    }
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }
}
