package org.treeplan.migration.frozen.format7;

import java.util.List;
import java.util.Optional;

/**
 * A change to the {@link Registry}. Applying a command again, at any later time, changes nothing,
 * except for {@link RevokeHome} and {@link RemoveHome}, whose request the ledger applies only once.
 */
public sealed interface RegistryCommand {
  /** Gives a host the next host number, and its agents the next agent numbers. Both start at 0. */
  record AddHost(String name, Optional<String> address, String keyFingerprint, AgentTable agents)
      implements RegistryCommand {}

  /** Stores invitations. Redeeming one closes all others for the same agent id. */
  record Invite(List<Invitation> invitations) implements RegistryCommand {}

  record CancelInvitations(List<Invitation> invitations) implements RegistryCommand {}

  /** Consumes an invitation for the device with the given TLS key and agent public key. */
  record Redeem(
      String tokenHash,
      Optional<String> address,
      String keyFingerprint,
      byte[] publicKey,
      int[] fallbackWatts,
      int minMoversFloor)
      implements RegistryCommand {}

  /** Excludes an agent from later rosters, and revokes its host if that has no other agent. */
  record RemoveAgent(int agent) implements RegistryCommand {}

  /** {@link RemoveAgent} for the agent, if any, that has {@code agentId} when this is applied. */
  record RemoveHome(String agentId) implements RegistryCommand {}

  /** Cancels the invitations of {@code agentId}, and revokes the current key of its host. */
  record RevokeHome(String agentId) implements RegistryCommand {}

  /** Revokes a TLS key. The host's agents stay in the roster, unreachable. */
  record RevokeKey(String keyFingerprint) implements RegistryCommand {}

  /** Revokes a valid TLS key and gives its host another. */
  record RotateKey(String oldFingerprint, String newFingerprint) implements RegistryCommand {}

  record AddCredential(ApiCredential credential) implements RegistryCommand {}

  record RevokeCredential(String tokenHash) implements RegistryCommand {}

  /** Gives a standalone gateway the next gateway number. {@link RevokeKey} removes it. */
  record AddGateway(String name, String address, String keyFingerprint)
      implements RegistryCommand {}

  /**
   * Replaces the replicas by {@code next}, unless they differ from {@code previous}. Only a
   * restore, which writes its entry once, has an empty {@code previous}; that replaces any
   * replicas.
   */
  record ChangeReplicas(List<ReplicaRecord> previous, List<ReplicaRecord> next)
      implements RegistryCommand {}
}
