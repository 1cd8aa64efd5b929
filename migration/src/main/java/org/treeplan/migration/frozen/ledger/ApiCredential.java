package org.treeplan.migration.frozen.ledger;

/** A bearer token for the ledger's HTTP API, of which only the hash is stored. */
public record ApiCredential(String name, Role role, String tokenHash) {
  /** What a credential permits. */
  public enum Role {
    OPERATOR,
    READ_ONLY
  }
}
