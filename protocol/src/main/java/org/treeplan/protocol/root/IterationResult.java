package org.treeplan.protocol.root;

import java.util.BitSet;
import java.util.List;
import org.treeplan.protocol.message.AgentMessage;
import org.treeplan.protocol.message.AgentMessage.Batch;
import org.treeplan.protocol.token.TokenTable;
import org.treeplan.protocol.topology.Topology;

/**
 * The report of the whole tree on one iteration.
 *
 * @param attendance the roster indexes of the members that replied; not to be modified
 */
record IterationResult(
    long iteration,
    Topology topology,
    AgentMessage.Report report,
    List<long[]> offeredDeltas,
    BitSet attendance) {
  IterationResult(
      long iteration, Topology topology, AgentMessage.Report report, List<long[]> offeredDeltas) {
    this(iteration, topology, report, offeredDeltas, findAttendance(topology, report));
  }

  private static BitSet findAttendance(Topology topology, AgentMessage.Report report) {
    BitSet agents = new BitSet();
    for (Batch batch : report.batches()) {
      for (int offset = batch.members().nextSetBit(0);
          offset >= 0;
          offset = batch.members().nextSetBit(offset + 1)) {
        agents.set(topology.getMember(batch.cohort(), offset));
      }
    }
    return agents;
  }

  int countReplies() {
    return report.batches().stream().mapToInt(batch -> batch.members().cardinality()).sum();
  }

  /** Returns the share of cohorts that were still setting up keys or tokens. */
  double getColdShare() {
    return (double) report.batches().stream().filter(Batch::cold).count()
        / topology.getTree().getCohortCount();
  }

  /** Writes the new tokens of {@code cohorts} into a table that is indexed by roster index. */
  void copyTokens(BitSet cohorts, TokenTable table) {
    List<Batch> batches =
        report.batches().stream().filter(batch -> cohorts.get(batch.cohort())).toList();
    if (batches.size() != cohorts.cardinality()) {
      throw new IllegalStateException(
          batches.size() + " batches were reported for cohorts " + cohorts);
    }
    for (Batch batch : batches) {
      table.apply(
          batch.toUpdate(iteration),
          0,
          topology.getMemberCount(batch.cohort()),
          offset -> topology.getMember(batch.cohort(), offset));
    }
  }
}
