package org.treeplan.node.raft;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;
import java.util.zip.ZipOutputStream;
import org.apache.ratis.thirdparty.io.grpc.StatusRuntimeException;
import org.treeplan.node.raft.ReplicaClient.LogSource;
import org.treeplan.node.raft.ReplicaProtocol.History;
import org.treeplan.node.raft.ReplicaProtocol.LogCondition;
import org.treeplan.node.raft.ReplicaProtocol.LogPosition;
import org.treeplan.node.raft.ReplicaProtocol.ReplicaReport;
import org.treeplan.node.storage.DurableFiles;
import org.treeplan.node.storage.FileOwners;
import org.treeplan.node.tls.Credentials;

/**
 * A backup is a ZIP archive of a snapshot and the log segments after it. The archive's comment has
 * the format version, the group id and the last index.
 */
public final class LogBackup {
  private static final Pattern COMMENT = Pattern.compile("treeplan-backup-v1 (\\S+) (-?\\d{1,18})");

  /** Includes class loading and the TLS handshakes in a JVM that has just started. */
  private static final Duration FIRST_REPORT_TIMEOUT = Duration.ofSeconds(10);

  /** How long after its first failure a backup waits for an election or for an intact copy. */
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(30);

  private static final Duration RETRY_INTERVAL = Duration.ofMillis(250);

  /** {@code isCurrent} means that a quorum confirmed that no committed command is missing. */
  public record Summary(int sourceReplica, long lastIndex, boolean isCurrent) {}

  private LogBackup() {}

  /**
   * Downloads the leader's log into {@code archive}, with any replica's credentials. With {@code
   * allowStale} and no quorum, it takes the highest log of the reachable replicas.
   */
  public static Summary createBackup(RaftConfig config, Path archive, boolean allowStale)
      throws IOException {
    Credentials credentials = Credentials.read(config.credentialsDirectory());
    UUID groupId = ReplicaStorage.deriveGroupId(credentials, config.initialReplicaCount());
    Path parent = Objects.requireNonNull(archive.toAbsolutePath().getParent());
    DurableFiles.createDirectories(parent);
    Path workDirectory = Files.createTempDirectory(parent, ".backup");
    try (var client = new ReplicaClient(config.replicas(), Optional.empty(), credentials);
        var storage = ReplicaStorage.open(workDirectory, groupId)) {
      Summary summary =
          downloadWithRetries(
              client, Voters.createInitial(config.initialReplicaCount()), storage, allowStale);
      writeArchive(
          storage.getStaging(),
          archive,
          "treeplan-backup-v1 " + groupId + " " + summary.lastIndex());
      return summary;
    } finally {
      DurableFiles.deleteRecursively(workDirectory);
    }
  }

  private static Summary downloadWithRetries(
      ReplicaClient client, Voters initialVoters, ReplicaStorage storage, boolean allowStale)
      throws IOException {
    OptionalLong deadlineNanos = OptionalLong.empty();
    while (true) {
      Collection<ReplicaReport> reports = client.discoverReports(FIRST_REPORT_TIMEOUT).values();
      Optional<LogSource> confirmed = client.commitBarrier(reports);
      Voters voters = ReplicaReport.findLatestVoters(reports).orElse(initialVoters);
      Set<Integer> running =
          reports.stream()
              .map(ReplicaReport::health)
              .filter(ReplicaHealth::isRunningRaft)
              .map(ReplicaHealth::index)
              .collect(Collectors.toSet());
      boolean hasQuorum = confirmed.isPresent() || voters.isQuorum(running);
      String failure =
          "No ledger quorum confirmed the backup: "
              + reports.stream()
                  .filter(report -> voters.listNumbers().contains(report.health().index()))
                  .count()
              + " of "
              + voters.listNumbers().size()
              + " replicas answered, and "
              + running.size()
              + " have recovered. Start or reconnect the others, or pass --allow-stale to accept a backup that may lack committed data";
      boolean isLastAttempt =
          deadlineNanos.isPresent() && System.nanoTime() - deadlineNanos.getAsLong() >= 0;
      if (confirmed.isPresent() || (allowStale && (!hasQuorum || isLastAttempt))) {
        LogSource target = confirmed.isPresent() ? confirmed.get() : selectStaleSource(reports);
        try {
          LogSource copy = LogTransfer.downloadLog(client, target, reports, storage);
          return new Summary(copy.replica(), copy.position().index(), confirmed.isPresent());
        } catch (CorruptLogException | StatusRuntimeException e) {
          failure = "No replica provided an intact copy of the log: " + e.getMessage();
        }
      } else if (!hasQuorum) {
        throw new IOException(
            client
                .describeIncompatibleReplicas()
                .map(reason -> "Cannot take the backup: " + reason + "; take it with their release")
                .orElse(failure));
      }
      if (isLastAttempt) {
        throw new IOException(failure);
      }
      if (deadlineNanos.isEmpty()) {
        deadlineNanos = OptionalLong.of(System.nanoTime() + RETRY_TIMEOUT.toNanos());
      }
      LockSupport.parkNanos(RETRY_INTERVAL.toNanos());
    }
  }

