package org.treeplan.testkit.field;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.node.enrollment.HostSpec;
import org.treeplan.testkit.fleet.FleetHistory;
import org.treeplan.testkit.history.PlanCatalog;

/** Tells the history checker every version of the plans under {@link FieldConditions}. */
final class FieldHistory {
  private FieldHistory() {}

  /** Starts the clients, whose record goes to {@code outputDirectory}. */
  static FleetHistory startRecording(
      PlanSubmitter submitter,
      FieldConditions conditions,
      List<HostSpec.Agent> agents,
      int nodeCount,
      Path outputDirectory)
      throws IOException {
    Map<String, Integer> indexesById =
        IntStream.range(0, agents.size())
            .boxed()
            .collect(Collectors.toMap(agent -> agents.get(agent).id(), agent -> agent));
    Function<String, Integer> getIndex = id -> Objects.requireNonNull(indexesById.get(id));
    return new FleetHistory(
        submitter.cluster(),
        deployment ->
            new PlanCatalog(
                outputDirectory,
                deployment,
                id -> agents.get(getIndex.apply(id)).dailyWattHours(),
                (date, id) ->
                    listVersions(submitter, conditions, getIndex.apply(id))
                        .map(FleetHistory::toPlans)
                        .toList()),
        nodeCount,
        outputDirectory);
  }

  private static Stream<PlanSet> listVersions(
      PlanSubmitter submitter, FieldConditions conditions, int agent) {
    PlanSet generated = submitter.generatedPlans().get(agent);
    if (generated != null) {
      return Stream.of(generated);
    }
    PlanSet last = submitter.plans().get(agent);
    return Stream.concat(
        IntStream.range(0, conditions.homes().get(agent).draftSeconds().size())
            .mapToObj(index -> FieldConditions.createDraft(last, agent, index)),
        Stream.of(last));
  }
}
