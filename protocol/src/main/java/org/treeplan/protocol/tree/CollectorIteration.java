package org.treeplan.protocol.tree;

import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.treeplan.core.optimize.Approver;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.protocol.agent.AgentContext;
import org.treeplan.protocol.message.AgentMessage;
import org.treeplan.protocol.message.AgentMessage.Down;
import org.treeplan.protocol.message.Scope;
import org.treeplan.protocol.message.Timing;
import org.treeplan.protocol.topology.CohortTree;

/**
 * One iteration at one collector: it starts its children and its own cohort, and passes their
 * reports up.
 *
 * <p>If the iteration closes early, a slow cohort must not hold back its whole subtree. The
 * collector then reports in several parts, and only the root decides which cohorts are too late
 * (journal/0068-partial-reports.md).
 */
final class CollectorIteration {
  /** Below this share of its subtree, a collector waits longer before a partial report. */
  private static final double FIRST_REPORT_SHARE = 0.5;

  private final AgentContext context;
  private final Scope scope;
  private final Down down;
  private final FailureDetector failures;
  private final Collector.Parent parent;
  private final CohortTree tree;
  private final Approver approver;
  private final HolderRequests holders;
  private final CohortIteration ownCohort;

  /** The children, and the own cohort, whose last report has not arrived. */
  private final BitSet missingSources;

  private final BitSet reportedCohorts = new BitSet();
  private ReportBuilder pendingReport;
  private int flushCount;
  private int resolvingReportCount;
  private boolean hasReported;
  private boolean cancelled;

  CollectorIteration(
      AgentContext context,
      Scope scope,
      Down down,
      Collector.Caches caches,
      Collector.Parent parent) {
    this.context = context;
    this.scope = scope;
    this.down = down;
    this.parent = parent;
    failures = caches.failures();
    tree = context.getTopology(scope.layout()).getTree();
    approver = new Approver(context.getRequest().search());
    holders = new HolderRequests(context, scope, failures);
    ownCohort = new CohortIteration(context, scope, down, caches, holders, this::addReport);
    pendingReport = createReportBuilder();
    missingSources = tree.getChildren(scope.cohort());
    missingSources.set(scope.cohort());
  }

  long getIteration() {
    return scope.iteration();
  }

  void start() {
    streamMissingChildren().forEach(this::startChild);
    int height = tree.getHeight(scope.cohort());
    if (height > 0) {
      context.schedule(
          down.timing().getChildTimeoutNanos(height, awaitsSubtree()), this::closeChildren);
    }
    if (height == 0 || !awaitsSubtree()) {
      startOwnCohort();
    }
  }

  /** Abandons the iteration. An empty report tells the parent that this collector is only late. */
  void cancel() {
    if (!hasReported && scope.cohort() != 0) {
      sendReport(createReportBuilder(), Optional.empty());
    }
    cancelled = true;
    missingSources.clear();
    ownCohort.cancel();
  }

  void receive(int from, AgentMessage message) {
    if (message instanceof AgentMessage.MaskSum masks) {
      holders.receive(from, masks);
    } else if (!(message instanceof AgentMessage.Report report)) {
      ownCohort.receive(from, message);
    } else if (missingSources.get(report.cohort()) && from == getCollector(report.cohort())) {
      addReport(report);
    }
  }

  private void startChild(int child) {
    int first = child - scope.cohort();
    failures.recordRequest(
        scope.kind(), getCollector(child), scope.iteration(), context.getNanoTime());
    context.send(
        getChildScope(child),
        getCollector(child),
        new Down(
            down.signal(),
            down.timing(),
            down.orders().subList(first, first + tree.getSubtreeSize(child)),
            scope.team(),
            down.deferredJoinerCounts()));
  }

  private void startOwnCohort() {
    long[] subtreeDelta = new long[Aggregate.getWidth(context.getRequest().getSlotCount())];
    pendingReport
        .approveProposals()
        .forEach(proposal -> Aggregate.add(subtreeDelta, proposal.delta()));
    long seed = context.getRequest().tree().seed() ^ scope.iteration();
    ownCohort.start(
        down.signal()
            .map(
                signal -> approver.createMemberSignal(signal, subtreeDelta, scope.cohort(), seed)));
  }

