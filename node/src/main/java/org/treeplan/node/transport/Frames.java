package org.treeplan.node.transport;

import java.util.OptionalInt;

/**
 * The wire format inside TLS: a sequence of frames, each with a big-endian 32-bit header. A
 * positive header is the length of the message that follows. Any other header is a control frame
 * without a body. See docs/wire-protocol.md.
 */
final class Frames {
  static final int HEADER_BYTES = Integer.BYTES;
  static final int MAX_MESSAGE_BYTES = 64 << 20;

  /** Incremented with every incompatible change to the framing. Messages evolve without it. */
  static final int VERSION = 7;

  /**
   * The first frame in each direction: a 16-bit magic number and the version. A {@link PeerInfo}
   * follows.
   */
  static final int HELLO = 0xD450_0000 | VERSION;

  static final int KEEPALIVE = 0;

  /** The sender writes nothing further; the receiver closes the connection. */
  static final int GO_AWAY = -1;

  /** The receiver's key is revoked. It may take the place of HELLO; the connection then closes. */
  static final int REVOKED = -2;

  private Frames() {}

  /** Returns the version in {@code header}, if that is the HELLO of any release. */
  static OptionalInt findWireVersion(int header) {
    return header >>> Short.SIZE == HELLO >>> Short.SIZE
        ? OptionalInt.of(header & 0xFFFF)
        : OptionalInt.empty();
  }
}
