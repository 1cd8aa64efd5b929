package org.treeplan.node.raft;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.apache.ratis.thirdparty.io.grpc.StatusRuntimeException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.node.raft.ReplicaClient.LogSource;
import org.treeplan.node.raft.ReplicaProtocol.DownloadRequest;
import org.treeplan.node.raft.ReplicaProtocol.FileChunk;
import org.treeplan.node.raft.ReplicaProtocol.FileDigest;
import org.treeplan.node.raft.ReplicaProtocol.LogCondition;
import org.treeplan.node.raft.ReplicaProtocol.LogPosition;
import org.treeplan.node.raft.ReplicaProtocol.ReplicaReport;

/** Copies a log directory between replicas, without stopping the source's state machine. */
final class LogTransfer {
  private static final Logger LOG = LoggerFactory.getLogger(LogTransfer.class);
  private static final int CHUNK_BYTES = 256 << 10;

  private LogTransfer() {}

  /**
   * Passes {@code log} to {@code sink}. Open descriptors keep renamed and purged files readable.
   */
  static void sendFiles(LogDirectory log, DownloadRequest request, Consumer<FileChunk> sink)
      throws IOException {
    Map<String, FileChannel> channels = new LinkedHashMap<>();
    try {
      List<String> names = log.listDataFiles();
      for (String name : names) {
        if (name.startsWith(request.prefix())) {
          channels.put(name, FileChannel.open(log.resolveDataFile(name)));
        }
      }
      if (!names.equals(log.listDataFiles())) {
        throw new IOException("the set of log files changed while it was opened");
      }
      for (var file : channels.entrySet()) {
        String name = file.getKey();
        if (request.localFiles().contains(computeDigest(name, file.getValue()))) {
          sink.accept(new FileChunk(name, Optional.empty()));
          continue;
        }
        Optional<SegmentFile> openSegment =
            SegmentFile.parseName(Path.of(name)).filter(segment -> segment.endIndex().isEmpty());
        InputStream input =
            openSegment.isPresent()
                ? readOpenSegment(openSegment.get(), file.getValue())
                : Channels.newInputStream(file.getValue().position(0));
        byte[] data;
        do {
          data = input.readNBytes(CHUNK_BYTES);
          sink.accept(new FileChunk(name, Optional.of(data)));
        } while (data.length == CHUNK_BYTES);
      }
    } finally {
      for (FileChannel channel : channels.values()) {
        channel.close();
      }
    }
  }

  /**
   * Returns the complete entries of a segment that Ratis may be writing. A read beyond them can
   * return the preallocated zeros followed by newer entries, which looks like corruption.
   */
  private static InputStream readOpenSegment(SegmentFile segment, FileChannel channel)
      throws IOException {
    byte[] content = Channels.newInputStream(channel.position(0)).readAllBytes();
    int byteCount = segment.parsePrefix(ByteBuffer.wrap(content)).byteCount();
    byte[] entries = Channels.newInputStream(channel.position(0)).readNBytes(byteCount);
    if (!Arrays.equals(content, 0, byteCount, entries, 0, entries.length)) {
      throw new IOException(segment.path() + " was truncated while it was read");
    }
    return new ByteArrayInputStream(entries);
  }

  /**
   * Copies a log that reaches {@code target} into the staging directory, reusing identical local
   * files. If the copy from the target's replica fails, it tries the others in {@code reports}.
   * Returns the replica that provided the copy and the copy's last position.
   */
  static LogSource downloadLog(
      ReplicaClient client,
      LogSource target,
      Collection<ReplicaReport> reports,
      ReplicaStorage storage)
      throws IOException {
    int replica = target.replica();
    for (ReplicaReport alternative : reports) {
      if (alternative.health().index() != target.replica() && canProvideLog(alternative, target)) {
        try {
          return downloadFromReplica(client, replica, target, storage);
        } catch (CorruptLogException | StatusRuntimeException e) {
          LOG.info("The copy from replica {} failed; trying another: {}", replica, e.getMessage());
          replica = alternative.health().index();
        }
      }
    }
    return downloadFromReplica(client, replica, target, storage);
  }

  /** A follower may have reached {@code target} since its report. */
  private static boolean canProvideLog(ReplicaReport report, LogSource target) {
    return report.log().condition() == LogCondition.INTACT
        && report.log().history().equals(target.history())
        && (report.health().isServing() || report.log().last().compareTo(target.position()) >= 0);
  }

  private static LogSource downloadFromReplica(
      ReplicaClient client, int replica, LogSource target, ReplicaStorage storage)
      throws IOException {
    LogDirectory local = storage.getLog();

    List<FileDigest> localFiles = new ArrayList<>();
    for (String name : local.listDataFiles()) {
      try (FileChannel channel = FileChannel.open(local.resolveDataFile(name))) {
        localFiles.add(computeDigest(name, channel));
      }
    }
    LogDirectory staging = storage.getStaging();
    LogPosition last =
        receiveFiles(
            client,
            replica,
            new DownloadRequest("", localFiles),
            local,
            storage.isLogVerified(),
            staging);
    if (!staging.getHistoryFile().readHistory().equals(target.history())) {
      throw new CorruptLogException("the copy belongs to another restore");
    }
    if (last.compareTo(target.position()) < 0) {
      throw new CorruptLogException("the copy ends at " + last + ", expected " + target.position());
    }
    return new LogSource(replica, target.history(), last);
  }

  /** Copies the snapshot of {@code replica} into {@code target}, and returns its position. */
  static LogPosition downloadSnapshot(ReplicaClient client, int replica, LogDirectory target)
      throws IOException {
    return receiveFiles(
        client,
        replica,
        new DownloadRequest(target.getSnapshotDirectory().toFile().getName(), List.of()),
        target,
        /* isLocalVerified= */ false,
        target);
  }

  private static LogPosition receiveFiles(
      ReplicaClient client,
      int replica,
      DownloadRequest request,
      LogDirectory local,
      boolean isLocalVerified,
      LogDirectory target)
      throws IOException {
    target.createEmpty();
    Set<Path> linkedFiles = new HashSet<>();
    client.download(
        replica,
        request,
        chunk -> {
          Path file = target.resolveDataFile(chunk.name());
          if (chunk.data().isPresent()) {
            Files.write(
                file, chunk.data().get(), StandardOpenOption.CREATE, StandardOpenOption.APPEND);
          } else if (isLocalVerified && linkFile(local.resolveDataFile(chunk.name()), file)) {
            linkedFiles.add(file);
          } else {
            Files.copy(local.resolveDataFile(chunk.name()), file);
          }
        });
    return target.verifyAndTrim(linkedFiles);
  }

  /**
   * Returns false for the open segment, which will be written, and on a file system without hard
   * links.
   */
  private static boolean linkFile(Path source, Path link) {
    if (SegmentFile.parseName(source).filter(segment -> segment.endIndex().isEmpty()).isPresent()) {
      return false;
    }
    try {
      Files.createLink(link, source);
      return true;
    } catch (IOException | UnsupportedOperationException e) {
      LOG.debug("Cannot link {}; copying it instead", source, e);
      return false;
    }
  }

  private static FileDigest computeDigest(String name, FileChannel channel) throws IOException {
    var checksum = new CRC32C();
    ByteBuffer buffer = ByteBuffer.allocate(CHUNK_BYTES);
    while (channel.read(buffer.clear()) >= 0) {
      checksum.update(buffer.flip());
    }
    return new FileDigest(name, channel.position(), checksum.getValue());
  }
}
