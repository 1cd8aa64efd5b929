package org.treeplan.protocol.message;

import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.treeplan.core.optimize.Signal;
import org.treeplan.core.optimize.ZoneSignal;

/**
 * The root's request for an iteration.
 *
 * @param waitNanos how long slow members and roles are awaited; 0 to close after most have answered
 * @param delayNanos the pause before the iteration
 * @param redraws whether to draw new cohorts first, which only a run without privacy may ask for
 * @param zoneSignals what each zone adds to {@code signal}; empty before round 0
 * @param skippedCohorts the cohorts that a move does not poll
 * @param voidsLateReplies whether a move sums only the replies to its own poll
 * @param awaitsOnlySlowHomes whether the wait is only for the homes that answer no other poll in
 *     time
 * @param overlapsUpdate whether moves alternate with the roll calls of an update. Each then leaves
 *     the other's members alone
 */
public record Order(
    IterationKind kind,
    Optional<Signal> signal,
    long waitNanos,
    long delayNanos,
    boolean redraws,
    List<ZoneSignal> zoneSignals,
    BitSet skippedCohorts,
    boolean voidsLateReplies,
    boolean awaitsOnlySlowHomes,
    boolean overlapsUpdate) {
  public static Order createRollCall(Optional<Signal> signal, long waitNanos) {
    return new Order(
        IterationKind.ROLL_CALL,
        signal,
        waitNanos,
        0,
        false,
        List.of(),
        new BitSet(),
        false,
        false,
        false);
  }

  public Order withWait(long newWaitNanos) {
    return new Order(
        kind,
        signal,
        newWaitNanos,
        delayNanos,
        redraws,
        zoneSignals,
        skippedCohorts,
        voidsLateReplies,
        awaitsOnlySlowHomes,
        overlapsUpdate);
  }
}
