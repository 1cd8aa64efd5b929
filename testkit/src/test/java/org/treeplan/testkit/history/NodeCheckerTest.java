package org.treeplan.testkit.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.treeplan.testkit.fault.FeederGrid;
import org.treeplan.testkit.history.Operation.Kind;
import org.treeplan.testkit.history.Verdict.Property;

/** Each of two feeders has 1,000 agents at 2 W. The first exceeds its limit by 1,000 W. */
class NodeCheckerTest {
  private final List<Operation> reads = new ArrayList<>();
  @TempDir Path directory;

  @BeforeEach
  void readSelections() throws IOException {
    new FeederGrid(2000, 10).writeFiles(directory.resolve("grid"), 1000);
    var entries =
        IntStream.range(0, 2000)
            .mapToObj(agent -> new SelectionReducer.Entry("" + agent, 0, new long[] {2}))
            .toList();
    var response = new SelectionReducer.Response("run", 0, false, entries, List.of());
    addRead(Kind.SELECTIONS, List.of(), createReducer().reduceSelections(response));
  }

  @Test
  void acceptsExactTotals() {
    readRound(2000, 1000);
    assertThat(checkReads()).isEmpty();
  }

  @Test
  void detectsLoadAtTheWrongNode() {
    readRound(1999, 999);
    assertThat(checkReads()).containsExactly(Property.EXACT_TOTAL);
  }

  @Test
  void detectsChangedTotals() {
    readRound(2000, 1000);
    readRound(1999, 999);
    assertThat(checkReads()).containsExactly(Property.IMMUTABILITY);
  }

  @Test
  void detectsAnUnderstatedShortfall() {
    readRound(2000, 0);
    assertThat(checkReads()).containsExactly(Property.MONOTONIC_COST);
  }

  @Test
  void detectsASmallRemainder() throws IOException {
    Files.writeString(
        directory.resolve("grid/homes.csv"), "2000,substation\n", StandardOpenOption.APPEND);
    readRound(2000, 1000);
    assertThat(checkReads()).containsExactly(Property.GROUP_SIZE);
  }

  private void readRound(long firstWatts, long shortfallWatts) {
    var nodes =
        List.of(
            new NodeReducer.Node("feeder_0", List.of(firstWatts)),
            new NodeReducer.Node("feeder_1", List.of(4000 - firstWatts)));
    var total =
        new Operation.RoundTotal(
            0,
            false,
            0,
            0,
            List.of(4000L),
            List.of(BigInteger.valueOf(shortfallWatts)),
            2000,
            0,
            0);
    addRead(
        Kind.ROUND,
        List.of(total),
        createReducer().reduceRound(new NodeReducer.Round(0, total.totalWatts(), nodes)));
  }

  private NodeReducer createReducer() {
    return NodeReducer.findGrid(directory, "run").orElseThrow();
  }

  private void addRead(Kind kind, List<Operation.RoundTotal> rounds, NodeSums nodes) {
    reads.add(
        new Operation(
            new Operation.Call("host", kind, "run", 0),
            Instant.EPOCH,
            Instant.EPOCH,
            200,
            new Operation.Body(List.of(), rounds, List.of()).withNodes(nodes)));
  }

  private Set<Property> checkReads() {
    Verdict verdict = new Verdict();
    new NodeChecker("run", 0, List.of("host"), verdict).checkReads(reads);
    return verdict.getViolatedProperties();
  }
}
