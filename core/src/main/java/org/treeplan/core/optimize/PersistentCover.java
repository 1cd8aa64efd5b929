package org.treeplan.core.optimize;

import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Asks for cover that is the same whenever a given home joins late. Independent cover averages out
 * over many days; this does not (journal/0262-persistent-cover.md).
 *
 * @param pseudonyms of the joiners; the same in every run
 * @param share the probability with which a home covers one pseudonym
 */
public record PersistentCover(int[] pseudonyms, double share) {
  public static final PersistentCover NONE = new PersistentCover(new int[0], 0);

  private static final double HOMES_PER_JOINER = 112;

  /** This cover ignores the prices, so the search must undo it before it can commit the joins. */
  private static final double MAX_TOTAL_SHARE = 0.05;

  /** Bounds the size of a poll. More joiners would each get too little cover to matter. */
  private static final int MAX_JOINER_COUNT = 256;

  /**
   * Returns the cover that {@code memberCount} joined homes give to the pseudonyms {@code joiners}.
   */
  public static PersistentCover create(IntStream joiners, int memberCount) {
    int[] pseudonyms = joiners.limit(MAX_JOINER_COUNT + 1).sorted().toArray();
    if (pseudonyms.length == 0 || pseudonyms.length > MAX_JOINER_COUNT) {
      return NONE;
    }
    return new PersistentCover(
        pseudonyms, Math.min(HOMES_PER_JOINER / memberCount, MAX_TOTAL_SHARE / pseudonyms.length));
  }

  /**
   * Returns the seed for {@link CoverChooser#chooseExtremePlan}, if the home whose long-term secret
   * is {@code privateKey} covers one of the joiners.
   */
  public OptionalLong findDirectionSeed(long privateKey) {
    for (int pseudonym : pseudonyms) {
      SplittableRandom random = new SplittableRandom(privateKey + pseudonym);
      if (random.nextDouble() < share) {
        return OptionalLong.of(random.nextLong());
      }
    }
    return OptionalLong.empty();
  }
}
