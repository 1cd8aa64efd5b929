package org.treeplan.testkit.simulation.device;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.core.optimize.Certificate;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.search.StopReason;
import org.treeplan.core.search.StopReport;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.RoleResult;
import org.treeplan.protocol.message.RoleTask;
import org.treeplan.protocol.message.RoundNotice;
import org.treeplan.protocol.message.SealedContent;
import org.treeplan.protocol.privacy.PartCounts;
import org.treeplan.protocol.privacy.SumSize;
import org.treeplan.protocol.run.Round;
import org.treeplan.protocol.run.RunStatus;
import org.treeplan.testkit.simulation.DeviceFaultTable;
import org.treeplan.testkit.simulation.EventQueue;
import org.treeplan.testkit.simulation.SimulatedCryptography;
import org.treeplan.testkit.simulation.scenario.StepObserver;

/** Devices whose output in a role is wrong, but passes the coordinator's checks. */
@Execution(ExecutionMode.CONCURRENT)
class FaultyRoleTest {
  private static final int COHORT = 1;

  private final HomeCluster homes = new HomeCluster();
  private final DeviceFaultTable faults = homes.simulation.getDeviceFaults();
  private final StepObserver steps = new StepObserver();

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4})
  void faultyCollectorsDoNotConvictAHolder(int collectorCount) {
    int[] holder = {-1};
    steps.addTrigger(
        1,
        step -> step.type() == RoleTask.ReleaseMasks.class && step.cohort() == COHORT,
        step -> {
          holder[0] = step.agent();
          // Otherwise the containment checker would end the run with its own exception.
          faults.markFaulty(holder[0]);
        });
    for (int collector = 0; collector < collectorCount; collector++) {
      steps.addTrigger(
          1,
          step ->
              step.type() == RoleTask.Collect.class
                  && step.cohort() == COHORT
                  && holder[0] >= 0
                  && !faults.isFaulty(step.agent()),
          step -> faults.damageOutput(step.agent(), message -> addAccusation(message, holder[0])));
    }

    assertThat(completeRun().health().faultyAgents()).doesNotContain(holder[0]);
  }

  @Test
  void aCollectorWhoseReportsAreDamagedIsExcludedUnderTheSameRoot() {
    int[] collector = {-1};
    Set<Integer> roots = new HashSet<>();
    steps.addTrigger(
        1,
        step ->
            step.type() == RoleTask.Collect.class
                && step.cohort() == COHORT
                && step.poll().kind() == IterationKind.MOVE,
        step -> {
          collector[0] = step.agent();
          faults.damageOutput(step.agent(), FaultyRoleTest::damageReport);
        });
    steps.addTrigger(Long.MAX_VALUE, step -> roots.add(step.getRoot()), step -> {});

    assertThat(completeRun().health().faultyAgents()).containsExactly(collector[0]);
    assertThat(roots).hasSize(1);
  }

  /** The holder that leads its pool must not be named for the count that it passes on. */
  @Test
  void aHolderThatForwardsADamagedCountIsTheOnlySuspect() {
    steps.addTrigger(
        1,
        step -> step.type() == RoleTask.ReleaseMasks.class && step.cohort() == COHORT,
        step -> faults.damageOutput(step.agent(), FaultyRoleTest::damageLookaheadCount));
    homes.simulation.addObserver(steps);

    assertThat(homes.executeRun().health().faultyAgents()).hasSizeLessThan(2);
  }

  @Test
  void aRootAloneConvictsNoCollector() {
    int[] collector = {-1};
    steps.addTrigger(
        1,
        step ->
            step.type() == RoleTask.Collect.class
                && step.cohort() == COHORT
                && step.poll().kind() == IterationKind.MOVE,
        step -> {
          collector[0] = step.agent();
          // Otherwise the containment checker would end the run with its own exception.
          faults.markFaulty(collector[0]);
          faults.damageOutput(step.getRoot(), message -> addAccusation(message, collector[0]));
        });

    assertThat(completeRun().health().faultyAgents()).doesNotContain(collector[0]);
    assertThat(collector[0]).isNotNegative();
  }

  @Test
  void aDamagedBoundDoesNotExceedTheCommittedPeak() {
    steps.addTrigger(
        1,
        step -> step.type() == RoleTask.Decide.class,
        step -> faults.damageOutput(step.agent(), message -> flipBoundBit(message, 24)));

    startRun();
    // At the final entry, the claim checker would end the run with its own exception.
    homes.simulation.getEvents().runUntil(this::hasBound, 10 * EventQueue.SECOND);

    Round round = homes.cluster.getLatestRun().getLatestRound();

    assertThat(round.certificate().map(Certificate::lowerBoundWatts).orElse(0L))
        .isLessThanOrEqualTo(Aggregate.getPeakWatts(round.total()));
  }

  @Test
  void aMiscomputedBoundDoesNotExceedTheCommittedPeak() {
    steps.addTrigger(
        1,
        step -> step.type() == RoleTask.Decide.class,
        step ->
            faults.damageOutput(
                step.agent(), message -> flipNoticeBoundBit(flipBoundBit(message, 24), 24)));

    startRun();
    // At the final entry, the claim checker would end the run with its own exception.
    homes.simulation.getEvents().runUntil(this::hasBound, 10 * EventQueue.SECOND);

    Round round = homes.cluster.getLatestRun().getLatestRound();

    assertThat(round.certificate().map(Certificate::lowerBoundWatts).orElse(0L))
        .isLessThanOrEqualTo(Aggregate.getPeakWatts(round.total()));
  }

  @Test
  void aRootThatDamagesTheLowestBitOfItsBoundIsExcluded() {
    int[] root = {-1};
    steps.addTrigger(
        1,
        step -> step.type() == RoleTask.Decide.class,
        step -> {
          root[0] = step.agent();
          faults.damageOutput(step.agent(), message -> flipBoundBit(message, 0));
        });

    assertThat(completeRun().health().faultyAgents()).containsExactly(root[0]);
  }

  @Test
  void aRootThatDamagesItsStopReasonIsExcluded() {
    int[] root = {-1};
    steps.addTrigger(
        1,
        step -> step.type() == RoleTask.Decide.class,
        step -> {
          root[0] = step.agent();
          faults.damageOutput(step.agent(), FaultyRoleTest::claimInfeasibility);
        });

    RunStatus run = completeRun();

    assertThat(homes.cluster.getLatestRun().getRounds())
        .noneMatch(
            committed ->
                committed
                    .round()
                    .stopReport()
                    .filter(report -> report.reason() == StopReason.LIMIT_INFEASIBLE)
                    .isPresent());
    assertThat(run.health().faultyAgents()).containsExactly(root[0]);
  }

  /** The coordinator then asks for a total that has other tokens than the ledger has recorded. */
  @ParameterizedTest
  @EnumSource(names = {"LAST_ROUND", "KEPT"})
  void aRootWhoseNoticeIsDamagedRevealsNoUnrecordedTotal(RoundNotice.Source source) {
    int[] root = {-1};
    steps.addTrigger(
        1,
        step -> step.type() == RoleTask.Decide.class && step.poll().kind() == IterationKind.MOVE,
        step -> {
          root[0] = step.agent();
          faults.damageOutput(step.agent(), message -> replaceSource(message, source));
        });
    homes.simulation.addObserver(steps);

    assertThat(homes.executeRun().health().faultyAgents()).containsExactly(root[0]);
  }

  private RunStatus completeRun() {
    startRun();
    homes.cluster.awaitFinalRuns();
    return homes
        .simulation
        .getReplicas()
        .get(0)
        .getLedger()
        .getLocalState()
        .getRun(homes.cluster.getLatestRun().getId());
  }

  private void startRun() {
    homes.simulation.addObserver(steps);
    homes.simulation.startMachines();
  }

  private boolean hasBound() {
    return homes.cluster.getRounds().getRuns().stream()
        .flatMap(run -> run.getRounds().stream())
        .anyMatch(committed -> committed.round().certificate().isPresent());
  }

  private static Message damageReport(Message message) {
    return DeviceOutputs.findResult(message, RoleResult.SealedOutput.class)
        .map(
            output ->
                (Message)
                    RecordField.replaceField(
                        message,
                        ".call.result.ciphertext",
                        Arrays.copyOf(output.ciphertext(), output.ciphertext().length - 1)))
        .orElse(message);
  }

  private static Message damageLookaheadCount(Message message) {
    return DeviceOutputs.findResult(message, RoleResult.SealedOutput.class)
        .map(
            output ->
                SimulatedCryptography.rewriteContent(
                    output.ciphertext(),
                    content -> {
                      if (!(content instanceof SealedContent.ForwardedMasks forwarded)) {
                        return content;
                      }
                      SumSize added = SumSize.EMPTY.withParts(new PartCounts(0, 0, 0, 1, 0, 0, 0));
                      return new SealedContent.ForwardedMasks(
                          forwarded.masks(),
                          SumSize.fromWords(forwarded.counts()).add(added).toWords(),
                          forwarded.countChecksum());
                    }))
        .map(
            ciphertext ->
                (Message) RecordField.replaceField(message, ".call.result.ciphertext", ciphertext))
        .orElse(message);
  }

  private static Message addAccusation(Message message, int accused) {
    return DeviceOutputs.findResponse(message).isPresent()
        ? (Message) RecordField.replaceField(message, ".call.faultyAgents", new int[] {accused})
        : message;
  }

  /** Also clears {@code keepsTokens}, so the kept tokens stay those of the last round. */
  private static Message replaceSource(Message message, RoundNotice.Source source) {
    var decision = DeviceOutputs.findResult(message, RoleResult.Decision.class);
    if (decision.isEmpty()) {
      return message;
    }
    Object damaged = RecordField.replaceField(message, ".call.result.keepsTokens", false);
    return (Message)
        (decision.get().round().isEmpty()
            ? damaged
            : RecordField.replaceField(damaged, ".call.result.round.source", source));
  }

  private static Message flipNoticeBoundBit(Message message, int bit) {
    return DeviceOutputs.findResult(message, RoleResult.Decision.class)
        .flatMap(RoleResult.Decision::round)
        .flatMap(RoundNotice::certificate)
        .map(
            bound ->
                new Certificate(
                    bound.lowerBoundWatts() ^ (1L << bit),
                    bound.coveredAgentCount(),
                    bound.waitingCount()))
        .map(
            bound ->
                (Message)
                    RecordField.replaceField(
                        message, ".call.result.round.certificate", Optional.of(bound)))
        .orElse(message);
  }

  private static Message claimInfeasibility(Message message) {
    return DeviceOutputs.findResult(message, RoleResult.RevealedRound.class)
        .map(revealed -> Optional.of(new StopReport(StopReason.LIMIT_INFEASIBLE, List.of())))
        .map(
            report ->
                (Message)
                    RecordField.replaceField(message, ".call.result.round.stopReport", report))
        .orElse(message);
  }

  private static Message flipBoundBit(Message message, int bit) {
    return DeviceOutputs.findResult(message, RoleResult.RevealedRound.class)
        .flatMap(revealed -> revealed.round().certificate())
        .map(
            bound ->
                new Certificate(
                    bound.lowerBoundWatts() ^ (1L << bit),
                    bound.coveredAgentCount(),
                    bound.waitingCount()))
        .map(
            bound ->
                (Message)
                    RecordField.replaceField(
                        message, ".call.result.round.certificate", Optional.of(bound)))
        .orElse(message);
  }
}
