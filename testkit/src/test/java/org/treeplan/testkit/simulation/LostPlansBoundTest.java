package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.simulation.EventQueue.SECOND;
import static org.treeplan.testkit.simulation.SimulatedDate.PEAK;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Homes that have lost their counted plans are fixed in a bound. */
class LostPlansBoundTest {
  @Test
  void staysPositiveAfterItsFixedHomesDisconnect() {
    SimulatedDate date = new SimulatedDate(WorkloadRun.generateHomes(200), 0);
    date.executeRun(PEAK);
    SimulatedHost host = date.simulation.getHosts().get(0);
    host.killFor(SECOND);
    host.getDisk().dropVersions(1);
    date.simulation.getEvents().runFor(5 * SECOND);
    date.raisePlans(IntStream.of(199), 200);
    date.cluster.openRun(date.createRequest(PEAK, 60, false), 0);
    date.waitUntil(
        () ->
            date.cluster.getRounds().getRuns().size() == 2
                && date.getStatus().health().converged());

    host.killFor(600 * SECOND);
    date.waitUntil(date.cluster.getLatestRun()::isFinal);

    assertThat(
            date.cluster.getLatestRun().getRounds().stream()
                .flatMap(committed -> committed.round().certificate().stream()))
        .isNotEmpty()
        .allMatch(bound -> bound.lowerBoundWatts() > 0);
  }
}
