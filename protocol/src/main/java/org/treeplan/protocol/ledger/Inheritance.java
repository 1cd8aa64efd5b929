package org.treeplan.protocol.ledger;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.protocol.message.EarlierTokens;
import org.treeplan.protocol.registry.Registry;
import org.treeplan.protocol.run.Amendment;
import org.treeplan.protocol.run.RunGrid;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.ZoneTotals;
import org.treeplan.protocol.runtime.RefusedException;
import org.treeplan.protocol.token.Token;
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
    boolean isFresh = request.amendment().isEmpty() || request.dropsShifts();
    // The comfort phase would move homes that the amendment does not need.
    SearchSettings search = request.search();
    return request
        .withSearch(
            new SearchSettings(
                search.objective(),
                search.maxIterations(),
                isFresh && search.comfortPhase(),
                search.method(),
                search.burdenWeight()),
            request.startAtMillis())
        .withAmendment(
            new Amendment(
                ancestors,
                baseRequest.countsUnderPrices(),
                isNextDayFinal,
                NextDayGuard.tracksNextDay(request),
                isFresh))
        .withLookaheadIncluded(baseRequest.includesLookahead())
        .withProfileShape(baseRequest.profileShape());
  }

  /**
   * Maps the final run {@code base} to the roster of {@code profiles} and the zones of {@code
   * grid}.
   */
  static Inheritance create(RunRecord base, StandardProfiles profiles, RunGrid grid) {
    RosterIndex baseRoster = base.createRosterIndex();
    TokenTable tokens = TokenTable.create(profiles.roster().getSize());
    for (int index = 0; index < tokens.getSize(); index++) {
      int baseIndex = baseRoster.findIndex(profiles.roster().getAgentNumber(index));
      if (baseIndex >= 0) {
        tokens.set(index, base.getTokens().get(baseIndex));
      }
    }
    List<long[]> totals = mapTotals(base, base.sumJoinedPlans(), profiles, grid, tokens);
    return new Inheritance(Aggregate.sum(totals), tokens, grid.packTotals(totals));
  }

  /** Returns the {@link Anchors#totals} of {@code base} on the roster and zones of {@code run}. */
  static ZoneTotals mapAnchorTotals(RunRecord base, RunRecord run) {
    if (!base.getAnchors().hasTotals()) {
      return ZoneTotals.NONE;
    }
    List<long[]> plans =
        base.subtractProfiles(
            base.getAnchors().totals().splitTotal(base.getFirstRound().total()), base.getTokens());
    return ZoneTotals.of(
        mapTotals(base, plans, run.getProfiles(), run.getSpec().runGrid(), run.getTokens()));
  }

  /**
   * Adds the {@code plans} of each zone of {@code base} to the standard profiles of its new zone.
   */
  private static List<long[]> mapTotals(
      RunRecord base,
      List<long[]> plans,
      StandardProfiles profiles,
      RunGrid grid,
      TokenTable tokens) {
    Map<Integer, Integer> zonesByBaseZone = new HashMap<>();
    RosterIndex baseRoster = base.createRosterIndex();
    for (int index = 0; index < tokens.getSize(); index++) {
      int baseIndex = baseRoster.findIndex(profiles.roster().getAgentNumber(index));
      if (baseIndex >= 0) {
        zonesByBaseZone.put(base.getSpec().getZone(baseIndex), grid.getZone(index));
      }
    }
    List<long[]> totals = profiles.sumUnjoined(base.getSpec().request(), grid, tokens);
    zonesByBaseZone.forEach(
        (baseZone, zone) -> Aggregate.add(totals.get(zone), plans.get(baseZone)));
    return totals;
  }

  /**
   * Returns the tokens of the {@code agents} (numbers) of {@code run} on which frozen slots depend.
   */
  static List<EarlierTokens> listEarlierTokens(RunCatalog runs, RunRecord run, int[] agents) {
    List<RunRecord> chain =
        Stream.concat(
                run.getSpec().request().getAncestors().stream()
                    .map(ancestor -> runs.getByKey(ancestor.run())),
                Stream.of(run))
            .toList();
    List<EarlierTokens> earlier = new ArrayList<>();
    RunRecord first = chain.get(0);
    first
        .getAnchors()
        .firstTokens()
        .ifPresent(
            tokens ->
                earlier.add(
                    new EarlierTokens(
                        selectTokens(first, tokens, agents),
                        first.getSpec().request().getFrozenSlotCount())));
    for (int age = 1; age < chain.size(); age++) {
      RunRequest request = chain.get(age).getSpec().request();
      RunRecord parent = chain.get(age - 1);
      if (request.dropsShifts()) {
        earlier.replaceAll(
            step -> new EarlierTokens(step.tokens().withoutShifts(), step.frozenSlotCount()));
      }
      if (request.getFrozenSlotCount() > 0 || !earlier.isEmpty()) {
        TokenTable tokens = selectTokens(parent, parent.getTokens(), agents);
        earlier.add(
            new EarlierTokens(
                request.dropsShifts() ? tokens.withoutShifts() : tokens,
                request.getFrozenSlotCount()));
      }
    }
    return earlier;
  }

  private static TokenTable selectTokens(RunRecord run, TokenTable tokens, int[] agents) {
    if (tokens.getSize() == 0) {
      throw new RefusedException(
          RefusedException.Reason.NOT_FOUND,
          "the selections of run " + run.getSpec().id() + " are past retention");
    }
    RosterIndex roster = run.createRosterIndex();
    TokenTable selected = TokenTable.create(agents.length);
    for (int row = 0; row < agents.length; row++) {
      int index = roster.findIndex(agents[row]);
      selected.set(row, index < 0 ? Token.STANDARD_PROFILE : tokens.get(index));
    }
    return selected.withoutTags();
  }

  /** Gives the final {@code amendment} the backups of the agents whose token it has inherited. */
  static void copyBackups(RunRecord base, RunRecord amendment) {
    TokenTable tokens = amendment.getTokens();
    int[] numbers =
        IntStream.range(0, tokens.getSize())
            .map(amendment.createRosterIndex()::getAgentNumber)
            .toArray();
    TokenTable inherited = selectTokens(base, base.getTokens(), numbers);
    int[] agents =
        IntStream.range(0, numbers.length)
            .filter(index -> tokens.get(index).equals(inherited.get(index)))
            .map(index -> numbers[index])
            .toArray();
    for (int first = 0; first < agents.length; first += BACKUPS_PER_BLOCK) {
      int[] block =
          Arrays.copyOfRange(agents, first, Math.min(first + BACKUPS_PER_BLOCK, agents.length));
      amendment.getBackupTable().addBackups(base.getBackupTable().getBackups(block));
    }
  }

  /** Returns whether {@code next} has a shift or an anchor from other plans. */
  boolean hasNewPlansIn(TokenTable next) {
    return IntStream.range(0, tokens.getSize())
        .anyMatch(
            index ->
                next.get(index).isJoined() && next.get(index).hasOtherPlansThan(tokens.get(index)));
  }
}
