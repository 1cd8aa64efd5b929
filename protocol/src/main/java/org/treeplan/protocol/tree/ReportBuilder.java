package org.treeplan.protocol.tree;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.protocol.message.AgentMessage.Batch;
import org.treeplan.protocol.message.AgentMessage.Pool;
import org.treeplan.protocol.message.AgentMessage.Proposal;
import org.treeplan.protocol.message.AgentMessage.Report;
import org.treeplan.protocol.message.ReplyLayout;
import org.treeplan.protocol.run.TreeSettings;

/** Merges reports from a collector's subtree into one, and approves part of their proposals. */
final class ReportBuilder {
  private final int cohort;
  private final Function<List<long[]>, List<int[]>> approval;
  private final List<Proposal> proposals = new ArrayList<>();
  private final Map<Integer, Pool> poolsByPart = new TreeMap<>();
  private final List<Batch> batches = new ArrayList<>();
  private final long[] header = new long[ReplyLayout.HEADER_WIDTH];
  private final BitSet failedCohorts = new BitSet();
  private int statisticsCount;
  private int childLateReplyCount;

  /** Creates a builder whose {@code approval} maps deltas to the groups of them that go up. */
  ReportBuilder(int cohort, Function<List<long[]>, List<int[]>> approval) {
    this.cohort = cohort;
    this.approval = approval;
  }

  void addReport(Report report) {
    Aggregate.add(header, report.header());
    statisticsCount += report.statisticsCount();
    batches.addAll(report.batches());
    proposals.addAll(report.proposals());
    report.pool().ifPresent(pool -> poolsByPart.put(pool.cohorts().nextSetBit(0), pool));
    childLateReplyCount += report.lateReplyCount();
    failedCohorts.or(report.failedCohorts());
  }

  void addProposal(Proposal proposal) {
    proposals.add(proposal);
  }

  void markFailed(int failedCohort) {
    failedCohorts.set(failedCohort);
  }

  /** Returns the lowest cohort of each sum that is still masked. */
  BitSet getPoolParts() {
    return collectParts(poolsByPart.entrySet());
  }

  /** Returns the parts of each group of {@link TreeSettings#groupPools}. */
  List<BitSet> groupPoolParts(TreeSettings settings, int minMoverCount) {
    return settings
        .groupPools(poolsByPart.entrySet(), pool -> pool.getValue().moverCount(), minMoverCount)
        .stream()
        .map(ReportBuilder::collectParts)
        .toList();
  }

  Pool mergePools(BitSet parts) {
    List<Pool> pools =
        parts.stream().mapToObj(part -> Objects.requireNonNull(poolsByPart.get(part))).toList();
    return new Pool(
        Aggregate.sum(pools.stream().map(Pool::words).toList()),
        pools.stream().mapToInt(Pool::moverCount).sum(),
        computeUnion(pools.stream().map(Pool::cohorts)));
  }

  /** Returns the deltas of all proposals, in an order that does not depend on their arrival. */
  List<long[]> getOfferedDeltas() {
    proposals.sort(Comparator.comparingInt(proposal -> proposal.cohorts().nextSetBit(0)));
    return proposals.stream().map(Proposal::delta).toList();
  }

  List<Proposal> approveProposals() {
    List<Proposal> approved = new ArrayList<>();
    for (int[] indexes :
        proposals.isEmpty() ? List.<int[]>of() : approval.apply(getOfferedDeltas())) {
      List<Proposal> group = Arrays.stream(indexes).mapToObj(proposals::get).toList();
      approved.add(
          new Proposal(
              Aggregate.sum(group.stream().map(Proposal::delta).toList()),
              computeUnion(group.stream().map(Proposal::cohorts))));
    }
    return approved;
  }

  int countMembers(BitSet cohorts) {
    return batches.stream()
        .filter(batch -> cohorts.get(batch.cohort()))
        .mapToInt(batch -> batch.members().cardinality())
        .sum();
  }

  Report build(Optional<Pool> pool, int lateReplyCount, boolean isLast) {
    List<Proposal> approved = approveProposals();
    BitSet carried =
        computeUnion(
            Stream.concat(
                approved.stream().map(Proposal::cohorts), pool.stream().map(Pool::cohorts)));
    List<Batch> reported =
        batches.stream()
            .map(batch -> carried.get(batch.cohort()) ? batch : batch.withoutTokens())
            .toList();
    return new Report(
        cohort,
        approved,
        pool,
        reported,
        header,
        statisticsCount,
        lateReplyCount + childLateReplyCount,
        failedCohorts,
        isLast);
  }

  private static BitSet collectParts(Collection<Map.Entry<Integer, Pool>> pools) {
    return pools.stream().mapToInt(Map.Entry::getKey).collect(BitSet::new, BitSet::set, BitSet::or);
  }

  private static BitSet computeUnion(Stream<BitSet> sets) {
    return sets.collect(BitSet::new, BitSet::or, BitSet::or);
  }
}
