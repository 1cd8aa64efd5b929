package org.treeplan.node.hostapi;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.treeplan.protocol.member.Selection;

/**
 * The body of {@code GET /v1/runs/{id}/selections}.
 *
 * @param unresolvedAgentIds agents that are counted at a plan that they have lost, and therefore
 *     are absent from {@code selections}
 */
public record HostSelections(
    String run,
    int round,
    @JsonProperty("final") boolean isFinal,
    List<AgentEntry> selections,
    List<String> unresolvedAgentIds) {
  /** {@code planIndex} is null for an agent that is counted at its standard profile. */
  public record AgentEntry(
      String agentId, String countedAs, @Nullable Integer planIndex, int[] watts) {
    static AgentEntry of(String agentId, Selection selection) {
      return selection.kind() == Selection.Kind.PLAN
          ? new AgentEntry(agentId, "plan", selection.planIndex(), selection.watts())
          : new AgentEntry(agentId, "standard_profile", null, selection.watts());
    }
  }
}
