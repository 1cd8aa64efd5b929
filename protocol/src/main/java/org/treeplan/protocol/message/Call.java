package org.treeplan.protocol.message;

import java.util.Optional;
import org.treeplan.protocol.authority.SignedGrant;

/** A request or response between a host and a replica. A response repeats its request's id. */
public sealed interface Call {
  record LedgerRequest(long id, Request request) implements Call {}

  record LedgerResponse(long id, Reply reply) implements Call {}

  /**
   * Coordinator to the agent at roster index {@code agent}. A repetition gets the same response.
   *
   * @param grant absent only with {@link RoleTask.Invite}
   * @param keyId the agent's key as the coordinator knows it
   */
  record RoleRequest(
      long run, long id, int agent, Optional<SignedGrant> grant, int keyId, RoleTask task)
      implements Call {}

  /**
   * Agent to coordinator.
   *
   * @param faultyAgents senders of sealed input that failed its checks, or the agent itself. With
   *     any, the result is {@link RoleResult.Declined}, or a decision without that input
   */
  record RoleResponse(long run, long id, Party sender, RoleResult result, int[] faultyAgents)
      implements Call {}
}
