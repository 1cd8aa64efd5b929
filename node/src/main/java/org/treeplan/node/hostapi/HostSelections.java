package org.treeplan.node.hostapi;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.treeplan.protocol.host.Selections;
import org.treeplan.protocol.member.Selection;
import org.treeplan.protocol.run.RunRequest;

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
  /** Describes {@code round}; {@code agentIds} has the id of each of its agent numbers. */
  public static HostSelections of(Selections round, Map<Integer, String> agentIds) {
    var entries = new ArrayList<AgentEntry>();
    var unresolvedIds = new ArrayList<String>();
    for (Selection selection : round.selections()) {
      String id = Objects.requireNonNull(agentIds.get(selection.agent()));
      if (selection.kind() == Selection.Kind.UNRESOLVED) {
        unresolvedIds.add(id);
      } else {
        entries.add(AgentEntry.of(id, selection, round.request()));
      }
    }
    return new HostSelections(
        round.runId(), round.round(), round.isFinal(), entries, unresolvedIds);
  }

  /**
   * Returns the value of {@code counted_as}. An agent that has lost its plans is counted at one.
   */
  static String formatKind(Selection.Kind kind) {
    return (kind == Selection.Kind.UNRESOLVED ? Selection.Kind.PLAN : kind)
        .name()
        .toLowerCase(Locale.ROOT);
  }

  /**
   * {@code planIndex} is null unless the agent is counted at one of its plans. {@code shiftIndex}
   * is, for an estimate, the plan whose shift it has. {@code watts} and {@code lookaheadWatts} are
   * its parts of the round's total.
   */
  public record AgentEntry(
      String agentId,
      String countedAs,
      @Nullable Integer planIndex,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer shiftIndex,
      int[] watts,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) int[] lookaheadWatts) {
    public AgentEntry {
      lookaheadWatts = Objects.requireNonNullElse(lookaheadWatts, new int[0]);
    }

    public AgentEntry(String agentId, String countedAs, @Nullable Integer planIndex, int[] watts) {
      this(agentId, countedAs, planIndex, null, watts, new int[0]);
    }

    static AgentEntry of(String agentId, Selection selection, RunRequest request) {
      int[] counted = selection.countedWatts();
      int[] watts =
          request.includesLookahead() ? Arrays.copyOf(counted, request.getDaySlotCount()) : counted;
      int[] lookaheadWatts = Arrays.copyOfRange(counted, watts.length, counted.length);
      return new AgentEntry(
          agentId,
          formatKind(selection.kind()),
          selection.kind() == Selection.Kind.PLAN ? selection.planIndex() : null,
          selection.kind() == Selection.Kind.ESTIMATE ? selection.planIndex() : null,
          watts,
          lookaheadWatts);
    }
  }
}