  private void addReport(AgentMessage.Report report) {
    boolean isDuplicate =
        report.batches().stream().anyMatch(batch -> reportedCohorts.get(batch.cohort()));
    if (isDuplicate || missingSources.isEmpty()) {
      return;
    }
    report.batches().forEach(batch -> reportedCohorts.set(batch.cohort()));
    pendingReport.addReport(report);
    missingSources.set(report.cohort(), !report.isLast());
    if (missingSources.isEmpty()) {
      flushReport();
    } else if (awaitsSubtree() && missingSources.cardinality() == 1) {
      startOwnCohort();
    } else if (down.timing().closesEarly()) {
      scheduleFlush();
    }
  }

  private void scheduleFlush() {
    Timing timing = down.timing();
    int expectedCount = tree.getSubtreeSize(scope.cohort()) - (awaitsSubtree() ? 1 : 0);
    double reportedShare = (double) reportedCohorts.cardinality() / expectedCount;
    if (scope.cohort() != 0 && !awaitsSubtree()) {
      int expectedFlushCount = flushCount;
      context.schedule(
          timing.getGraceNanos(
              reportedShare < FIRST_REPORT_SHARE
                  ? Timing.Step.MINORITY_REPORT
                  : Timing.Step.PARTIAL_REPORT),
          () -> {
            if (flushCount == expectedFlushCount && !missingSources.isEmpty()) {
              recordChildTimeouts();
              flushReport();
            }
          });
    } else if (reportedShare >= timing.closeFraction()) {
      context.schedule(timing.getGraceNanos(Timing.Step.TREE), this::closeChildren);
    }
  }

  /** Stops waiting for the children, and for the own cohort unless it decides after them. */
  private void closeChildren() {
    if (missingSources.cardinality() <= (awaitsSubtree() ? 1 : 0)) {
      return;
    }
    recordChildTimeouts();
    missingSources.clear();
    if (awaitsSubtree()) {
      missingSources.set(scope.cohort());
      startOwnCohort();
    } else {
      flushReport();
    }
  }

  private void recordChildTimeouts() {
    streamMissingChildren()
        .filter(
            child ->
                failures.recordTimeout(scope.kind(), getCollector(child), context.getNanoTime()))
        .forEach(pendingReport::markFailed);
  }

  private void flushReport() {
    ReportBuilder report = pendingReport;
    pendingReport = createReportBuilder();
    flushCount++;
    resolvingReportCount++;
    new PoolResolver(
            context,
            scope,
            down,
            holders,
            report,
            pool -> {
              resolvingReportCount--;
              sendReport(report, pool);
            })
        .start(!ownCohort.haveHoldersTimedOut());
  }

  private void sendReport(ReportBuilder report, Optional<AgentMessage.Pool> pool) {
    if (!cancelled) {
      hasReported = true;
      boolean isLast = missingSources.isEmpty() && resolvingReportCount == 0;
      parent.receiveReport(
          report.build(pool, failures.takeLateReplyCount(), isLast), report.getOfferedDeltas());
    }
  }

  private ReportBuilder createReportBuilder() {
    return new ReportBuilder(scope.cohort(), this::approve);
  }

  private List<int[]> approve(List<long[]> deltas) {
    double rosterShare = (double) tree.getSubtreeSize(scope.cohort()) / tree.getCohortCount();
    return scope.kind().isJoin()
        ? List.of(IntStream.range(0, deltas.size()).toArray())
        : approver.approve(down.signal().orElseThrow(), deltas, rosterShare);
  }

  private boolean awaitsSubtree() {
    return context.getRequest().tree().subtreeFeedback() && down.signal().isPresent();
  }

  private IntStream streamMissingChildren() {
    return missingSources.stream().filter(source -> source != scope.cohort());
  }

  private Scope getChildScope(int child) {
    return scope.withCohort(child, down.orders().get(child - scope.cohort()).team());
  }

  private int getCollector(int child) {
    return context.getTeam(getChildScope(child)).collector();
  }
}
