package org.treeplan.protocol.root;

import java.util.Optional;
import org.treeplan.core.optimize.Signal;
import org.treeplan.protocol.message.AgentMessage.CountRange;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.Timing;

/**
 * The iterations without effect that prepare a layout: first key agreement and connections for the
 * active and the standby teams, then token caches, compiled code and the latency estimate.
 */
final class WarmUp {
  private static final long TIMEOUT_LIMIT_NANOS = 2_000_000_000;
  private static final long COLD_RETRY_NANOS = 50_000_000;
  private static final int MAX_COLD_ITERATIONS = 100;

  /** With stragglers some team is always being replaced, so a few cold cohorts must not block. */
  private static final double TOLERATED_COLD_SHARE = 0.1;

  private static final int REHEARSAL_COUNT = 8;

  private enum Stage {
    /** One iteration that starts the standby teams' agreements, so both sets proceed together. */
    STANDBY_REQUEST,
    ACTIVE_KEYS,
    STANDBY_KEYS,
    REHEARSAL
  }

  private final Epoch epoch;
  private final TreeDriver tree;
  private Stage stage = Stage.STANDBY_REQUEST;
  private int coldIterationCount;
  private int remainingRehearsals;

  WarmUp(Epoch epoch, TreeDriver tree) {
    this.epoch = epoch;
    this.tree = tree;
  }

  boolean hasKeys() {
    return stage == Stage.REHEARSAL;
  }

  boolean isDone() {
    return hasKeys() && remainingRehearsals == 0;
  }

  void skip() {
    stage = Stage.REHEARSAL;
    remainingRehearsals = 0;
  }

  void repeatKeyAgreement() {
    stage = Stage.STANDBY_REQUEST;
  }

  /** Rehearses again after homes have joined; fully if they are the first. */
  void repeatRehearsal(boolean fully) {
    remainingRehearsals = Math.max(remainingRehearsals, fully ? REHEARSAL_COUNT : 1);
  }

  void startIteration(Signal signal, Runnable onFinished) {
    LatencyEstimator latency = tree.getLatency();
    Timing timing =
        hasKeys()
            ? latency.createTiming(1)
            : latency.createSetupTiming(
                Math.min(TIMEOUT_LIMIT_NANOS, epoch.getNanosUntilStart() / 100));
    tree.startIteration(
        new TreeDriver.Order(
            IterationKind.WARM_UP,
            Optional.of(signal),
            timing,
            Optional.empty(),
            CountRange.EMPTY,
            stage == Stage.STANDBY_REQUEST || stage == Stage.STANDBY_KEYS),
        result -> {
          if (hasKeys()) {
            remainingRehearsals = Math.max(0, remainingRehearsals - 1);
          } else if (stage == Stage.STANDBY_REQUEST) {
            stage = Stage.ACTIVE_KEYS;
          } else if (result.getColdShare() > TOLERATED_COLD_SHARE
              && coldIterationCount++ < MAX_COLD_ITERATIONS) {
            epoch.schedule(COLD_RETRY_NANOS + latency.getLatencyNanos(), onFinished);
            return;
          } else {
            stage = stage == Stage.ACTIVE_KEYS ? Stage.STANDBY_KEYS : Stage.REHEARSAL;
            coldIterationCount = 0;
          }
          onFinished.run();
        });
  }
}
