package org.treeplan.protocol.model;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.treeplan.core.cost.Cost;
import org.treeplan.core.cost.Limits;
import org.treeplan.core.grid.Grid;
import org.treeplan.core.optimize.Approver;
import org.treeplan.core.optimize.ClassicChooser;
import org.treeplan.core.optimize.MemberSignal;
import org.treeplan.core.optimize.PlanChooser;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.core.optimize.Signal;
import org.treeplan.core.optimize.ZoneSignal;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.core.search.IterationOutcome;
import org.treeplan.core.search.SearchLoop;
import org.treeplan.core.search.SearchProblem;
import org.treeplan.core.search.SearchState;
import org.treeplan.core.search.SlowHomeRule;
import org.treeplan.protocol.privacy.OpeningPolicy;
import org.treeplan.protocol.privacy.SumSize;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.protocol.schema.Codec;
import org.treeplan.protocol.topology.CohortTree;
import org.treeplan.protocol.topology.ZoneCohorts;
import org.treeplan.protocol.topology.ZoneIndex;

/**
 * Runs the real search loop, approver and plan choosers in one thread, with cohorts, pooling, drops
 * and late replies, but without a network, masks or a ledger. Deterministic for a given tree seed.
 */
public final class SearchModel {
  /** A sum of deltas of one zone, and the agents that move in it, and the cohorts that replied. */
  private record Batch(int zone, long[] delta, List<Integer> movers, BitSet cohorts) {
    void add(Batch other) {
      Aggregate.add(delta, other.delta);
      movers.addAll(other.movers);
      cohorts.or(other.cohorts);
    }
  }

  private final List<PlanSet> plans;
  private final List<ModelMember> members;

  private final Grid grid;
  private final ZoneIndex zones;
  private final ZoneCohorts cohorts;

  private final CohortTree tree;
  private final Approver approver;
  private final SplittableRandom random;
  private final List<Integer> shuffledAgents;
  private final int[] selections;
  private final int[] proposedSelections;

  private final long[] statistics = new long[PlanChooser.STATISTIC_COUNT];
  private SearchSettings search;
  private boolean isAmendment;
  private SearchLoop loop;
  private List<List<Integer>> cohortMembers;
  private List<long[]> totals;
  private List<long[]> committedTotals;
  private int[] committedSelections;
  private List<IterationOutcome.Proposal> proposals = List.of();
  private IntPredicate isAbsent = agent -> false;
  private IntUnaryOperator replyDelays = agent -> 0;

  private boolean hasUnpublishedBest;
  private boolean hasLateReplies;
  private boolean awaitsAllHomes;
  private int iteration;
  private long pollCount;
  private boolean hasDisclosureRule;
  private double dropRate;
  private double cohortDropRate;
  private double slowShare;
  private int joinedCount;
  private int waitingCount;
  private int replyCount;
  private int moverCount;

  /** Creates a model without a grid. */
  public SearchModel(
      List<PlanSet> plans, int joinedCount, SearchSettings search, TreeSettings settings) {
    this(plans, joinedCount, search, settings, Grid.NONE, agent -> 0);
  }

  /** The first {@code joinedCount} agents start at their default plans; the others count as 0. */
  public SearchModel(
      List<PlanSet> plans,
      int joinedCount,
      SearchSettings search,
      TreeSettings settings,
      Grid grid,
      IntUnaryOperator zonesByAgent) {
    this(plans, joinedCount, search, settings, grid, zonesByAgent, new int[0]);
  }

