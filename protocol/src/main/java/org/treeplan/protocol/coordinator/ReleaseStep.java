package org.treeplan.protocol.coordinator;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.treeplan.protocol.message.Party;
import org.treeplan.protocol.message.ReplyLayout;
import org.treeplan.protocol.message.RoleResult;
import org.treeplan.protocol.message.RoleTask;
import org.treeplan.protocol.message.Sealed;

/** Gets the masks of some pools from their holders, sealed to the pools' collectors. */
final class ReleaseStep {
  /** A pool with the batches whose masks have reached its leading holders. */
  private record Gathered(Pool planned, List<Batch> batches, List<List<Sealed>> parts) {}

  private record Follower(Gathered pool, Batch batch) {}

  private final IterationContext context;
  private final int[] participantCounts;

  ReleaseStep(IterationContext context, int[] participantCounts) {
    this.context = context;
    this.participantCounts = participantCounts;
  }

  void start(List<Pool> plannedPools, Consumer<List<Pool>> onFinished) {
    List<Gathered> pools =
        plannedPools.stream()
            .map(
                pool ->
                    new Gathered(
                        pool, new ArrayList<>(pool.batches().subList(0, 1)), new ArrayList<>()))
            .toList();
    context.callTeams(
        CoordinatedRun.Step.RELEASE,
        pools.stream()
            .flatMap(
                pool ->
                    pool.planned().batches().stream()
                        .skip(1)
                        .map(batch -> new Follower(pool, batch)))
            .toList(),
        this::assignForwarding,
        RoleResult.SealedOutput.class,
        (follower, outputs) -> {
          follower.pool().batches().add(follower.batch());
          follower.pool().parts().add(labelOutputs(follower.batch(), outputs));
        },
        () -> releasePools(pools, onFinished));
  }

  private void releasePools(List<Gathered> pools, Consumer<List<Pool>> onFinished) {
    List<Pool> released = new ArrayList<>();
    context.callTeams(
        CoordinatedRun.Step.RELEASE,
        pools.stream()
            .filter(
                pool ->
                    context
                        .run()
                        .openingPolicy
                        .canOpenStatistics(
                            Batch.sumSizes(pool.batches()),
                            getParticipantCount(pool.batches().get(0))))
            .toList(),
        this::assignRelease,
        RoleResult.SealedOutput.class,
        (pool, outputs) ->
            released.add(
                new Pool(
                    pool.batches(),
                    pool.planned().node(),
                    pool.planned().collector(),
                    opensDelta(pool),
                    labelOutputs(pool.batches().get(0), outputs))),
        () -> onFinished.accept(released));
  }

  private RoleCalls.Assignment assignForwarding(Follower follower, int side) {
    Batch leader = follower.pool().batches().get(0);
    return assignTask(
        follower.batch(),
        side,
        RoleTask.Release.FORWARD,
        List.of(),
        leader.sum().cohort(),
        leader.holders().get(side));
  }

  private RoleCalls.Assignment assignRelease(Gathered pool, int side) {
    return assignTask(
        pool.batches().get(0),
        side,
        opensDelta(pool) ? RoleTask.Release.DELTA : RoleTask.Release.STATISTICS,
        pool.parts().stream().map(sides -> sides.get(side)).toList(),
        pool.planned().node(),
        pool.planned().collector());
  }

  private RoleCalls.Assignment assignTask(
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
            getParticipantCount(batch),
            parts,
            recipientCohort,
            recipient));
  }

  private boolean opensDelta(Gathered pool) {
    return pool.planned().opensDelta()
        && context
            .run()
            .openingPolicy
            .canOpenDelta(
                Batch.sumSizes(pool.batches()), getParticipantCount(pool.batches().get(0)));
  }

  /** Returns the count of the zone of {@code batch}. */
  private int getParticipantCount(Batch batch) {
    return participantCounts[context.layout().getZoneCohorts().getZone(batch.sum().cohort())];
  }

  private static List<Sealed> labelOutputs(Batch batch, List<RoleResult.SealedOutput> outputs) {
    return IntStream.range(0, outputs.size())
        .mapToObj(
            side ->
                new Sealed(
                    batch.holders().get(side).agent(),
                    batch.sum().cohort(),
                    outputs.get(side).ciphertext()))
        .toList();
  }
}
