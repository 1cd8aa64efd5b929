package org.treeplan.node.raft;

import java.util.concurrent.TimeoutException;
import org.apache.ratis.proto.RaftProtos.RoleInfoProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;

/**
 * Replaces Ratis's connections to unresponsive peers. After a long outage, gRPC's reconnection
 * backoff and TCP's retransmission backoff could each keep a peer unreachable for two more minutes.
 */
record ConnectionWatchdog(RaftServer.Division division) {
  static final long TIMEOUT_MILLIS = 3000;

  /** Blocks for a few seconds per connection that has unanswered calls. */
  void resetStaleConnections() {
    RoleInfoProto role = division.getInfo().getRoleInfoProto();
    if (division.getInfo().getLeaderId() == null) {
      division.getGroup().getPeers().forEach(peer -> resetConnection(peer.getId()));
    }
    role.getLeaderInfo().getFollowerInfoList().stream()
        .filter(follower -> follower.getLastRpcElapsedTimeMs() > TIMEOUT_MILLIS)
        .forEach(follower -> resetConnection(RaftPeerId.valueOf(follower.getId().getId())));
  }

  private void resetConnection(RaftPeerId peer) {
    division.getRaftServer().getServerRpc().handleException(peer, new TimeoutException(), true);
  }
}
