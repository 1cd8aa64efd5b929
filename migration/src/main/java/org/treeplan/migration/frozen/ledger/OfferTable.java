package org.treeplan.migration.frozen.ledger;

import java.io.ByteArrayOutputStream;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The {@link Offer}s of some agents, by column.
 *
 * @param traits the low byte of each offer's traits
 * @param highTraits their second byte, or empty if that is 0 for all
 */
public record OfferTable(int[] agents, long[] ids, byte[] traits, byte[] highTraits) {
  public static final OfferTable EMPTY =
      new OfferTable(new int[0], new long[0], new byte[0], new byte[0]);

  /** Identifies an offer in all runs of a date. */
  record Key(int agent, long id) {}

  /** Collects rows. Not thread-safe. */
  public static final class Builder {
    private final IntStream.Builder agents = IntStream.builder();
    private final LongStream.Builder ids = LongStream.builder();
    private final ByteArrayOutputStream traits = new ByteArrayOutputStream();
    private final ByteArrayOutputStream highTraits = new ByteArrayOutputStream();
    private boolean hasHighTraits;

    public void add(int agent, long id, int traitBits) {
      agents.add(agent);
      ids.add(id);
      traits.write(traitBits);
      highTraits.write(traitBits >> Byte.SIZE);
      hasHighTraits |= traitBits >> Byte.SIZE != 0;
    }

    public void addRow(OfferTable source, int row) {
      add(source.agents[row], source.ids[row], source.getTraits(row));
    }

    public OfferTable build() {
      return new OfferTable(
          agents.build().toArray(),
          ids.build().toArray(),
          traits.toByteArray(),
          hasHighTraits ? highTraits.toByteArray() : new byte[0]);
    }
  }

  public OfferTable {
    if (ids.length != agents.length
        || traits.length != agents.length
        || (highTraits.length != 0 && highTraits.length != agents.length)) {
      throw new IllegalArgumentException("offer columns differ in length");
    }
  }

  public int getSize() {
    return agents.length;
  }

  public IntStream streamRows() {
    return IntStream.range(0, getSize());
  }

  public int getTraits(int row) {
    return Byte.toUnsignedInt(traits[row])
        | (highTraits.length == 0 ? 0 : Byte.toUnsignedInt(highTraits[row]) << Byte.SIZE);
  }

  /** Returns whether the offer in {@code row} has every bit of {@code trait}. */
  public boolean hasTrait(int row, int trait) {
    return (getTraits(row) & trait) == trait;
  }

  public int countTrait(int trait) {
    return (int) streamRows().filter(row -> hasTrait(row, trait)).count();
  }

  Key getKey(int row) {
    return new Key(agents[row], ids[row]);
  }

  /** Returns a mutable map of the rows, in their order. */
  Map<Key, Integer> indexRows() {
    Map<Key, Integer> rows = new LinkedHashMap<>();
    streamRows().forEach(row -> rows.put(getKey(row), row));
    return rows;
  }

  public OfferTable selectRows(IntStream rows) {
    Builder selected = new Builder();
    rows.forEach(row -> selected.addRow(this, row));
    return selected.build();
  }

  public OfferTable appendRows(OfferTable other) {
    Builder joined = new Builder();
    streamRows().forEach(row -> joined.addRow(this, row));
    other.streamRows().forEach(row -> joined.addRow(other, row));
    return joined.build();
  }
}