  /** A restored log that has not started only repeats its backup, so any other is preferred. */
  private static LogSource selectStaleSource(Collection<ReplicaReport> reports) throws IOException {
    List<ReplicaReport> intact =
        reports.stream().filter(report -> report.log().condition() == LogCondition.INTACT).toList();
    if (intact.isEmpty()) {
      throw new IOException("No reachable replica has an intact log");
    }
    List<ReplicaReport> started =
        intact.stream().filter(report -> !report.log().history().isPending()).toList();
    if (started.stream().map(report -> report.log().history()).distinct().count() > 1) {
      throw new IOException(
          "The replicas' logs belong to different restores "
              + ColdRecoveryRule.describeHistories(started)
              + "; stop the replicas whose data directories are outdated");
    }
    return ColdRecoveryRule.selectHighestLog(started.isEmpty() ? intact : started);
  }

  /**
   * Installs {@code archive} with a pending {@link History} in a data directory without a log.
   * Returns the archive's last index.
   *
   * @param replicas the numbers of the restored ledger's replicas; if empty, those of the backup
   */
  public static long restoreBackup(RaftConfig config, Path archive, Set<Integer> replicas)
      throws IOException {
    if (!replicas.isEmpty()
        && (!replicas.contains(config.replicaIndex()) || Collections.min(replicas) < 0)) {
      throw new IllegalArgumentException(
          "--replicas is "
              + replicas
              + ", expected replica numbers that include this replica's "
              + config.replicaIndex());
    }
    UUID groupId =
        ReplicaStorage.deriveGroupId(
            Credentials.read(config.credentialsDirectory()), config.initialReplicaCount());
    FileOwners.createTraversableParents(config.dataDirectory());
    try (var zip = new ZipFile(archive.toFile());
        var storage = ReplicaStorage.open(config.dataDirectory(), groupId)) {
      if (!storage.getLog().listDataFiles().isEmpty()) {
        throw new IllegalArgumentException(
            "Data directory "
                + config.dataDirectory()
                + " contains a log; rename the directory before restoring");
      }
      Matcher comment = COMMENT.matcher(String.valueOf(zip.getComment()));
      if (!comment.matches()) {
        throw new ZipException("unsupported format");
      }
      if (!comment.group(1).equals(groupId.toString())) {
        throw new IllegalArgumentException(
            archive
                + " is the backup of a ledger with another cluster CA or initial replica count");
      }
      LogDirectory staging = storage.getStaging();
      staging.createEmpty();
      for (ZipEntry entry : zip.stream().toList()) {
        Files.copy(zip.getInputStream(entry), staging.resolveDataFile(entry.getName()));
      }
      LogPosition last = staging.verifyAndTrim();
      if (last.index() != Long.parseLong(comment.group(2))) {
        throw new CorruptLogException(
            "the last index is " + last.index() + ", expected " + comment.group(2));
      }
      History source = staging.getHistoryFile().readHistory();
      staging
          .getHistoryFile()
          .writeHistory(
              new History(
                  0,
                  List.of(new SecureRandom().nextLong()),
                  replicas.stream().sorted().toList(),
                  replicas.isEmpty() ? source.getPrecedence() : source.computeNextPrecedence(),
                  /* isUnconfirmed= */ false));

      staging.writeTerm(last.term(), LocalReplica.getPeerId(config.replicaIndex()));
      // A replica that is started with another data directory must not format a new ledger.
      BootstrapMarker.delete(config);
      storage.installStaging();
      return last.index();
    } catch (ZipException | CorruptLogException e) {
      throw new IllegalArgumentException(
          archive + " is not an intact Treeplan backup: " + e.getMessage(), e);
    } finally {
      FileOwners.transferFromRoot(
          config.dataDirectory(), ReplicaStorage.ENTRY_NAMES, config.credentialsDirectory());
    }
  }

  private static void writeArchive(LogDirectory log, Path archive, String comment)
      throws IOException {
    DurableFiles.writeAtomically(
        archive,
        output -> {
          var zip = new ZipOutputStream(output);
          zip.setComment(comment);
          // Most of a large log is ciphertext.
          zip.setLevel(Deflater.BEST_SPEED);
          for (String name : log.listDataFiles()) {
            zip.putNextEntry(new ZipEntry(name));
            Files.copy(log.resolveDataFile(name), zip);
          }
          zip.finish();
        });
  }
}
