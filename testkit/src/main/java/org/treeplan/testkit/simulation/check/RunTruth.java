package org.treeplan.testkit.simulation.check;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.treeplan.core.calendar.StandardProfile;
import org.treeplan.core.plan.Freeze;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.run.Round;
import org.treeplan.protocol.run.RunGrid;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.RunSpec;
import org.treeplan.protocol.run.RunStatus;
import org.treeplan.protocol.token.Token;
import org.treeplan.protocol.token.TokenTable;
import org.treeplan.testkit.simulation.Simulation;
import org.treeplan.testkit.simulation.Violation;

/**
 * One run as the committed log and the unmasked replies define it. A roster index is an agent
 * number.
 */
public final class RunTruth {
  /**
   * A round, the simulated time of its commit, and each agent's plan index (-1 at the standard
   * profile).
   */
  public record CommittedRound(Round round, long commitNanos, short[] planIndexes, int[][] watts) {}

  private final Simulation simulation;
  private final TokenMap plansByToken;
  private final String id;
  private final int number;
  private final long openedAtMillis;
  private final RunGrid grid;
  private final @Nullable RunTruth base;
  private final List<CommittedRound> rounds = new ArrayList<>();
  private final Map<Long, TokenTable> recordedTokens = new HashMap<>();
  private final CountedPlan[] profiles;
  private final Map<CountedPlan, CountedPlan> croppedPlans = new HashMap<>();
  private RunRequest request;
  private TokenTable tokens;
  private BitSet dayOnlyZones = new BitSet();
  private @Nullable RunSpec spec;
  private boolean finalized;
  private boolean lost;

  RunTruth(
      Simulation simulation, TokenMap plansByToken, RunStatus status, Optional<RunTruth> base) {
    this.simulation = simulation;
    this.plansByToken = plansByToken;
    this.base = base.orElse(null);
    id = status.id();
    number = status.number();
    openedAtMillis = simulation.getWallClockMillis();
    grid = status.runGrid();
    request = status.request();
    profiles = new CountedPlan[status.agentCount()];
    tokens =
        base.map(run -> run.tokens).orElse(TokenTable.create(0)).copyPrefix(status.agentCount());
    base.ifPresent(run -> dayOnlyZones = run.dayOnlyZones);
  }

  /** Returns the true time of the opening, without the skew of the leader's clock. */
  long getOpenedAtMillis() {
    return openedAtMillis;
  }

  /** Returns whether two curves are equal in all unfrozen slots that both have. */
  static boolean agreeInUnfrozenSlots(int[] first, int[] second, Freeze freeze) {
    int end = Math.min(freeze.endSlot(), Math.min(first.length, second.length));
    int start = Math.min(freeze.firstSlot(), end);
    return Arrays.equals(first, start, end, second, start, end);
  }

  public String getId() {
    return id;
  }

  public RunRequest getRequest() {
    return request;
  }

  public RunGrid getGrid() {
    return grid;
  }

  public int getAgentCount() {
    return profiles.length;
  }

  /** Returns the definition, which is known before any agent sends a message in this run. */
  public RunSpec getSpec() {
    return Objects.requireNonNull(spec);
  }

  /** Returns the definition unless no host has loaded it. */
  public Optional<RunSpec> findSpec() {
    return Optional.ofNullable(spec);
  }

  /** Returns the run whose result this one amends. */
  public Optional<RunTruth> findBase() {
    return Optional.ofNullable(base);
  }

  public List<CommittedRound> getRounds() {
    return rounds;
  }

  public Round getLatestRound() {
    return rounds.get(rounds.size() - 1).round();
  }

  public boolean isFinal() {
    return finalized;
  }

  /** Returns whether the ledger has lost or abandoned this run. */
  public boolean isLost() {
    return lost;
  }

  public Token getToken(int agent) {
    return tokens.get(agent);
  }

  /**
   * Returns what {@code token} counts. Throws unless it is the profile or a token of {@code agent}.
   */
  public CountedPlan resolveToken(int agent, Token token) {
    if (token.isJoined()) {
      return plansByToken
          .find(agent, token)
          .map(
              plan ->
                  request.getKind().countsReadings()
                      ? croppedPlans.computeIfAbsent(
                          plan, whole -> whole.cropToDay(request.getSlotCount()))
                      : plan)
          .orElseThrow(
              () ->
                  new Violation(
                      Violation.Invariant.EXACT,
                      "run %s has a token that agent %s never sent".formatted(id, agent),
                      null));
    }
    if (profiles[agent] == null) {
      long wattHours = simulation.getPopulation().getEnrollment(agent).dailyWattHours();
      int[] watts = StandardProfile.computeWatts(request.profileShape(), wattHours);
      Arrays.fill(watts, 0, getFirstCountedSlot(agent), 0);
      profiles[agent] = CountedPlan.createProfile(watts);
    }
    return profiles[agent];
  }

  /** Returns the plan of {@code agent} in the latest round. */
  public CountedPlan getCountedPlan(int agent) {
    return resolveToken(agent, tokens.get(agent));
  }

