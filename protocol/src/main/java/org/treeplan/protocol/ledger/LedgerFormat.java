package org.treeplan.protocol.ledger;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.registry.Registry;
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

  record Snapshot(Head head, List<RunRecord.Snapshot> runs) {}

  static final Codec<Reply> REPLY = Codec.of(Reply.class);

  private static final byte VERSION = 3;

  /** A block is buffered whole, and the backups of 1,000,000 agents take 430 MB. */
  private static final int BACKUPS_PER_BLOCK = 1024;

  private static final Codec<Reply.Backups> BACKUPS = Codec.of(Reply.Backups.class);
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

  static void writeSnapshot(Snapshot snapshot, OutputStream stream) throws IOException {
    DataOutputStream output = new DataOutputStream(stream);
    output.writeByte(VERSION);
    writeBlock(output, HEAD.encode(snapshot.head()));
    output.writeInt(snapshot.runs().size());
    for (RunRecord.Snapshot run : snapshot.runs()) {
      writeBlock(output, RUN.encode(run.withBackups(List.of())));
      int backupCount = run.backups().size();
      output.writeInt((backupCount + BACKUPS_PER_BLOCK - 1) / BACKUPS_PER_BLOCK);
      for (int first = 0; first < backupCount; first += BACKUPS_PER_BLOCK) {
        int end = Math.min(backupCount, first + BACKUPS_PER_BLOCK);
        writeBlock(output, BACKUPS.encode(new Reply.Backups(run.backups().subList(first, end))));
      }
    }
    output.flush();
  }

  static Snapshot readSnapshot(InputStream stream) throws IOException {
    DataInputStream input = new DataInputStream(stream);
    requireVersion(input.readByte());
    Head head = HEAD.decode(input.readNBytes(input.readInt()));
    List<RunRecord.Snapshot> runs = new ArrayList<>();
    for (int remaining = input.readInt(); remaining > 0; remaining--) {
      RunRecord.Snapshot run = RUN.decode(input.readNBytes(input.readInt()));
      List<Command.Backup> backups = new ArrayList<>();
      for (int blockCount = input.readInt(); blockCount > 0; blockCount--) {
        backups.addAll(BACKUPS.decode(input.readNBytes(input.readInt())).backups());
      }
      runs.add(run.withBackups(backups));
    }
    return new Snapshot(head, runs);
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
