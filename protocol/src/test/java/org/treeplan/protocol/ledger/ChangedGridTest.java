package org.treeplan.protocol.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.protocol.ledger.TestLedger.DATE;
import static org.treeplan.protocol.ledger.TestLedger.HOME_COUNT;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.treeplan.core.grid.Grid;
import org.treeplan.protocol.grid.GridDefinition;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.run.RunGrid;
import org.treeplan.protocol.run.RunRequest;

/** Two feeders, each below one of two substations, that change after a result. */
class ChangedGridTest {
  private static final int NORTH = 0;
  private static final int SOUTH = 1;

  private final TestLedger ledger = new TestLedger();

  @Test
  void amendsWithTheNewParentOfAFeeder() {
    RunGrid grid = amendWithGrid(createGrid(NORTH, 8));

    assertThat(countAgents(grid)).isEqualTo(Map.of("north", 16, "first", 8, "second", 8));
    assertThat(grid.omittedNodeIds()).isEmpty();
  }

  @Test
  void namesTheNodesBetweenWhichAHomeHasMoved() {
    RunGrid grid = amendWithGrid(createGrid(NORTH, 9));

    assertThat(countAgents(grid)).isEqualTo(Map.of("north", 16, "first", 8, "second", 8));
    assertThat(grid.omittedNodeIds()).containsExactly("first", "second");
  }

  @Test
  @ExpectedToFail(
      value = "the feeders' new totals would reveal the plan of the home that has moved",
      withExceptions = AssertionError.class)
  void checksTheLimitsOfTheNodesBetweenWhichAHomeHasMoved() {
    assertThat(amendWithGrid(createGrid(NORTH, 9)).omittedNodeIds()).isEmpty();
  }

  @Test
  void refusesNewZonesWhileAFreshRunIsJoining() {
    ledger.completeFirstRun(ledger.createRequest(DATE), 9, 9, 9, 9);
    RunRequest fresh =
        ledger.openRun(ledger.createFreshRequest(DATE, TestLedger.MIN_MOVERS)).getRequest();

    ledger.assertRefused(
        new Command.Reconfigure(0, List.of(), List.of(fresh), Optional.of(createGrid(SOUTH, 8))),
        "the zones have changed");
  }

  private RunGrid amendWithGrid(GridDefinition changed) {
    RunRecord run = null;
    for (GridDefinition grid : List.of(createGrid(SOUTH, 8), changed)) {
      ledger.execute(
          new Command.Reconfigure(
              ledger.state.getRevision(), List.of(), List.of(), Optional.of(grid)));
      run = ledger.finalizeRun(ledger.openRun(ledger.createRequest(DATE)));
    }
    return run.getSpec().runGrid();
  }

  private static GridDefinition createGrid(int secondParent, int firstHomeCount) {
    return new GridDefinition(
        List.of(
            createNode("north", Grid.NO_NODE, 0, 0),
            createNode("south", Grid.NO_NODE, 0, 0),
            createNode("first", NORTH, 0, firstHomeCount),
            createNode("second", secondParent, firstHomeCount, HOME_COUNT)),
        4);
  }

  private static GridDefinition.Entry createNode(
      String id, int parent, int firstHome, int endHome) {
    return new GridDefinition.Entry(
        new Grid.Node(id, parent, 1000, 1000),
        IntStream.range(firstHome, endHome).mapToObj(home -> "home" + home).toList());
  }

  private static Map<String, Integer> countAgents(RunGrid grid) {
    int[] counts = grid.countNodeAgents();
    return IntStream.range(0, counts.length)
        .boxed()
        .collect(
            Collectors.toMap(node -> grid.grid().nodes().get(node).id(), node -> counts[node]));
  }
}
