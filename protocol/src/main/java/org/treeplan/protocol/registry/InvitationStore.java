package org.treeplan.protocol.registry;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.treeplan.protocol.runtime.RefusedException;

/**
 * The invitations. A consumed or superseded one is kept until it expires, so that a replayed
 * command cannot restore it.
 */
final class InvitationStore {
  private final Map<String, Invitation> invitationsByHash = new TreeMap<>();
  private final Map<String, Invitation> pendingByAgentId = new TreeMap<>();

  InvitationStore(List<Invitation> pending, List<Invitation> closed) {
    closed.forEach(invitation -> invitationsByHash.put(invitation.tokenHash(), invitation));
    pending.forEach(this::addInvitation);
  }

  void addInvitation(Invitation invitation) {
    invitationsByHash.put(invitation.tokenHash(), invitation);
    pendingByAgentId.put(invitation.agentId(), invitation);
  }

  boolean containsHash(String tokenHash) {
    return invitationsByHash.containsKey(tokenHash);
  }

  Invitation getPending(String tokenHash, long nowMillis) {
    Invitation invitation = invitationsByHash.get(tokenHash);
    if (invitation == null || !isPending(invitation) || invitation.expiresAtMillis() <= nowMillis) {
      throw new RefusedException(
          RefusedException.Reason.FORBIDDEN,
          "the enrollment token is unknown, expired, superseded or already used; ask the operator for a new one");
    }
    return invitation;
  }

  void closeInvitation(String agentId) {
    pendingByAgentId.remove(agentId);
  }

  void removeExpired(long nowMillis) {
    Predicate<Invitation> isExpired = invitation -> invitation.expiresAtMillis() <= nowMillis;
    invitationsByHash.values().removeIf(isExpired);
    pendingByAgentId.values().removeIf(isExpired);
  }

  List<Invitation> listPending() {
    return List.copyOf(pendingByAgentId.values());
  }

  List<Invitation> listClosed() {
    return invitationsByHash.values().stream()
        .filter(invitation -> !isPending(invitation))
        .toList();
  }

  private boolean isPending(Invitation invitation) {
    return invitation.equals(pendingByAgentId.get(invitation.agentId()));
  }
}
