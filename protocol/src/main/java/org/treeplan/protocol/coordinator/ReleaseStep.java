package org.treeplan.protocol.coordinator;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.treeplan.protocol.authority.DropReason;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.Party;
import org.treeplan.protocol.message.ReplyLayout;
import org.treeplan.protocol.message.RoleResult;
import org.treeplan.protocol.message.RoleTask;
import org.treeplan.protocol.message.Sealed;
import org.treeplan.protocol.privacy.OpeningPolicy;
import org.treeplan.protocol.privacy.SumSize;

/** Gets the masks of some pools from their holders, sealed to the pools' collectors. */
final class ReleaseStep {
  private record Follower(Pool pool, Batch batch) {}

  private final IterationContext context;
  private final OpeningPolicy policy;
  private final boolean hasOffsets;

  /** By pool number and follower, what each side has sealed to the pool's leading holder. */
  private final Map<Integer, List<List<Sealed>>> partsByPool = new HashMap<>();

  ReleaseStep(IterationContext context) {
    this.context = context;
    policy = context.run().openingPolicy;
    hasOffsets = context.poll().kind() == IterationKind.JOIN;
  }

  /** Passes on each pool with the batches whose masks have reached its leading holders. */
  void forwardMasks(List<Pool> plannedPools, Consumer<List<Pool>> onFinished) {
    List<Pool> pools = new ArrayList<>();
    List<Follower> followers = new ArrayList<>();
    for (Pool planned : plannedPools) {
      Pool pool =
          new Pool(
              new ArrayList<>(planned.batches().subList(0, 1)),
              planned.node(),
              planned.collector(),
              false,
              new ArrayList<>(),
              0);
      pools.add(pool);
      partsByPool.put(pool.getNumber(), new ArrayList<>());
      planned.batches().stream().skip(1).forEach(batch -> followers.add(new Follower(pool, batch)));
    }
    context.callHolderSets(
        CoordinatedRun.Step.RELEASE,
        followers,
        this::assignForwarding,
        RoleResult.SealedOutput.class,
        this::addFollower,
        () -> onFinished.accept(pools));
  }

  void releaseMasks(List<Pool> pools, Consumer<List<Pool>> onFinished) {
    List<Pool> released = new ArrayList<>();
    context.callHolderSets(
        CoordinatedRun.Step.RELEASE,
        pools.stream()
            .filter(
                pool ->
                    hasOffsets
                        ? asksForDelta(pool)
                        : policy.canOpenStatistics(Batch.sumSizes(pool.batches())))
            .toList(),
        this::assignRelease,
        RoleResult.SealedOutput.class,
        (pool, outputs) ->
            findLookaheadCount(pool, outputs)
                .ifPresent(count -> released.add(addMasks(pool, outputs, count))),
        () -> onFinished.accept(released));
  }

  private void addFollower(Follower follower, List<RoleResult.SealedOutput> outputs) {
    Pool pool = follower.pool();
    pool.batches().add(follower.batch());
    getParts(pool)
        .add(labelOutputs(follower.batch(), outputs, RoleResult.SealedOutput::ciphertext));
    labelOutputs(follower.batch(), outputs, RoleResult.SealedOutput::padCiphertext).stream()
        .filter(pad -> pad.ciphertext().length > 0)
        .forEach(pool.masks()::add);
  }

  private Pool addMasks(Pool pool, List<RoleResult.SealedOutput> outputs, int lookaheadCount) {
    pool.masks()
        .addAll(labelOutputs(pool.batches().get(0), outputs, RoleResult.SealedOutput::ciphertext));
    return new Pool(
        pool.batches(),
        pool.node(),
        pool.collector(),
        asksForDelta(pool) && policy.hidesLookahead(lookaheadCount),
        pool.masks(),
        lookaheadCount);
  }

  /**
   * Returns the count on which all sides agree, and excludes a holder that two others contradict.
   */
  private Optional<Integer> findLookaheadCount(Pool pool, List<RoleResult.SealedOutput> outputs) {
    List<Integer> counts =
        outputs.stream().map(RoleResult.SealedOutput::lookaheadMoverCount).toList();
    if (counts.stream().distinct().count() == 1) {
      return Optional.of(counts.get(0));
    }
    context.run().environment.drops().recordDrop(DropReason.CHECKSUM);
    for (int side = 0; side < counts.size(); side++) {
      int holder = pool.batches().get(0).holders().get(side).agent();
      if (counts.size() == 2) {
        context
            .run()
            .getDetector(CoordinatedRun.Step.RELEASE)
            .recordMiss(holder, context.scheduler().getNanoTime());
      } else if (Collections.frequency(counts, counts.get(side)) == 1) {
        context.run().attendance.excludeFaulty(holder, "its count of lookahead movers is damaged");
      }
    }
    return Optional.empty();
  }

  private RoleCalls.Assignment assignForwarding(Follower follower, int side) {
    Batch leader = follower.pool().batches().get(0);
    return assignTask(
        follower.pool(),
        follower.batch(),
        side,
        RoleTask.Release.FORWARD,
        List.of(),
        leader.sum().cohort(),
        leader.holders().get(side));
  }

  private RoleCalls.Assignment assignRelease(Pool pool, int side) {
    return assignTask(
        pool,
        pool.batches().get(0),
        side,
        asksForDelta(pool) ? RoleTask.Release.DELTA : RoleTask.Release.STATISTICS,
        getParts(pool).stream().map(sides -> sides.get(side)).toList(),
        pool.node(),
        pool.collector());
  }

  private RoleCalls.Assignment assignTask(
      Pool pool,
      Batch batch,
      int side,
      RoleTask.Release release,
      List<Sealed> parts,
      int recipientCohort,
      Party recipient) {
    return new RoleCalls.Assignment(
        batch.holders().get(side),
        new RoleTask.ReleaseMasks(
            context.createScope(batch.sum().cohort()),
            release,
            ReplyLayout.getCountWord(batch.sum().words()),
            batch.countMasks(),
            batch.sum().lookaheadCounts()[side],
            parts,
            recipientCohort,
            recipient,
            pool.node(),
            pool.collector()));
  }

  private boolean asksForDelta(Pool pool) {
    SumSize size = Batch.sumSizes(pool.batches());
    return hasOffsets
        ? policy.canOpenOffsets(size)
        : policy.canOpenMoves(size)
            && context
                .run()
                .lookaheadGates
                .get(context.layout().getZoneCohorts().getZone(pool.getNumber()))
                .canCountMovers(pool.batches());
  }

  private List<List<Sealed>> getParts(Pool pool) {
    return Objects.requireNonNull(partsByPool.get(pool.getNumber()));
  }

  private static List<Sealed> labelOutputs(
      Batch batch,
      List<RoleResult.SealedOutput> outputs,
      Function<RoleResult.SealedOutput, byte[]> getCiphertext) {
    return IntStream.range(0, outputs.size())
        .mapToObj(
            side ->
                new Sealed(
                    batch.holders().get(side).agent(),
                    batch.sum().cohort(),
                    getCiphertext.apply(outputs.get(side))))
        .toList();
  }
}