  /** Returns the load at which {@code agent} is counted in round {@code roundNumber}. */
  public int[] getWatts(int roundNumber, int agent) {
    return rounds.get(roundNumber).watts()[agent];
  }

  /** Returns the eligible candidates on the disk of {@code agent} now. */
  public List<CountedPlan.Candidate> listCandidates(int agent) {
    return simulation.getHost(agent).getDisk().findCandidates(agent, request).stream()
        .flatMap(
            latest ->
                Arrays.stream(latest.eligibleIndexes())
                    .mapToObj(index -> new CountedPlan.Candidate(latest.plans(), index)))
        .toList();
  }

  /**
   * Returns the one of {@link #listCandidates} that the latest round counts, with its local cost.
   */
  public Optional<CountedPlan.Candidate> findCountedCandidate(int agent) {
    Optional<Long> localCost =
        getCountedPlan(agent).findCandidate().map(CountedPlan.Candidate::getLocalCost);
    return listCandidates(agent).stream()
        .filter(
            candidate ->
                isCounted(agent, candidate.getWatts())
                    && localCost.equals(Optional.of(candidate.getLocalCost())))
        .findFirst();
  }

  /** Returns whether {@code agent} has plans, but not the one that the latest round counts. */
  public boolean isWaiting(int agent) {
    return !listCandidates(agent).isEmpty() && findCountedCandidate(agent).isEmpty();
  }

  /**
   * Returns whether the latest round counts {@code agent} at the unfrozen slots of {@code watts}.
   */
  public boolean isCounted(int agent, int[] watts) {
    Freeze freeze = getCountedSlots(agent);
    CountedPlan counted = getCountedPlan(agent);
    // A shorter plan lacks the counted load after its end.
    return counted
            .findCandidate()
            .filter(own -> watts.length >= Math.min(own.getWatts().length, freeze.endSlot()))
            .isPresent()
        && agreeInUnfrozenSlots(watts, counted.getWatts(), freeze);
  }

  /** Like {@link #isCounted(int, int[])}, for the round {@code roundNumber}. */
  boolean isCounted(int agent, int roundNumber, int[] watts) {
    return agreeInUnfrozenSlots(watts, getWatts(roundNumber, agent), getCountedSlots(agent));
  }

  private Freeze getCountedSlots(int agent) {
    Freeze freeze = request.getFreeze();
    return isDayOnly(agent) ? new Freeze(freeze.firstSlot(), request.getDaySlotCount()) : freeze;
  }

  /** Returns whether the run counts the plans of {@code agent} as if they ended at midnight. */
  public boolean isDayOnly(int agent) {
    return dayOnlyZones.get(grid.getZone(agent));
  }

  /** Returns the agents whose load in the latest round of an amendment differs from its base's. */
  public IntStream streamChangedAgents() {
    RunTruth amended = findBase().orElseThrow();
    return IntStream.range(0, amended.getAgentCount())
        .filter(
            agent ->
                !Arrays.equals(
                    getCountedPlan(agent).getWatts(), amended.getCountedPlan(agent).getWatts()));
  }

  /** A home that an amendment adds must not change the frozen slots. */
  private int getFirstCountedSlot(int agent) {
    if (base == null) {
      return 0;
    }
    return agent < base.getAgentCount()
        ? base.getFirstCountedSlot(agent)
        : request.getFrozenSlotCount();
  }

  int getNumber() {
    return number;
  }

  TotalTruth createTotal(String name, TokenTable table) {
    return new TotalTruth(
        this,
        name,
        IntStream.range(0, table.getSize())
            .mapToObj(agent -> resolveToken(agent, table.get(agent)))
            .toArray(CountedPlan[]::new));
  }

  TokenTable getTokens() {
    return tokens;
  }

  /** Returns the tokens of the next round, or empty if {@code record} is a repetition. */
  Optional<TokenTable> recordTokens(Command.RecordTokens record) {
    if (recordedTokens.containsKey(record.id())) {
      return Optional.empty();
    }
    TokenTable next = tokens.copy();
    record.updates().forEach(next::apply);
    recordedTokens.put(record.id(), next);
    return Optional.of(next);
  }

  void commitTokens(long roundId) {
    tokens = recordedTokens.getOrDefault(roundId, tokens);
  }

  void setSpec(RunSpec spec) {
    this.spec = spec;
  }

  void setLookaheadZones(BitSet zones) {
    dayOnlyZones = new BitSet();
    dayOnlyZones.set(0, grid.grid().getZoneCount());
    dayOnlyZones.andNot(zones);
  }

  /** The horizon and the shape of the standard profiles change until round 0. */
  void setRequest(RunRequest current) {
    if (!Arrays.equals(current.profileShape(), request.profileShape())) {
      Arrays.fill(profiles, null);
    }
    request = current;
  }

  void markFinal() {
    finalized = true;
  }

  void markLost() {
    lost = true;
  }
}
