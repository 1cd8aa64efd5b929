package org.treeplan.protocol.root;

import org.treeplan.core.search.SearchState;
import org.treeplan.protocol.privacy.PublicationGuard;
import org.treeplan.protocol.schema.Codec;

/** What a root stores with each round for its successor. */
public record RootCheckpoint(SearchState search, PublicationGuard guard) {
  static final Codec<RootCheckpoint> CODEC = Codec.of(RootCheckpoint.class);
}
