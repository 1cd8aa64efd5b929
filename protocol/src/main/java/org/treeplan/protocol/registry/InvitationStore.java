package org.treeplan.protocol.registry;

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

  /** No invitation expires before this time. */
  private long earliestExpiryMillis = Long.MAX_VALUE;

  InvitationStore(List<Invitation> pending, List<Invitation> closed) {
    closed.forEach(this::putInvitation);
    pending.forEach(this::addInvitation);
  }

  private void putInvitation(Invitation invitation) {
    invitationsByHash.put(invitation.tokenHash(), invitation);
    earliestExpiryMillis = Math.min(earliestExpiryMillis, invitation.expiresAtMillis());
  }

  void addInvitation(Invitation invitation) {
    putInvitation(invitation);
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
    if (nowMillis < earliestExpiryMillis) {
      return;
    }
    Predicate<Invitation> isExpired = invitation -> invitation.expiresAtMillis() <= nowMillis;
    invitationsByHash.values().stream().filter(isExpired).forEach(this::closeInvitation);
    invitationsByHash.values().removeIf(isExpired);
    earliestExpiryMillis =
        invitationsByHash.values().stream()
            .mapToLong(Invitation::expiresAtMillis)
            .min()
            .orElse(Long.MAX_VALUE);
  }

  /** Erases the homes' data from the closed invitations of {@code agentIds}. */
  void eraseAgents(Set<String> agentIds) {
    if (agentIds.isEmpty()) {
      return;
    }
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
