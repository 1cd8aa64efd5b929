package org.treeplan.protocol.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.treeplan.protocol.ledger.TestLedger.DATE;
import static org.treeplan.protocol.ledger.TestLedger.HOME_COUNT;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.core.grid.Grid;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.protocol.grid.GridDefinition;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.run.NodeCap;
import org.treeplan.protocol.run.RunGrid;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.RunTerms;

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

  /** This cap is not derived from the node's present homes, as if the move had overtaken it. */
  @ParameterizedTest
  @ValueSource(strings = {"north", "south"})
  void refusesACapAtANodeThatAFeederHasLeftOrJoinedUntilAnAmendment(String nodeId) {
    amendWithGrid(createGrid(SOUTH, 8));
    ledger.execute(createUpdate(createSwappedGrid()));

    ledger.assertRefused(
        new Command.OpenRun(createCappedRequest(nodeId)), "repeat a new reduction");

    ledger.finalizeRun(ledger.openRun(ledger.createRequest(DATE)));
    assertThat(ledger.openRun(createCappedRequest(nodeId)).getRequest().terms().nodeCaps())
        .hasSize(1);
  }

  @Test
  void comparesAReductionWithTheLoadOfAFeederThatHasJoinedItsNode() {
    ledger.execute(createUpdate(createGrid(SOUTH, 8)));
    long[] total =
        Aggregate.sum(
            ledger.completeFirstRun(ledger.createRequest(DATE), 9, 9, 9, 9).getLatestTotals());
    ledger.execute(createUpdate(createGrid(NORTH, 8)));
    RunRequest request = ledger.createRequest(DATE);
    var reduction = Optional.of(new RunTerms.Reduction(Optional.of("north"), 3, 4, 5));
    NodeCap cap =
        ledger.state.createNodeCap(
            request.withTerms(RunTerms.DEFAULT.withCaps(reduction, List.of())));
    RunTerms terms = RunTerms.DEFAULT.withCaps(reduction, List.of(cap));

    String id = ledger.openRun(request.withTerms(terms)).getSpec().id();

    assertThat(cap.upperWatts()).containsExactly(total[3] - 5);
    assertThat(ledger.state.findAmendedTotals(id).orElseThrow().selectWatts(terms))
        .isEqualTo(total);
  }

  /** No zone total gives the load of the node's present homes. */
  @ParameterizedTest
  @ValueSource(strings = {"first", "second"})
  void refusesAReductionAtANodeThatAPartOfAZoneHasLeftOrJoined(String nodeId) {
    ledger.execute(createUpdate(createGrid(SOUTH, 8)));
    ledger.completeFirstRun(ledger.createRequest(DATE), 9, 9, 9, 9);
    ledger.execute(createUpdate(createGrid(SOUTH, 9)));
    var reduction = Optional.of(new RunTerms.Reduction(Optional.of(nodeId), 3, 4, 5));
    RunRequest request =
        ledger.createRequest(DATE).withTerms(RunTerms.DEFAULT.withCaps(reduction, List.of()));

    assertThatThrownBy(() -> ledger.state.createNodeCap(request)).hasMessageContaining("--fresh");
  }

  @Test
  void refusesToMoveAFeederOutOfACappedNodeButNotACappedFeeder() {
    amendWithGrid(createGrid(SOUTH, 8));
    ledger.finalizeRun(ledger.openRun(createCappedRequest("south")));
    ledger.assertRefused(createUpdate(createSwappedGrid()), "--no-limits");

    ledger.finalizeRun(ledger.openRun(createCappedRequest("second")));
    ledger.execute(createUpdate(createSwappedGrid()));

    assertThat(ledger.openRun(createCappedRequest("second")).getSpec().getGrid().nodes())
        .anyMatch(node -> node.id().equals("second") && node.getImportLimitWatts(3) == 500);
  }

  private RunRequest createCappedRequest(String nodeId) {
    return ledger
        .createRequest(DATE)
        .withTerms(
            RunTerms.DEFAULT.withCaps(
                Optional.empty(), List.of(new NodeCap(nodeId, 3, new long[] {500}))));
  }

  private Command createUpdate(GridDefinition grid) {
    return new Command.Reconfigure(
        ledger.state.getRevision(), List.of(), List.of(), Optional.of(grid));
  }

  @Test
  void namesTheNodesBetweenWhichAHomeHasMoved() {
    RunGrid grid = amendWithGrid(createGrid(NORTH, 9));

    assertThat(countAgents(grid)).isEqualTo(Map.of("north", 16, "first", 8, "second", 8));
    assertThat(grid.omittedNodeIds()).containsExactly("first", "second");
  }

  @Test
  void reopensAFreshRunWithNewZonesAndTheSameSeenTotals() {
    RunRecord first = ledger.completeFirstRun(ledger.createRequest(DATE), 9, 9, 9, 9);
    RunRequest fresh =
        ledger.openRun(ledger.createFreshRequest(DATE, TestLedger.MIN_MOVERS)).getRequest();

    ledger.execute(
        new Command.Reconfigure(0, List.of(), List.of(fresh), Optional.of(createGrid(SOUTH, 8))));

    RunRecord reopened = ledger.getRun(DATE + "-2");
    assertThat(reopened.getSpec().getGrid().getZoneCount()).isEqualTo(2);
    assertThat(ledger.getHistory(reopened).getId()).isEqualTo(first.getSpec().key());
    assertThat(ledger.getHistory(reopened).getCount()).isOne();
  }

  @ParameterizedTest
  @CsvSource({"true,'{0}'", "false,'{1}'"})
  void keepsTheLookaheadWithItsRenumberedOrMergedZone(boolean isMerged, String expectedZones) {
    ledger.setFeeders(0, 1);
    RunRequest request = ledger.createLongRequest(DATE);
    long key = ledger.openRun(request).getSpec().key();
    ledger.execute(new Command.SetHorizon(key, 0, BitSet.valueOf(new long[] {1})));
    assertThat(ledger.completeFirstRun(request, 9, 9, 9, 9, 9).getSpec().isDayOnly(1)).isTrue();
    ledger.setFeeders(isMerged ? new int[0] : new int[] {1, 0});

    assertThat(ledger.openRun(ledger.createLongRequest(DATE)).getSpec().lookaheadZones())
        .hasToString(expectedZones);
  }

  private RunGrid amendWithGrid(GridDefinition changed) {
    RunRecord run = null;
    for (GridDefinition grid : List.of(createGrid(SOUTH, 8), changed)) {
      ledger.execute(createUpdate(grid));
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

  private static GridDefinition createSwappedGrid() {
    return new GridDefinition(
        List.of(
            createNode("north", Grid.NO_NODE, 0, 0),
            createNode("south", Grid.NO_NODE, 0, 0),
            createNode("first", SOUTH, 0, 8),
            createNode("second", NORTH, 8, HOME_COUNT)),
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
