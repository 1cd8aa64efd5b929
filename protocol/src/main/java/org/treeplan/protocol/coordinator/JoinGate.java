package org.treeplan.protocol.coordinator;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.Poll;
import org.treeplan.protocol.message.ZoneCover;
import org.treeplan.protocol.privacy.JoinCover;
import org.treeplan.protocol.privacy.SumSize;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.timing.Timeouts;
import org.treeplan.protocol.topology.ZoneCohorts;

/**
 * Decides, for the iterations of one epoch, how joins are covered and whether their sum is opened.
 */
final class JoinGate {
  /** Round 0 is attempted this often before it leaves out the cohorts that have failed. */
  private static final int MAX_FIRST_ATTEMPTS = 3;

  /**
   * How often the joins of all zones wait for more cover in one, so that one search admits them.
   */
  private static final int MAX_DEFERRALS = 3;

  /** With this share of the cohorts, the others join after round 0 instead of delaying it. */
  private static final double MIN_FIRST_COHORT_SHARE = 0.9;

  private final CoordinatedRun run;
  private final Committer committer;
  private final Consumer<Boolean> changeHorizon;
  private boolean mayHaveBeenOpened;
  private int firstAttemptCount;
  private long firstAttemptNanos;
  private int deferralCount;
  private boolean canRetry;

  JoinGate(
      CoordinatedRun run,
      Committer committer,
      Consumer<Boolean> changeHorizon,
      boolean mayHaveBeenOpened) {
    this.run = run;
    this.committer = committer;
    this.changeHorizon = changeHorizon;
    this.mayHaveBeenOpened = mayHaveBeenOpened;
  }

  /** Returns the {@link Poll#covers} of the next iteration. */
  List<ZoneCover> createCovers(IterationKind kind, boolean hasRounds, LateJoiners joiners) {
    boolean isJoin = kind == IterationKind.JOIN;
    BitSet shortZones =
        isJoin && !hasRounds && run.spec.request().includesLookahead()
            ? run.lookaheadPolicy.findShortZones()
            : new BitSet();
    List<ZoneCover> covers =
        IntStream.range(0, run.zones.getZoneCount())
            .mapToObj(
                zone ->
                    new ZoneCover(
                        isJoin ? computeCoverShare(zone, hasRounds) : 0,
                        shortZones.get(zone) ? 0 : run.lookaheadGates.get(zone).getFactor(kind),
                        joiners.createCover(zone, kind, hasRounds)))
            .toList();
    return covers.stream().allMatch(ZoneCover.NONE::equals) ? List.of() : covers;
  }

  private double computeCoverShare(int zone, boolean hasRounds) {
    JoinCover.Participants participants = run.attendance.getCoverParticipants().get(zone);
    JoinCover cover = run.joinCovers.get(zone);
    if (!hasRounds) {
      return cover.computeFirstShare(mayHaveBeenOpened, participants.joinerCount());
    }
    return participants.hasWaitingMembers()
        ? Math.max(
            cover.computeLateShare(participants),
            run.lookaheadGates.get(zone).computeMinCoverShare(participants.activeCount()))
        : 0;
  }

  /** Returns whether the last join was held back only for lack of cover, and more is possible. */
  boolean canRetry() {
    return canRetry;
  }

  /** Passes {@code onPermitted} the batches of each zone whose joins may be opened. */
  void requestOpening(
      IterationContext context,
      List<Batch> batches,
      int[] participantCounts,
      Consumer<List<List<Batch>>> onPermitted,
      Runnable onRefused) {
    Poll poll = context.poll();
    SumSize size = Batch.sumSizes(batches);
    boolean isIncomplete =
        !poll.hasRounds()
            && batches.size() < MIN_FIRST_COHORT_SHARE * context.layout().getTree().getCohortCount()
            && claimFirstRetry(context.startNanos());
    canRetry = false;
    if (isIncomplete || size.joinCount() == 0) {
      onRefused.run();
      return;
    }
    boolean includesLookahead = run.spec.request().includesLookahead();
    if (!poll.hasRounds() && run.lookaheadPolicy.checkJoins(batches) != includesLookahead) {
      changeHorizon.accept(!includesLookahead);
      return;
    }
    List<List<Batch>> pools = selectPools(context, batches, participantCounts);
    if (pools.isEmpty()) {
      onRefused.run();
    } else if (poll.hasRounds() || mayHaveBeenOpened) {
      onPermitted.accept(pools);
    } else {
      mayHaveBeenOpened = true;
      committer.recordJoinOpening(() -> onPermitted.accept(pools));
    }
  }

  /** Attempts can fail faster than dead holders are replaced, so they also go on for that long. */
  private boolean claimFirstRetry(long attemptNanos) {
    if (firstAttemptCount++ == 0) {
      firstAttemptNanos = attemptNanos;
    }
    return firstAttemptCount < MAX_FIRST_ATTEMPTS
        || attemptNanos - firstAttemptNanos < 2 * Timeouts.MAX_STALL_NANOS;
  }

  private List<List<Batch>> selectPools(
      IterationContext context, List<Batch> batches, int[] participantCounts) {
    Poll poll = context.poll();
    ZoneCohorts cohorts = context.layout().getZoneCohorts();
    List<List<Batch>> pools = new ArrayList<>();
    cohorts
        .groupByZone(batches, batch -> batch.sum().cohort())
        .forEach(
            (zone, pool) -> {
              SumSize size = Batch.sumSizes(pool);
              if (size.joinCount() > 0
                  && !exposesFrozenSlots(context, pool)
                  && recordJoins(poll, zone, size, participantCounts[zone])) {
                pools.add(pool);
              }
            });
    if (pools.isEmpty() || (canRetry && deferralCount++ < MAX_DEFERRALS)) {
      return List.of();
    }
    deferralCount = 0;
    return pools;
  }

  /** Adapts the cover of {@code zone}, and returns whether its joins may be opened. */
  private boolean recordJoins(Poll poll, int zone, SumSize size, int participantCount) {
    // Joins that answered earlier polls are late, and late replies alone are never opened.
    if (poll.hasRounds()
        && size.memberCount() >= run.openingPolicy.minMovers()
        && !run.openingPolicy.canOpenStatistics(size, participantCount)) {
      run.replyValidity.requestFreshJoins();
    }
    ZoneCover cover = poll.getCover(zone);
    boolean hidesLookahead =
        run.lookaheadGates.get(zone).recordJoins(run.spec.request(), poll, cover, size);
    canRetry |=
        (poll.hasRounds() || mayHaveBeenOpened)
            && run.joinCovers
                .get(zone)
                .recordAttempt(cover.share(), size.moverCount(), participantCount);
    canRetry |= !hidesLookahead && cover.lookaheadFactor() > 0;
    return hidesLookahead && run.openingPolicy.canOpenDelta(size, participantCount);
  }

  /**
   * Outside an amendment, a member does not know its standard profile. Its first join then changes
   * the frozen slots, where only other first joins hide it.
   */
  private boolean exposesFrozenSlots(IterationContext context, List<Batch> batches) {
    RunRequest request = run.spec.request();
    if (request.getFrozenSlotCount() == 0 || request.findBase().isPresent()) {
      return false;
    }
    long firstJoinCount =
        batches.stream()
            .flatMapToInt(batch -> Arrays.stream(batch.sum().agents()))
            .filter(
                agent -> !context.tokens().isJoined(agent) && run.rosterPolicy.hidesOthers(agent))
            .count();
    return firstJoinCount > 0 && firstJoinCount < request.tree().minMovers();
  }
}
