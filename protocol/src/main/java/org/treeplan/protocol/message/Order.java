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
 */
public record Order(
    IterationKind kind,
    Optional<Signal> signal,
    long waitNanos,
    long delayNanos,
    boolean redraws,
    List<ZoneSignal> zoneSignals,
    BitSet skippedCohorts,
    boolean voidsLateReplies) {}
