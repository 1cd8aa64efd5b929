package org.treeplan.migration.frozen.ledger;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.treeplan.protocol.runtime.RefusedException;

/**
 * The invitations. A redeemed or cancelled one is closed, and kept until it expires so that a
 * replayed command cannot restore it.
 */
public final class InvitationStore {
  private final Map<String, Invitation> invitationsByHash = new TreeMap<>();
  private final Map<String, List<Invitation>> pendingByAgentId = new TreeMap<>();

  InvitationStore(List<Invitation> pending, List<Invitation> closed) {
    closed.forEach(invitation -> invitationsByHash.put(invitation.tokenHash(), invitation));
    pending.forEach(this::addInvitation);
  }

  void addInvitation(Invitation invitation) {
    invitationsByHash.put(invitation.tokenHash(), invitation);
    pendingByAgentId
        .computeIfAbsent(invitation.agentId(), agentId -> new ArrayList<>(1))
        .add(invitation);
  }

  /** Returns the invitation with {@code tokenHash}, which may be closed or expired. */
  public Optional<Invitation> findInvitation(String tokenHash) {
    return Optional.ofNullable(invitationsByHash.get(tokenHash));
  }

  /** Returns a redeemable invitation, or refuses with {@code FORBIDDEN}. */
  public Invitation getPending(String tokenHash, long nowMillis) {
    return findInvitation(tokenHash)
        .filter(invitation -> isPending(invitation) && invitation.expiresAtMillis() > nowMillis)
        .orElseThrow(
            () ->
                new RefusedException(
                    RefusedException.Reason.FORBIDDEN,
                    "the enrollment token is unknown, expired, cancelled or already used; ask the operator for a new one"));
  }

  void closeInvitation(Invitation invitation) {
    List<Invitation> pending = pendingByAgentId.get(invitation.agentId());
    if (pending != null && pending.remove(invitation) && pending.isEmpty()) {
      closeInvitations(invitation.agentId());
    }
  }

  void closeInvitations(String agentId) {
    pendingByAgentId.remove(agentId);
  }

  void removeExpired(long nowMillis) {
    Predicate<Invitation> isExpired = invitation -> invitation.expiresAtMillis() <= nowMillis;
    invitationsByHash.values().stream().filter(isExpired).forEach(this::closeInvitation);
    invitationsByHash.values().removeIf(isExpired);
  }

  /** Erases the homes' data from the closed invitations of {@code agentIds}. */
  void eraseAgents(Set<String> agentIds) {
    invitationsByHash.replaceAll(
        (hash, invitation) ->
            agentIds.contains(invitation.agentId()) && !isPending(invitation)
                ? new Invitation(
                    hash, AgentRecord.ERASED_ID, 0, invitation.expiresAtMillis(), false)
                : invitation);
  }

  public List<Invitation> listPending(String agentId) {
    return List.copyOf(pendingByAgentId.getOrDefault(agentId, List.of()));
  }

  List<Invitation> listPending() {
    return pendingByAgentId.values().stream().flatMap(List::stream).toList();
  }

  List<Invitation> listClosed() {
    return invitationsByHash.values().stream()
        .filter(invitation -> !isPending(invitation))
        .toList();
  }

  private boolean isPending(Invitation invitation) {
    return listPending(invitation.agentId()).contains(invitation);
  }
}
