package org.treeplan.protocol.coordinator;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.treeplan.protocol.topology.CohortTree;

/** Groups the checked cohorts of one iteration into pools, and gives each its collector. */
final class PoolPlanner {
  private final IterationContext context;
  private final CoordinatedRun run;
  private final ReportTree reports;
  private final boolean isWholeUpdate;
  private final boolean awaitsSubtrees;

  PoolPlanner(
      IterationContext context, ReportTree reports, boolean isWholeUpdate, boolean awaitsSubtrees) {
    this.context = context;
    this.reports = reports;
    this.isWholeUpdate = isWholeUpdate;
    this.awaitsSubtrees = awaitsSubtrees;
    run = context.run();
  }

  List<Pool> planPools(List<CheckedSum> cohorts) {
    List<List<CheckedSum>> groups = groupCohorts(cohorts);
    if (isWholeUpdate) {
      return createPools(groups, new int[groups.size()]);
    }
    return createPools(
        groups,
        awaitsSubtrees
            ? groups.stream().mapToInt(group -> group.get(0).sum().cohort()).toArray()
            : assignNodes(groups.size()));
  }

  List<List<CheckedSum>> groupCohorts(List<CheckedSum> cohorts) {
    return context
        .layout()
        .getZoneCohorts()
        .groupByZone(
            cohorts.stream()
                .sorted(Comparator.comparingInt(checked -> checked.sum().cohort()))
                .toList(),
            checked -> checked.sum().cohort())
        .entrySet()
        .stream()
        .flatMap(
            zone ->
                isWholeUpdate
                    ? Stream.of(zone.getValue())
                    : formPools(zone.getKey(), zone.getValue()).stream())
        .toList();
  }

  int[] assignNodes(int poolCount) {
    CohortTree tree = context.layout().getTree();
    // Only other agents can confirm the root's accusation of a holder.
    return run.attendance.findAccusedByRoot().isEmpty()
        ? tree.assignPools(poolCount)
        : tree.assignPools(poolCount, tree.getChildren(0).stream().toArray());
  }

  /** Leaves out a group whose node has no collector. {@code nodes} are used in rotation. */
  List<Pool> createPools(List<List<CheckedSum>> groups, int[] nodes) {
    return IntStream.range(0, groups.size())
        .mapToObj(index -> createPool(groups.get(index), nodes[index % nodes.length]))
        .flatMap(Optional::stream)
        .toList();
  }

  private List<List<CheckedSum>> formPools(int zone, List<CheckedSum> cohorts) {
    return run.lookaheadGates
        .get(zone)
        .mergePools(
            run.getOpeningPolicy(zone)
                .formPools(
                    cohorts,
                    CheckedSum::size,
                    context.getZoneSignal(cohorts.get(0).sum().cohort()).poolMoverCount()),
            context.lookaheadModes().get(zone));
  }

  private Optional<Pool> createPool(List<CheckedSum> cohorts, int node) {
    return reports
        .findCollector(node)
        .map(
            collector ->
                new Pool(
                    cohorts, node, collector, /* opensDelta= */ false, List.of(), List.of(), 0, 0));
  }
}
