package org.treeplan.protocol.root;

import java.util.function.UnaryOperator;
import org.treeplan.core.search.SearchState;
import org.treeplan.protocol.privacy.LookaheadGuard;
import org.treeplan.protocol.schema.Codec;
import org.treeplan.protocol.schema.MalformedDataException;

/**
 * What a root stores with each round for its successor.
 *
 * @param sketches those of the round
 * @param lookaheadSketches see {@link LookaheadGuard#subtractLatestRound}; only for the same run
 */
public record RootCheckpoint(SearchState search, long[] sketches, long[] lookaheadSketches) {
  static final Codec<RootCheckpoint> CODEC = Codec.of(RootCheckpoint.class);

  /** Returns the encoded {@code checkpoint} with other sketches, or no bytes if it is unusable. */
  public static byte[] mapSketches(byte[] checkpoint, UnaryOperator<long[]> mapping) {
    if (checkpoint.length == 0) {
      return checkpoint;
    }
    try {
      RootCheckpoint decoded = CODEC.decode(checkpoint);
      return CODEC.encode(
          new RootCheckpoint(decoded.search(), mapping.apply(decoded.sketches()), new long[0]));
    } catch (MalformedDataException e) {
      return new byte[0];
    }
  }
}
