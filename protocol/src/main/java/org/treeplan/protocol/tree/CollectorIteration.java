package org.treeplan.protocol.tree;

import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.treeplan.core.optimize.Approver;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.protocol.agent.AgentContext;
import org.treeplan.protocol.message.AgentMessage;
import org.treeplan.protocol.message.AgentMessage.CohortOrder;
import org.treeplan.protocol.message.AgentMessage.Down;
import org.treeplan.protocol.message.AgentMessage.Pool;
import org.treeplan.protocol.message.AgentMessage.Proposal;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.ReplyLayout;
import org.treeplan.protocol.message.Scope;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.protocol.token.TokenTable;
import org.treeplan.protocol.topology.CohortTree;
import org.treeplan.protocol.topology.Team;
import org.treeplan.protocol.topology.Topology;

/**
 * One iteration at one collector. Its children run concurrently with these stages:
 *
 * <pre>
 * WAITING -> POLLING -> COUNTING -> [OPENING] -> AWAITING_CHILDREN -> [POOLING] -> DONE
 * </pre>
 *
 * <p>A timeout skips ahead, and what was skipped counts as a zero delta.
 */
final class CollectorIteration {
  private enum Stage {
    WAITING,
    POLLING,
    COUNTING,
    OPENING,
    AWAITING_CHILDREN,
    POOLING,
    DONE
  }

  private final AgentContext context;
  private final Scope scope;
  private final Down down;
  private final TokenCache tokenCache;
  private final FailureDetector failures;
  private final Collector.Parent parent;
  private final TreeSettings settings;
  private final Topology topology;
  private final Team team;
  private final Approver approver;
  private final CohortPoll poll;
  private final ReportBuilder report;
  private final BitSet missingChildren;
  private final int childCount;
  private Stage stage = Stage.WAITING;
  private List<Unmasking> unmaskings = List.of();
  private boolean holdersTimedOut;

  CollectorIteration(
      AgentContext context,
      Scope scope,
      Down down,
      TokenCache tokenCache,
      List<Failover> relays,
      FailureDetector failures,
      Collector.Parent parent) {
    this.context = context;
    this.scope = scope;
    this.down = down;
    this.tokenCache = tokenCache;
    this.failures = failures;
    this.parent = parent;
    settings = context.getRequest().tree();
    topology = context.getTopology(scope.layout());
    team = context.getTeam(scope);
    approver = new Approver(context.getRequest().search());
    poll = new CohortPoll(context, scope, down.timing(), relays, failures, this::countMovers);
    report = new ReportBuilder(scope.cohort(), this::approve);
    missingChildren = topology.getTree().getChildren(scope.cohort());
    childCount = missingChildren.cardinality();
  }

  long getIteration() {
    return scope.iteration();
  }

  void start() {
    CohortTree tree = topology.getTree();
    missingChildren.stream()
        .forEach(
            child -> {
              int first = child - scope.cohort();
              List<CohortOrder> orders =
                  down.orders().subList(first, first + tree.getSubtreeSize(child));
              failures.recordRequest(getCollector(child), scope.iteration(), context.getNanoTime());
              context.send(
                  getChildScope(child),
                  getCollector(child),
                  new Down(
                      down.signal(),
                      down.timing(),
                      orders,
                      scope.team(),
                      down.deferredJoinerCounts()));
            });
    if (childCount > 0) {
      context.schedule(
          down.timing().getChildTimeoutNanos(tree.getHeight(scope.cohort()), awaitsSubtree()),
          this::closeChildren);
    }
    pollMembers();
    if (!awaitsSubtree() || childCount == 0) {
      scheduleCohortTimeout();
    }
  }

  /** Abandons the iteration without a report. */
  void cancel() {
    stage = Stage.DONE;
    unmaskings = List.of();
  }

  void receive(int from, AgentMessage message) {
    if (message instanceof AgentMessage.RelayReply reply) {
      poll.receive(from, reply);
    } else if (message instanceof AgentMessage.MaskSum masks) {
      unmaskings.forEach(unmasking -> unmasking.receive(from, masks));
      if (stage == Stage.COUNTING && down.timing().closeFraction() < 1) {
        // The parent closes early, and would miss a failure that is reported at the cohort timeout.
        context.schedule(down.timing().getGraceNanos(), this::abandonCounting);
      }
    } else if (message instanceof AgentMessage.Report child
        && stage != Stage.DONE
        && missingChildren.get(child.cohort())
        && from == getCollector(child.cohort())) {
      missingChildren.clear(child.cohort());
      report.addChild(child);
      if (missingChildren.isEmpty()) {
        continueAfterChildren();
      } else if (down.timing()
          .reachesFraction(childCount - missingChildren.cardinality(), childCount)) {
        context.schedule(down.timing().getGraceNanos(), this::closeChildren);
      }
    }
  }

