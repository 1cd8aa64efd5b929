package org.treeplan.protocol.root;

import org.treeplan.core.search.SearchState;
import org.treeplan.protocol.schema.Codec;

/** What a root stores with each round for its successor. {@code sketches} are the round's. */
public record RootCheckpoint(SearchState search, long[] sketches) {
  static final Codec<RootCheckpoint> CODEC = Codec.of(RootCheckpoint.class);
}
