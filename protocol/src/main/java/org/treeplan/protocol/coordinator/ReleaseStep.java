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
  /** A holder receives the masks of at most this many others in one round of forwarding. */
  private static final int MAX_FAN_IN = 96;

  /**
   * Cohorts of {@code planned} whose masks have reached the holders of the first.
   *
   * @param parts per follower, what each of its sides has sealed to those holders
   * @param pads what the followers have sealed to the collector instead
   */
  private record Branch(
      Pool planned, List<CheckedSum> cohorts, List<List<Sealed>> parts, List<Sealed> pads) {
    Branch(Pool planned, CheckedSum leader) {
      this(planned, new ArrayList<>(List.of(leader)), new ArrayList<>(), new ArrayList<>());
    }

    CheckedSum getLeader() {
      return cohorts.get(0);
    }
  }

  private record Forwarding(Branch source, Branch target) {}

  /** What a holder concludes from the hidden counts of a pool. */
  private record Verdict(boolean opensDelta, int lookaheadMoverCount, int nightMoverCount) {}

  private final IterationContext context;

  /** By pool number, the branch of its leading holders, into which all others are merged. */
  private final Map<Integer, Branch> branchesByPool = new HashMap<>();

  ReleaseStep(IterationContext context) {
    this.context = context;
  }

  /** Passes on each pool with the cohorts whose masks have reached its leading holders. */
  void forwardMasks(List<Pool> plannedPools, Consumer<List<Pool>> onFinished) {
    mergeBranches(
        plannedPools.stream()
            .map(pool -> pool.cohorts().stream().map(checked -> new Branch(pool, checked)).toList())
            .toList(),
        onFinished);
  }

  /**
   * Like {@link #forwardMasks}, into the {@code forwarded} pool of the same zone if there is one.
   * That pool's own forwarding may still be running, and then adds its cohorts to the result.
   */
  void extendPools(List<Pool> forwarded, List<Pool> planned, Consumer<List<Pool>> onFinished) {
    List<Branch> branches = new ArrayList<>();
    forwarded.forEach(pool -> branches.add(getBranch(pool)));
    planned.forEach(
        pool -> pool.cohorts().forEach(checked -> branches.add(new Branch(pool, checked))));
    mergeBranches(
        List.copyOf(
            context
                .layout()
                .getZoneCohorts()
                .groupByZone(branches, branch -> branch.planned().getNumber())
                .values()),
        onFinished);
  }

  private Branch getBranch(Pool pool) {
    return Objects.requireNonNull(branchesByPool.get(pool.getNumber()));
  }

  /** Forwards masks round by round, until each pool has a single branch. */
  private void mergeBranches(List<List<Branch>> pools, Consumer<List<Pool>> onFinished) {
    List<List<Branch>> remaining = new ArrayList<>();
    List<Forwarding> forwardings = new ArrayList<>();
    for (List<Branch> branches : pools) {
      branchesByPool.put(branches.get(0).planned().getNumber(), branches.get(0));
      int groupSize = computeGroupSize(branches.size());
      List<Branch> targets = new ArrayList<>();
      for (int index = 0; index < branches.size(); index++) {
        if (index % groupSize == 0) {
          targets.add(branches.get(index));
        } else {
          forwardings.add(new Forwarding(branches.get(index), targets.get(targets.size() - 1)));
        }
      }
      remaining.add(targets);
    }
    if (forwardings.isEmpty()) {
      onFinished.accept(pools.stream().map(branches -> createPool(branches.get(0))).toList());
      return;
    }
    context.callHolderSets(
        CoordinatedRun.Step.RELEASE,
        forwardings,
        this::assignForwarding,
        RoleResult.SealedOutput.class,
        this::addFollower,
        () -> {},
        () -> mergeBranches(remaining, onFinished));
  }

  /** Returns the smallest group size that merges {@code branchCount} in the fewest rounds. */
  static int computeGroupSize(int branchCount) {
    int roundCount = 1;
    while (Math.pow(MAX_FAN_IN, roundCount) < branchCount) {
      roundCount++;
    }
    return (int) Math.ceil(Math.pow(branchCount, 1.0 / roundCount));
  }

  private Pool createPool(Branch branch) {
    Pool planned = branch.planned();
    return new Pool(
        branch.cohorts(),
        planned.node(),
        planned.collector(),
        false,
        branch.pads(),
        List.of(),
        0,
        0);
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
                .filter(verdict -> verifyRemainders(pool, outputs))
                .ifPresent(verdict -> released.add(addMasks(pool, outputs, verdict))),
        () -> {},
        () -> onFinished.accept(released));
  }

  private void addFollower(Forwarding forwarding, List<RoleResult.SealedOutput> outputs) {
    Branch source = forwarding.source();
    Branch target = forwarding.target();
    for (int side = 0; side < outputs.size(); side++) {
      if (outputs.get(side).hasPad() != outputs.get(side).padCiphertext().length > 0) {
        context.run().environment.drops().recordDrop(DropReason.CHECKSUM);
        context
            .run()
            .attendance
            .excludeFaulty(
                source.getLeader().holders().get(side).agent(), "its forwarded pad is damaged");
        return;
      }
    }
    target.cohorts().addAll(source.cohorts());
    target
        .parts()
        .add(labelOutputs(source.getLeader(), outputs, RoleResult.SealedOutput::ciphertext));
    target.pads().addAll(source.pads());
    labelOutputs(source.getLeader(), outputs, RoleResult.SealedOutput::padCiphertext).stream()
        .filter(pad -> pad.ciphertext().length > 0)
        .forEach(target.pads()::add);
  }

  /** Returns whether all remainders are intact, and excludes the holder of any other. */
  private boolean verifyRemainders(Pool pool, List<RoleResult.SealedOutput> outputs) {
    CheckedSum leader = pool.cohorts().get(0);
    int width = leader.sum().words().length;
    boolean areIntact = true;
    for (int side = 0; side < outputs.size(); side++) {
      if (outputs.get(side).remainder().filter(masks -> masks.isIntact(width)).isEmpty()) {
        areIntact = false;
        context
            .run()
            .attendance
            .excludeFaulty(leader.holders().get(side).agent(), "its released masks are damaged");
      }
    }
    return context.run().environment.drops().check(areIntact, DropReason.CHECKSUM);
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
        outputs.stream().map(output -> output.remainder().orElseThrow().words()).toList(),
        verdict.lookaheadMoverCount(),
        verdict.nightMoverCount());
  }

  /**
   * Returns the verdict on which all sides agree, and excludes a holder that two others contradict.
   */
  private Optional<Verdict> findVerdict(Pool pool, List<RoleResult.SealedOutput> outputs) {
    List<Verdict> verdicts =
        outputs.stream()
            .map(
                output ->
                    new Verdict(
                        output.opensDelta(),
                        output.lookaheadMoverCount(),
                        output.nightMoverCount()))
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

  private RoleCalls.Assignment assignForwarding(Forwarding forwarding, int side) {
    CheckedSum leader = forwarding.target().getLeader();
    return assignTask(
        forwarding.source(),
        side,
        RoleTask.Release.FORWARD,
        leader.sum().cohort(),
        leader.holders().get(side));
  }

  private RoleCalls.Assignment assignRelease(Pool pool, int side) {
    return assignTask(
        getBranch(pool),
        side,
        asksForDelta(pool) ? RoleTask.Release.DELTA : RoleTask.Release.STATISTICS,
        pool.node(),
        pool.collector());
  }

  private RoleCalls.Assignment assignTask(
      Branch branch, int side, RoleTask.Release release, int recipientCohort, Party recipient) {
    Pool pool = branch.planned();
    CheckedSum checked = branch.getLeader();
    return new RoleCalls.Assignment(
        checked.holders().get(side),
        new RoleTask.ReleaseMasks(
            context.createScope(checked.sum().cohort()),
            release,
            ReplyLayout.getCountWord(checked.sum().words()),
            checked.countMasks(),
            ReplyLayout.selectHiddenCounts(checked.sum().hiddenCounts(), side),
            branch.parts().stream().map(sides -> sides.get(side)).toList(),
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
