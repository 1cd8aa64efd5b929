package org.treeplan.protocol.coordinator;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.protocol.admission.Offer;
import org.treeplan.protocol.admission.OfferTable;
import org.treeplan.protocol.admission.SubtractedBatch;
import org.treeplan.protocol.message.ReplyLayout;
import org.treeplan.protocol.privacy.ZoneLoads;
import org.treeplan.protocol.run.ZoneTotals;
import org.treeplan.protocol.token.LinearChecksum;
import org.treeplan.protocol.token.Token;
import org.treeplan.protocol.token.TokenTable;

/**
 * The tokens that belong to a total at the root. Total and tokens change only together, by whole
 * approved pools.
 */
final class WorkingTokens {
  /** The offset of one agent in a batch, and the anchor that it replaces. */
  private record AddedOffset(int agent, Token offset, long previousAnchor, long checksumChange) {}

  private record AddedBatch(
      List<AddedOffset> offsets, OfferTable offers, Map<Integer, long[]> sumsByZone) {}

  private final CoordinatedRun run;
  private final TokenTable tokens;
  private final List<AddedBatch> batches = new ArrayList<>();

  WorkingTokens(CoordinatedRun run, TokenTable committed) {
    this.run = run;
    tokens = committed.copy();
  }

  /** Returns the table, which the caller must not modify. */
  TokenTable getTable() {
    return tokens;
  }

  int getBatchCount() {
    return batches.size();
  }

  WorkingTokens copy() {
    return withBatchesOf(this, getBatchCount());
  }

  /** Returns a copy that also has the first {@code batchCount} batches of {@code later}. */
  WorkingTokens withBatchesOf(WorkingTokens later, int batchCount) {
    WorkingTokens copy = new WorkingTokens(run, tokens);
    copy.batches.addAll(batches);
    later.batches.stream().limit(batchCount).skip(batches.size()).forEach(copy::applyBatch);
    return copy;
  }

  /** Returns, for every zone, the sum of the batches that {@code earlier} lacks. */
  ZoneTotals sumBatchesSince(WorkingTokens earlier) {
    if (getBatchCount() <= earlier.getBatchCount()) {
      return ZoneTotals.NONE;
    }
    int width = Aggregate.getWidth(run.spec.request().getSlotCount());
    List<long[]> totals =
        Stream.generate(() -> new long[width]).limit(run.zones.getZoneCount()).toList();
    batches.stream()
        .skip(earlier.getBatchCount())
        .forEach(
            batch ->
                batch
                    .sumsByZone()
                    .forEach(
                        (zone, sum) ->
                            Aggregate.add(totals.get(zone), ReplyLayout.getAggregate(sum))));
    return ZoneTotals.of(totals);
  }

  void addMoves(Pool pool) {
    for (Batch batch : pool.batches()) {
      for (int row = 0; row < batch.sum().agents().length; row++) {
        int agent = batch.sum().agents()[row];
        Token token = batch.sum().tokens().get(row);
        if (token.digest() != tokens.digests()[agent]) {
          run.offsets.recordShift(agent, token);
        }
        tokens.set(agent, token);
      }
    }
  }

  /**
   * Adds the offsets of {@code pools}. {@code sumsByZone} has delta sections, but none for round 0.
   */
  void addBatch(List<Pool> pools, Map<Integer, long[]> sumsByZone) {
    List<AddedOffset> added = new ArrayList<>();
    for (Pool pool : pools) {
      for (Batch batch : pool.batches()) {
        for (int row = 0; row < batch.sum().agents().length; row++) {
          added.add(
              createOffset(
                  batch.sum().agents()[row], batch.sum().tokens().get(row), !sumsByZone.isEmpty()));
        }
      }
    }
    applyBatch(
        new AddedBatch(
            added,
            run.offsets.listOffers(added.stream().mapToInt(AddedOffset::agent)),
            sumsByZone));
    for (AddedOffset offset : added) {
      run.offsets.recordOffset(offset.agent(), true);
      run.offsets.recordAnchor(offset.agent(), tokens.get(offset.agent()).getAnchorDigest());
    }
  }

  /**
   * Returns each zone's part of the batches after {@code batchCount} that is too small to be split.
   */
  List<SubtractedBatch> listSmallBatchesAfter(int batchCount) {
    return batches.stream()
        .skip(batchCount)
        .flatMap(
            batch ->
                batch.sumsByZone().keySet().stream()
                    .sorted()
                    .map(zone -> describeBatch(batch, zone)))
        .filter(
            batch ->
                batch.offers().getSize() < 2 * run.openingPolicy.minMovers()
                    && batch.offers().countTrait(Offer.IS_EXPOSED) < batch.offers().getSize())
        .toList();
  }

  /** Returns the sketches of each batch after {@code batchCount}, except for round 0. */
  List<ZoneLoads> listLoadsAfter(int batchCount) {
    return batches.stream()
        .skip(batchCount)
        .map(AddedBatch::sumsByZone)
        .filter(sums -> !sums.isEmpty())
        .map(ReplyLayout::getBatchLoads)
        .toList();
  }

  private SubtractedBatch describeBatch(AddedBatch batch, int zone) {
    List<AddedOffset> members =
        batch.offsets().stream().filter(added -> run.zones.getZone(added.agent()) == zone).toList();
    long[] sum = Objects.requireNonNull(batch.sumsByZone().get(zone));
    return new SubtractedBatch(
        batch
            .offers()
            .filterRows(row -> run.zones.getZone(batch.offers().agents()[row]) == zone)
            .mapAgents(run::getAgentNumber),
        members.stream().mapToLong(AddedOffset::previousAnchor).toArray(),
        members.stream().mapToLong(added -> added.offset().getAnchorDigest()).toArray(),
        ReplyLayout.getAggregate(sum),
        run.spec.request().getFrozenSlotCount(),
        ReplyLayout.getLoadSketch(sum));
  }

  /** Returns the members of the subtracted batches. */
  BitSet subtractBatchesAfter(int batchCount) {
    BitSet agents = new BitSet();
    while (batches.size() > batchCount) {
      for (AddedOffset added : batches.remove(batches.size() - 1).offsets()) {
        tokens.set(
            added.agent(),
            tokens.get(added.agent()).withAnchor(added.previousAnchor(), -added.checksumChange()));
        run.offsets.recordOffset(added.agent(), false);
        agents.set(added.agent());
      }
    }
    return agents;
  }

  private void applyBatch(AddedBatch batch) {
    batches.add(batch);
    for (AddedOffset added : batch.offsets()) {
      Token shift =
          tokens.isJoined(added.agent()) ? tokens.get(added.agent()) : added.offset().withoutTag();
      tokens.set(
          added.agent(),
          shift.withAnchor(added.offset().getAnchorDigest(), added.checksumChange()));
    }
  }

  private AddedOffset createOffset(int agent, Token offset, boolean keepsFrozenSlots) {
    Token base = tokens.get(agent);
    long checksumChange = offset.getBlindedChecksum();
    int frozenCount = run.spec.request().getFrozenSlotCount();
    if (keepsFrozenSlots && frozenCount > 0 && !base.isAnchored()) {
      // The profile stays in the frozen slots, but the ledger no longer adds it for this agent.
      checksumChange +=
          LinearChecksum.compute(
              run.getState().sumStandardProfiles(run.spec.key(), IntStream.of(agent)),
              0,
              frozenCount);
    }
    return new AddedOffset(agent, offset, base.getAnchorDigest(), checksumChange);
  }
}
