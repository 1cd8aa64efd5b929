package org.treeplan.protocol.root;

import java.util.BitSet;
import java.util.Optional;
import java.util.function.Consumer;
import org.treeplan.protocol.message.AgentMessage.CountRange;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.Timing;

/**
 * Tracks which joined homes miss the iterations. Once the search has converged it probes them with
 * long timeouts, and wakes the root for those that are slow or have returned.
 */
final class AbsenceMonitor {
  private static final long MIN_INTERVAL_NANOS = 200_000_000;
  private static final long MAX_INTERVAL_NANOS = 60_000_000_000L;

  /**
   * Up to this share of homes may miss the last iteration without waking the root, if they had a
   * turn before.
   */
  private static final double STRAGGLER_SHARE = 0.05;

  /** How often homes that woke the root, and then missed their turn, may wake it again. */
  private static final int MAX_RETRY_COUNT = 3;

  /**
   * A mass return is at least this share of the homes, and this many, after this many iterations.
   */
  private static final double MASS_RETURN_SHARE = 0.05;

  private static final int MASS_RETURN_COUNT = 1_500;
  private static final int MASS_RETURN_ITERATIONS = 6;

  private final Epoch epoch;
  private final TreeDriver tree;
  private final Consumer<Boolean> onProbed;
  private final BitSet everReplied = new BitSet();

  /** Homes that may not wake the root again, so one that is always slow cannot keep a run going. */
  private final BitSet wokeRoot = new BitSet();

  private BitSet absent = new BitSet();

  /** The joined homes without a turn so far. Unlike {@link #absent}, a probe removes none. */
  private BitSet unheard = new BitSet();

  private int iterationCount;
  private int probeCount;
  private int retryCount;

  private boolean probing;
  private boolean converged;

  /**
   * Creates a monitor. {@code onProbed} receives, after each probe, whether the search should
   * resume.
   */
  AbsenceMonitor(Epoch epoch, TreeDriver tree, Consumer<Boolean> onProbed) {
    this.epoch = epoch;
    this.tree = tree;
    this.onProbed = onProbed;
  }

  void recordIteration(BitSet joined, BitSet attendance) {
    everReplied.or(attendance);
    absent = joined;
    absent.andNot(attendance);
    unheard = (BitSet) absent.clone();
    unheard.andNot(everReplied);
    iterationCount++;
    probeCount = 0;
    converged = false;
  }

  /** Returns whether a home that is still absent has had no turn yet. */
  boolean hasUnheardHomes() {
    return !absent.stream().allMatch(everReplied::get);
  }

  /**
   * Returns whether {@code attendance} has the first replies of many homes that the search has run
   * without.
   */
  boolean isMassReturn(BitSet attendance) {
    return iterationCount > MASS_RETURN_ITERATIONS
        && unheard.stream().filter(attendance::get).count()
            >= Math.max(MASS_RETURN_COUNT, MASS_RETURN_SHARE * everReplied.cardinality());
  }

  /** Starts probing, and returns whether every absent home has failed to answer a probe. */
  boolean confirmAbsences() {
    converged = true;
    if (!probing) {
      probe();
    }
    return absent.isEmpty() || probeCount > 0;
  }

  private void probe() {
    probing = converged && !absent.isEmpty();
    if (probing) {
      Timing timing = tree.getLatency().createLongTiming(epoch.getSlowMemberLimitNanos());
      tree.startIteration(
          new TreeDriver.Order(
              IterationKind.PROBE,
              Optional.empty(),
              timing,
              Optional.of(absent),
              CountRange.EMPTY,
              false),
          this::evaluateProbe);
    }
  }

  private void evaluateProbe(IterationResult result) {
    BitSet returned = (BitSet) result.attendance().clone();
    absent.andNot(returned);
    if (retryCount < MAX_RETRY_COUNT
        && returned.stream().anyMatch(agent -> wokeRoot.get(agent) && !everReplied.get(agent))) {
      retryCount++;
      wokeRoot.and(everReplied);
    }
    returned.andNot(wokeRoot);
    double toleratedCount = probeCount == 0 ? STRAGGLER_SHARE * everReplied.cardinality() : 0;
    boolean resume =
        returned.cardinality() > toleratedCount || !returned.stream().allMatch(everReplied::get);
    if (resume) {
      wokeRoot.or(returned);
    }
    boolean cold = result.getColdShare() > 0;
    probeCount += cold ? 0 : 1;
    long intervalNanos =
        Math.min(
            MIN_INTERVAL_NANOS * probeCount * probeCount,
            Math.min(MAX_INTERVAL_NANOS, epoch.getNanosUntilFinal() / 20));
    epoch.schedule(
        cold ? MIN_INTERVAL_NANOS : Math.max(MIN_INTERVAL_NANOS, intervalNanos), this::probe);
    onProbed.accept(resume);
  }
}
