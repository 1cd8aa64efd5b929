package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.simulation.EventQueue.SECOND;

import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.treeplan.core.grid.Grid;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.protocol.attendance.RunAttendance;
import org.treeplan.protocol.grid.GridDefinition;
import org.treeplan.protocol.host.Selections;
import org.treeplan.protocol.ledger.LedgerState;
import org.treeplan.protocol.member.Selection;
import org.treeplan.protocol.run.Round;
import org.treeplan.protocol.run.RunGrid;
import org.treeplan.protocol.run.RunStatus;

/**
 * Checks each result of one date against the answers of the households' devices. A household is
 * named by its agent id, and each device is a host with one agent of the same number.
 */
final class HouseholdChecker {
  private final Simulation simulation;
  private final LedgerState state;

  /** By agent number. A removed device stays counted at its last answer. */
  private final Map<Integer, int[]> answeredWatts = new HashMap<>();

  private Optional<long[]> previousTotal = Optional.empty();

  HouseholdChecker(Simulation simulation) {
    this.simulation = simulation;
    state = simulation.getLog().getCommittedState();
  }

  /** Checks the final run {@code id}, while {@code devicesByHousehold} are enrolled and running. */
  void checkResult(String id, Map<String, Integer> devicesByHousehold) {
    RunStatus run = state.getRun(id);
    Round round = run.latestRound().orElseThrow();
    RunAttendance attendance = state.getAttendance(id);
    List<Integer> counted =
        IntStream.range(0, attendance.getSize()).mapToObj(attendance::getAgentNumber).toList();
    assertThat(counted.stream().map(this::getHousehold))
        .as("households of %s", id)
        .doesNotHaveDuplicates()
        .containsAll(devicesByHousehold.keySet());

    devicesByHousehold
        .values()
        .forEach(device -> fetchAnswer(id, device, counted.contains(device)));
    long[] total = Aggregate.getWatts(round.total());
    assertThat(total).as("total of %s", id).isEqualTo(sumWatts(counted.stream()));
    int frozenCount = run.request().getFrozenSlotCount();
    assertThat(Arrays.copyOf(total, frozenCount))
        .as("frozen slots of %s", id)
        .isEqualTo(Arrays.copyOf(previousTotal.orElse(total), frozenCount));
    previousTotal = Optional.of(total);
    checkNodes(run, counted);
  }

  /** A node that the run does not list as unchecked has exactly the stored grid's households. */
  private void checkNodes(RunStatus run, List<Integer> counted) {
    RunGrid runGrid = run.runGrid();
    Grid grid = runGrid.grid();
    List<long[]> totals = grid.computeNodeTotals(run.latestRound().orElseThrow().listZoneTotals());
    List<String> enforcedIds = grid.nodes().stream().map(Grid.Node::id).toList();
    Map<String, Set<String>> storedPaths = listNodeIdsByHousehold();
    for (Grid.Node stored : state.getGrid().listNodes()) {
      if (runGrid.listUncheckedNodeIds().contains(stored.id())) {
        continue;
      }
      assertThat(enforcedIds).as("nodes of %s", run.id()).contains(stored.id());
      int node = enforcedIds.indexOf(stored.id());
      // A removed device is in no grid, so the run decides where it is counted.
      Stream<Integer> members =
          IntStream.range(0, counted.size())
              .filter(
                  index ->
                      Optional.ofNullable(storedPaths.get(getHousehold(counted.get(index))))
                          .filter(
                              unused ->
                                  !state.readRegistry(
                                      registry -> registry.isRemoved(counted.get(index))))
                          .map(path -> path.contains(stored.id()))
                          .orElseGet(
                              () ->
                                  IntStream.of(grid.findPath(runGrid.getZone(index)))
                                      .anyMatch(other -> other == node)))
              .mapToObj(counted::get);
      assertThat(Aggregate.getWatts(totals.get(node)))
          .as("total of node %s in %s", stored.id(), run.id())
          .isEqualTo(sumWatts(members));
    }
  }

  private Map<String, Set<String>> listNodeIdsByHousehold() {
    List<GridDefinition.Entry> entries = state.getGrid().nodes();
    Map<String, Set<String>> paths = new HashMap<>();
    for (int leaf = 0; leaf < entries.size(); leaf++) {
      Set<String> path = new HashSet<>();
      for (int node = leaf; node != Grid.NO_NODE; node = entries.get(node).node().parentIndex()) {
        path.add(entries.get(node).node().id());
      }
      entries.get(leaf).agentIds().forEach(household -> paths.put(household, path));
    }
    return paths;
  }

  private void fetchAnswer(String id, int device, boolean isCounted) {
    CompletableFuture<Selections> answer =
        simulation.getHosts().get(device).getNode().getSelections(id, OptionalInt.empty());
    simulation
        .getEvents()
        .runUntil(answer::isDone, simulation.getEvents().getNanos() + 60 * SECOND);
    assertThat(answer).as("answer of device %s on %s", device, id).isCompleted();
    Optional<Selection> selection = answer.join().findSelection(device);
    assertThat(selection.isPresent()).as("device %s is in %s", device, id).isEqualTo(isCounted);
    selection.ifPresent(
        present -> {
          assertThat(present.kind()).isNotEqualTo(Selection.Kind.UNRESOLVED);
          answeredWatts.put(device, present.countedWatts());
        });
  }

  private long[] sumWatts(Stream<Integer> devices) {
    long[] sum = new long[simulation.getShape().slotCount()];
    devices.forEach(
        device ->
            Aggregate.add(sum, IntStream.of(answeredWatts.get(device)).asLongStream().toArray()));
    return sum;
  }

  private String getHousehold(int device) {
    return state.readRegistry(registry -> registry.getAgent(device).id());
  }
}
