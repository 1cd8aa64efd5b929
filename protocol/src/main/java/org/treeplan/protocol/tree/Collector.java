package org.treeplan.protocol.tree;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.treeplan.core.optimize.Approver;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.search.IterationOutcome;
import org.treeplan.protocol.agent.AgentContext;
import org.treeplan.protocol.authority.DropReason;
import org.treeplan.protocol.authority.RunAuthority;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.ReplyLayout;
import org.treeplan.protocol.message.RoleResult;
import org.treeplan.protocol.message.RoleTask;
import org.treeplan.protocol.message.Scope;
import org.treeplan.protocol.message.Sealed;
import org.treeplan.protocol.message.SealedContent;
import org.treeplan.protocol.topology.CohortTree;
import org.treeplan.protocol.topology.Role;
import org.treeplan.protocol.topology.Topology;

/**
 * The tree node of one cohort in one iteration. It opens its pools, verifies them and its
 * children's reports, and approves proposals. It keeps nothing, so any candidate can be the next
 * collector.
 */
public final class Collector {
  /**
   * The approved proposals in {@code report}, and all {@code offered} ones without frozen slots.
   */
  public record Outcome(SealedContent.Report report, List<IterationOutcome.Proposal> offered) {}

  /** The root's approval of moves. It needs the working total, so it stays at the root. */
  public interface RootApproval {
    BitSet approveProposals(List<IterationOutcome.Proposal> offered);
  }

  private final AgentContext context;
  private final RoleTask.Collect task;
  private final IntConsumer onFaulty;
  private final Topology topology;
  private final int deltaWidth;
  private final Map<Integer, Long> checksumsByPool = new HashMap<>();
  private final Map<Integer, RoleTask.PoolChecksum> poolsByNumber = new HashMap<>();
  private final List<SealedContent.Proposal> proposals = new ArrayList<>();
  private final long[] statistics = new long[ReplyLayout.STATISTICS_WIDTH];
  private int memberCount;

  private Collector(AgentContext context, RoleTask.Collect task, IntConsumer onFaulty) {
    this.context = context;
    this.task = task;
    this.onFaulty = onFaulty;
    topology = context.getAuthority().getTopology(task.scope().layout());
    deltaWidth = ReplyLayout.getDeltaWidth(context.getRequest().getSlotCount());
    for (RoleTask.PoolChecksum pool : task.checksums()) {
      checksumsByPool.put(pool.pool(), pool.checksum());
      poolsByNumber.put(pool.pool(), pool);
    }
  }

  /** Leaves out damaged input, and passes its senders to {@code onFaulty}. */
  public static Outcome collect(
      AgentContext context,
      RoleTask.Collect task,
      Optional<RootApproval> root,
      IntConsumer onFaulty) {
    Collector collector = new Collector(context, task, onFaulty);
    task.pools().forEach(collector::openPool);
    task.reports().forEach(collector::openReport);
    return collector.approveProposals(root);
  }

  /** Returns the sealed report for the parent, or else the feedback for the cohort's members. */
  public static RoleResult report(
      AgentContext context, RoleTask.Collect task, IntConsumer onFaulty) {
    Scope scope = task.scope();
    RunAuthority authority = context.getAuthority();
    int parentCohort = authority.getTopology(scope.layout()).getTree().getParent(scope.cohort());
    boolean isPermitted =
        task.parent()
            .map(
                parent ->
                    // Another candidate of this cohort is a witness in a dispute with the root.
                    IntStream.of(parentCohort, scope.cohort())
                        .anyMatch(
                            cohort ->
                                authority.permitsRole(
                                    Role.COLLECTOR, scope.layout(), cohort, parent.agent())))
            .orElse(context.getRequest().search().isClassic());
    if (!context.getDrops().check(isPermitted, DropReason.OUT_OF_ROLE)) {
      return new RoleResult.Declined();
    }
    SealedContent.Report report = collect(context, task, Optional.empty(), onFaulty).report();
    if (task.parent().isPresent()) {
      return new RoleResult.SealedOutput(context.getKey().seal(scope, task.parent().get(), report));
    }
    long[] delta = new long[Aggregate.getWidth(context.getRequest().getSlotCount())];
    report
        .proposals()
        .forEach(proposal -> Aggregate.add(delta, ReplyLayout.getAggregate(proposal.words())));
    return new RoleResult.Feedback(delta);
  }

  private void openPool(RoleTask.MaskedPool pool) {
    long[] padSum = new long[pool.getWidth()];
    boolean hasAllMasks = true;
    for (Sealed sealed : pool.masks()) {
      Optional<long[]> released =
          openInput(
                  sealed,
                  Role.HOLDER,
                  SealedContent.Pad.class,
                  content -> content.getMasks(padSum.length).isIntact(padSum.length))
              .map(content -> content.getMasks(padSum.length).words());
      // Every input is opened, because a collector that fails on all of them is the faulty device.
      hasAllMasks &= released.isPresent();
      released.ifPresent(masks -> Aggregate.add(padSum, masks));
    }
    if (!hasAllMasks) {
      return;
    }
    long[] words = pool.subtractPads(padSum);
    long[] poolStatistics = ReplyLayout.getStatisticsSection(words);
    // The last word balances the checksum, which thereby also covers the member count.
    poolStatistics[poolStatistics.length - 1] += pool.memberCount();
    SealedContent.Report opened =
        new SealedContent.Report(
            checksumsByPool.containsKey(pool.pool())
                ? List.of(
                    new SealedContent.Proposal(
                        ReplyLayout.getDeltaSection(words), new int[] {pool.pool()}))
                : List.of(),
            poolStatistics,
            pool.memberCount());
    if (context.getDrops().check(isIntact(opened), DropReason.CHECKSUM)) {
      addReport(opened);
    }
  }

