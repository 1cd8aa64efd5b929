package org.treeplan.testkit.simulation;
import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.simulation.EventQueue.SECOND;
import static org.treeplan.testkit.simulation.SimulatedDate.PEAK;
import static org.treeplan.testkit.simulation.SimulatedDate.SLOT_COUNT;
import static org.treeplan.testkit.simulation.SimulatedDate.addLoad;
import static org.treeplan.testkit.simulation.SimulatedDate.createPeakWithLimit;
import static org.treeplan.testkit.simulation.SimulatedDate.createPlans;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.core.search.StopReason;
import org.treeplan.core.search.StopReport;
import org.treeplan.protocol.attendance.AgentStatus;
import org.treeplan.protocol.attendance.RunAttendance;

/** Homes that have lost their counted plans are bounded only by their power limits. */
class NegativeBoundTest {
  @ParameterizedTest
  @ValueSource(ints = {2, 5, 10, 20, 0})
  void isWithheldAfterItsUncountedHomesDisconnect(int iterationCount) {
    SimulatedDate date = new SimulatedDate(WorkloadRun.generateHomes(200), 0);
    date.executeRun(PEAK);
    SimulatedHost host = date.simulation.getHosts().get(0);
    host.killFor(SECOND);
    host.getDisk().dropVersions(1);
    date.simulation.getEvents().runFor(5 * SECOND);
    // Without a remaining estimate, the search would discard its bound.
date.raisePlans(IntStream.of(199), 200);
date.cluster.openRun(date.createRequest(PEAK, 60, false), 0);
    date.waitUntil(() -> date.cluster.getRounds().getRuns().size() == 2 && (date.getStatus().health().converged() || iterationCount > 0 && date.getStatus().health().iterationCount() >= iterationCount));

    host.killFor(600 * SECOND);
    date.waitUntil(date.cluster.getLatestRun()::isFinal);

    assertThat(date.cluster.getLatestRun().getRounds().stream().flatMap(committed -> committed.round().certificate().stream()))
        .allMatch(bound -> bound.lowerBoundWatts() > 0);
  }
}
