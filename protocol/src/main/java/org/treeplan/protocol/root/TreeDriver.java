package org.treeplan.protocol.root;

import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.core.optimize.Controller;
import org.treeplan.core.optimize.Signal;
import org.treeplan.protocol.agent.AgentContext;
import org.treeplan.protocol.message.AgentMessage;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.ReplyLayout;
import org.treeplan.protocol.message.Scope;
import org.treeplan.protocol.message.Timing;
import org.treeplan.protocol.run.RootCheckpoint;
import org.treeplan.protocol.run.TeamChoice;
import org.treeplan.protocol.run.TreeHealth;
import org.treeplan.protocol.token.TokenTable;
import org.treeplan.protocol.topology.RosterIndex;
import org.treeplan.protocol.topology.Topology;
import org.treeplan.protocol.tree.Collector;
import org.treeplan.protocol.tree.Failover;

/** Starts iterations on the current layout, and replaces the teams that fail in them. */
final class TreeDriver {
  private static final Logger LOG = LoggerFactory.getLogger(TreeDriver.class);

  /**
   * Cohorts are drawn again after this many iterations per member. More openings would let linear
   * combinations of a cohort's batches isolate a member (journal/0002-privacy.md).
   */
  private static final double ITERATIONS_PER_MEMBER = 0.4;

  private static final int MAX_LAYOUT_ATTEMPTS = 64;
  private static final int FIRST_TEAM_CHOICES = 8;

  /**
   * What an iteration asks for.
   *
   * @param polled roster indexes; empty for every member that can reply
   * @param onStandby whether the standby teams run it instead of the active ones
   */
  record Order(
      IterationKind kind,
      Optional<Signal> signal,
      Timing timing,
      Optional<BitSet> polled,
      AgentMessage.CountRange deferredJoinerCounts,
      boolean onStandby) {}

  private final Epoch epoch;
  private final AgentContext context;
  private final IntFunction<Collector> rootCollectors;
  private final TokenTable tokens;
  private final LatencyEstimator latency;
  private final AgentHealth agentHealth = new AgentHealth();
  private int layout;
  private int layoutIterationCount;
  private Topology topology;
  private List<Failover> teams = List.of();
  private int failedCohortCount;
  private int replyCount;

  /**
   * Creates a driver. {@code rootCollectors} gives this agent's collector of cohort 0 in a layout,
   * and {@code tokens} is the live working table.
   */
  TreeDriver(
      Epoch epoch,
      IntFunction<Collector> rootCollectors,
      TokenTable tokens,
      Optional<RootCheckpoint> checkpoint,
      TreeHealth lastHealth) {
    this.epoch = epoch;
    this.context = epoch.getContext();
    this.rootCollectors = rootCollectors;
    this.tokens = tokens;
    latency =
        new LatencyEstimator(
            checkpoint
                .map(RootCheckpoint::latencyNanos)
                .orElse(
                    lastHealth.latencyMicros() > 0
                        ? lastHealth.latencyMicros() * 1000
                        : LatencyEstimator.INITIAL_LATENCY_NANOS));
    layout = findLayout(checkpoint.map(RootCheckpoint::layout).orElse(0));
    topology = context.getTopology(layout);
    resetCohorts();
    Optional<RootCheckpoint> current = checkpoint.filter(saved -> saved.layout() == layout);
    layoutIterationCount = current.map(RootCheckpoint::layoutIterationCount).orElse(0);
    Optional.of(lastHealth.teams())
        .filter(reported -> reported.layout() == layout)
        .or(() -> current.map(saved -> new TeamChoice(layout, saved.teams(), saved.standbyTeams())))
        .ifPresent(this::restoreTeams);
  }

  LatencyEstimator getLatency() {
    return latency;
  }

  int getHeight() {
    return topology.getTree().getHeight(0);
  }

  int getLayout() {
    return layout;
  }

  /** Runs an iteration. {@code onResult} is not called if a later one replaces it in its lane. */
  void startIteration(Order order, Consumer<IterationResult> onResult) {
    Topology iterationTopology = topology;
    List<Failover> iterationTeams = teams;
    List<AgentMessage.CohortOrder> orders =
        IntStream.range(0, teams.size())
            .mapToObj(cohort -> createCohortOrder(order, cohort))
            .toList();
    Scope scope =
        new Scope(
            epoch.allocateId(), order.kind(), layout, context.getIndex(), 0, orders.get(0).team());
    long startNanos = context.getNanoTime();
    rootCollectors
        .apply(layout)
        .startIteration(
            scope,
            new AgentMessage.Down(
                order.signal(), order.timing(), orders, 0, order.deferredJoinerCounts()),
            (report, offeredDeltas) -> {
              if (epoch.isEnded()) {
                return;
              }
              IterationResult result =
                  new IterationResult(scope.iteration(), iterationTopology, report, offeredDeltas);
              agentHealth.recordAttendance(order.kind(), result.attendance());
              BitSet failed = report.failedCohorts();
              report.batches().stream()
                  .filter(batch -> batch.latencyNanos() > 0 && !failed.get(batch.cohort()))
                  .map(AgentMessage.Batch::cohort)
                  .forEach(
                      cohort -> iterationTeams.get(cohort).recordReply(orders.get(cohort).team()));
              failed.stream()
                  .forEach(
                      cohort -> {
                        agentHealth.recordFailure(
                            iterationTopology.getTeam(
                                cohort, orders.get(cohort).team(), scope.root()));
                        IntUnaryOperator health =
                            team ->
                                agentHealth.computeScore(
                                    iterationTopology.getTeam(cohort, team, scope.root()));
                        if (order.onStandby()) {
                          iterationTeams.get(cohort).replaceStandby(health);
                        } else {
                          iterationTeams
                              .get(cohort)
                              .recordFailure(
                                  orders.get(cohort).team(), context.getNanoTime(), health);
                        }
                      });

              if (order.polled().isEmpty()
                  || 2 * result.countReplies() > context.getRoster().getSize()) {
                latency.update(report, order.timing());
              }
              if (order.polled().isEmpty()) {
                failedCohortCount =
                    teams.size()
                        - (int)
                            report.batches().stream()
                                .filter(batch -> !failed.get(batch.cohort()))
                                .count();
                replyCount = result.countReplies();
              }
              LOG.debug(
                  "{} {}/{} took {} us: {} replies, {} movers, {} cohorts reported, {} late, {} failed, cold share {}, latency {} us",
                  order.kind(),
                  epoch.getNumber(),
                  (int) scope.iteration(),
                  (context.getNanoTime() - startNanos) / 1000,
                  result.countReplies(),
                  ReplyLayout.getMoverCount(report.header()),
                  report.batches().size(),
                  report.lateReplyCount(),
                  failed.cardinality(),
                  (float) result.getColdShare(),
                  latency.getLatencyNanos() / 1000);
              try {
                onResult.accept(result);
              } catch (RuntimeException e) {
                // The working state may be half updated, so it must never be proposed.
                epoch.end();
                throw e;
              }
            });
  }

