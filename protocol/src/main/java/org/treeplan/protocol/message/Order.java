package org.treeplan.protocol.message;

import java.util.Optional;
import org.treeplan.core.optimize.Signal;

/**
 * The root's request for an iteration.
 *
 * @param waitNanos how long slow members and roles are awaited; 0 to close after most have answered
 * @param delayNanos the pause before the iteration
 * @param redraws whether to draw new cohorts first, which only a run without privacy may ask for
 * @param minGainWatts what a move must save for a home to leave its inherited plan, in watts for
 *     one slot at the highest price
 */
public record Order(
    IterationKind kind,
    Optional<Signal> signal,
    long waitNanos,
    long delayNanos,
    boolean redraws,
    double minGainWatts) {}
