package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.simulation.EventQueue.SECOND;
import static org.treeplan.testkit.simulation.SimulatedDate.PEAK;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.run.RunPhase;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.testkit.privacy.PrivacyAudit;
import org.treeplan.testkit.simulation.scenario.DepositFaults;

/** The end of a run while its deposit is pending. The run is due 6 s before its cutoff. */
class PendingDepositTest {
  private static final int HOME_COUNT = 120;

  private final SimulatedDate date =
      SimulatedDate.createEnrolled(WorkloadRun.generateHomes(HOME_COUNT));
  private final PrivacyAudit audit = PrivacyAudit.observeCluster(date.cluster);

  @ParameterizedTest
  @CsvSource({"true, -5900", "true, -1500", "true, 1000", "true, 600000", "false, 1000"})
  void commitsTheRoundAfterALedgerOutage(boolean isUpdate, long returnOffsetMillis) {
    RunRequest request = isUpdate ? prepareAmendment() : date.createRequest(PEAK, 50, true);
    new DepositFaults(date.cluster, request).addLedgerOutage(returnOffsetMillis);

    date.executeRun(request);

    assertThat(date.streamWaitingAgents()).isEmpty();
    assertThat(date.getStatus().finalizedAtMillis())
        .isLessThan(
            request.cutoffMillis() + (returnOffsetMillis < 0 ? 0 : returnOffsetMillis + 5_000));
    date.simulation.getEvents().runFor(10 * SECOND);
    date.cluster.checkFinalState();
    audit.verifyOpenableSums();
  }

  @Test
  void commitsTheRoundIfTheLedgerReturnsJustBeforeTheCutoff() {
    assertCountedAfterOutage(-2_500);
  }

  /** The election takes 750 ms, and the commit would take another 230 ms. */
  @Test
  @ExpectedToFail(
      value = "the cutoff takes precedence over a deposit",
      withExceptions = AssertionError.class)
  void commitsTheRoundIfTheLedgerReturnsASecondBeforeTheCutoff() {
    assertCountedAfterOutage(-1_000);
  }

  private void assertCountedAfterOutage(long returnOffsetMillis) {
    RunRequest request = prepareAmendment();
    new DepositFaults(date.cluster, request).addLedgerOutage(returnOffsetMillis);

    date.executeRun(request);
    date.executeRun(PEAK);

    assertThat(date.streamWaitingAgents()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void endsWithoutAnyHome(boolean hasLedgerOutage) {
    RunRequest request = prepareAmendment();
    if (hasLedgerOutage) {
      new DepositFaults(date.cluster, request).addLedgerOutage(1_000);
    }
    date.simulation.addObserver(
        new Observer() {
          @Override
          public void onCommit(Command command, Reply reply, byte[] entry) {
            if (command instanceof Command.RecordTokens) {
              date.simulation.getHosts().forEach(host -> host.killFor(1_000 * SECOND));
            }
          }
        });

    date.executeRun(request);

    assertThat(date.getStatus().phase()).isEqualTo(RunPhase.FINAL);
    assertThat(date.getStatus().finalizedAtMillis())
        .isLessThan(request.cutoffMillis() + (hasLedgerOutage ? 20_000 : -2_000));
  }

  private RunRequest prepareAmendment() {
    date.executeRun(PEAK);
    date.raisePlans(IntStream.range(0, HOME_COUNT / 2), 200);
    return date.createRequest(PEAK, 50, true);
  }
}
