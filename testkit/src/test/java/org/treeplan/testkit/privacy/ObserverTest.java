package org.treeplan.testkit.privacy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.privacy.AuditedCluster.START_NANOS;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.treeplan.cli.generate.HomeGenerator;
import org.treeplan.core.optimize.Signal;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.message.Message;
import org.treeplan.testkit.field.SimulatedField;
import org.treeplan.testkit.privacy.AuditedCluster.RosterKind;
import org.treeplan.testkit.simulation.Mutation;
import org.treeplan.testkit.simulation.check.RunTruth;

/** One home changes alone. No difference of two totals may show that change. */
class ObserverTest {
  private static final int AGENT_COUNT = 250;

  enum Change {
    LATE_PLANS,
    REVISION,
    OPT_OUT
  }

  @ParameterizedTest
  @CsvSource({
    "price, LATE_PLANS",
    "price, OPT_OUT",
    "peak, LATE_PLANS",
    "peak, REVISION",
    "variance, LATE_PLANS",
    "target, REVISION",
    "rss, LATE_PLANS",
    "rmse, OPT_OUT",
    "xcorr, REVISION"
  })
  void changeDuringARunIsNotIsolated(String cost, Change change) {
    AuditedCluster audited = new AuditedCluster(RosterKind.ENROLLED, AGENT_COUNT, cost);
    audited.submitPlansExcept(change == Change.LATE_PLANS ? 1 : 0);
    audited
        .simulation
        .getEvents()
        .schedule(START_NANOS * 3 / 2, () -> submitChange(audited, change));

    audited.executeRuns();

    assertThat(audited.cluster.getLatestRun().getRounds()).hasSizeGreaterThan(1);
  }

  @ParameterizedTest
  @CsvSource({
    "price, LATE_PLANS, false",
    "price, REVISION, true",
    "peak, LATE_PLANS, false",
    "peak, REVISION, false",
    "peak, LATE_PLANS, true",
    "variance, OPT_OUT, false",
    "variance, REVISION, true"
  })
  void changeBetweenRunsIsNotIsolated(String cost, Change change, boolean amends) {
    AuditedCluster audited = new AuditedCluster(RosterKind.ENROLLED, AGENT_COUNT, cost);
    audited.submitPlansExcept(change == Change.LATE_PLANS ? 1 : 0);
    audited.executeRuns();
    submitChange(audited, change);

    for (int count = 0; count < 2; count++) {
      audited.openRun(amends);
      audited.executeRuns();
    }

    assertThat(audited.cluster.getRounds().getRuns()).hasSize(3).allMatch(RunTruth::isFinal);
  }

  @Test
  void fieldRunShowsTheOperatorNoWorkingTotal() {
    List<PlanSet> plans =
        IntStream.range(0, 400).mapToObj(agent -> HomeGenerator.generateHome(1, agent)).toList();
    SimulatedField field = new SimulatedField(1, plans);
    PrivacyAudit audit = PrivacyAudit.observeCluster(field.getCluster());

    field.execute();

    assertThat(audit.verifyOpenableSums()).isNotEmpty();
    assertThat(audit.getObserver().listWorkingTotals())
        .hasSizeGreaterThan(field.getCluster().getRounds().getRecordedTotals().size());
    assertThat(audit.getObserver().listUnrecordedSightings()).isEmpty();
  }

  @Test
  void detectsAWorkingTotalInThePrices() {
    AuditedCluster audited = new AuditedCluster(RosterKind.ENROLLED, AGENT_COUNT);
    audited.submitPlansExcept(0);
    audited.simulation.setMutation(
        new Mutation() {
          @Override
          public Message rewriteMessage(Message message) {
            if (message instanceof Message.HostPoll poll && poll.poll().hasRounds()) {
              List<WorkingTotal> totals = audited.audit.getObserver().listWorkingTotals();
              long[] watts =
                  totals.isEmpty()
                      ? new long[AuditedCluster.SLOT_COUNT]
                      : totals.get(totals.size() - 1).watts();
              float[] prices = poll.poll().signal().map(Signal::prices).orElse(new float[0]);
              for (int slot = 0; slot < prices.length; slot++) {
                prices[slot] = watts[slot] / 2f - 1_000;
              }
            }
            return message;
          }
        });

    audited.simulation.startMachines();
    audited.cluster.awaitFinalRuns();

    assertThat(audited.audit.getObserver().listUnrecordedSightings())
        .extracting(ObserverAudit.Sighting::field)
        .contains("Signal.prices");
  }

  /** A revision lowers the home's energy. */
  private static void submitChange(AuditedCluster audited, Change change) {
    if (change == Change.OPT_OUT) {
      audited.simulation.setOptedOut(audited.lastAgent, audited.request.date(), true);
    } else {
      audited.cluster.submitPlans(audited.request, IntStream.of(audited.lastAgent), 200);
    }
  }
}
