package org.treeplan.protocol.root;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.treeplan.core.cost.Cost;
import org.treeplan.protocol.message.RoundNotice;

/**
 * Tracks three totals, whose tokens the coordinator holds: the last round's, the working one, and
 * the best one since that round which could follow it. Totals are compared by identity, because
 * equal sums can have different tokens.
 *
 * <p>The operator sees only the totals that become rounds, and the working total always descends
 * from the last of them. So every move in a round was chosen with knowledge of all earlier ones.
 */
@SuppressWarnings("ReferenceEquality")
final class RoundSelector {
  private final int zoneCount;
  private final BitSet updatedZones = new BitSet();
  private WorkingTotals last;
  private WorkingTotals working;
  private @Nullable WorkingTotals best;
  private boolean isBestUnannounced;
  private boolean hasRevertedSomeZones;
  private int[] revertedZones = {};

  RoundSelector(WorkingTotals committed, int zoneCount) {
    this.zoneCount = zoneCount;
    last = committed;
    working = committed;
  }

  WorkingTotals getLast() {
    return last;
  }

  WorkingTotals getWorking() {
    return working;
  }

  /** Returns whether the working total has an update that no round has. */
  boolean hasUpdate() {
    return !updatedZones.isEmpty();
  }

  boolean hasBest() {
    return best != null;
  }

  /** Returns whether the working total is the best one, or without that the last round. */
  boolean isAtBest() {
    return working == (best == null ? last : best);
  }

  boolean isAtLastRound() {
    return working == last;
  }

  /** Takes an update of {@code zones}. The best total lacks it, and so is forgotten. */
  void recordUpdate(BitSet zones) {
    updatedZones.or(zones);
    best = null;
  }

  /**
   * Makes {@code next} the working total, and the best one if {@code order} ranks it before that.
   */
  void advanceBy(WorkingTotals next, Comparator<WorkingTotals> order) {
    working = next;
    if (best == null || order.compare(next, best) < 0) {
      best = next;
      isBestUnannounced = true;
    }
  }

  /**
   * Makes {@code next} the working total.
   *
   * @param mayRaiseCost whether a round with an update may be worse than the last
   * @param permitsRound the search's conditions on any other round
   */
  void advanceTo(WorkingTotals next, boolean mayRaiseCost, Predicate<WorkingTotals> permitsRound) {
    working = next;
    int order = next.computeCost().compareTo((best == null ? last : best).computeCost());
    boolean isFirstWithUpdate = best == null && hasUpdate();
    boolean isBetter = order < 0 || (isFirstWithUpdate && (order == 0 || mayRaiseCost));
    if (isBetter && ((mayRaiseCost && isFirstWithUpdate) || permitsRound.test(next))) {
      best = next;
      isBestUnannounced = true;
    }
  }

  /** Makes the best total the last round and the working total. Empty if there is none. */
  Optional<RoundNotice.Source> publishBest() {
    if (best == null) {
      return Optional.empty();
    }
    RoundNotice.Source source =
        best == working ? RoundNotice.Source.WORKING : RoundNotice.Source.KEPT;
    last = best;
    working = best;
    best = null;
    updatedZones.clear();
    hasRevertedSomeZones = false;
    return Optional.of(source);
  }

  void revertAllZones() {
    revertedZones = working == last ? new int[0] : listAllZones();
    working = last;
    updatedZones.clear();
    hasRevertedSomeZones = false;
  }

  /**
   * Reverts the zones that keep the updates from fitting: those without whose changes the total
   * would be better. If that has failed before, or would leave no update, it reverts all.
   */
  void revertUnfitZones() {
    Cost cost = working.computeCost();
    int[] unfitZones =
        updatedZones.stream()
            .filter(zone -> working.replaceZones(last, zone).computeCost().compareTo(cost) < 0)
            .toArray();
    if (hasRevertedSomeZones
        || unfitZones.length == 0
        || unfitZones.length == updatedZones.cardinality()) {
      revertAllZones();
      return;
    }
    hasRevertedSomeZones = true;
    revertZones(unfitZones);
  }

  /** Returns {@code zones} of the working total to the last round, without their updates. */
  void revertZones(int[] zones) {
    revertedZones = zones;
    working = working.replaceZones(last, zones);
    Arrays.stream(zones).forEach(updatedZones::clear);
  }

  /** Returns the zones that have returned to the last round since the previous call. */
  int[] takeRevertedZones() {
    int[] zones = revertedZones;
    revertedZones = new int[0];
    return zones;
  }

  /** Returns whether the working total has become the best one since the previous call. */
  boolean takeNewBest() {
    boolean isNew = isBestUnannounced && best == working;
    isBestUnannounced = false;
    return isNew;
  }

  private int[] listAllZones() {
    int[] zones = new int[zoneCount];
    Arrays.setAll(zones, zone -> zone);
    return zones;
  }
}
