package org.treeplan.core.optimize;

import java.util.Optional;

/**
 * The phase of a {@link CyclePolicy} (journal/0140-cooling-cycles.md).
 *
 * <pre>
 * descent -> short cycle -> longer cycles -> finished -> (resume) -> probe -> finished or short cycle
 * any phase -> (the regret jumps) -> descent
 * </pre>
 */
final class CycleSchedule {
  /** The descent ends at this gap to the bound of the members that replied. */
  private static final double DESCENT_GAP = 0.01;

  /** After this many iterations, the descent ends with the first that does not lower the peak. */
  private static final int MAX_DESCENT_LENGTH = 18;

  private static final int PROBE_LENGTH = 1;
  private static final int FIRST_CYCLE_LENGTH = 50;
  private static final int MIN_CYCLE_LENGTH = FIRST_CYCLE_LENGTH / 2;
  private static final int CYCLE_GROWTH = 3;

  /** A thorough search stops at this proven excess, once it has had a long cycle. */
  private static final double THOROUGH_EXCESS = 0.001;

  /** A smaller rise of the regret, relative to the spread, does not interrupt a cycle. */
  private static final double MIN_JUMP_SHARE = 0.005;

  private static final double MAX_JUMP_SHARE = 0.03;

  /**
   * @param cycleLength 0 in a descent
   * @param position the iterations since the phase began; in a descent, weighted by attendance
   * @param regretShare the last regret, relative to the spread
   * @param jumpShare the last rise of {@code regretShare} that has started a descent
   * @param totalIterationCount not reset by a resumption
   */
  record State(
      int cycleLength,
      double position,
      double regretShare,
      double jumpShare,
      int totalIterationCount) {}

  private final SearchContext context;
  private final Progress progress;
  private int cycleLength;
  private double position;
  private double regretShare;
  private double jumpShare;
  private int totalIterationCount;

  CycleSchedule(SearchContext context, Progress progress, Optional<State> saved) {
    this.context = context;
    this.progress = progress;
    State state = saved.orElse(new State(0, 0, 0, 0, 0));
    cycleLength = state.cycleLength();
    position = state.position();
    regretShare = state.regretShare();
    jumpShare = state.jumpShare();
    totalIterationCount = state.totalIterationCount();
  }

  State getState() {
    return new State(cycleLength, position, regretShare, jumpShare, totalIterationCount);
  }

  boolean isDescending() {
    return cycleLength == 0;
  }

  /** Returns whether the regret has jumped since the start or the last resumption. */
  boolean hasJumped() {
    return jumpShare > 0;
  }

  boolean isAtPhaseStart() {
    return position == 0;
  }

  /** Returns the completed share of the current cycle. */
  double computeCycleShare() {
    return position / cycleLength;
  }

  /** Returns whether the next iteration is the last of a cycle, a probe, or after convergence. */
  boolean isAtCycleEnd() {
    return !isDescending() && position >= cycleLength;
  }

  /** After convergence, the next iteration probes whether the peak is still proven optimal. */
  void resume() {
    jumpShare = 0;
    if (isAtCycleEnd()) {
      scheduleProbe();
    }
  }

  /** Records an iteration with replies, and returns whether the search is finished. */
  boolean recordIteration(double attendance, double newRegretShare, double boundWatts) {
    totalIterationCount++;
    double rise = newRegretShare - regretShare;
    // A slow large site repeats its jump with every reply, so each jump must outgrow the last.
    double minRise = Math.max(MIN_JUMP_SHARE, Math.min(2 * jumpShare, MAX_JUMP_SHARE));
    // The first iteration has uniform weights, at which the regret is about 0.
    boolean isJump = totalIterationCount > 2 && rise > Math.max(regretShare, minRise);
    regretShare = newRegretShare;
    if (isJump) {
      jumpShare = rise;
      cycleLength = 0;
      position = 0;
    } else if (isDescending()) {
      position += attendance;
      return continueDescent(boundWatts);
    } else if (cycleLength == PROBE_LENGTH
        && !progress.isConverged()
        && !progress.isWithinGap(Progress.FINAL_GAP, boundWatts)) {
      cycleLength = 0;
      position = 0;
    } else if (isAtCycleEnd()) {
      return progress.isConverged() || isExhausted() || !tryStartCycle();
    } else {
      position++;
    }
    return false;
  }

  /** Returns whether the search pauses until the expected joins have been opened. */
  private boolean continueDescent(double boundWatts) {
    // With the accurate prices of an earlier cycle, a descent gets closer.
    boolean hasPrices = totalIterationCount > FIRST_CYCLE_LENGTH;
    boolean isClose =
        progress.isWithinGap(hasPrices ? Progress.FINAL_GAP : DESCENT_GAP, boundWatts);
    if (isClose
        && hasPrices
        && progress.getDeadline().expectsJoins()
        && !progress.isAboveCommittedCost()) {
      scheduleProbe();
      return true;
    }
    if (isClose || (position >= MAX_DESCENT_LENGTH && progress.getStallCount() > 0)) {
      tryStartCycle();
    }
    return false;
  }

  private void scheduleProbe() {
    cycleLength = PROBE_LENGTH;
    position = PROBE_LENGTH;
  }

  /**
   * A cycle commits only near its end, so it is shortened to end within {@code maxIterations}, and
   * to leave half of the remaining time for late joins.
   */
  private boolean tryStartCycle() {
    int remainingCount =
        Math.min(
            context.settings().maxIterations() - progress.getIteration() - 1,
            progress.getDeadline().iterationCount() / 2);
    if (remainingCount < MIN_CYCLE_LENGTH) {
      return false;
    }
    cycleLength =
        Math.min(remainingCount, Math.max(FIRST_CYCLE_LENGTH, CYCLE_GROWTH * cycleLength));
    position = 0;
    return true;
  }

  private boolean isExhausted() {
    if (progress.mayAdmitJoiners()) {
      return false;
    }
    boolean isProven =
        switch (context.effort()) {
          case QUICK, INCREMENTAL -> progress.isGapProven(Progress.FINAL_GAP);
          case THOROUGH ->
              progress.isExcessProven(THOROUGH_EXCESS)
                  && totalIterationCount > CYCLE_GROWTH * FIRST_CYCLE_LENGTH;
        };
    boolean isStalled = cycleLength > FIRST_CYCLE_LENGTH && progress.getStallCount() > cycleLength;
    // Bounds the iterations of a day: later resumptions get one short cycle each.
    boolean isOverBudget = totalIterationCount / 2 >= context.settings().maxIterations();
    return progress.getDeadline().expectsJoins()
        || isProven
        || isStalled
        || isOverBudget
        || progress.isCommitInfeasible();
  }
}
