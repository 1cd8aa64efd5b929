package org.treeplan.migration.frozen.ledger;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Supplier;
import org.treeplan.migration.frozen.run.PositionalTranscoder;
import org.treeplan.migration.frozen.run.StoredSchema;
import org.treeplan.protocol.ledger.AppendBuffer;
import org.treeplan.protocol.runtime.ReplicatedLog;
import org.treeplan.protocol.schema.Codec;
import org.treeplan.protocol.schema.MalformedDataException;

/**
 * The stored form of log entries and snapshots. Integers are big-endian, and blocks use {@link
 * Codec}. Versions 4 and 5 lack only fields. Version 3 has the same layout with positional blocks,
 * which are converted as they are read.
 *
 * <pre>
 * entry:    | version (1 byte) | Command |
 * snapshot: | version (1 byte) | length, Head | run count | run | run | ...
 * run:      | length, run without backups | block count | length, backups | ...
 * </pre>
 */
public final class LedgerFormat {

  public record Head(
      Registry.Snapshot registry,
      List<Command.PutSetting> settings,
      boolean isRestored,
      GridDefinition grid,
      WriteOutcomes.Snapshot writeOutcomes,
      ClockReadings clocks) {}

  /** A snapshot as it was read, with the registry that its runs refer to. */
  record Loaded(Head head, Registry registry, List<RunRecord> runs) {}

  static final byte VERSION = 6;

  /** The first version whose entries follow the rules behind {@link RunLifecycle#usesFormat6}. */
  static final byte FORMAT_6_VERSION = 6;

  /** The first version in which late plans are offsets, and a fresh run keeps the anchors. */
  static final byte ANCHOR_VERSION = 5;

  static final byte POSITIONAL_VERSION = 3;

  private static final Codec<Command> COMMAND = StoredSchema.createCodec(Command.class);
  private static final Codec<Head> HEAD = StoredSchema.createCodec(Head.class);
  private static final Codec<RunRecord.Snapshot> RUN =
      StoredSchema.createCodec(RunRecord.Snapshot.class);

  private LedgerFormat() {}

  public static Command decodeCommand(byte[] entry) {
    return decodeBlock(entry, 1, requireVersion(entry[0]), COMMAND, "Command");
  }

  static ReplicatedLog.Snapshot captureSnapshot(Head head, Collection<RunRecord> records) {
    List<RunRecord.Snapshot> runs = records.stream().map(RunRecord::createSnapshot).toList();
    List<ReplicatedLog.Snapshot> backups =
        records.stream().map(run -> run.getBackupTable().captureBlocks()).toList();
    return stream -> {
      DataOutputStream output = new DataOutputStream(stream);
      output.writeByte(VERSION);
      writeBlock(output, HEAD.encode(head));
      output.writeInt(runs.size());
      for (int index = 0; index < runs.size(); index++) {
        writeBlock(output, RUN.encode(runs.get(index)));
        backups.get(index).writeTo(output);
      }
      output.flush();
    };
  }

  static Loaded readSnapshot(InputStream stream, Supplier<AppendBuffer> bufferFactory)
      throws IOException {
    DataInputStream input = new DataInputStream(stream);

    byte version = requireVersion(input.readByte());
    Head head = readBlock(input, version, HEAD, "LedgerFormatHead");
    Registry registry = new Registry(head.registry());
    List<RunRecord> runs = new ArrayList<>();
    for (int remaining = input.readInt(); remaining > 0; remaining--) {
      RunRecord.Snapshot run = readBlock(input, version, RUN, "RunRecordSnapshot");
      BackupTable backups = new BackupTable(bufferFactory);

      backups.readBlocks(input, version);
      runs.add(new RunRecord(run, backups, registry));
    }
    return new Loaded(head, registry, runs);
  }

  /** Reads a length and a block, whose message in version 3 is {@code frozenName}. */
  static <T> T readBlock(DataInputStream input, byte version, Codec<T> codec, String frozenName)
      throws IOException {
    int length = input.readInt();
    byte[] block = input.readNBytes(length);
    // A message that is truncated between two fields would decode without an error.
    if (block.length < length) {
      throw new MalformedDataException(
          "snapshot block has " + block.length + " bytes, expected " + length);
    }
    return decodeBlock(block, 0, version, codec, frozenName);
  }

  private static <T> T decodeBlock(
      byte[] bytes, int start, byte version, Codec<T> codec, String frozenName) {
    return version == POSITIONAL_VERSION
        ? codec.decode(PositionalTranscoder.transcodeMessage(frozenName, bytes, start))
        : codec.decode(bytes, start, bytes.length);
  }

  private static void writeBlock(DataOutputStream output, byte[] block) throws IOException {
    output.writeInt(block.length);
    output.write(block);
  }

  private static byte requireVersion(byte version) {
    if (version < POSITIONAL_VERSION || version > VERSION) {
      throw new MalformedDataException(
          "ledger format version is "
              + version
              + "; this release reads versions "
              + POSITIONAL_VERSION
              + " to "
              + VERSION);
    }
    return version;
  }
}