  /** Polls the members, once their tokens and, if it is awaited, the subtree's change are known. */
  void pollMembers() {
    if (stage != Stage.WAITING) {
      return;
    }
    CohortOrder order = down.orders().get(0);
    int memberCount = topology.getMemberCount(scope.cohort());
    TokenTable tokens =
        scope.kind().needsTokens()
            ? tokenCache.findOrRequest(scope, order.tokenVersion())
            : TokenTable.create(memberCount);
    if (tokens == null || (awaitsSubtree() && !missingChildren.isEmpty())) {
      return;
    }
    BitSet polled = order.polled().orElseGet(tokens::findJoined);
    if (scope.kind() == IterationKind.WARM_UP) {
      polled.set(0, memberCount);
    }
    long[] subtreeDelta = new long[Aggregate.getWidth(context.getRequest().getSlotCount())];
    if (awaitsSubtree()) {
      report.approveProposals().forEach(proposal -> Aggregate.add(subtreeDelta, proposal.delta()));
    }
    stage = Stage.POLLING;
    poll.start(
        down.signal()
            .map(
                signal ->
                    approver.createMemberSignal(
                        signal, subtreeDelta, scope.cohort(), settings.seed() ^ scope.iteration())),
        polled,
        tokens);
  }

  private void countMovers() {
    if (stage != Stage.POLLING) {
      return;
    }
    stage = Stage.COUNTING;
    ReplySum sum = poll.getSum();
    long[] header =
        ReplyLayout.getHeader(sum.getWords(), settings.canOpen(sum.getMembers().cardinality()));
    unmaskings = List.of(new Unmasking(team, new BitSet(), header, this::openOrPoolBatch));
    sendToHolders(new AgentMessage.ReplyList(sum.getMembers(), sum.collectNonces()));
  }

  private void openOrPoolBatch(long[] header) {
    int memberCount = poll.getSum().getMembers().cardinality();
    report.addHeader(header, settings.canOpen(memberCount) ? memberCount : 0);
    BitSet ownCohort = new BitSet();
    ownCohort.set(scope.cohort());
    Pool batch =
        new Pool(
            ReplyLayout.getBody(poll.getSum().getWords()),
            ReplyLayout.getMoverCount(header),
            ownCohort);
    if (batch.moverCount() >= computePoolingThreshold() && !isMaskedJoin()) {
      stage = Stage.OPENING;
      openPools(List.of(ownCohort), unused -> batch, this::awaitChildren);
      return;
    }
    if (scope.kind() == IterationKind.MOVE ? batch.moverCount() > 0 : memberCount > 0) {
      report.addOwnPool(batch);
    }
    awaitChildren();
  }

  /** Opens the pool of each group of parts as one proposal. */
  private void openPools(List<BitSet> groups, Function<BitSet, Pool> pools, Runnable next) {
    unmaskings =
        groups.stream()
            .map(
                parts -> {
                  Pool pool = pools.apply(parts);
                  return new Unmasking(
                      team,
                      parts,
                      pool.words(),
                      body -> {
                        report.addProposal(
                            new Proposal(ReplyLayout.getDelta(body), pool.cohorts()));
                        if (haveHoldersAnswered()) {
                          next.run();
                        }
                      });
                })
            .toList();
    groups.forEach(parts -> sendToHolders(new AgentMessage.OpenParts(parts)));
  }

  private int computePoolingThreshold() {
    return settings.computePoolingThreshold(topology.getTree().getCohortCount());
  }

  private boolean haveHoldersAnswered() {
    return unmaskings.stream().allMatch(Unmasking::isAnswered);
  }

  private void scheduleCohortTimeout() {
    context.schedule(
        down.timing().getCohortTimeoutNanos(),
        () -> {
          if (stage == Stage.WAITING || stage == Stage.POLLING) {
            poll.getSum().markCold();
            awaitChildren();
          } else if (stage == Stage.COUNTING || stage == Stage.OPENING) {
            recordHolderTimeout();
            awaitChildren();
          }
        });
  }

  private void abandonCounting() {
    if (stage == Stage.COUNTING) {
      recordHolderTimeout();
      awaitChildren();
    }
  }

  /** Gives up on the own cohort, because a holder's key agreement is still running. */
  void skipColdCohort() {
    if (stage == Stage.COUNTING) {
      poll.getSum().markCold();
      awaitChildren();
    }
  }

  private void awaitChildren() {
    stage = Stage.AWAITING_CHILDREN;
    unmaskings = List.of();
    if (missingChildren.isEmpty()) {
      resolvePools();
    }
  }

  private void closeChildren() {
    if (stage != Stage.DONE && !missingChildren.isEmpty()) {
      continueAfterChildren();
    }
  }

