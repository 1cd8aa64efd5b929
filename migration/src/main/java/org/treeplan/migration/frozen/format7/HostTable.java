package org.treeplan.migration.frozen.format7;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.treeplan.migration.frozen.format7.Registry.HostEntry;

/**
 * The hosts by number. An ordinary enrolled home is one byte array instead of a dozen objects,
 * which takes a third of the heap and spares the collector their marking. Not thread-safe.
 *
 * <pre>
 * | first agent (4 bytes) | daily Wh (8) | floor (4) | public key (32) | id length (2) | id | key |
 * </pre>
 */
final class HostTable {
  private static final int PUBLIC_KEY_OFFSET = 2 * Integer.BYTES + Long.BYTES;
  private static final int ID_OFFSET = PUBLIC_KEY_OFFSET + Keys.KEY_BYTES + Short.BYTES;

  /** Each is a packed home or a {@link HostEntry}, and is never modified. */
  private final List<Object> rows = new ArrayList<>();

  int getSize() {
    return rows.size();
  }

  void addEntry(HostEntry entry) {
    rows.add(packEntry(entry));
  }

  void replaceEntry(HostEntry entry) {
    rows.set(entry.host().number(), packEntry(entry));
  }

  HostEntry getEntry(int host) {
    return unpackEntry(host, rows.get(host));
  }

  /** Returns the id of the agent with {@code number}, which is on {@code host}. */
  String getAgentId(int host, int number) {
    Object row = rows.get(host);
    return row instanceof HostEntry entry
        ? entry.agents().ids().get(number - entry.firstAgent())
        : readId((byte[]) row);
  }

  /** Returns an immutable copy, which unpacks each entry when it is read. */
  List<HostEntry> listEntries() {
    Object[] copy = rows.toArray();
    return new AbstractList<>() {
      @Override
      public HostEntry get(int host) {
        return unpackEntry(host, copy[host]);
      }

      @Override
      public int size() {
        return copy.length;
      }
    };
  }

  private static Object packEntry(HostEntry entry) {
    HostRecord host = entry.host();
    AgentTable agents = entry.agents();
    if (!agents.ids().equals(List.of(host.name()))
        || host.address().isPresent()
        || host.isRevoked()
        || agents.fallbackWatts().length > 0
        || agents.publicKeys().length != Keys.KEY_BYTES) {
      return entry;
    }
    byte[] id = host.name().getBytes(StandardCharsets.UTF_8);
    byte[] key = host.keyFingerprint().orElseThrow().getBytes(StandardCharsets.UTF_8);
    return ByteBuffer.allocate(ID_OFFSET + id.length + key.length)
        .putInt(entry.firstAgent())
        .putLong(agents.dailyWattHours()[0])
        .putInt(agents.minMoversFloor())
        .put(agents.publicKeys())
        .putShort((short) id.length)
        .put(id)
        .put(key)
        .array();
  }

  private static HostEntry unpackEntry(int host, Object row) {
    if (row instanceof HostEntry entry) {
      return entry;
    }
    byte[] bytes = (byte[]) row;
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    String id = readId(bytes);
    int keyOffset = ID_OFFSET + readIdLength(bytes);
    String key = new String(bytes, keyOffset, bytes.length - keyOffset, StandardCharsets.UTF_8);
    return new HostEntry(
        new HostRecord(host, id, Optional.empty(), Optional.of(key)),
        buffer.getInt(),
        new AgentTable(
            List.of(id),
            Arrays.copyOfRange(bytes, PUBLIC_KEY_OFFSET, PUBLIC_KEY_OFFSET + Keys.KEY_BYTES),
            new long[] {buffer.getLong()},
            new int[0],
            buffer.getInt()));
  }

  private static String readId(byte[] row) {
    return new String(row, ID_OFFSET, readIdLength(row), StandardCharsets.UTF_8);
  }

  private static int readIdLength(byte[] row) {
    return ByteBuffer.wrap(row).getShort(ID_OFFSET - Short.BYTES);
  }
}
