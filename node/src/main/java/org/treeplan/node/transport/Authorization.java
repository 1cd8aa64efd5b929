package org.treeplan.node.transport;

import java.util.Optional;

/**
 * A directory's result for a peer's TLS key.
 *
 * @param kind empty unless the key is valid
 * @param isRevoked whether the key will never be valid again. An unknown key may be, because a
 *     replica can lag behind an enrollment
 */
public record Authorization(Optional<PeerKind> kind, boolean isRevoked) {
  static final Authorization UNKNOWN = new Authorization(Optional.empty(), false);
  static final Authorization REVOKED = new Authorization(Optional.empty(), true);

  static Authorization of(PeerKind kind) {
    return new Authorization(Optional.of(kind), false);
  }
}