  /** {@code zoneMinMovers} is empty if every zone has that of {@code settings}. */
  public SearchModel(
      List<PlanSet> plans,
      int joinedCount,
      SearchSettings search,
      TreeSettings settings,
      Grid grid,
      IntUnaryOperator zonesByAgent,
      int[] zoneMinMovers) {
    settings.requireSupport(search);
    if (search.isClassic() && !grid.isEmpty()) {
      throw new IllegalArgumentException(
          "grid has nodes, whose limits classic mode cannot enforce");
    }
    if (plans.stream().map(PlanSet::getSlotCount).distinct().count() != 1) {
      throw new IllegalArgumentException("plans is empty or its slot counts differ");
    }
    search.objective().validate(plans.get(0).getSlotCount());
    this.plans = plans;
    this.search = search.withAgentCount(plans.size());
    SplittableRandom noiseSeeds = new SplittableRandom(~settings.seed());
    members =
        plans.stream()
            .map(
                planSet ->
                    new ModelMember(new PlanChooser(planSet, this.search, noiseSeeds.nextLong())))
            .toList();
    this.grid = grid;
    zones = new ZoneIndex(plans.size(), grid.getZoneCount(), zoneMinMovers, zonesByAgent);
    cohorts = new ZoneCohorts(zones, settings);

    tree = new CohortTree(cohorts.countAll(), settings.fanout());
    approver = new Approver(this.search);
    random = new SplittableRandom(settings.seed());
    shuffledAgents = new ArrayList<>(IntStream.range(0, plans.size()).boxed().toList());
    drawCohorts(settings.seed());
    selections = plans.stream().mapToInt(PlanSet::getDefaultIndex).toArray();
    proposedSelections = selections.clone();
    totals = Stream.generate(this::createAggregate).limit(grid.getZoneCount()).toList();
    if (SearchLoop.createJoinSignal(search, plans.get(0).getSlotCount()).isPresent()) {
      Aggregate.add(totals.get(0), joinSubtree(0));
      this.joinedCount = plans.size();
    } else {
      addDefaultPlans(joinedCount);
    }
    commitTotals();
    loop = createLoop(Optional.empty());
  }

  /** Drops each member, and separately each subtree, with this probability in every iteration. */
  public void setDropRate(double dropRate) {
    this.dropRate = dropRate;
  }

  /**
   * Drops each cohort with this probability, as a late holder does, unless the iteration is for a
   * proof.
   */
  public void setCohortDropRate(double cohortDropRate) {
    this.cohortDropRate = cohortDropRate;
  }

  public void setAbsentAgents(IntPredicate isAbsent) {
    this.isAbsent = isAbsent;
  }

  /** Makes agents absent, and reports them to the search as waiting for an update. */
  public void setWaitingAgents(IntPredicate isWaiting) {
    isAbsent = isWaiting;
    waitingCount = (int) IntStream.range(0, joinedCount).filter(isWaiting).count();
  }

  /** Sets, for each agent, the iterations between a poll and the one in which its reply counts. */
  public void setReplyDelays(IntUnaryOperator replyDelays) {
    this.replyDelays = replyDelays;
    slowShare =
        (double)
                IntStream.range(0, plans.size()).map(replyDelays).filter(delay -> delay > 0).count()
            / plans.size();
  }

  /** Sets the share of slow agents that the search is told, without delaying any reply. */
  public void setSlowShare(double slowShare) {
    this.slowShare = slowShare;
  }

  /** Adds the remaining agents to the working and committed totals, and resumes the search. */
  public void joinRemainingAgents() {
    addDefaultPlans(plans.size());
    commitTotals();
    loop.replaceTotals(totals);
  }

  /** Starts an amendment of the committed result, which has other {@code limits}. */
  public void startAmendment(Limits limits) {
    search = search.withObjective(search.objective().withLimits(limits));
    isAmendment = true;
    for (int agent = 0; agent < selections.length; agent++) {
      selections[agent] = committedSelections[agent];
      members.get(agent).inheritPlan(selections[agent]);
    }
    totals = copyTotals(committedTotals);
    loop = createLoop(Optional.empty());
  }

  /** Replaces the search loop with one that is restored from its encoded checkpoint. */
  public void restoreLoop() {
    Codec<SearchState> codec = Codec.of(SearchState.class);
    loop = createLoop(Optional.of(codec.decode(codec.encode(loop.getState()))));
  }