  private void continueAfterChildren() {
    missingChildren.stream()
        .filter(
            child ->
                failures.recordTimeout(scope.kind(), getCollector(child), context.getNanoTime()))
        .forEach(report::markFailed);
    missingChildren.clear();
    if (awaitsSubtree()) {
      pollMembers();
      scheduleCohortTimeout();
    } else if (stage == Stage.AWAITING_CHILDREN) {
      resolvePools();
    }
  }

  /** Opens the masked sums together if they have enough movers, and otherwise passes them up. */
  private void resolvePools() {
    BitSet parts = report.getPoolParts();
    if (parts.isEmpty() || holdersTimedOut) {
      finish(Optional.empty());
      return;
    }
    Pool pool = report.mergePools(parts);
    List<BitSet> groups =
        report.groupPoolParts(
            settings, scope.cohort() == 0 ? settings.minMovers() : computePoolingThreshold());
    if (!groups.isEmpty() && (!scope.kind().isJoin() || isJoinComplete(pool))) {
      stage = Stage.POOLING;
      openPools(
          scope.kind().isJoin() ? List.of(parts) : groups,
          report::mergePools,
          () -> finish(Optional.empty()));
      context.schedule(
          down.timing().hopTimeoutNanos(),
          () -> finish(scope.cohort() == 0 ? Optional.of(pool) : Optional.empty()));
    } else if (scope.cohort() == 0) {
      finish(Optional.empty());
    } else {
      forwardPool(parts, pool);
    }
  }

  private void forwardPool(BitSet parts, Pool pool) {
    sendToHolders(new AgentMessage.ForwardParts(parts, down.parentTeam()));
    if (!scope.kind().isJoin()) {
      finish(Optional.of(pool));
      return;
    }
    // All joins end in one pool, which a single missing mask would spoil, so the holders
    // acknowledge first.
    stage = Stage.POOLING;
    unmaskings =
        List.of(new Unmasking(team, parts, new long[1], unused -> finish(Optional.of(pool))));
    context.schedule(down.timing().hopTimeoutNanos(), () -> finish(Optional.empty()));
  }

  /** Joins are opened only at the root, which records them at once. */
  private boolean isJoinComplete(Pool pool) {
    return scope.cohort() == 0
        && !down.deferredJoinerCounts()
            .contains(report.countMembers(poll.finish(), pool.cohorts()));
  }

  private void finish(Optional<Pool> forwarded) {
    if (stage == Stage.DONE) {
      return;
    }

    if (stage == Stage.POOLING && scope.kind().isJoin() && !haveHoldersAnswered()) {
      // A holder that is always this late would block every join of the subtree.
      report.markFailed(scope.cohort());
    }
    cancel();
    AgentMessage.Batch batch = holdersTimedOut ? poll.finish().withoutLatency() : poll.finish();
    if (scope.kind() == IterationKind.MOVE) {
      tokenCache.propose(down.orders().get(0).tokenVersion(), batch.toUpdate(scope.iteration()));
    }
    parent.receiveReport(
        report.build(batch, forwarded, failures.takeLateReplyCount()), report.getOfferedDeltas());
  }

  private List<int[]> approve(List<long[]> deltas) {
    CohortTree tree = topology.getTree();
    double rosterShare = (double) tree.getSubtreeSize(scope.cohort()) / tree.getCohortCount();
    return scope.kind().isJoin()
        ? List.of(IntStream.range(0, deltas.size()).toArray())
        : approver.approve(down.signal().orElseThrow(), deltas, rosterShare);
  }

  private void recordHolderTimeout() {
    holdersTimedOut = true;
    for (int side = 0; side < Team.SIDE_COUNT; side++) {
      if (failures.recordTimeout(scope.kind(), team.getHolder(side), context.getNanoTime())) {
        report.markFailed(scope.cohort());
      }
    }
  }

  private void sendToHolders(AgentMessage message) {
    for (int side = 0; side < Team.SIDE_COUNT; side++) {
      if (message instanceof AgentMessage.ReplyList) {
        failures.recordRequest(team.getHolder(side), scope.iteration(), context.getNanoTime());
      }
      context.send(scope, team.getHolder(side), message);
    }
  }

  /** A classic join carries a signal and is opened at every node, like a move. */
  private boolean isMaskedJoin() {
    return scope.kind().isJoin() && !context.getRequest().search().isClassic();
  }

  private boolean awaitsSubtree() {
    return settings.subtreeFeedback() && down.signal().isPresent();
  }

  private Scope getChildScope(int child) {
    return scope.withCohort(child, down.orders().get(child - scope.cohort()).team());
  }

  private int getCollector(int child) {
    return context.getTeam(getChildScope(child)).collector();
  }
}
