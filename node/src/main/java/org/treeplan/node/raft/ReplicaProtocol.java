package org.treeplan.node.raft;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.io.grpc.MethodDescriptor;
import org.treeplan.protocol.schema.Codec;

/** The gRPC methods that replicas serve beside Ratis's own, on the same port. */
public final class ReplicaProtocol {
  static final String SERVICE_NAME = "treeplan.replica.v2";
  static final int MAX_COMMAND_BYTES = 64 << 20;
  static final int MAX_MESSAGE_BYTES = MAX_COMMAND_BYTES + (1 << 20);

  static final MethodDescriptor<ReportRequest, ReplicaReport> GET_REPORT =
      defineMethod(
          "GetReport", MethodDescriptor.MethodType.UNARY, ReportRequest.class, ReplicaReport.class);
  static final MethodDescriptor<ShutdownNotice, ShutdownReply> NOTIFY_SHUTDOWN =
      defineMethod(
          "NotifyShutdown",
          MethodDescriptor.MethodType.UNARY,
          ShutdownNotice.class,
          ShutdownReply.class);
  static final MethodDescriptor<Submission, Receipt> SUBMIT =
      defineMethod("Submit", MethodDescriptor.MethodType.UNARY, Submission.class, Receipt.class);
  static final MethodDescriptor<DownloadRequest, FileChunk> DOWNLOAD =
      defineMethod(
          "Download",
          MethodDescriptor.MethodType.SERVER_STREAMING,
          DownloadRequest.class,
          FileChunk.class);

  /** The term and index of a log entry, ordered as Raft orders logs by their last entries. */
  public record LogPosition(long term, long index) implements Comparable<LogPosition> {
    static final LogPosition EMPTY = new LogPosition(0, -1);

    static LogPosition of(TermIndex position) {
      return new LogPosition(position.getTerm(), position.getIndex());
    }

    @Override
    public int compareTo(LogPosition other) {
      return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
    }
  }

  /** {@code NEW} is a missing log at a replica that holds its {@link BootstrapMarker}. */
  public enum LogCondition {
    NEW,
    MISSING,
    CORRUPT,
    INTACT
  }

  /**
   * Identifies the logs that continue one another. A restore reuses log positions, so it starts a
   * new history in two steps. {@code treeplan restore} gives each replica a pending history, with
   * id 0 and one random nonce. One replica then draws the id, and lists the nonces of all.
   */
  public record History(long restoreId, List<Long> restoreNonces) {
    static final History ORIGINAL = new History(0, List.of());

    boolean isPending() {
      return restoreId == 0 && !restoreNonces.isEmpty();
    }

    /** Returns whether {@code other} is this history, or a pending one from which it started. */
    boolean includes(History other) {
      return equals(other) || (other.isPending() && restoreNonces.containsAll(other.restoreNonces));
    }
  }

  /** What a replica has stored. {@code last} is empty unless the log is intact. */
  public record LogSummary(LogCondition condition, long term, LogPosition last, History history) {}

  /** One start of a replica's process. */
  public record Boot(int replica, long nonce) {}

  /** Asks for a {@link ReplicaReport}. A replica that may start Raft upon it must name its boot. */
  public record ReportRequest(Optional<Boot> recoveringBoot) {}

  /**
   * A replica's state during the boot that drew {@code bootNonce}.
   *
   * @param witnessVersion must be repeated in a {@link ShutdownNotice} to this replica
   * @param callerShutdown the shutdown that directly preceded the request's boot, if known
   */
  public record ReplicaReport(
      long bootNonce,
      LogSummary log,
      ReplicaHealth health,
      long witnessVersion,
      Optional<Shutdown> callerShutdown) {}

  /** What a replica had stored when it left Raft, and the replicas that it has told so. */
  public record Shutdown(LogSummary log, long appliedIndex, List<Integer> witnesses) {}

  /** The last message of {@code replica} to a {@link ShutdownWitness}. */
  public record ShutdownNotice(int replica, long witnessVersion, Shutdown shutdown) {}

  /** Confirms that a {@link ShutdownNotice} has arrived. */
  public record ShutdownReply() {}

  /** What a log entry does. */
  public enum EntryKind {
    COMMAND,
    BARRIER,
    SNAPSHOT
  }

  /** Asks the leader to append. Only a command's {@code payload} reaches the state machine. */
  public record Submission(EntryKind kind, byte[] payload) {}

  /** The position and result of a committed {@link Submission}. */
  public record Receipt(LogPosition position, byte[] result) {}

  /** Identifies the content of a file by its path relative to the log directory. */
  public record FileDigest(String name, long length, long checksum) {}

  /**
   * Asks for the files whose names start with {@code prefix}, except for the content of {@code
   * localFiles}.
   */
  public record DownloadRequest(String prefix, List<FileDigest> localFiles) {}

  /** The next bytes of a file. Without {@code data}, the receiver's own file is identical. */
  public record FileChunk(String name, Optional<byte[]> data) {}

  private ReplicaProtocol() {}

  private static <Q, R> MethodDescriptor<Q, R> defineMethod(
      String name, MethodDescriptor.MethodType type, Class<Q> request, Class<R> response) {
    return MethodDescriptor.newBuilder(
            new CodecMarshaller<>(Codec.of(request)), new CodecMarshaller<>(Codec.of(response)))
        .setType(type)
        .setFullMethodName(MethodDescriptor.generateFullMethodName(SERVICE_NAME, name))
        .build();
  }

  private record CodecMarshaller<T>(Codec<T> codec) implements MethodDescriptor.Marshaller<T> {
    @Override
    public InputStream stream(T value) {
      return new ByteArrayInputStream(codec.encode(value));
    }

    @Override
    public T parse(InputStream input) {
      try {
        return codec.decode(input.readAllBytes());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
