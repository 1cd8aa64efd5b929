package org.treeplan.protocol.root;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.treeplan.core.optimize.Signal;
import org.treeplan.protocol.message.AgentMessage;
import org.treeplan.protocol.message.AgentMessage.CountRange;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.ReplyLayout;
import org.treeplan.protocol.message.Timing;
import org.treeplan.protocol.run.JoinBatch;
import org.treeplan.protocol.token.TokenTable;
import org.treeplan.protocol.token.TokenUpdate;

/**
 * Polls the agents that have not joined, concurrently with other iterations, and records their sum
 * in the ledger.
 *
 * <p>Fewer than {@code min_movers} late homes could never join on their own. Until the start is
 * near, the loop therefore keeps a reserve of responsive homes out of its batches, to join with
 * them. After the start, it retries a batch that would leave fewer than {@code min_movers}
 * unjoined.
 */
final class JoinLoop {
  private static final long MIN_INTERVAL_NANOS = 50_000_000;
  private static final long MAX_INTERVAL_NANOS = 30_000_000_000L;

  /** With stragglers an attempt lasts its whole timeout, so the first ones are short. */
  private static final long FIRST_TIMEOUT_NANOS = 250_000_000;

  private static final long FIRST_LATE_TIMEOUT_NANOS = 2_000_000_000;
  private static final long MAX_CLOSING_NANOS = 60_000_000_000L;
  private static final int RESERVE_FACTOR = 2;
  private static final int MAX_LATE_DEFERRALS = 3;
  private static final long MIN_DEFERRAL_WINDOW_NANOS = 20_000_000_000L;

  private final Epoch epoch;
  private final TreeDriver tree;
  private final Optional<Signal> signal;
  private final Runnable onProgress;
  private final List<JoinBatch> recordedBatches;
  private final BitSet unjoined = new BitSet();
  private final long closingNanos;
  private BitSet maskedJoiners = new BitSet();
  private IterationKind kind;
  private long intervalNanos = MIN_INTERVAL_NANOS;
  private long timeoutLimitNanos;
  private CountRange deferredCounts = CountRange.EMPTY;
  private int lateDeferralCount;

  /**
   * Set once a late batch was too small for a randomized tenth, to spare later ones that attempt.
   */
  private boolean lackedMovers;

  private boolean running;
  private boolean exhausted;

  /**
   * Creates a stopped loop. {@code onProgress} runs after each attempt.
   *
   * @param signal present if members choose the plan at which they join
   */
  JoinLoop(
      Epoch epoch,
      TreeDriver tree,
      List<JoinBatch> recordedBatches,
      Optional<Signal> signal,
      Runnable onProgress) {
    this.signal = signal;
    this.epoch = epoch;
    this.tree = tree;
    this.onProgress = onProgress;
    this.recordedBatches = new ArrayList<>(recordedBatches);
    unjoined.set(0, epoch.getContext().getRoster().getSize());
    recordedBatches.forEach(batch -> unjoined.andNot(batch.tokens().agents()));
    closingNanos = Math.min(MAX_CLOSING_NANOS, epoch.getNanosUntilStart() / 2);
    timeoutLimitNanos =
        epoch.getNanosUntilStart() > 0 ? FIRST_TIMEOUT_NANOS : FIRST_LATE_TIMEOUT_NANOS;
    // An earlier root may have opened a batch without recording it.
    kind =
        epoch.getContext().getSpec().repeat() || epoch.getNumber() > 1
            ? IterationKind.RANDOMIZED_JOIN
            : IterationKind.JOIN;
  }

  void start() {
    if (!running) {
      running = true;
      pollJoiners();
    }
  }

  List<JoinBatch> getRecordedBatches() {
    return recordedBatches;
  }

  int getMaskedJoinerCount() {
    return maskedJoiners.cardinality();
  }

  boolean hasEveryoneJoined() {
    return unjoined.isEmpty();
  }

  /** Returns whether the last attempt found no further home that could join now. */
  boolean isExhausted() {
    return exhausted || unjoined.isEmpty();
  }

  private void pollJoiners() {
    if (unjoined.isEmpty()) {
      return;
    }
    BitSet polled = (BitSet) unjoined.clone();
    int minMovers = epoch.getContext().getRequest().tree().minMovers();
    int reserveSize = RESERVE_FACTOR * minMovers;
    int unjoinedCount = unjoined.cardinality();
    deferredCounts = CountRange.EMPTY;
    if (epoch.getNanosUntilStart() > closingNanos) {
      if (maskedJoiners.cardinality() >= 2 * reserveSize && !maskedJoiners.equals(unjoined)) {
        // Spread over the roster, so that the loss of one host does not remove the reserve.
        int[] responsive = maskedJoiners.stream().toArray();
        IntStream.range(0, reserveSize)
            .forEach(i -> polled.clear(responsive[i * (responsive.length / reserveSize)]));
      } else {
        deferredCounts = new CountRange(0, unjoinedCount);
      }
    } else if (epoch.getNanosUntilStart() == 0
        && lateDeferralCount < MAX_LATE_DEFERRALS
        && epoch.getNanosUntilFinal() > MIN_DEFERRAL_WINDOW_NANOS) {
      deferredCounts =
          new CountRange(Math.max(minMovers, unjoinedCount - minMovers + 1), unjoinedCount);
    }
    boolean isSmallRepeat =
        kind == IterationKind.RANDOMIZED_JOIN
            && (lackedMovers
                || polled.cardinality() / IterationKind.RANDOMIZED_JOIN_ODDS < minMovers);
    startAttempt(isSmallRepeat ? IterationKind.FULLY_RANDOMIZED_JOIN : kind, polled);
  }

