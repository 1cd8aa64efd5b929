package org.treeplan.protocol.ledger;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.registry.Registry;
import org.treeplan.protocol.runtime.ReplicatedLog;
import org.treeplan.protocol.wire.Codec;
import org.treeplan.protocol.wire.MalformedDataException;

/**
 * The stored form of log entries and snapshots. Integers are big-endian, and blocks use {@link
 * Codec}.
 *
 * <pre>
 * entry:    | version (1 byte) | Command |
 * snapshot: | version (1 byte) | length, Head | run count | run | run | ...
 * run:      | length, run without backups | block count | length, backups | ...
 * </pre>
 */
public final class LedgerFormat {
  record Head(Registry.Snapshot registry, List<Command.PutSetting> settings, boolean isRestored) {}

  record Content(Head head, List<RunRecord> runs) {}

  static final Codec<Reply> REPLY = Codec.of(Reply.class);

  private static final byte VERSION = 3;

  private static final Codec<Command> COMMAND = Codec.of(Command.class);
  private static final Codec<Head> HEAD = Codec.of(Head.class);
  private static final Codec<RunRecord.Snapshot> RUN = Codec.of(RunRecord.Snapshot.class);

  private LedgerFormat() {}

  public static byte[] encodeCommand(Command command) {
    byte[] body = COMMAND.encode(command);
    return ByteBuffer.allocate(1 + body.length).put(VERSION).put(body).array();
  }

  public static Command decodeCommand(byte[] entry) {
    requireVersion(entry[0]);
    return COMMAND.decode(entry, 1, entry.length);
  }

  static ReplicatedLog.Snapshot captureSnapshot(Content state) {
    List<RunRecord.Snapshot> runs = state.runs().stream().map(RunRecord::createSnapshot).toList();
    List<ReplicatedLog.Snapshot> backups =
        state.runs().stream().map(run -> run.getBackupTable().captureBlocks()).toList();
    return stream -> {
      DataOutputStream output = new DataOutputStream(stream);
      output.writeByte(VERSION);
      writeBlock(output, HEAD.encode(state.head()));
      output.writeInt(runs.size());
      for (int index = 0; index < runs.size(); index++) {
        writeBlock(output, RUN.encode(runs.get(index)));
        backups.get(index).writeTo(output);
      }
      output.flush();
    };
  }

  static Content readSnapshot(InputStream stream, Supplier<AppendBuffer> bufferFactory)
      throws IOException {
    DataInputStream input = new DataInputStream(stream);
    requireVersion(input.readByte());
    Head head = HEAD.decode(input.readNBytes(input.readInt()));
    Registry registry = new Registry(head.registry());
    List<RunRecord> runs = new ArrayList<>();
    for (int remaining = input.readInt(); remaining > 0; remaining--) {
      RunRecord.Snapshot run = RUN.decode(input.readNBytes(input.readInt()));
      BackupTable backups = new BackupTable(bufferFactory);
      backups.readBlocks(input);
      runs.add(new RunRecord(run, backups, registry::getDailyWattHours));
    }
    return new Content(head, runs);
  }

  private static void writeBlock(DataOutputStream output, byte[] block) throws IOException {
    output.writeInt(block.length);
    output.write(block);
  }

  private static void requireVersion(byte version) {
    if (version != VERSION) {
      throw new MalformedDataException(
          "ledger format version is " + version + "; this release reads version " + VERSION);
    }
  }
}
