package org.treeplan.migration;

import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.protocol.ledger.AppendBuffer;
import org.treeplan.protocol.ledger.LedgerFormat;
import org.treeplan.protocol.ledger.LedgerState;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.runtime.RefusedException;
import org.treeplan.protocol.runtime.ReplicatedLog;
import org.treeplan.protocol.schema.Codec;

/**
 * Runs a log that begins in an earlier ledger format. A {@link FrozenLedger} takes those entries
 * and snapshots. The first entry of the current format converts its state, so every replica does
 * that at the same index and with the same time. See journal/1340-conversion-in-the-log.md.
 */
public final class MigratingStateMachine implements ReplicatedLog.StateMachine {
  private static final Logger LOG = LoggerFactory.getLogger(MigratingStateMachine.class);
  private static final Codec<Reply> REPLY = Codec.of(Reply.class);

  private final LedgerState current;
  private final Supplier<AppendBuffer> bufferFactory;
  private volatile @Nullable FrozenLedger frozen;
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
    if (command[0] < LedgerFormat.VERSION) {
      // A leader of an earlier release can append after the conversion, but cannot confirm that.
      if (!hasCurrentData) {
        getFrozenLedger().applyEntry(command, leaderTimeMillis);
      }
      return REPLY.encode(
          new Reply.Refused(
              RefusedException.Reason.UNAVAILABLE,
              "ledger format version is " + command[0] + "; upgrade every replica"));
    }
    if (awaitsConversion()) {
      boolean isRestored = LedgerFormat.decodeCommand(command) instanceof Command.MarkRestored;
      Format7Converter.convertState(
          getFrozenLedger().convertToFormat7(isRestored, leaderTimeMillis), current);
      hasConverted = true;
      frozen = null;
      LOG.info("Converted the ledger to format {}", LedgerFormat.VERSION);
    }
    hasCurrentData = true;
    return current.apply(command, leaderTimeMillis);
  }

  @Override
  public ReplicatedLog.Snapshot captureSnapshot() {
    return awaitsConversion() ? getFrozenLedger().captureSnapshot() : current.captureSnapshot();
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
    hasCurrentData = version >= LedgerFormat.VERSION;
    if (!hasCurrentData) {
      getFrozenLedger().readSnapshot(version, input);
      return;
    }
    current.readSnapshot(input);
    if (awaitsConversion()) {
      getFrozenLedger().clearBackups();
      frozen = null;
    }
  }

  private FrozenLedger getFrozenLedger() {
    FrozenLedger ledger = frozen;
    if (ledger == null) {
      ledger = new FrozenLedger(current, bufferFactory);
      frozen = ledger;
    }
    return ledger;
  }
}
