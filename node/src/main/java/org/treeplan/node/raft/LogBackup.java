package org.treeplan.node.raft;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;
import java.util.zip.ZipOutputStream;
import org.apache.ratis.thirdparty.io.grpc.StatusRuntimeException;
import org.treeplan.node.raft.ReplicaProtocol.LogCondition;
import org.treeplan.node.raft.ReplicaProtocol.LogPosition;
import org.treeplan.node.raft.ReplicaProtocol.ReplicaReport;
import org.treeplan.node.storage.DurableFiles;
import org.treeplan.node.tls.Credentials;
import org.treeplan.protocol.ledger.LedgerFormat;
import org.treeplan.protocol.message.Command;

/**
 * A backup is a ZIP archive of a snapshot and the log segments after it. The archive's comment has
 * the format version, the group id and the last index.
 */
public final class LogBackup {
  private static final Pattern COMMENT = Pattern.compile("treeplan-backup-v1 (\\S+) (-?\\d{1,18})");

  /** Includes class loading and the TLS handshakes in a JVM that has just started. */
  private static final Duration FIRST_REPORT_TIMEOUT = Duration.ofSeconds(10);

  /** {@code isCurrent} means that a quorum confirmed that no committed command is missing. */
  public record Summary(int sourceReplica, long lastIndex, boolean isCurrent) {}

  private LogBackup() {}

  /**
   * Downloads the leader's log into {@code archive}, with any replica's credentials. With {@code
   * allowStale} and no quorum, it takes the highest log of the reachable replicas.
   */
  public static Summary createBackup(
      List<String> addresses, Path credentialsDirectory, Path archive, boolean allowStale)
      throws IOException {
    Credentials credentials = Credentials.read(credentialsDirectory);
    UUID groupId = ReplicaStorage.deriveGroupId(credentials, addresses.size());
    Path parent = Objects.requireNonNull(archive.toAbsolutePath().getParent());
    DurableFiles.createDirectories(parent);
    Path workDirectory = Files.createTempDirectory(parent, ".backup");
    try (var client = new ReplicaClient(addresses, credentials);
        var storage = ReplicaStorage.open(workDirectory, groupId)) {
      Collection<ReplicaReport> reports = client.pollReports(FIRST_REPORT_TIMEOUT).join().values();
      Optional<ReplicaClient.LogSource> confirmed = client.commitBarrier(reports, 0);
      if (confirmed.isEmpty() && !allowStale) {
        throw new IOException(
            "No ledger quorum confirmed the backup: "
                + reports.size()
                + " of "
                + addresses.size()
                + " replicas answered. Start the others, or pass --allow-stale to accept a backup that may lack committed data");
      }
      ReplicaClient.LogSource source =
          confirmed
              .or(
                  () ->
                      reports.stream()
                          .filter(report -> report.log().condition() == LogCondition.INTACT)
                          .map(
                              report ->
                                  new ReplicaClient.LogSource(
                                      report.health().index(), report.log().last()))
                          .max(Comparator.comparing(ReplicaClient.LogSource::position)))
              .orElseThrow(() -> new IOException("No reachable replica has an intact log"));
      LogPosition last = LogTransfer.downloadLog(client, source, storage);
      // A restore appends one entry. Two barriers keep the live log ahead of it, so that a replica
      // that is restored alone copies the live log instead of diverging from it.
      for (int i = 0; i < 2 && confirmed.isPresent(); i++) {
        if (client.commitBarrier(reports, 0).isEmpty()) {
          throw new IOException("The leader or the quorum was lost during the backup; repeat it");
        }
      }
      writeArchive(
          storage.getStaging(), archive, "treeplan-backup-v1 " + groupId + " " + last.index());
      return new Summary(source.replica(), last.index(), confirmed.isPresent());
    } catch (StatusRuntimeException e) {
      throw new IOException(
          "The download of the log failed; repeat the backup: " + e.getMessage(), e);
    } finally {
      DurableFiles.deleteRecursively(workDirectory);
    }
  }

  /**
   * Installs {@code archive}, followed by {@link Command.MarkRestored}, in a data directory without
   * a log. Returns the archive's last index.
   */
  public static long restoreBackup(RaftConfig config, Path archive) throws IOException {
    UUID groupId =
        ReplicaStorage.deriveGroupId(
            Credentials.read(config.credentialsDirectory()), config.addresses().size());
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
            archive + " is the backup of a ledger with another cluster CA or replica count");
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
      staging.appendCommand(last, LedgerFormat.encodeCommand(new Command.MarkRestored()));
      staging.writeTerm(last.term(), LocalReplica.getPeerId(config.replicaIndex()));
      storage.installStaging();
      return last.index();
    } catch (ZipException | CorruptLogException e) {
      throw new IllegalArgumentException(
          archive + " is not an intact Treeplan backup: " + e.getMessage(), e);
    }
  }

  private static void writeArchive(LogDirectory log, Path archive, String comment)
      throws IOException {
    DurableFiles.writeAtomically(
        archive,
        output -> {
          var zip = new ZipOutputStream(output);
          zip.setComment(comment);
          for (String name : log.listDataFiles()) {
            zip.putNextEntry(new ZipEntry(name));
            Files.copy(log.resolveDataFile(name), zip);
          }
          zip.finish();
        });
  }
}
