package org.treeplan.migration.frozen.format7;

/** SplitMix64, spelled out because hosts on different JDKs must compute the same values. */
public final class SplitMix {
  private SplitMix() {}

  /** Returns output number {@code index} of the generator with {@code seed}. Not cryptographic. */
  public static long mix(long seed, long index) {
    long bits = seed + (index + 1) * 0x9E3779B97F4A7C15L;
    bits = (bits ^ (bits >>> 30)) * 0xBF58476D1CE4E5B9L;
    bits = (bits ^ (bits >>> 27)) * 0x94D049BB133111EBL;
    return bits ^ (bits >>> 31);
  }
}
