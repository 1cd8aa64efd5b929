package org.treeplan.protocol.runtime;

/** Peer numbers: hosts count up from 0, replicas down from -1, and other gateways from -1,001. */
public final class Peers {
  private static final int FIRST_GATEWAY = -1_001;

  private Peers() {}

  public static boolean isHost(int peer) {
    return peer >= 0;
  }

  public static boolean isReplica(int peer) {
    return peer < 0 && peer > FIRST_GATEWAY;
  }

  /** Returns the peer number of the standalone gateway with {@code gatewayIndex}. */
  public static int getGatewayPeer(int gatewayIndex) {
    return FIRST_GATEWAY - gatewayIndex;
  }
}
