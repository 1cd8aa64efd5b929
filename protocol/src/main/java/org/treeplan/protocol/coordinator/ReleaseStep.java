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
import org.treeplan.protocol.message.Party;
import org.treeplan.protocol.message.ReplyLayout;
import org.treeplan.protocol.message.RoleResult;
import org.treeplan.protocol.message.RoleTask;
import org.treeplan.protocol.message.Sealed;
import org.treeplan.protocol.privacy.OpeningPolicy;
import org.treeplan.protocol.privacy.SumSize;

/** Gets the masks of some pools from their holders, sealed to the pools' collectors. */
final class ReleaseStep {
  private record Follower(Pool pool, CheckedSum checked) {}

  /** What a holder concludes from the hidden counts of a pool. */
  private record Verdict(boolean opensDelta, int lookaheadMoverCount) {}

  private final IterationContext context;

  /** By pool number and follower, what each side has sealed to the pool's leading holder. */
  private final Map<Integer, List<List<Sealed>>> partsByPool = new HashMap<>();

  ReleaseStep(IterationContext context) {
    this.context = context;
  }

  /** Passes on each pool with the cohorts whose masks have reached its leading holders. */
  void forwardMasks(List<Pool> plannedPools, Consumer<List<Pool>> onFinished) {
    List<Pool> pools = new ArrayList<>();
    List<Follower> followers = new ArrayList<>();
    for (Pool planned : plannedPools) {
      Pool pool =
          new Pool(
              new ArrayList<>(planned.cohorts().subList(0, 1)),
              planned.node(),
              planned.collector(),
              false,
              new ArrayList<>(),
              0);
      pools.add(pool);
      partsByPool.put(pool.getNumber(), new ArrayList<>());
      planned.cohorts().stream()
          .skip(1)
          .forEach(checked -> followers.add(new Follower(pool, checked)));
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
            .filter(pool -> getPolicy(pool).canOpenStatistics(CheckedSum.sumSizes(pool.cohorts())))
            .toList(),
        this::assignRelease,
        RoleResult.SealedOutput.class,
        (pool, outputs) ->
            findVerdict(pool, outputs)
                .ifPresent(verdict -> released.add(addMasks(pool, outputs, verdict))),
        () -> onFinished.accept(released));
  }

  private void addFollower(Follower follower, List<RoleResult.SealedOutput> outputs) {
    Pool pool = follower.pool();
    pool.cohorts().add(follower.checked());
    getParts(pool)
        .add(labelOutputs(follower.checked(), outputs, RoleResult.SealedOutput::ciphertext));
    labelOutputs(follower.checked(), outputs, RoleResult.SealedOutput::padCiphertext).stream()
        .filter(pad -> pad.ciphertext().length > 0)
        .forEach(pool.masks()::add);
  }

  private Pool addMasks(Pool pool, List<RoleResult.SealedOutput> outputs, Verdict verdict) {
    pool.masks()
        .addAll(labelOutputs(pool.cohorts().get(0), outputs, RoleResult.SealedOutput::ciphertext));
    return new Pool(
        pool.cohorts(),
        pool.node(),
        pool.collector(),
        verdict.opensDelta(),
        pool.masks(),
        verdict.lookaheadMoverCount());
  }

  /**
   * Returns the verdict on which all sides agree, and excludes a holder that two others contradict.
   */
  private Optional<Verdict> findVerdict(Pool pool, List<RoleResult.SealedOutput> outputs) {
    List<Verdict> verdicts =
        outputs.stream()
            .map(output -> new Verdict(output.opensDelta(), output.lookaheadMoverCount()))
            .toList();
    if (verdicts.stream().distinct().count() == 1) {
      return Optional.of(verdicts.get(0));
    }
    context.run().environment.drops().recordDrop(DropReason.CHECKSUM);
    for (int side = 0; side < verdicts.size(); side++) {
      int holder = pool.cohorts().get(0).holders().get(side).agent();
      if (verdicts.size() == 2) {
        context
            .run()
            .getDetector(CoordinatedRun.Step.RELEASE)
            .recordMiss(holder, context.scheduler().getNanoTime());
      } else if (Collections.frequency(verdicts, verdicts.get(side)) == 1) {
        context.run().attendance.excludeFaulty(holder, "its count of lookahead movers is damaged");
      }
    }
    return Optional.empty();
  }

  private RoleCalls.Assignment assignForwarding(Follower follower, int side) {
    CheckedSum leader = follower.pool().cohorts().get(0);
    return assignTask(
        follower.pool(),
        follower.checked(),
        side,
        RoleTask.Release.FORWARD,
        List.of(),
        leader.sum().cohort(),
        leader.holders().get(side));
  }

  private RoleCalls.Assignment assignRelease(Pool pool, int side) {
    return assignTask(
        pool,
        pool.cohorts().get(0),
        side,
        asksForDelta(pool) ? RoleTask.Release.DELTA : RoleTask.Release.STATISTICS,
        getParts(pool).stream().map(sides -> sides.get(side)).toList(),
        pool.node(),
        pool.collector());
  }

  private RoleCalls.Assignment assignTask(
      Pool pool,
      CheckedSum checked,
      int side,
      RoleTask.Release release,
      List<Sealed> parts,
      int recipientCohort,
      Party recipient) {
    return new RoleCalls.Assignment(
        checked.holders().get(side),
        new RoleTask.ReleaseMasks(
            context.createScope(checked.sum().cohort()),
            release,
            ReplyLayout.getCountWord(checked.sum().words()),
            checked.countMasks(),
            checked.sum().hiddenCounts()[side],
            parts,
            recipientCohort,
            recipient,
            pool.node(),
            pool.collector()));
  }

  private boolean asksForDelta(Pool pool) {
    SumSize size = CheckedSum.sumSizes(pool.cohorts());
    LookaheadGate gate = context.run().lookaheadGates.get(context.getZone(pool.getNumber()));
    return getPolicy(pool).canOpenDelta(size)
        && (size.isUpdate() || gate.canCountMovers(pool.cohorts()));
  }

  private OpeningPolicy getPolicy(Pool pool) {
    return context.run().getOpeningPolicy(context.getZone(pool.getNumber()));
  }

  private List<List<Sealed>> getParts(Pool pool) {
    return Objects.requireNonNull(partsByPool.get(pool.getNumber()));
  }

  private static List<Sealed> labelOutputs(
      CheckedSum checked,
      List<RoleResult.SealedOutput> outputs,
      Function<RoleResult.SealedOutput, byte[]> getCiphertext) {
    return IntStream.range(0, outputs.size())
        .mapToObj(
            side ->
                new Sealed(
                    checked.holders().get(side).agent(),
                    checked.sum().cohort(),
                    getCiphertext.apply(outputs.get(side))))
        .toList();
  }
}