  /**
   * Makes half of the moves to a published plan abstain. The default plans are published, and the
   * committed ones at the end of each phase.
   */
  public void enableDisclosureRule() {
    hasDisclosureRule = true;
    publishSelections();
  }

  /** Returns the mean number of iterations that have polled an agent. */
  public double getPollsPerAgent() {
    return (double) pollCount / plans.size();
  }

  private void publishSelections() {
    for (int agent = 0; agent < members.size(); agent++) {
      members.get(agent).publishPlan(committedSelections[agent]);
    }
  }

  public SearchLoop getLoop() {
    return loop;
  }

  public long[] getCommittedTotal() {
    return Aggregate.sum(committedTotals);
  }

  public List<long[]> getCommittedZoneTotals() {
    return copyTotals(committedTotals);
  }

  /** Returns the plan index of each agent in the committed total. */
  public int[] getCommittedSelections() {
    return committedSelections.clone();
  }

  /** Returns the plan index of each agent in the working total. */
  public int[] getWorkingSelections() {
    return selections.clone();
  }

  /** Returns the committed total after each iteration. */
  public List<long[]> runUntilConverged() {
    List<long[]> history = new ArrayList<>();
    while (!loop.isStopped()) {
      runIteration();
      history.add(getCommittedTotal());
      if (loop.permitsLimitRetry()) {
        loop.retryLimits();
      }
    }
    return history;
  }

  public void runIteration() {
    replyCount = 0;
    moverCount = 0;
    Arrays.fill(statistics, 0);
    hasLateReplies = false;
    loop.setSlowShare(slowShare);
    awaitsAllHomes =
        (loop.getSlowHomeRule() == SlowHomeRule.AWAIT && !loop.isSynchronous())
            || loop.needsAllReplies();
    if (awaitsAllHomes || loop.getSlowHomeRule() == SlowHomeRule.IGNORE) {
      members.forEach(ModelMember::discardPendingReply);
    }
    List<Batch> approved = runTree(loop.getSignal(), random.nextLong());
    for (Batch batch : approved) {
      Aggregate.add(totals.get(batch.zone()), batch.delta());
      batch.movers().forEach(agent -> selections[agent] = proposedSelections[agent]);
    }
    int activeCount = (int) IntStream.range(0, joinedCount).filter(isAbsent.negate()).count();
    loop.recordOutcome(
        new IterationOutcome(
            totals,
            proposals,
            replyCount,
            moverCount,
            statistics.clone(),
            activeCount,
            /* optOutCount= */ 0,
            waitingCount,
            hasLateReplies));
    iteration++;
    if (loop.needsReshuffle()) {
      drawCohorts(random.nextLong());
    }
    boolean isBest =
        loop.permitsRound(totals)
            && computeCost(totals).compareTo(computeCost(committedTotals)) <= 0;
    if (isBest) {
      commitTotals();
    }
    hasUnpublishedBest |= isBest;
    if (!loop.isSearching() || (loop.hasEndedPhase() && hasUnpublishedBest)) {
      hasUnpublishedBest = false;
      if (!isBest && !createProblem().computeCost(committedTotals).meetsLimits()) {
        returnToCommitted();
      }
    }
    if (hasDisclosureRule && loop.hasEndedPhase()) {
      publishSelections();
    }
  }

  /** Like the root, continues a repair and tests the proofs at the best total. */
  private void returnToCommitted() {
    totals = copyTotals(committedTotals);
    System.arraycopy(committedSelections, 0, selections, 0, selections.length);
    loop.returnToBest(totals, /* keepsProofs= */ true);
  }

  private Cost computeCost(List<long[]> zoneTotals) {
    return grid.computeCost(search.objective(), Aggregate.sum(zoneTotals), zoneTotals);
  }

  private void commitTotals() {
    committedTotals = copyTotals(totals);
    committedSelections = selections.clone();
  }

