package org.treeplan.protocol.coordinator;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.protocol.authority.DropReason;
import org.treeplan.protocol.message.CohortSum;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.Party;
import org.treeplan.protocol.message.ReplyLayout;
import org.treeplan.protocol.message.RoleResult;
import org.treeplan.protocol.message.RoleTask;
import org.treeplan.protocol.privacy.SumSize;
import org.treeplan.protocol.timing.FailureDetector;

/**
 * Sends each cohort's list to its holders, verifies every reply against their residuals, and counts
 * the movers. A faulty device is thus found before anything is opened.
 */
final class CheckStep {
  /** If more replies than this fail, and they are most of a list, the fault is a holder's. */
  private static final int MAX_COINCIDENT_FAULTS = 3;

  private final IterationContext context;
  private final Attendance attendance;
  private final List<Batch> batches = new ArrayList<>();

  private CheckStep(IterationContext context) {
    this.context = context;
    attendance = context.run().attendance;
  }

  static void start(
      IterationContext context, List<PollStep.Result> cohorts, Consumer<List<Batch>> onFinished) {
    CheckStep step = new CheckStep(context);
    context.callTeams(
        CoordinatedRun.Step.CHECK,
        cohorts.stream().filter(cohort -> !cohort.holders().isEmpty()).toList(),
        step::assignList,
        RoleResult.ListChecked.class,
        step::verifyReplies,
        () -> onFinished.accept(step.batches));
  }

  private RoleCalls.Assignment assignList(PollStep.Result cohort, int side) {
    CohortSum sum = cohort.sum();
    Layout layout = context.layout();
    int[] deliveredKeyIds = layout.getSeat(sum.cohort(), side).getDeliveredKeyIds();
    int[] offsets = new int[sum.agents().length];
    long[] nonceAges = new long[offsets.length];
    List<Party> newKeys = new ArrayList<>();
    for (int row = 0; row < offsets.length; row++) {
      int agent = sum.agents()[row];
      offsets[row] = layout.getOffset(agent);
      nonceAges[row] = context.poll().iteration() - sum.tokens().iterations()[row];
      if (deliveredKeyIds[offsets[row]] != attendance.getKeyId(agent)) {
        deliveredKeyIds[offsets[row]] = 0;
        newKeys.add(attendance.getParty(agent));
      }
    }
    return new RoleCalls.Assignment(
        cohort.holders().get(side),
        new RoleTask.CheckList(
            context.createScope(sum.cohort()), offsets, nonceAges, countJoins(sum), newKeys),
        () ->
            newKeys.forEach(
                key ->
                    deliveredKeyIds[layout.getOffset(key.agent())] =
                        Party.computeKeyId(key.publicKey())));
  }

  private void verifyReplies(PollStep.Result cohort, List<RoleResult.ListChecked> checks) {
    CohortSum sum = cohort.sum();
    long[] residuals = new long[sum.agents().length];
    for (int side = 0; side < checks.size(); side++) {
      RoleResult.ListChecked check = checks.get(side);
      if (check.residuals().length != residuals.length
          || check.countMask() + Arrays.stream(check.residuals()).sum() != check.checksum()) {
        excludeFaulty(cohort.holders().get(side).agent(), "its check of a list is damaged");
        return;
      }
      Aggregate.add(residuals, check.residuals());
    }
    if (!Arrays.equals(residuals, sum.residuals())) {
      handleMismatch(cohort, residuals);
      return;
    }
    long[] countMasks = checks.stream().mapToLong(RoleResult.ListChecked::countMask).toArray();
    int hidingCount =
        (int) Arrays.stream(sum.agents()).filter(context.run().rosterPolicy::hidesOthers).count();
    ReplyLayout.openMoverCount(ReplyLayout.getCountWord(sum.words()), countMasks, residuals.length)
        .ifPresentOrElse(
            moverCount ->
                batches.add(
                    new Batch(
                        sum,
                        cohort.holders(),
                        countMasks,
                        new SumSize(hidingCount, moverCount, countJoins(sum)))),
            () -> suspectHolders(cohort));
  }

  private void handleMismatch(PollStep.Result cohort, long[] residuals) {
    CohortSum sum = cohort.sum();
    int[] rows =
        IntStream.range(0, residuals.length)
            .filter(row -> residuals[row] != sum.residuals()[row])
            .toArray();
    if (rows.length > Math.max(MAX_COINCIDENT_FAULTS, residuals.length / 2)) {
      suspectHolders(cohort);
    } else {
      Arrays.stream(rows)
          .forEach(
              row -> excludeFaulty(sum.agents()[row], "its reply does not match its checksum"));
    }
  }

  /**
   * Counts the release that cannot follow as missed, so that the team is replaced if this recurs.
   */
  private void suspectHolders(PollStep.Result cohort) {
    context.run().environment.drops().recordDrop(DropReason.CHECKSUM);
    FailureDetector detector = context.run().getDetector(CoordinatedRun.Step.RELEASE);
    cohort
        .holders()
        .forEach(holder -> detector.recordMiss(holder.agent(), context.scheduler().getNanoTime()));
  }

  private void excludeFaulty(int agent, String cause) {
    context.run().environment.drops().recordDrop(DropReason.CHECKSUM);
    attendance.excludeFaulty(agent, cause);
  }

  private int countJoins(CohortSum sum) {
    return context.poll().kind() != IterationKind.JOIN
        ? 0
        : (int)
            IntStream.range(0, sum.agents().length)
                .filter(
                    row ->
                        sum.tokens()
                            .get(row)
                            .hasOtherPlansThan(context.tokens().get(sum.agents()[row])))
                .count();
  }
}
