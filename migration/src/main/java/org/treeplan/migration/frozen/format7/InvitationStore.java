package org.treeplan.migration.frozen.format7;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.treeplan.protocol.runtime.RefusedException;

/**
 * The invitations. A redeemed or cancelled one is closed, and kept until it expires so that a
 * replayed command cannot restore it.
 */
public final class InvitationStore {
  private final Map<String, Invitation> pendingByHash = new TreeMap<>();
  private final Map<String, Invitation> closedByHash = new TreeMap<>();
  private final Map<String, List<Invitation>> pendingByAgentId = new HashMap<>();

  /** No invitation expires before this time. */
  private long earliestExpiryMillis = Long.MAX_VALUE;

  InvitationStore(List<Invitation> pending, List<Invitation> closed) {
    closed.forEach(invitation -> putInvitation(closedByHash, invitation));
    pending.forEach(this::addInvitation);
  }

  private void putInvitation(Map<String, Invitation> invitationsByHash, Invitation invitation) {
    invitationsByHash.put(invitation.tokenHash(), invitation);
    earliestExpiryMillis = Math.min(earliestExpiryMillis, invitation.expiresAtMillis());
  }

  void addInvitation(Invitation invitation) {
    putInvitation(pendingByHash, invitation);
    pendingByAgentId
        .computeIfAbsent(invitation.agentId(), agentId -> new ArrayList<>(1))
        .add(invitation);
  }

  /** Returns the invitation with {@code tokenHash}, which may be closed or expired. */
  public Optional<Invitation> findInvitation(String tokenHash) {
    return Optional.ofNullable(pendingByHash.get(tokenHash))
        .or(() -> Optional.ofNullable(closedByHash.get(tokenHash)));
  }

  /** Returns a redeemable invitation, or refuses with {@code FORBIDDEN}. */
  public Invitation getPending(String tokenHash, long nowMillis) {
    return Optional.ofNullable(pendingByHash.get(tokenHash))
        .filter(invitation -> invitation.expiresAtMillis() > nowMillis)
        .orElseThrow(
            () ->
                new RefusedException(
                    RefusedException.Reason.FORBIDDEN,
                    "the enrollment token is unknown, expired, cancelled or already used; ask the operator for a new one"));
  }

  void closeInvitation(Invitation invitation) {
    List<Invitation> pending = pendingByAgentId.get(invitation.agentId());
    if (pending != null && pending.remove(invitation)) {
      pendingByHash.remove(invitation.tokenHash());
      closedByHash.put(invitation.tokenHash(), invitation);
      if (pending.isEmpty()) {
        pendingByAgentId.remove(invitation.agentId());
      }
    }
  }

  void closeInvitations(String agentId) {
    listPending(agentId).forEach(this::closeInvitation);
  }

  void removeExpired(long nowMillis) {
    if (nowMillis < earliestExpiryMillis) {
      return;
    }
    Predicate<Invitation> isExpired = invitation -> invitation.expiresAtMillis() <= nowMillis;
    pendingByHash.values().stream().filter(isExpired).toList().forEach(this::closeInvitation);
    closedByHash.values().removeIf(isExpired);
    earliestExpiryMillis =
        Stream.concat(pendingByHash.values().stream(), closedByHash.values().stream())
            .mapToLong(Invitation::expiresAtMillis)
            .min()
            .orElse(Long.MAX_VALUE);
  }

  /** Erases the homes' data from the closed invitations of {@code agentIds}. */
  void eraseAgents(Set<String> agentIds) {
    if (agentIds.isEmpty()) {
      return;
    }
    closedByHash.replaceAll(
        (hash, invitation) ->
            agentIds.contains(invitation.agentId())
                ? new Invitation(
                    hash, AgentRecord.ERASED_ID, 0, invitation.expiresAtMillis(), false)
                : invitation);
  }

  public List<Invitation> listPending(String agentId) {
    return List.copyOf(pendingByAgentId.getOrDefault(agentId, List.of()));
  }

  List<Invitation> listPending() {
    return List.copyOf(pendingByHash.values());
  }

  List<Invitation> listClosed() {
    return List.copyOf(closedByHash.values());
  }
}
