package org.treeplan.protocol.coordinator;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.treeplan.protocol.authority.DropReason;
import org.treeplan.protocol.message.CohortSum;
import org.treeplan.protocol.message.LookaheadMode;
import org.treeplan.protocol.message.Party;
import org.treeplan.protocol.message.PartyTable;
import org.treeplan.protocol.message.ReplyLayout;
import org.treeplan.protocol.message.RoleResult;
import org.treeplan.protocol.message.RoleTask;
import org.treeplan.protocol.privacy.SumSize;

/**
 * Sends each cohort's list to its holders, verifies every reply against their residuals, and counts
 * the movers. A faulty device is thus found before anything is opened.
 */
final class CheckStep {

  /**
   * What all holders of {@code cohort} are told about each of its replies. Most lack the same keys.
   */
  private record MemberList(
      PollStep.Result cohort,
      int[] memberIndexes,
      int[] lateRows,
      long[] lateAges,
      int[] keyIds,
      Map<BitSet, PartyTable> keysByRows) {}

  private final IterationContext context;
  private final Attendance attendance;
  private final List<CheckedSum> checkedSums = new ArrayList<>();

  private CheckStep(IterationContext context) {
    this.context = context;
    attendance = context.run().attendance;
  }

  /** While slow holders are awaited, {@code onPrompt} gets a prefix of the final list. */
  static void start(
      IterationContext context,
      List<PollStep.Result> cohorts,
      Consumer<List<CheckedSum>> onPrompt,
      Consumer<List<CheckedSum>> onFinished) {
    CheckStep step = new CheckStep(context);
    context.callHolderSets(
        CoordinatedRun.Step.CHECK,
        cohorts.stream()
            .filter(cohort -> !cohort.holders().isEmpty())
            .map(step::createList)
            .toList(),
        step::assignList,
        RoleResult.ListChecked.class,
        (list, checks) -> step.verifyReplies(list.cohort(), checks),
        () -> onPrompt.accept(List.copyOf(step.checkedSums)),
        () -> onFinished.accept(step.checkedSums));
  }

  private MemberList createList(PollStep.Result cohort) {
    int[] agents = cohort.sum().agents();
    int[] lateRows =
        IntStream.range(0, agents.length)
            .filter(row -> context.getReplyAge(cohort.sum(), row) != 0)
            .toArray();
    long[] lateAges =
        Arrays.stream(lateRows).mapToLong(row -> context.getReplyAge(cohort.sum(), row)).toArray();
    MemberList list =
        new MemberList(
            cohort,
            new int[agents.length],
            lateRows,
            lateAges,
            new int[agents.length],
            new HashMap<>());
    for (int row = 0; row < agents.length; row++) {
      list.memberIndexes()[row] = context.layout().getMemberIndex(agents[row]);
      list.keyIds()[row] = attendance.getKeyId(agents[row]);
    }
    return list;
  }

  private RoleCalls.Assignment assignList(MemberList list, int side) {
    CohortSum sum = list.cohort().sum();
    int[] memberIndexes = list.memberIndexes();
    int[] keyIds = list.keyIds();
    int[] deliveredKeyIds = context.layout().getSeat(sum.cohort(), side).getDeliveredKeyIds();
    BitSet newKeyRows = new BitSet();
    for (int row = 0; row < memberIndexes.length; row++) {
      if (deliveredKeyIds[memberIndexes[row]] != keyIds[row]) {
        deliveredKeyIds[memberIndexes[row]] = 0;
        newKeyRows.set(row);
      }
    }
    PartyTable newKeys =
        list.keysByRows()
            .computeIfAbsent(
                newKeyRows,
                rows ->
                    PartyTable.of(
                        rows.stream()
                            .mapToObj(row -> attendance.getParty(sum.agents()[row]))
                            .toList()));
    return new RoleCalls.Assignment(
        list.cohort().holders().get(side),
        new RoleTask.CheckList(
            context.createScope(sum.cohort()),
            memberIndexes,
            list.lateRows(),
            list.lateAges(),
            newKeys,
            newKeyRows,
            side),
        () ->
            newKeyRows.stream().forEach(row -> deliveredKeyIds[memberIndexes[row]] = keyIds[row]));
  }

