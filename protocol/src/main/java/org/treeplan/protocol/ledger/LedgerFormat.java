package org.treeplan.protocol.ledger;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.treeplan.protocol.grid.GridDefinition;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.registry.Invitation;
import org.treeplan.protocol.registry.Registry;
import org.treeplan.protocol.runtime.ReplicatedLog;
import org.treeplan.protocol.schema.Codec;
import org.treeplan.protocol.schema.MalformedDataException;
import org.treeplan.protocol.schema.WireWriter;

/**
 * The stored form of log entries and snapshots. Integers are big-endian, and blocks use {@link
 * Codec}. The migration module reads earlier versions.
 *
 * <pre>
 * entry:    | version (1 byte) | Command |
 * snapshot: | version (1 byte) | length, Head without tables | 4 tables | backups | run count | run | ... | pages |
 * table:    | row count | length, row | ...    hosts, pending and closed invitations, histories
 * run:      | length, run |
 * backups:  | {@link BackupCatalog} |
 * pages:    | {@link BlockStore} |
 * </pre>
 */
public final class LedgerFormat {

  record Head(
      Registry.Snapshot registry,
      List<Command.PutSetting> settings,
      boolean isRestored,
      GridDefinition grid,
      WriteOutcomes.Snapshot writeOutcomes,
      ClockReadings clocks,
      List<RunCatalog.StoredHistory> histories,
      long restoredAtMillis,
      List<Command.StoreFloor> floors) {
    Head withTables(
        Registry.Snapshot otherRegistry, List<RunCatalog.StoredHistory> otherHistories) {
      return new Head(
          otherRegistry,
          settings,
          isRestored,
          grid,
          writeOutcomes,
          clocks,
          otherHistories,
          restoredAtMillis,
          floors);
    }
  }

  /** A snapshot as it was read, with the registry that its runs refer to. */
  record Loaded(
      Head head, Registry registry, BackupCatalog backups, RunPager pager, List<RunRecord> runs) {}

  static final Codec<Reply> REPLY = Codec.of(Reply.class);

  public static final byte VERSION = 8;

  // A replica that ignored a field of a newer release would diverge from the others.
  private static final Codec<Command> COMMAND = Codec.createStrict(Command.class);
  private static final Codec<Head> HEAD = Codec.createStrict(Head.class);
  private static final Codec<RunRecord.Snapshot> RUN = Codec.createStrict(RunRecord.Snapshot.class);

  private static final Codec<Registry.HostEntry> HOST =
      Codec.createStrict(Registry.HostEntry.class);
  private static final Codec<Invitation> INVITATION = Codec.createStrict(Invitation.class);
  private static final Codec<RunCatalog.StoredHistory> HISTORY =
      Codec.createStrict(RunCatalog.StoredHistory.class);

  private LedgerFormat() {}

  public static byte[] encodeCommand(Command command) {
    byte[] body = COMMAND.encode(command);
    return ByteBuffer.allocate(1 + body.length).put(VERSION).put(body).array();
  }

  public static Command decodeCommand(byte[] entry) {
    requireVersion(entry[0]);
    return COMMAND.decode(entry, 1, entry.length);
  }

  static RunRecord.Snapshot decodeRun(byte[] block) {
    return RUN.decode(block);
  }

  static ReplicatedLog.Snapshot captureSnapshot(Head head, RunCatalog catalog) {
    ReplicatedLog.Snapshot tables = catalog.getBackups().captureTables();
    ReplicatedLog.Snapshot pages = catalog.getBlocks().captureBlocks();
    List<RunRecord.Snapshot> runs =
        catalog.getAll().stream().map(RunRecord::createSnapshot).toList();
    return stream -> {
      DataOutputStream output = new DataOutputStream(stream);
      output.writeByte(VERSION);
      writeHead(output, head);
      tables.writeTo(output);
      output.writeInt(runs.size());
      var writer = new WireWriter();
      for (RunRecord.Snapshot run : runs) {
        writeBlock(output, writer, RUN, run);
      }
      pages.writeTo(output);
      output.flush();
    };
  }

  static Loaded readSnapshot(InputStream stream, BackupCatalog backups, RunPager pager)
      throws IOException {
    DataInputStream input = new DataInputStream(stream);

    requireVersion(input.readByte());
    Head head = readHead(input);
    Registry registry = new Registry(head.registry());
    backups.readTables(input);
    List<RunRecord> runs = new ArrayList<>();
    for (int remaining = input.readInt(); remaining > 0; remaining--) {
      runs.add(new RunRecord(readBlock(input, RUN), registry, pager));
    }
    pager.getBlocks().readBlocks(input);
    return new Loaded(head, registry, backups, pager, runs);
  }

  /** The tables are written by row, so that no array has the size of the state. */
  private static void writeHead(DataOutputStream output, Head head) throws IOException {
    Registry.Snapshot registry = head.registry();
    writeBlock(
        output,
        new WireWriter(),
        HEAD,
        head.withTables(registry.withTables(List.of(), List.of(), List.of()), List.of()));
    writeTable(output, HOST, registry.hosts());
    writeTable(output, INVITATION, registry.pendingInvitations());
    writeTable(output, INVITATION, registry.closedInvitations());
    writeTable(output, HISTORY, head.histories());
  }

  static Head readHead(DataInputStream input) throws IOException {
    Head head = readBlock(input, HEAD);
    return head.withTables(
        head.registry()
            .withTables(
                readTable(input, HOST), readTable(input, INVITATION), readTable(input, INVITATION)),
        readTable(input, HISTORY));
  }

  private static <T> void writeTable(DataOutputStream output, Codec<T> codec, List<T> rows)
      throws IOException {
    output.writeInt(rows.size());
    var writer = new WireWriter();
    for (T row : rows) {
      writeBlock(output, writer, codec, row);
    }
  }

  private static <T> List<T> readTable(DataInputStream input, Codec<T> codec) throws IOException {
    List<T> rows = new ArrayList<>();
    for (int remaining = input.readInt(); remaining > 0; remaining--) {
      rows.add(readBlock(input, codec));
    }
    return rows;
  }

  /** Reads a length and a block. */
  private static <T> T readBlock(DataInputStream input, Codec<T> codec) throws IOException {
    int length = input.readInt();
    byte[] block = input.readNBytes(length);
    // A message that is truncated between two fields would decode without an error.
    if (block.length < length) {
      throw new MalformedDataException(
          "snapshot block has " + block.length + " bytes, expected " + length);
    }
    return codec.decode(block);
  }

  private static <T> void writeBlock(
      DataOutputStream output, WireWriter writer, Codec<T> codec, T value) throws IOException {
    codec.write(writer, value);
    output.writeInt(writer.getLength());
    output.write(writer.getArray(), 0, writer.getLength());
  }

  private static void requireVersion(byte version) {
    if (version != VERSION) {
      throw new MalformedDataException(
          "ledger format version is " + version + ", expected " + VERSION);
    }
  }
}
