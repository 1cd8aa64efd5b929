package org.treeplan.protocol.message;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.protocol.crypto.Keys;
import org.treeplan.protocol.run.ZoneTotals;

/**
 * The one-time pad of a {@link Deposit}, which the root seals to its deputies. They never get the
 * masked round, and the operator gets the pad only after the ledger has recorded the tokens. So
 * only the root can read a total that the homes do not know as seen.
 */
public record RoundMask(byte[] seed) {
  private static final int CHECKPOINT_STREAM = -1;

  public RoundMask {
    if (seed.length != Keys.KEY_BYTES) {
      throw new IllegalArgumentException(
          "seed has length " + seed.length + ", expected " + Keys.KEY_BYTES);
    }
  }

  public static RoundMask create(RandomGenerator random) {
    byte[] seed = new byte[Keys.KEY_BYTES];
    random.nextBytes(seed);
    return new RoundMask(seed);
  }

  /** Returns {@code round} under this mask, without its bound and its stop report. */
  public RoundProposal maskRound(RoundProposal round) {
    return addMask(round, 1);
  }

  /** Reverses {@link #maskRound}. {@code masked} must have {@link RoundProposal#findChecksums}. */
  public RoundProposal unmaskRound(RoundProposal masked) {
    return addMask(masked, -1);
  }

  /**
   * Returns what this mask adds to the checksums of a round whose totals have {@code width} words.
   */
  public long[] computeChecksums(int zoneCount, int width) {
    return IntStream.range(0, zoneCount)
        .mapToLong(zone -> ReplyLayout.computeChecksum(expandSeed(zone, width)))
        .toArray();
  }

  private RoundProposal addMask(RoundProposal round, int sign) {
    long[] total = round.total().clone();
    long blinding = round.blinding();
    long[] zoneBlindings = round.zoneBlindings().clone();
    List<long[]> zoneTotals = round.listZoneTotals();
    for (int zone = 0; zone < zoneTotals.size(); zone++) {
      long[] mask =
          Arrays.stream(expandSeed(zone, total.length)).map(word -> sign * word).toArray();
      Aggregate.add(total, ReplyLayout.getAggregate(mask));
      blinding += ReplyLayout.getBlindingChange(mask);
      if (zoneBlindings.length > 0) {
        Aggregate.add(zoneTotals.get(zone), ReplyLayout.getAggregate(mask));
        zoneBlindings[zone] += ReplyLayout.getBlindingChange(mask);
      }
    }
    return new RoundProposal(
        total,
        blinding,
        round.iterationCount(),
        Optional.empty(),
        Keys.applyKeystream(seed, CHECKPOINT_STREAM, round.checkpoint()),
        zoneBlindings.length > 0 ? ZoneTotals.of(zoneTotals) : ZoneTotals.NONE,
        zoneBlindings,
        Optional.empty());
  }

  /** Returns the masks of a zone's total and of its blinding value, as a delta section. */
  private long[] expandSeed(int zone, int width) {
    long[] words = new long[width + 1];
    ByteBuffer.wrap(Keys.applyKeystream(seed, zone, new byte[Long.BYTES * words.length]))
        .asLongBuffer()
        .get(words);
    return words;
  }
}
