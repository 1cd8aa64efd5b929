package org.treeplan.migration.frozen.format7;

import java.util.List;
import java.util.Objects;

/**
 * A bearer token for the ledger's HTTP API, of which only the hash is stored.
 *
 * @param nodeIds the nodes of a {@link Role#GRID} credential, each with its descendants
 */
public record ApiCredential(String name, Role role, String tokenHash, List<String> nodeIds) {
  /** What a credential permits. Each role includes the later ones. */
  public enum Role {
    OPERATOR,
    READ_ONLY,
    /** Reads runs and the totals of its nodes, and no home's id. */
    GRID;
  }

  public ApiCredential {
    // Absent from the initial registry files of earlier releases.
    nodeIds = Objects.requireNonNullElse(nodeIds, List.of());
  }
}
