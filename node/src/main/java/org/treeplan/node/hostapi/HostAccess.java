package org.treeplan.node.hostapi;

import io.javalin.http.Context;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.config.HostConfig;
import org.treeplan.node.http.Requests;
import org.treeplan.protocol.registry.Fingerprints;
import org.treeplan.protocol.runtime.RefusedException;
import org.treeplan.protocol.runtime.RefusedException.Reason;

/** Authorizes requests: an agent's token covers that agent, and the host's token covers all. */
final class HostAccess {
  private static final int ALL_AGENTS = -1;

  private final Map<String, AgentConfig> agentsById = new LinkedHashMap<>();

  /** Keyed by digest, so that lookup time reveals nothing about a token. */
  private final Map<String, Integer> agentNumbersByToken = new HashMap<>();

  HostAccess(HostConfig config) {
    for (AgentConfig agent : config.agents()) {
      agentsById.put(agent.id(), agent);
      agentNumbersByToken.put(Fingerprints.hashToken(agent.apiToken()), agent.number());
    }
    agentNumbersByToken.put(Fingerprints.hashToken(config.apiToken()), ALL_AGENTS);
  }

  /** Returns the agent of the path parameter {@code agent}, or responds 401, 403 or 404. */
  AgentConfig authorizeAgent(Context context) {
    return authorizeAgent(Requests.getBearerToken(context), context.pathParam("agent"));
  }

  AgentConfig authorizeAgent(String token, String id) {
    int principal = authenticateToken(token);
    AgentConfig agent = agentsById.get(id);
    if (principal != ALL_AGENTS && (agent == null || agent.number() != principal)) {
      throw new RefusedException(Reason.FORBIDDEN, "the token does not belong to agent " + id);
    }
    if (agent == null) {
      throw new RefusedException(Reason.NOT_FOUND, "agent " + id + " is not on this host");
    }
    return agent;
  }

  /** Returns the agents that the request's token covers, or responds 401. */
  List<AgentConfig> listAgents(Context context) {
    int principal = authenticateToken(Requests.getBearerToken(context));
    return agentsById.values().stream()
        .filter(agent -> principal == ALL_AGENTS || agent.number() == principal)
        .toList();
  }

  /** Responds 401 or 403 unless the request has the host's token. */
  void authorizeHost(Context context) {
    if (authenticateToken(Requests.getBearerToken(context)) != ALL_AGENTS) {
      throw new RefusedException(Reason.FORBIDDEN, "this route requires the host's token");
    }
  }

  private int authenticateToken(String token) {
    return Requests.requirePrincipal(
        Optional.ofNullable(agentNumbersByToken.get(Fingerprints.hashToken(token))));
  }
}
