package org.treeplan.protocol.message;

import java.util.Arrays;
import java.util.List;
import org.treeplan.protocol.crypto.Keys;

/** A list of {@link Party}s by column, which is encoded as two copies however long it is. */
public record PartyTable(int[] agents, byte[] publicKeys) {
  public PartyTable {
    if (publicKeys.length != (long) Keys.KEY_BYTES * agents.length) {
      throw new IllegalArgumentException(
          "publicKeys has %d bytes, expected %d for each of %d agents"
              .formatted(publicKeys.length, Keys.KEY_BYTES, agents.length));
    }
  }

  public static PartyTable of(List<Party> parties) {
    int[] agents = new int[parties.size()];
    byte[] publicKeys = new byte[Keys.KEY_BYTES * agents.length];
    for (int row = 0; row < agents.length; row++) {
      Party party = parties.get(row);
      agents[row] = party.agent();
      System.arraycopy(party.publicKey(), 0, publicKeys, Keys.KEY_BYTES * row, Keys.KEY_BYTES);
    }
    return new PartyTable(agents, publicKeys);
  }

  public int getSize() {
    return agents.length;
  }

  public boolean isEmpty() {
    return agents.length == 0;
  }

  public Party get(int row) {
    return new Party(
        agents[row],
        Arrays.copyOfRange(publicKeys, Keys.KEY_BYTES * row, Keys.KEY_BYTES * (row + 1)));
  }
}