  private static List<long[]> copyTotals(List<long[]> zoneTotals) {
    return zoneTotals.stream().map(long[]::clone).toList();
  }

  private void drawCohorts(long seed) {
    Collections.shuffle(shuffledAgents, new Random(seed));
    cohortMembers =
        Stream.<List<Integer>>generate(ArrayList::new).limit(cohorts.countAll()).toList();
    int[] positions = new int[zones.getZoneCount()];
    for (int agent : shuffledAgents) {
      int zone = zones.getZone(agent);
      cohortMembers.get(cohorts.getCohort(zone, positions[zone]++)).add(agent);
    }
  }

  private List<Batch> runTree(Signal signal, long seed) {
    List<List<Batch>> offered =
        Stream.<List<Batch>>generate(ArrayList::new).limit(tree.getCohortCount()).toList();
    boolean awaits = search.isClassic();
    BitSet skippedCohorts = loop.getSkippedCohorts();
    for (int height = 0; height <= tree.getHeight(0); height++) {
      Map<Integer, Batch> batches = new TreeMap<>();
      for (int cohort = 0; cohort < offered.size(); cohort++) {
        if (height == (awaits ? tree.getHeight(cohort) : 0) && !skippedCohorts.get(cohort)) {
          long[] subtreeDelta = createAggregate();
          if (awaits) {
            approveBatches(cohort, signal, offered.get(cohort))
                .forEach(batch -> Aggregate.add(subtreeDelta, batch.delta()));
          }
          ZoneSignal zone = loop.getZoneSignals().get(cohorts.getZone(cohort));
          batches.put(
              cohort,
              pollMembers(cohort, MemberSignal.create(signal, zone, subtreeDelta, cohort, seed)));
        }
      }
      List<List<Integer>> pools = formPools(batches);
      int[] nodes = tree.assignPools(pools.size());
      for (int index = 0; index < nodes.length; index++) {
        List<Integer> pool = pools.get(index);
        Batch sum = sumBatches(pool.stream().map(batches::get).toList());
        SumSize size =
            pool.stream()
                .map(cohort -> countSum(cohort, batches))
                .reduce(SumSize.EMPTY, SumSize::add);
        if (getOpeningPolicy(pool.get(0)).canOpenDelta(size) && !isDropped()) {
          offered.get(awaits ? pool.get(0) : nodes[index]).add(sum);
        }
      }
      for (int cohort = 1; cohort < offered.size(); cohort++) {
        if (tree.getHeight(cohort) == height) {
          offered
              .get(tree.getParent(cohort))
              .addAll(approveBatches(cohort, signal, offered.get(cohort)));
        }
      }
    }
    List<Batch> atRoot = offered.get(0);
    proposals =
        atRoot.stream()
            .map(
                batch ->
                    new IterationOutcome.Proposal(
                        batch.zone(), batch.delta(), batch.movers().size(), batch.cohorts()))
            .toList();
    return loop.approveProposals(proposals).stream().mapToObj(atRoot::get).toList();
  }

  /** Each mover counts as anonymous: one that is not novel stands for an abstainer. */
  private SumSize countSum(int cohort, Map<Integer, Batch> batches) {
    int memberCount = cohortMembers.get(cohort).size();
    int count = Objects.requireNonNull(batches.get(cohort)).movers().size();
    return new SumSize(memberCount, 0, memberCount, count, count);
  }

  /** An iteration that awaits every agent loses none. */
  private boolean isDropped() {
    return dropRate > 0 && !awaitsAllHomes && random.nextDouble() < dropRate;
  }

  private OpeningPolicy getOpeningPolicy(int cohort) {
    return new OpeningPolicy(cohorts.getMinMovers(cohorts.getZone(cohort)));
  }

