package org.treeplan.migration.frozen.format7;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.treeplan.protocol.runtime.RefusedException.Reason;

/**
 * One host's agents in number order, stored by column.
 *
 * @param publicKeys the concatenated X25519 public keys
 * @param fallbackWatts the {@link FallbackCurve} that these agents share
 * @param minMoversFloor the lowest {@code min_movers} that all of them accept, as their host has
 *     stated it, or {@link #UNKNOWN_FLOOR}
 */
public record AgentTable(
    List<String> ids,
    byte[] publicKeys,
    long[] dailyWattHours,
    int[] fallbackWatts,
    int minMoversFloor) {
  public static final int UNKNOWN_FLOOR = 0;

  /** One agent of a table. */
  public record Row(String id, byte[] publicKey, long dailyWattHours) {}

  public AgentTable {
    // Absent from the initial registry files of release 0.1.0.
    fallbackWatts = Objects.requireNonNullElse(fallbackWatts, new int[0]);
  }

  public static AgentTable of(List<Row> rows) {
    ByteBuffer publicKeys = ByteBuffer.allocate(rows.size() * Keys.KEY_BYTES);
    for (Row row : rows) {
      Reason.INVALID.require(
          row.publicKey().length == Keys.KEY_BYTES,
          "public_key of agent '%s' has %d bytes, expected %d",
          row.id(),
          row.publicKey().length,
          Keys.KEY_BYTES);
      publicKeys.put(row.publicKey());
    }
    return new AgentTable(
        rows.stream().map(Row::id).toList(),
        publicKeys.array(),
        rows.stream().mapToLong(Row::dailyWattHours).toArray(),
        new int[0],
        UNKNOWN_FLOOR);
  }

  public AgentTable withFloor(int floor) {
    return new AgentTable(ids, publicKeys, dailyWattHours, fallbackWatts, floor);
  }

  AgentTable withFallback(int[] hourlyWatts) {
    return new AgentTable(ids, publicKeys, dailyWattHours, hourlyWatts, minMoversFloor);
  }

  /**
   * Erases the rows at {@code indexes}, except for their public keys, which a host of other agents
   * still compares with its secrets.
   */
  AgentTable withErasedRows(int[] indexes) {
    List<String> keptIds = new ArrayList<>(ids);
    long[] keptWattHours = dailyWattHours.clone();
    for (int index : indexes) {
      keptIds.set(index, AgentRecord.ERASED_ID);
      keptWattHours[index] = 0;
    }
    AgentTable erased =
        new AgentTable(keptIds, publicKeys, keptWattHours, fallbackWatts, minMoversFloor);
    return erased.isErased() ? erased.withFallback(new int[0]) : erased;
  }

  boolean isErased() {
    return ids.stream().allMatch(AgentRecord.ERASED_ID::equals);
  }

  byte[] getPublicKey(int index) {
    return Arrays.copyOfRange(publicKeys, index * Keys.KEY_BYTES, (index + 1) * Keys.KEY_BYTES);
  }
}
