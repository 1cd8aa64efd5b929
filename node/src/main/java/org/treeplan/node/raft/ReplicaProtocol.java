package org.treeplan.node.raft;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.io.grpc.MethodDescriptor;
import org.treeplan.protocol.ledger.LedgerFormat;
import org.treeplan.protocol.registry.ReplicaRecord;
import org.treeplan.protocol.schema.Codec;

/** The gRPC methods that replicas serve beside Ratis's own, on the same port. */
public final class ReplicaProtocol {
  /**
   * Replicas of different ledger formats get no report from each other. One that is upgraded alone
   * therefore stays in recovery, where it appends nothing that the others cannot read.
   */
  static final String SERVICE_NAME = "treeplan.replica.format" + LedgerFormat.VERSION;

  static final int MAX_COMMAND_BYTES = 64 << 20;
  static final int MAX_MESSAGE_BYTES = MAX_COMMAND_BYTES + (1 << 20);

  static final MethodDescriptor<ReportRequest, ReplicaReport> GET_REPORT =
      defineMethod(
          "GetReport", MethodDescriptor.MethodType.UNARY, ReportRequest.class, ReplicaReport.class);
  static final MethodDescriptor<TermReport, TermReport> GET_TERM =
      defineMethod(
          "GetTerm", MethodDescriptor.MethodType.UNARY, TermReport.class, TermReport.class);
  static final MethodDescriptor<TermReport, ReadIndex> GET_READ_INDEX =
      defineMethod(
          "GetReadIndex", MethodDescriptor.MethodType.UNARY, TermReport.class, ReadIndex.class);
  static final MethodDescriptor<Demotion, Demotion> DEMOTE =
      defineMethod("Demote", MethodDescriptor.MethodType.UNARY, Demotion.class, Demotion.class);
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
   * Identifies the logs that continue one another. A format and a restore reuse log positions, so
   * each starts a new history: one replica draws its id, and the others copy it. Before that,
   * {@code treeplan restore} gives each replica a pending history, with id 0 and one random nonce.
   *
   * @param restoreId 0 also in a ledger that an earlier release formatted
   * @param restoreNonces of the pending histories from which this one started
   * @param restoredReplicas in a pending history, the replicas that replace those of the backup
   * @param precedence see {@link #getPrecedence}
   * @param isUnconfirmed whether a sole voter started this restore without {@code --replicas};
   *     false if an earlier release started it
   */
  public record History(
      long restoreId,
      List<Long> restoreNonces,
      List<Integer> restoredReplicas,
      long precedence,
      boolean isUnconfirmed) {
    static final History ORIGINAL = new History(0, List.of());

    History(long restoreId, List<Long> restoreNonces) {
      this(restoreId, restoreNonces, List.of(), 0, false);
    }

    /**
     * Orders histories by the last restore that the operator has confirmed, with {@code --replicas}
     * or at several replicas. Returns its Unix time in milliseconds, 0 if an earlier release made
     * it, and -1 without one. The restore of a sole voter's backup keeps the backup's value.
     */
    long getPrecedence() {
      return restoreNonces.isEmpty() ? -1 : precedence;
    }

    /** Returns the precedence of a restore of this history that the operator confirms now. */
    long computeNextPrecedence() {
      return Math.max(System.currentTimeMillis(), getPrecedence() + 1);
    }

    boolean isPending() {
      return restoreId == 0 && !restoreNonces.isEmpty();
    }

    /** Returns whether {@code other} is this history, or a pending one from which it started. */
    boolean includes(History other) {
      return equals(other) || (other.isPending() && restoreNonces.containsAll(other.restoreNonces));
    }
  }

  /** The configuration entry that set {@code voters}. A sole voter's repetitions do not count. */
  public record VoterChange(long term, Voters voters) {
    static VoterChange of(LogEntryProto entry) {
      return new VoterChange(entry.getTerm(), Voters.of(entry));
    }

    LogPosition getPosition() {
      return new LogPosition(term, voters.index());
    }
  }

  /**
   * What a replica has stored. {@code last} is empty unless the log is intact, and {@code voters}
   * unless it has a configuration entry or was superseded.
   *
   * @param lastChange while Raft runs, the last one that the replica has applied or started with
   * @param listedReplicas the numbers in the ledger's state; empty except at a ready leader
   */
  public record LogSummary(
      LogCondition condition,
      long term,
      LogPosition last,
      History history,
      Optional<Voters> voters,
      Optional<VoterChange> lastChange,
      List<Integer> listedReplicas) {
    static LogSummary createUnusable(LogCondition condition, long term) {
      return new LogSummary(
          condition,
          term,
          LogPosition.EMPTY,
          History.ORIGINAL,
          Optional.empty(),
          Optional.empty(),
          List.of());
    }

    boolean namesReplica(int replica) {
      return listedReplicas.contains(replica)
          || voters.filter(present -> present.listNumbers().contains(replica)).isPresent();
    }
  }

  /**
   * Asks for a {@link ReplicaReport}.
   *
   * @param caller makes the calling replica known to one whose log does not name it
   * @param minTerm if positive, a running replica first enters this term, and then also reports the
   *     entries that it has not synced yet
   * @param callerLog lets a sole voter apply the {@link SoleVoterRule}
   */
  public record ReportRequest(
      Optional<Voters.Peer> caller, long minTerm, Optional<LogSummary> callerLog) {}

  /** A replica's state during the boot that drew {@code bootNonce}. */
  public record ReplicaReport(
      long bootNonce, LogSummary log, ReplicaHealth health, Optional<ReplicaRecord> addresses) {
    /** Returns the voters of the highest log among {@code reports}. */
    static Optional<Voters> findLatestVoters(Collection<ReplicaReport> reports) {
      return reports.stream()
          .map(ReplicaReport::log)
          .max(Comparator.comparing(LogSummary::last))
          .flatMap(LogSummary::voters);
    }
  }

  /** The current term of a replica that has recovered. */
  public record TermReport(int replica, long restoreId, long term) {}

  /** No command after {@code index} was committed when the read began. */
  public record ReadIndex(long index) {}

  /** Asks the leader to demote a silent voter, and confirms that it has. */
  public record Demotion(int replica) {}

  /** What a log entry does. */
  public enum EntryKind {
    COMMAND,
    BARRIER,
    SNAPSHOT
  }

  /** Asks the leader to append. Only a command's {@code payload} reaches the state machine. */
  public record Submission(EntryKind kind, byte[] payload) {
    static final Submission BARRIER = new Submission(EntryKind.BARRIER, new byte[0]);
  }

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
