package org.treeplan.node.raft;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import org.treeplan.node.raft.ReplicaProtocol.DownloadRequest;
import org.treeplan.node.raft.ReplicaProtocol.FileChunk;
import org.treeplan.node.raft.ReplicaProtocol.FileDigest;
import org.treeplan.node.raft.ReplicaProtocol.LogPosition;

/** Copies a log directory between replicas, without stopping the source's state machine. */
final class LogTransfer {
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
        InputStream input = Channels.newInputStream(file.getValue().position(0));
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
   * Copies the log of {@code source} into the staging directory, reusing identical local files, and
   * returns its last position. Throws unless the copy is intact and reaches {@code
   * source.position()}.
   */
  static LogPosition downloadLog(
      ReplicaClient client, ReplicaClient.LogSource source, ReplicaStorage storage)
      throws IOException {
    LogDirectory local = storage.getLog();

    List<FileDigest> localFiles = new ArrayList<>();
    for (String name : local.listDataFiles()) {
      try (FileChannel channel = FileChannel.open(local.resolveDataFile(name))) {
        localFiles.add(computeDigest(name, channel));
      }
    }
    LogPosition last =
        receiveFiles(
            client,
            source.replica(),
            new DownloadRequest("", localFiles),
            local,
            storage.getStaging());
    if (last.compareTo(source.position()) < 0) {
      throw new CorruptLogException("the copy ends at " + last + ", expected " + source.position());
    }
    return last;
  }

  /** Copies the snapshot of {@code replica} into {@code target}, and returns its position. */
  static LogPosition downloadSnapshot(ReplicaClient client, int replica, LogDirectory target)
      throws IOException {
    return receiveFiles(
        client,
        replica,
        new DownloadRequest(target.getSnapshotDirectory().toFile().getName(), List.of()),
        target,
        target);
  }

  private static LogPosition receiveFiles(
      ReplicaClient client,
      int replica,
      DownloadRequest request,
      LogDirectory local,
      LogDirectory target)
      throws IOException {
    target.createEmpty();
    client.download(
        replica,
        request,
        chunk -> {
          Path file = target.resolveDataFile(chunk.name());
          if (chunk.data().isPresent()) {
            Files.write(
                file, chunk.data().get(), StandardOpenOption.CREATE, StandardOpenOption.APPEND);
          } else {
            Files.copy(local.resolveDataFile(chunk.name()), file);
          }
        });
    return target.verifyAndTrim();
  }

  private static FileDigest computeDigest(String name, FileChannel channel) throws IOException {
    var input = new CheckedInputStream(Channels.newInputStream(channel), new CRC32C());
    long length = input.transferTo(OutputStream.nullOutputStream());
    return new FileDigest(name, length, input.getChecksum().getValue());
  }
}