  private void openReport(Sealed sealed) {
    openInput(sealed, Role.COLLECTOR, SealedContent.Report.class, this::isIntact)
        .ifPresent(this::addReport);
  }

  private <T extends SealedContent> Optional<T> openInput(
      Sealed sealed, Role senderRole, Class<T> type, Predicate<T> isIntact) {
    Scope scope = task.scope();
    if (!context
        .getDrops()
        .check(
            context
                .getAuthority()
                .permitsRole(senderRole, scope.layout(), sealed.cohort(), sealed.sender()),
            DropReason.OUT_OF_ROLE)) {
      return Optional.empty();
    }
    Optional<T> content = context.getKey().open(scope.iteration(), sealed, type).filter(isIntact);
    if (!context.getDrops().check(content.isPresent(), DropReason.CHECKSUM)) {
      onFaulty.accept(sealed.sender());
    }
    return content;
  }

  /**
   * Each proposal must match the tokens of its pools, which share a zone and which no other
   * proposal may name.
   */
  private boolean isIntact(SealedContent.Report report) {
    Set<Integer> namedPools = new HashSet<>();
    for (SealedContent.Proposal proposal : report.proposals()) {
      long expectedChecksum = 0;
      for (int pool : proposal.pools()) {
        Long checksum = checksumsByPool.get(pool);
        if (checksum == null
            || !namedPools.add(pool)
            || getZone(pool) != getZone(proposal.pools()[0])) {
          return false;
        }
        expectedChecksum += checksum;
      }
      if (proposal.pools().length == 0
          || proposal.words().length != deltaWidth
          || ReplyLayout.computeChecksum(proposal.words()) != expectedChecksum) {
        return false;
      }
    }
    return report.statistics().length == statistics.length
        && ReplyLayout.computeChecksum(report.statistics()) == report.memberCount();
  }

  private void addReport(SealedContent.Report report) {
    proposals.addAll(report.proposals());
    report
        .proposals()
        .forEach(proposal -> Arrays.stream(proposal.pools()).forEach(checksumsByPool::remove));
    Aggregate.add(statistics, report.statistics());
    memberCount += report.memberCount();
  }

  private int getZone(int pool) {
    return topology.getZoneCohorts().getZone(pool);
  }

  private Outcome approveProposals(Optional<RootApproval> root) {
    proposals.sort(Comparator.comparingInt(proposal -> proposal.pools()[0]));
    List<IterationOutcome.Proposal> offered =
        proposals.stream().map(this::describeProposal).toList();
    List<SealedContent.Proposal> approved =
        offered.isEmpty()
            ? List.of()
            : selectGroups(root, offered).stream().map(this::mergeProposals).toList();
    return new Outcome(new SealedContent.Report(approved, statistics, memberCount), offered);
  }

  private IterationOutcome.Proposal describeProposal(SealedContent.Proposal proposal) {
    List<RoleTask.PoolChecksum> pools =
        Arrays.stream(proposal.pools()).mapToObj(poolsByNumber::get).toList();
    BitSet cohorts = new BitSet();
    pools.stream()
        .flatMapToInt(pool -> Arrays.stream(pool.cohorts()))
        .filter(cohort -> cohort >= 0 && cohort < topology.getTree().getCohortCount())
        .forEach(cohorts::set);
    return new IterationOutcome.Proposal(
        getZone(proposal.pools()[0]),
        context
            .getRequest()
            .search()
            .objective()
            .dropFrozenSlots(ReplyLayout.getAggregate(proposal.words())),
        pools.stream().mapToInt(RoleTask.PoolChecksum::moverCount).sum(),
        cohorts);
  }

  private List<int[]> selectGroups(
      Optional<RootApproval> root, List<IterationOutcome.Proposal> offered) {
    int[] zones = offered.stream().mapToInt(IterationOutcome.Proposal::zone).toArray();
    if (task.kind() == IterationKind.UPDATE) {
      return Approver.splitByZone(IntStream.range(0, zones.length).toArray(), zones);
    }
    if (root.isPresent()) {
      return root.get().approveProposals(offered).stream()
          .mapToObj(index -> new int[] {index})
          .toList();
    }
    List<long[]> deltas = offered.stream().map(IterationOutcome.Proposal::delta).toList();
    CohortTree tree = topology.getTree();
    double rosterShare =
        (double) tree.getSubtreeSize(task.scope().cohort()) / tree.getCohortCount();
    return new Approver(context.getRequest().getUnfrozenSearch())
        .approve(task.signal().orElseThrow(), deltas, zones, rosterShare);
  }

  private SealedContent.Proposal mergeProposals(int[] indexes) {
    List<SealedContent.Proposal> group = Arrays.stream(indexes).mapToObj(proposals::get).toList();
    return new SealedContent.Proposal(
        Aggregate.sum(group.stream().map(SealedContent.Proposal::words).toList()),
        group.stream()
            .flatMapToInt(proposal -> Arrays.stream(proposal.pools()))
            .sorted()
            .toArray());
  }
}
