package org.treeplan.core.optimize;

import java.util.SplittableRandom;

/** One member's persistent noise for a {@link LogitRule}. Immutable. */
final class GumbelNoise {
  private static final int QUANTILE_COUNT = 1024;

  /** The table saves two logarithms per plan and poll. */
  private static final float[] QUANTILES =
      Vectors.toFloats(
          Vectors.createVector(
              QUANTILE_COUNT,
              index -> -StrictMath.log(-StrictMath.log((index + 0.5) / QUANTILE_COUNT))));

  private final long seed;
  private final double phase;

  GumbelNoise(long privateSeed) {
    SplittableRandom random = new SplittableRandom(privateSeed);
    seed = random.nextLong();
    phase = random.nextDouble();
  }

  /** Returns the noise of {@code plan} at {@code clock}. */
  float getValue(float clock, int plan) {
    long drawCount = (long) (clock + phase);
    return QUANTILES[
        new SplittableRandom(seed + (drawCount << Integer.SIZE) + plan).nextInt(QUANTILE_COUNT)];
  }
}
