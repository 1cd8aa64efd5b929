package org.treeplan.protocol.coordinator;

import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.treeplan.core.optimize.ZoneSignal;
import org.treeplan.protocol.message.CohortSum;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.LookaheadMode;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Poll;
import org.treeplan.protocol.message.RoleResult;
import org.treeplan.protocol.message.Scope;
import org.treeplan.protocol.runtime.Scheduler;
import org.treeplan.protocol.timing.StepWait;
import org.treeplan.protocol.token.Token;
import org.treeplan.protocol.token.TokenTable;

/**
 * What all steps of one iteration share.
 *
 * @param scheduler is cancelled when the epoch ends
 * @param tokens the working tokens, which do not change during the iteration
 * @param lookaheadModes per zone
 * @param isPolled whether the iteration is for a member
 */
record IterationContext(
    CoordinatedRun run,
    Scheduler scheduler,
    RoleCalls calls,
    Layout layout,
    TokenTable tokens,
    Poll poll,
    List<ZoneSignal> zoneSignals,
    List<LookaheadMode> lookaheadModes,
    BitSet skippedCohorts,
    Message.RelayRules rules,
    long startNanos,
    IntPredicate isPolled) {
  /**
   * Returns how long a step may wait. All steps of an iteration share one and a half full waits.
   */
  long getWaitNanos() {
    long remainingNanos = rules.waitNanos() * 3 / 2 - (scheduler.getNanoTime() - startNanos);
    return Math.max(0, Math.min(rules.waitNanos(), remainingNanos));
  }

  ZoneSignal getZoneSignal(int cohort) {
    return zoneSignals.isEmpty() ? ZoneSignal.NONE : zoneSignals.get(getZone(cohort));
  }

  int getZone(int cohort) {
    return layout.getZoneCohorts().getZone(cohort);
  }

  LookaheadMode getLookaheadMode(int cohort) {
    return lookaheadModes.get(getZone(cohort));
  }

  /** Returns this iteration minus the one that the reply in {@code row} answers. */
  long getReplyAge(CohortSum sum, int row) {
    return Token.computeNonce(poll.getRun(), poll.iteration()) - sum.tokens().nonces()[row];
  }

  private StepWait.Completeness getCompleteness() {
    if (rules.waitNanos() == 0) {
      return poll.kind() == IterationKind.UPDATE
          ? StepWait.Completeness.MOST
          : StepWait.Completeness.ANY;
    }
    if (rules.awaitsOnlySlowHomes() && !run.attendance.hasSlowHomes()) {
      // The members of a lost cohort can answer the next poll.
      return StepWait.Completeness.MOST;
    }
    return run.spec.request().search().isClassic()
        ? StepWait.Completeness.ALL
        : StepWait.Completeness.ALL_AVAILABLE;
  }

  Scope createScope(int cohort) {
    return new Scope(poll.iteration(), poll.layout(), cohort);
  }

  <T extends RoleResult> void callAll(
      CoordinatedRun.Step step,
      List<RoleCalls.Assignment> assignments,
      Class<T> resultType,
      Consumer<List<Optional<T>>> onResults) {
    calls.callAll(step, assignments, resultType, createStepWait(), onResults);
  }

  private StepWait createStepWait() {
    return new StepWait(getCompleteness(), getWaitNanos(), scheduler.getNanoTime() - startNanos);
  }

  /**
   * Gives each holder of each item's holder set a task, and passes an item to {@code onAnswered}
   * only if all its holders have answered. If slow holders are awaited, {@code onPrompt} runs after
   * the other items have been passed on.
   */
  <I, T extends RoleResult> void callHolderSets(
      CoordinatedRun.Step step,
      List<I> items,
      BiFunction<I, Integer, RoleCalls.Assignment> assignSide,
      Class<T> resultType,
      BiConsumer<I, List<T>> onAnswered,
      Runnable onPrompt,
      Runnable onFinished) {
    int sideCount = run.rosterPolicy.getHolderCount();
    BitSet answeredIndexes = new BitSet();
    Consumer<List<Optional<T>>> passAnswers =
        results -> {
          for (int index = 0; index < items.size(); index++) {
            List<T> answers =
                results.subList(index * sideCount, (index + 1) * sideCount).stream()
                    .flatMap(Optional::stream)
                    .toList();
            if (answers.size() == sideCount && !answeredIndexes.get(index)) {
              answeredIndexes.set(index);
              onAnswered.accept(items.get(index), answers);
            }
          }
        };
    calls.callAll(
        step,
        items.stream()
            .flatMap(
                item ->
                    IntStream.range(0, sideCount).mapToObj(side -> assignSide.apply(item, side)))
            .toList(),
        resultType,
        createStepWait(),
        passAnswers.andThen(results -> onPrompt.run()),
        passAnswers.andThen(results -> onFinished.run()));
  }
}
