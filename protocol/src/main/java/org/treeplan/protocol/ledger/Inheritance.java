package org.treeplan.protocol.ledger;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.protocol.message.Scope;
import org.treeplan.protocol.registry.Registry;
import org.treeplan.protocol.run.Amendment;
import org.treeplan.protocol.run.RunGrid;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.ZoneTotals;
import org.treeplan.protocol.token.TokenTable;
import org.treeplan.protocol.topology.Roster;
import org.treeplan.protocol.topology.RosterIndex;

/** The result that an unfinished amendment starts from, on the amendment's roster. */
record Inheritance(long[] total, TokenTable tokens, ZoneTotals zoneTotals) {
  private static final int BACKUPS_PER_BLOCK = 256;

  /**
   * Returns the current roster, plus the removed agents that {@code base} counts at a plan. Only
   * they know that plan, and a total without it would reveal it.
   */
  static Roster createRoster(RunRecord base, Registry registry) {
    RosterIndex baseRoster = base.createRosterIndex();
    return registry.createRoster(
        number -> {
          int index = baseRoster.findIndex(number);
          return index >= 0 && base.getTokens().isJoined(index);
        });
  }

  /** Returns {@code request} with the ancestors and the standard profiles of {@code base}. */
  static RunRequest createRequest(RunRecord base, RunRequest request, boolean isNextDayFinal) {
    RunRequest baseRequest = base.getSpec().request();
    List<Amendment.Ancestor> ancestors = new ArrayList<>(baseRequest.getAncestors());
    ancestors.add(new Amendment.Ancestor(base.getSpec().key(), base.getClaim().epoch()));
    // The comfort phase would move homes that the amendment does not need.
    SearchSettings search = request.search();
    return request
        .withSearch(
            new SearchSettings(
                search.objective(),
                search.maxIterations(),
                false,
                search.method(),
                search.burdenWeight()),
            request.startAtMillis())
        .withAmendment(new Amendment(ancestors, baseRequest.countsUnderPrices(), isNextDayFinal))
        .withLookaheadIncluded(baseRequest.includesLookahead())
        .withProfileShape(baseRequest.profileShape());
  }

  /**
   * Maps the final run {@code base} to the roster of {@code profiles} and the zones of {@code
   * grid}.
   */
  static Inheritance create(RunRecord base, StandardProfiles profiles, RunGrid grid) {
    Map<Integer, Integer> zonesByBaseZone = new HashMap<>();
    RosterIndex baseRoster = base.createRosterIndex();
    TokenTable tokens = TokenTable.create(profiles.roster().getSize());
    for (int index = 0; index < tokens.getSize(); index++) {
      int baseIndex = baseRoster.findIndex(profiles.roster().getAgentNumber(index));
      if (baseIndex >= 0) {
        tokens.set(index, base.getTokens().get(baseIndex));
        zonesByBaseZone.put(base.getSpec().getZone(baseIndex), grid.getZone(index));
      }
    }
    List<long[]> totals = profiles.sumUnjoined(base.getSpec().request(), grid, tokens);
    List<long[]> plans = base.sumJoinedPlans();
    zonesByBaseZone.forEach(
        (baseZone, zone) -> Aggregate.add(totals.get(zone), plans.get(baseZone)));
    return new Inheritance(Aggregate.sum(totals), tokens, grid.packTotals(totals));
  }

  /** Gives the final {@code amendment} the backups of the agents whose token it has inherited. */
  static void copyBackups(RunRecord base, RunRecord amendment) {
    TokenTable tokens = amendment.getTokens();
    int[] agents =
        IntStream.range(0, tokens.getSize())
            .filter(index -> Scope.getEpoch(tokens.iterations()[index]) <= base.getClaim().epoch())
            .map(amendment.createRosterIndex()::getAgentNumber)
            .toArray();
    for (int first = 0; first < agents.length; first += BACKUPS_PER_BLOCK) {
      int[] block =
          Arrays.copyOfRange(agents, first, Math.min(first + BACKUPS_PER_BLOCK, agents.length));
      amendment.getBackupTable().addBackups(base.getBackupTable().getBackups(block));
    }
  }

  /** Returns whether {@code next} has a join or a revision. */
  boolean hasNewPlansIn(TokenTable next) {
    return IntStream.range(0, tokens.getSize())
        .anyMatch(
            index ->
                next.get(index).isJoined() && next.get(index).hasOtherPlansThan(tokens.get(index)));
  }
}