  private void startAttempt(IterationKind attemptKind, BitSet polled) {
    boolean isLate = epoch.getNanosUntilStart() == 0;
    Timing timing =
        tree.getLatency()
            .createLongTiming(
                Math.min(
                    timeoutLimitNanos,
                    isLate ? epoch.getSlowMemberLimitNanos() : getRemainingNanos() / 5));
    // With one slow role an attempt lasts its whole timeout, and must still end before the start.
    if (!isLate && 2 * timing.getChildTimeoutNanos(tree.getHeight(), false) > getRemainingNanos()) {
      timing = tree.getLatency().createLongTiming(0);
    }
    tree.startIteration(
        new TreeDriver.Order(
            attemptKind, signal, timing, Optional.of(polled), deferredCounts, false),
        result -> {
          if (attemptKind == IterationKind.RANDOMIZED_JOIN && lacksOnlyMovers(result)) {
            lackedMovers = epoch.getNanosUntilStart() == 0;
            startAttempt(IterationKind.FULLY_RANDOMIZED_JOIN, (BitSet) result.attendance().clone());
          } else {
            recordJoiners(result);
          }
        });
  }

  /** Returns whether enough homes replied for a batch, but too few of them drew a random plan. */
  private boolean lacksOnlyMovers(IterationResult result) {
    int minMovers = epoch.getContext().getRequest().tree().minMovers();
    return result.countReplies() >= minMovers
        && !deferredCounts.contains(result.countReplies())
        && result.getColdShare() == 0
        && ReplyLayout.getMoverCount(result.report().header()) < minMovers;
  }

  private void recordJoiners(IterationResult result) {
    BitSet attendance = (BitSet) result.attendance().clone();
    boolean unchanged = attendance.equals(maskedJoiners) && result.getColdShare() == 0;
    maskedJoiners = attendance;
    intervalNanos =
        unchanged
            ? Math.min(MAX_INTERVAL_NANOS, intervalNanos * 3 / 2)
            : Math.max(MIN_INTERVAL_NANOS, intervalNanos / 2);
    timeoutLimitNanos = Math.min(MAX_INTERVAL_NANOS, 2 * timeoutLimitNanos);
    if (result.report().proposals().isEmpty()) {
      if (result.report().pool().isPresent()) {
        // The masks may still arrive after their timeout, which amounts to an unrecorded opening.
        kind = IterationKind.RANDOMIZED_JOIN;
      }
      boolean deferred =
          epoch.getNanosUntilStart() == 0 && deferredCounts.contains(attendance.cardinality());
      lateDeferralCount += deferred ? 1 : 0;
      exhausted = unchanged && !deferred;
      finishAttempt();
      return;
    }
    exhausted = false;
    JoinBatch batch = createBatch(result);
    epoch.callLedger(
        new Command.RecordJoins(epoch.getRun(), epoch.getNumber(), batch),
        reply -> {
          recordedBatches.add(batch);
          unjoined.andNot(batch.tokens().agents());
          maskedJoiners.andNot(batch.tokens().agents());
          finishAttempt();
        });
  }

  private void finishAttempt() {
    epoch.schedule(
        Math.max(MIN_INTERVAL_NANOS, Math.min(intervalNanos, getRemainingNanos() / 20)),
        this::pollJoiners);
    onProgress.run();
  }

  private JoinBatch createBatch(IterationResult result) {
    AgentMessage.Proposal proposal = result.report().proposals().get(0);
    TokenTable tokens = TokenTable.create(epoch.getContext().getRoster().getSize());
    result.copyTokens(proposal.cohorts(), tokens);
    BitSet agents = tokens.findJoined();
    TokenTable joiners = tokens.select(agents.stream().toArray());
    return new JoinBatch(
        proposal.delta(),
        new TokenUpdate(result.iteration(), agents, joiners.ciphertexts(), joiners.digests()));
  }

  private long getRemainingNanos() {
    return epoch.getNanosUntilStart() > 0 ? epoch.getNanosUntilStart() : epoch.getNanosUntilFinal();
  }
}
