package org.treeplan.migration;

import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.migration.frozen.ledger.Registry;
import org.treeplan.migration.frozen.ledger.StoredRun;
import org.treeplan.protocol.ledger.AppendBuffer;
import org.treeplan.protocol.ledger.LedgerFormat;
import org.treeplan.protocol.ledger.LedgerImport;
import org.treeplan.protocol.ledger.LedgerState;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.runtime.RefusedException;
import org.treeplan.protocol.runtime.ReplicatedLog;
import org.treeplan.protocol.schema.Codec;

/**
 * Runs a log that begins in ledger format 3 to 6. A frozen state machine takes those entries and
 * snapshots. The first entry of the current format converts its state, so every replica does that
 * at the same index and with the same time. See journal/1340-conversion-in-the-log.md.
 */
public final class MigratingStateMachine implements ReplicatedLog.StateMachine {
  private static final Logger LOG = LoggerFactory.getLogger(MigratingStateMachine.class);
  private static final Codec<Reply> REPLY = Codec.of(Reply.class);
  private static final int LAST_FROZEN_VERSION = 6;

  private final LedgerState current;
  private final Supplier<AppendBuffer> bufferFactory;
  private volatile org.treeplan.migration.frozen.ledger.@Nullable LedgerState frozen;
  private volatile boolean hasConverted;
  private boolean hasCurrentData;

  /** {@code current} must be in its initial state. */
  public MigratingStateMachine(LedgerState current, Supplier<AppendBuffer> bufferFactory) {
    this.current = current;
    this.bufferFactory = bufferFactory;
  }

  /** Returns an entry of the current format that changes nothing, apart from the conversion. */
  public static byte[] createConversionEntry() {
    return LedgerFormat.encodeCommand(new Command.PutSetting("", ""));
  }

  /** Returns whether the current state lacks the applied entries, so that it must not be read. */
  public boolean awaitsConversion() {
    return frozen != null;
  }

  /** Returns whether this process has converted the state, and verified the result. */
  public boolean hasConverted() {
    return hasConverted;
  }

  @Override
  public byte[] apply(byte[] command, long leaderTimeMillis) {
    if (command[0] <= LAST_FROZEN_VERSION) {
      // A leader of an earlier release can append after the conversion, but cannot confirm that.
      if (!hasCurrentData) {
        getFrozenState().apply(command, leaderTimeMillis);
      }
      return REPLY.encode(
          new Reply.Refused(
              RefusedException.Reason.UNAVAILABLE,
              "ledger format version is " + command[0] + "; upgrade every replica"));
    }
    if (awaitsConversion()) {
      convertState(LedgerFormat.decodeCommand(command), leaderTimeMillis);
    }
    hasCurrentData = true;
    return current.apply(command, leaderTimeMillis);
  }

  @Override
  public ReplicatedLog.Snapshot captureSnapshot() {
    return awaitsConversion() ? getFrozenState().captureSnapshot() : current.captureSnapshot();
  }

  @Override
  public long getBulkBytes() {
    return current.getBulkBytes();
  }

  @Override
  public void readSnapshot(InputStream stream) throws IOException {
    var input = new PushbackInputStream(stream);
    int version = input.read();
    input.unread(version);
    hasCurrentData = version > LAST_FROZEN_VERSION;
    if (hasCurrentData) {
      current.readSnapshot(input);
      discardFrozenState();
    } else {
      getFrozenState().readSnapshot(input);
    }
  }

  private org.treeplan.migration.frozen.ledger.LedgerState getFrozenState() {
    var state = frozen;
    if (state == null) {
      state =
          new org.treeplan.migration.frozen.ledger.LedgerState(
              current.readRegistry(
                  registry ->
                      RecordMapper.mapRecord(registry.createSnapshot(), Registry.Snapshot.class)),
              current.getFirstEnrolledHost(),
              bufferFactory);
      frozen = state;
    }
    return state;
  }

  private void discardFrozenState() {
    if (awaitsConversion()) {
      getFrozenState().clearBackups();
      frozen = null;
    }
  }

  private void convertState(Command firstCommand, long nowMillis) {
    var state = getFrozenState();
    // A run in a backup may have continued, so its last stored round must not become final.
    if (firstCommand instanceof Command.MarkRestored) {
      state.markRestored();
    }
    state.endOpenRuns(nowMillis);
    List<StoredRun> runs = state.listRuns();
    var head = state.getHead();
    LedgerImport.importState(
        current,
        RecordMapper.mapRecord(
            head,
            LedgerImport.Head.class,
            Map.of(
                "registry",
                RecordMapper.mapRecord(
                    head.registry(),
                    org.treeplan.protocol.registry.Registry.Snapshot.class,
                    Map.of("replicas", Optional.empty())))),
        runs.stream().map(run -> RunConverter.convertRun(run, nowMillis)));
    runs.forEach(this::verifyRun);
    hasConverted = true;
    discardFrozenState();
    LOG.info("Converted {} runs to ledger format {}", runs.size(), LedgerFormat.VERSION);
  }

  private void verifyRun(StoredRun run) {
    if (run.listRounds().isEmpty()) {
      return;
    }
    String id = run.getSpec().id();
    long[][] expected =
        run.listRounds().stream().map(round -> round.total()).toArray(long[][]::new);
    long[][] actual =
        current.getRounds(id).stream()
            .map(round -> Aggregate.sum(round.listZoneTotals()))
            .toArray(long[][]::new);
    if (!Arrays.deepEquals(actual, expected)
        || current.getRun(id).joinedCount() != run.getStatus().joinedCount()) {
      throw new IllegalStateException("the converted run " + id + " differs from the stored one");
    }
  }
}
