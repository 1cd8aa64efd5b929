package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.simulation.EventQueue.SECOND;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.core.optimize.Certificate;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.Reply;
import org.treeplan.testkit.simulation.check.RunTruth;

/** A few large sites hold most of the flexibility, so a bound that fixes them is far too high. */
class LowerBoundTest {
  private static final int AGENT_COUNT = 2000;
  private static final int SITE_COUNT = 10;
  private static final int SITE_FACTOR = 300;

  private final WorkloadRun run = new WorkloadRun(createHomes(), 8, agent -> 1);
  private final AgentFaultTable faults = run.simulation.getAgentFaults();

  @Test
  void everyBoundCoversSlowSites() {
    IntStream.range(0, SITE_COUNT).forEach(site -> faults.setPermanentDelay(site, 2 * SECOND));

    RunTruth truth = run.executeRun(0);

    assertValidBounds(truth, 0);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 13 * SECOND})
  void aBoundLeavesOutSitesOnlyWhileTheyAreDown(long delayNanos) {
    run.simulation.addObserver(
        new Observer() {
          @Override
          public void onCommit(Command command, Reply reply, byte[] entry) {
            if (command instanceof Command.CommitJoins) {
              IntStream.range(0, SITE_COUNT)
                  .forEach(site -> faults.crashAgent(site, delayNanos + 15 * SECOND));
            }
          }
        });

    RunTruth truth = run.executeRun(0);

    assertValidBounds(truth, truth.getRounds().get(0).commitNanos() + delayNanos + 20 * SECOND);
  }

  /** Requires that each bound is true or states its omissions, and omits nobody after a time. */
  private static void assertValidBounds(RunTruth truth, long allPresentNanos) {
    long finalPeakWatts = Aggregate.getPeakWatts(truth.getLatestRound().total());
    assertThat(truth.getLatestRound().certificate().map(Certificate::coveredAgentCount))
        .contains(AGENT_COUNT);
    for (RunTruth.CommittedRound round : truth.getRounds()) {
      round
          .round()
          .certificate()
          .ifPresent(
              bound -> {
                if (bound.coveredAgentCount() == AGENT_COUNT) {
                  assertThat(bound.lowerBoundWatts()).isLessThanOrEqualTo(finalPeakWatts);
                } else {
                  assertThat(round.commitNanos()).isLessThan(allPresentNanos);
                }
              });
    }
  }

  private static List<PlanSet> createHomes() {
    List<PlanSet> homes = new ArrayList<>(WorkloadRun.generateHomes(AGENT_COUNT));
    for (int site = 0; site < SITE_COUNT; site++) {
      PlanSet home = homes.get(site);
      homes.set(
          site,
          WorkloadRun.replaceWatts(
              home,
              plan ->
                  Arrays.stream(home.getWatts(plan)).map(watts -> SITE_FACTOR * watts).toArray(),
              Optional.empty()));
    }
    return homes;
  }
}
