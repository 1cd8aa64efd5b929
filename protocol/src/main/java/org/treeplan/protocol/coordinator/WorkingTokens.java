package org.treeplan.protocol.coordinator;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.protocol.token.LinearChecksum;
import org.treeplan.protocol.token.Token;
import org.treeplan.protocol.token.TokenTable;

/**
 * The tokens that belong to the root's working total. Total and tokens change only together, by
 * whole approved pools.
 */
final class WorkingTokens {
  /** The tokens and, per zone, the offsets that have been added since the loaded round. */
  record Snapshot(TokenTable tokens, List<long[]> offsetTotals) {}

  private record AddedOffset(int agent, long previousAnchor, long checksumChange) {}

  private record AddedBatch(List<AddedOffset> offsets, List<long[]> previousTotals) {}

  private final CoordinatedRun run;
  private final TokenTable tokens;
  private final Deque<AddedBatch> batches = new ArrayDeque<>();
  private List<long[]> offsetTotals;

  WorkingTokens(CoordinatedRun run, TokenTable committed) {
    this.run = run;
    tokens = committed.copy();
    offsetTotals =
        Collections.nCopies(
            run.zones.getZoneCount(),
            new long[Aggregate.getWidth(run.spec.request().getSlotCount())]);
  }

  /** Returns the table, which the caller must not modify. */
  TokenTable getTable() {
    return tokens;
  }

  Snapshot createSnapshot() {
    return new Snapshot(tokens.copy(), offsetTotals);
  }

  int getBatchCount() {
    return batches.size();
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

  /** Adds the offsets of {@code pools}. {@code sumsByZone} is empty for round 0. */
  void addBatch(List<Pool> pools, Map<Integer, long[]> sumsByZone) {
    List<AddedOffset> added = new ArrayList<>();
    for (Pool pool : pools) {
      for (Batch batch : pool.batches()) {
        for (int row = 0; row < batch.sum().agents().length; row++) {
          added.add(
              addOffset(
                  batch.sum().agents()[row], batch.sum().tokens().get(row), !sumsByZone.isEmpty()));
        }
      }
    }
    batches.push(new AddedBatch(added, offsetTotals));
    List<long[]> totals = new ArrayList<>(offsetTotals);
    sumsByZone.forEach(
        (zone, sum) -> totals.set(zone, Aggregate.sum(List.of(totals.get(zone), sum))));
    offsetTotals = totals;
  }

  void subtractLastBatch() {
    AddedBatch batch = batches.pop();
    for (AddedOffset offset : batch.offsets()) {
      tokens.set(
          offset.agent(),
          tokens.get(offset.agent()).withAnchor(offset.previousAnchor(), -offset.checksumChange()));
      run.offsets.recordOffset(offset.agent(), false);
    }
    offsetTotals = batch.previousTotals();
  }

  private AddedOffset addOffset(int agent, Token offset, boolean keepsFrozenSlots) {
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
    tokens.set(
        agent,
        (base.isJoined() ? base : offset.withoutTag()).withAnchor(offset.digest(), checksumChange));
    run.offsets.recordOffset(agent, true);
    return new AddedOffset(agent, base.getAnchorDigest(), checksumChange);
  }
}