  private List<List<Integer>> formPools(Map<Integer, Batch> batches) {
    return cohorts.groupByZone(List.copyOf(batches.keySet()), cohort -> cohort).values().stream()
        .flatMap(
            zone ->
                getOpeningPolicy(zone.get(0))
                    .formPools(
                        zone,
                        cohort -> countSum(cohort, batches),
                        loop.getZoneSignals().get(cohorts.getZone(zone.get(0))).poolMoverCount())
                    .stream())
        .toList();
  }

  /** Runs the first classic iteration, in which each agent sees only the sum of its subtree. */
  private long[] joinSubtree(int cohort) {
    long[] sum = createAggregate();
    tree.getChildren(cohort).stream().forEach(child -> Aggregate.add(sum, joinSubtree(child)));
    int agent = shuffledAgents.get(cohort);
    selections[agent] = ClassicChooser.choosePlan(search.objective(), plans.get(agent), sum);
    plans.get(agent).addTo(sum, selections[agent], 1);
    return sum;
  }

  private Batch pollMembers(int cohort, MemberSignal signal) {
    Batch batch = createBatch(cohorts.getZone(cohort));
    pollCount += cohortMembers.get(cohort).size();
    if (cohortDropRate > 0 && !loop.needsAllReplies() && random.nextDouble() < cohortDropRate) {
      return batch;
    }
    batch.cohorts().set(cohort);
    for (int agent : cohortMembers.get(cohort)) {
      if (agent >= joinedCount || isAbsent.test(agent) || isDropped()) {
        continue;
      }
      Optional<ModelMember.Reply> reply =
          members
              .get(agent)
              .pollReply(
                  signal,
                  selections[agent],
                  random.nextLong(),
                  iteration,
                  awaitsAllHomes ? 0 : replyDelays.applyAsInt(agent));
      if (reply.isEmpty()) {
        continue;
      }
      int choice = reply.get().planIndex();
      replyCount++;
      hasLateReplies |= reply.get().pollIteration() < iteration;
      Aggregate.add(statistics, reply.get().statistics());
      if (choice != selections[agent]
          && !(members.get(agent).isPublished(choice) && random.nextBoolean())) {
        moverCount++;
        proposedSelections[agent] = choice;
        plans.get(agent).addTo(batch.delta(), choice, 1);
        plans.get(agent).addTo(batch.delta(), selections[agent], -1);
        batch.movers().add(agent);
      }
    }
    return batch;
  }

  private List<Batch> approveBatches(int cohort, Signal signal, List<Batch> offered) {
    List<long[]> deltas = offered.stream().map(Batch::delta).toList();
    double rosterShare = (double) tree.getSubtreeSize(cohort) / tree.getCohortCount();
    List<Batch> approved = new ArrayList<>();
    int[] offeredZones = offered.stream().mapToInt(Batch::zone).toArray();
    for (int[] group : approver.approve(signal, deltas, offeredZones, rosterShare)) {
      approved.add(sumBatches(Arrays.stream(group).mapToObj(offered::get).toList()));
    }
    return approved;
  }

  private Batch sumBatches(List<Batch> batches) {
    Batch sum = createBatch(batches.get(0).zone());
    batches.forEach(sum::add);
    return sum;
  }

  private Batch createBatch(int zone) {
    return new Batch(zone, createAggregate(), new ArrayList<>(), new BitSet());
  }

  private long[] createAggregate() {
    return new long[Aggregate.getWidth(plans.get(0).getSlotCount())];
  }

  private void addDefaultPlans(int endAgent) {
    for (; joinedCount < endAgent; joinedCount++) {
      plans
          .get(joinedCount)
          .addTo(totals.get(zones.getZone(joinedCount)), selections[joinedCount], 1);
    }
  }

  private SearchLoop createLoop(Optional<SearchState> saved) {
    return new SearchLoop(createProblem(), totals, saved);
  }

  private SearchProblem createProblem() {
    return new SearchProblem(
        search,
        grid,
        cohorts.getZoneSizes(),
        cohorts.getCohortCounts(),
        cohorts.getMinMovers(),
        isAmendment,
        /* frozenLookaheadCount= */ 0);
  }
}
