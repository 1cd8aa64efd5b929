package org.treeplan.protocol.root;

import org.treeplan.core.optimize.Controller;
import org.treeplan.protocol.privacy.PublicationGuard;
import org.treeplan.protocol.schema.Codec;

/** What a root stores with each round for its successor. */
public record RootCheckpoint(Controller.Checkpoint search, PublicationGuard guard) {
  static final Codec<RootCheckpoint> CODEC = Codec.of(RootCheckpoint.class);
}
