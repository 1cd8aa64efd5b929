package org.treeplan.migration.frozen.ledger;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.treeplan.migration.frozen.run.Amendment;
import org.treeplan.migration.frozen.run.EarlierTokens;
import org.treeplan.migration.frozen.run.Roster;
import org.treeplan.migration.frozen.run.RosterIndex;
import org.treeplan.migration.frozen.run.RunGrid;
import org.treeplan.migration.frozen.run.RunRequest;
import org.treeplan.migration.frozen.run.RunSpec;
import org.treeplan.migration.frozen.run.SearchSettings;
import org.treeplan.migration.frozen.run.Token;
import org.treeplan.migration.frozen.run.TokenTable;
import org.treeplan.migration.frozen.run.ZoneTotals;

/** The result that an unfinished amendment starts from, on the amendment's roster. */
record Inheritance(long[] total, TokenTable tokens, ZoneTotals zoneTotals) {
  private static final int BACKUPS_PER_BLOCK = 256;

  /**
   * Returns the current roster, plus the removed agents that {@code base} counts at a plan. Only
   * they know that plan, and a total without it would reveal it. From ledger format 6 on, {@link
   * ContinuedRoster} applies instead.
   */
  static Roster createRoster(RunRecord base, Registry registry) {
    RosterIndex baseRoster = base.getSpec().createRosterIndex();
    return registry.createRoster(
        number -> {
          int index = baseRoster.findIndex(number);
          return index >= 0 && base.getTokens().isJoined(index);
        });
  }

  /** Returns {@code request} with the ancestors and the standard profiles of {@code base}. */
  static RunRequest createRequest(RunRecord base, RunRequest request, boolean isNextDayFinal) {
    RunRequest baseRequest = base.getRequest();
    List<Amendment.Ancestor> ancestors = new ArrayList<>(baseRequest.getAncestors());
    ancestors.add(new Amendment.Ancestor(base.getSpec().key(), base.getEpoch()));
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

  /** Returns the tokens of the final run {@code base} on the roster of {@code spec}. */
  static TokenTable mapTokens(RunRecord base, RunSpec spec) {
    return selectTokens(base, base.getTokens(), spec.roster().streamAgents().toArray()).copy();
  }

  /**
   * Returns the zone in {@code grid} of each zone of {@code base} with agents in {@code roster}.
   */
  static Map<Integer, Integer> mapZones(RunSpec base, Roster roster, RunGrid grid) {
    Map<Integer, Integer> zonesByBaseZone = new HashMap<>();
    int[] baseIndexes = roster.streamAgents().map(base.createRosterIndex()::findIndex).toArray();
    IntStream.range(0, baseIndexes.length)
        .filter(index -> baseIndexes[index] >= 0)
        .forEach(
            index -> zonesByBaseZone.put(base.getZone(baseIndexes[index]), grid.getZone(index)));
    return zonesByBaseZone;
  }

  /**
   * Returns the tokens of the {@code agents} (numbers) of {@code run} on which frozen slots depend.
   */
  static List<EarlierTokens> listEarlierTokens(RunCatalog runs, RunRecord run, int[] agents) {
    List<RunRecord> chain =
        Stream.concat(
                run.getRequest().getAncestors().stream()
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
                        first.getRequest().getFrozenSlotCount())));
    for (int age = 1; age < chain.size(); age++) {
      RunRequest request = chain.get(age).getRequest();
      RunRecord parent = chain.get(age - 1);
      if (request.dropsShifts()) {
        earlier.replaceAll(
            step ->
                new EarlierTokens(
                    step.tokens().withoutShifts(), step.frozenSlotCount(), step.addedRows()));
      }
      if (request.getFrozenSlotCount() > 0 || !earlier.isEmpty() || age == chain.size() - 1) {
        TokenTable tokens = selectTokens(parent, parent.getTokens(), agents);
        earlier.add(
            new EarlierTokens(
                request.dropsShifts() ? tokens.withoutShifts() : tokens,
                request.getFrozenSlotCount(),
                findAddedRows(parent, chain.get(age), agents)));
      }
    }
    return earlier;
  }

  /** Returns none for a run of ledger format 5 or older, which counts new agents in all slots. */
  private static BitSet findAddedRows(RunRecord parent, RunRecord run, int[] agents) {
    if (!run.getSpec().wasOpenedInFormat6()) {
      return new BitSet();
    }
    RosterIndex before = parent.getSpec().createRosterIndex();
    RosterIndex after = run.getSpec().createRosterIndex();
    return IntStream.range(0, agents.length)
        .filter(row -> before.findIndex(agents[row]) < 0 && after.findIndex(agents[row]) >= 0)
        .collect(BitSet::new, BitSet::set, BitSet::or);
  }

  /**
   * Returns the number of leading slots in which the total of {@code result} lacks a change of
   * plans or agents, because they were frozen when it was counted. No later sum can add that
   * change.
   */
  static int countOutdatedSlots(RunCatalog runs, RunRecord result) {
    int count = 0;
    for (Optional<RunRecord> next = Optional.of(result); next.isPresent(); ) {
      RunRecord run = next.get();
      next =
          run.getRequest()
              .findParent()
              .map(parent -> runs.getByKey(parent.run()))
              .filter(RunRecord::hasSelections);
      if (run.getRequest().getFrozenSlotCount() > count
          && (run.hasRevisedShifts() || hasChangedPlans(run, next))) {
        count = run.getRequest().getFrozenSlotCount();
      }
    }
    return count;
  }

  private static boolean hasChangedPlans(RunRecord run, Optional<RunRecord> parent) {
    int[] agents = run.getSpec().roster().streamAgents().toArray();
    return parent.filter(base -> !findAddedRows(base, run, agents).isEmpty()).isPresent()
        || parent
            .map(base -> selectTokens(base, base.getTokens(), agents))
            .or(run.getAnchors()::firstTokens)
            .filter(start -> hasNewPlans(start, run.getTokens()))
            .isPresent();
  }

  static TokenTable selectTokens(RunRecord run, TokenTable tokens, int[] agents) {
    run.requireSelections(tokens.getSize() > 0);
    RosterIndex roster = run.getSpec().createRosterIndex();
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
    int[] numbers = amendment.getSpec().roster().streamAgents().toArray();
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
    return hasNewPlans(tokens, next);
  }

  private static boolean hasNewPlans(TokenTable tokens, TokenTable next) {
    return IntStream.range(0, tokens.getSize())
        .anyMatch(
            index ->
                next.get(index).isJoined() && next.get(index).hasOtherPlansThan(tokens.get(index)));
  }
}