  /**
   * Counts a move iteration, draws new cohorts if the search has {@code stalled} or the current
   * ones have been opened often enough, and returns whether it did.
   */
  boolean redrawIfNeeded(boolean stalled) {
    layoutIterationCount++;
    boolean exhausted =
        context.getRequest().tree().minMovers() > 1
            && layoutIterationCount >= ITERATIONS_PER_MEMBER * topology.getMemberCount(0);
    if (stalled || exhausted) {
      layout = findLayout(layout + 1);
      topology = context.getTopology(layout);
      resetCohorts();
    }
    return stalled || exhausted;
  }

  void sendTokens(Scope scope, int collector) {
    if (scope.layout() == layout) {
      context.send(scope, collector, new AgentMessage.CohortTokens(selectTokens(scope.cohort())));
    }
  }

  RootCheckpoint createCheckpoint(Controller.Checkpoint search) {
    TeamChoice choice = createTeamChoice();
    return new RootCheckpoint(
        search,
        layout,
        layoutIterationCount,
        choice.active(),
        choice.standby(),
        latency.getLatencyNanos());
  }

  TreeHealth getHealth(
      int maskedJoinerCount, int iterationCount, boolean converged, boolean hasRejectedJoins) {
    RosterIndex roster = context.getRoster();
    int[] children =
        topology.getTree().getChildren(0).stream()
            .map(
                child ->
                    topology
                        .getTeam(child, teams.get(child).getActive(), context.getIndex())
                        .collector())
            .map(roster::getAgentNumber)
            .toArray();
    return new TreeHealth(
        roster.getAgentNumber(context.getIndex()),
        children,
        teams.size(),
        failedCohortCount,
        replyCount,
        maskedJoinerCount,
        latency.getLatencyNanos() / 1000,
        iterationCount,
        converged,
        hasRejectedJoins,
        createTeamChoice());
  }

  private TeamChoice createTeamChoice() {
    byte[] active = new byte[teams.size()];
    byte[] standby = new byte[teams.size()];
    for (int cohort = 0; cohort < active.length; cohort++) {
      active[cohort] = (byte) teams.get(cohort).getActive();
      standby[cohort] = (byte) teams.get(cohort).getStandby();
    }
    return new TeamChoice(layout, active, standby);
  }

  private void restoreTeams(TeamChoice choice) {
    teams =
        IntStream.range(0, teams.size())
            .mapToObj(
                cohort ->
                    new Failover(
                        Topology.TEAM_COUNT, choice.active()[cohort], choice.standby()[cohort]))
            .toList();
  }

  private AgentMessage.CohortOrder createCohortOrder(Order order, int cohort) {
    Failover team = teams.get(cohort);
    Optional<BitSet> polled =
        order
            .polled()
            .map(
                agents ->
                    IntStream.range(0, topology.getMemberCount(cohort))
                        .filter(offset -> agents.get(topology.getMember(cohort, offset)))
                        .collect(BitSet::new, BitSet::set, BitSet::or));
    return new AgentMessage.CohortOrder(
        order.onStandby() ? team.getStandby() : team.getActive(),
        order.kind().needsTokens() ? selectTokens(cohort).computeChecksum() : 0,
        polled);
  }

  private TokenTable selectTokens(int cohort) {
    return tokens.select(topology.getMembers(cohort));
  }

  /** Prefers teams without an agent that failed in an earlier layout. */
  private Failover chooseFirstTeams(int cohort) {
    List<Integer> ranking =
        IntStream.range(0, FIRST_TEAM_CHOICES)
            .boxed()
            .sorted(
                Comparator.comparingInt(
                    team ->
                        -agentHealth.computeScore(
                            topology.getTeam(cohort, team, context.getIndex()))))
            .toList();
    return new Failover(Topology.TEAM_COUNT, ranking.get(0), ranking.get(1));
  }

  private void resetCohorts() {
    int cohortCount = topology.getTree().getCohortCount();
    teams = IntStream.range(0, cohortCount).mapToObj(this::chooseFirstTeams).toList();
    layoutIterationCount = 0;
  }

  /**
   * Returns the first layout from {@code first} that suits this root. Layout 0 suits every root.
   */
  private int findLayout(int first) {
    return IntStream.range(first, first + MAX_LAYOUT_ATTEMPTS)
        .filter(candidate -> context.getTopology(candidate).supportsRoot(context.getIndex()))
        .findFirst()
        .orElse(0);
  }

  int getCohortCount() {
    return teams.size();
  }
}