  private void verifyReplies(PollStep.Result cohort, List<RoleResult.ListChecked> checks) {
    CohortSum sum = cohort.sum();
    int memberCount = sum.agents().length;
    for (int side = 0; side < checks.size(); side++) {
      RoleResult.ListChecked check = checks.get(side);
      if (check.residuals().length != memberCount
          || check.countMask() + Arrays.stream(check.residuals()).sum() != check.checksum()) {
        excludeFaulty(cohort.holders().get(side).agent(), "its check of a list is damaged");
        return;
      }
    }
    boolean hasMatchingMasks = true;
    for (int row = 0; row < memberCount; row++) {
      hasMatchingMasks &= verifyMasks(cohort, checks, row);
    }
    if (!context.run().environment.drops().check(hasMatchingMasks, DropReason.CHECKSUM)) {
      return;
    }
    long[] countMasks = checks.stream().mapToLong(RoleResult.ListChecked::countMask).toArray();
    ReplyLayout.openCounts(ReplyLayout.getCountWord(sum.words()), countMasks, memberCount)
        .ifPresentOrElse(
            movers ->
                checkedSums.add(
                    new CheckedSum(
                        sum,
                        cohort.holders(),
                        countMasks,
                        countHidingReplies(sum).add(movers),
                        countLongPlans(sum))),
            () -> suspectHolders(cohort));
  }

  /** Returns whether all holders agree with the member in {@code row}. */
  private boolean verifyMasks(
      PollStep.Result cohort, List<RoleResult.ListChecked> checks, int row) {
    int sideCount = checks.size();
    int mismatchBits = 0;
    for (int side = 0; side < sideCount; side++) {
      if (checks.get(side).residuals()[row] != cohort.sum().residuals()[row * sideCount + side]) {
        mismatchBits |= 1 << side;
      }
    }
    if (mismatchBits != 0) {
      recordDisputes(cohort, cohort.sum().agents()[row], mismatchBits);
    }
    return mismatchBits == 0;
  }

  private void recordDisputes(PollStep.Result cohort, int member, int sideBits) {
    int sideCount = cohort.holders().size();
    int replacedSide = -1;
    for (int side = 0; side < sideCount; side++) {
      int holder = cohort.holders().get(side).agent();
      if ((sideBits & (1 << side)) != 0) {
        replacedSide = attendance.recordMaskDispute(member, holder) ? side : replacedSide;
        // A member that disagrees with all its holders is no evidence against one of them.
        if (Integer.bitCount(sideBits) < sideCount) {
          attendance.recordAccusation(member, holder);
        }
      }
    }
    if (replacedSide >= 0 && !attendance.isFaulty(member)) {
      suspectHolder(cohort.holders().get(replacedSide));
      context.layout().getSeat(cohort.sum().cohort(), replacedSide).markDisputed();
    }
  }

  private void suspectHolders(PollStep.Result cohort) {
    context.run().environment.drops().recordDrop(DropReason.CHECKSUM);
    cohort.holders().forEach(this::suspectHolder);
  }

  /**
   * Counts the release that cannot follow as missed, so that the holder is replaced if this recurs.
   */
  private void suspectHolder(Party holder) {
    context
        .run()
        .getDetector(CoordinatedRun.Step.RELEASE)
        .recordMiss(holder.agent(), context.scheduler().getNanoTime());
  }

  private void excludeFaulty(int agent, String cause) {
    context.run().environment.drops().recordDrop(DropReason.CHECKSUM);
    attendance.excludeFaulty(agent, cause);
  }

  private SumSize countHidingReplies(CohortSum sum) {
    int hidingCount = 0;
    int lateCount = 0;
    for (int row = 0; row < sum.agents().length; row++) {
      if (context.run().rosterPolicy.countsTowardMinMovers(sum.agents()[row])) {
        hidingCount++;
        lateCount += context.getReplyAge(sum, row) > 0 ? 1 : 0;
      }
    }
    return SumSize.ofMembers(hidingCount, lateCount);
  }

  /** A late reply may answer a poll that permitted a change of the lookahead. */
  private int countLongPlans(CohortSum sum) {
    LookaheadMode mode = context.getLookaheadMode(sum.cohort());
    if (mode == LookaheadMode.DAY_ONLY) {
      return 0;
    }
    return (int)
        IntStream.range(0, sum.agents().length)
            .filter(row -> mode.permitsLookaheadMoves() || context.getReplyAge(sum, row) > 0)
            .filter(row -> context.run().lookaheadPolicy.hasLongPlans(sum.agents()[row]))
            .count();
  }
}
