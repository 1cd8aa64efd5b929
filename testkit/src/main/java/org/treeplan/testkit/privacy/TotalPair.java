package org.treeplan.testkit.privacy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.treeplan.protocol.run.RunRequest;

/** Two totals of one date, which an observer subtracts. */
record TotalPair(TotalTruth earlier, TotalTruth later, int minMovers) {
  /**
   * A difference that depends on fewer than {@code min_movers} homes.
   *
   * @param ignoresShifts whether the homes that differ only by their shifts are not counted
   */
  record Isolation(TotalPair pair, Quantity quantity, boolean ignoresShifts, int[] agents) {
    String describe() {
      return "%s and %s differ in the %s%s of %d homes"
          .formatted(
              pair.earlier.name(),
              pair.later.name(),
              ignoresShifts ? "default " : "",
              quantity.name().toLowerCase(Locale.ROOT),
              agents.length);
    }
  }

  /** Returns the differences that too few of the homes with {@code isSecret} determine. */
  List<Isolation> findIsolations(IntPredicate isSecret) {
    List<Isolation> isolations = new ArrayList<>();
    boolean hasZones = earlier.isPublished() && later.isPublished();
    int zoneCount = hasZones ? later.run().getSpec().getGrid().getZoneCount() : 1;
    for (int index = 0; index < zoneCount; index++) {
      int zone = index;
      IntPredicate isMember =
          isSecret.and(agent -> zoneCount == 1 || later.run().getSpec().getZone(agent) == zone);
      findIsolation(Quantity.LOAD, false, isMember)
          .filter(unused -> !isInherited(isMember))
          .ifPresent(isolations::add);
      for (Quantity quantity : Quantity.values()) {
        findIsolation(quantity, true, isMember).ifPresent(isolations::add);
      }
    }
    return isolations;
  }

  private Optional<Isolation> findIsolation(
      Quantity quantity, boolean ignoresShifts, IntPredicate isMember) {
    RunRequest request = later.run().getRequest();
    int frozenCount =
        Math.max(request.getFrozenSlotCount(), earlier.run().getRequest().getFrozenSlotCount());
    IntFunction<long[]> computeChange =
        agent ->
            ignoresShifts
                ? later.loads()[agent].subtractAnchor(earlier.loads()[agent])
                : later.loads()[agent].subtractLoad(earlier.loads()[agent]);
    int[] agents =
        IntStream.range(0, later.loads().length)
            .filter(agent -> !later.loads()[agent].isEqualTo(earlier.loads()[agent], ignoresShifts))
            .filter(isMember)
            .filter(
                agent ->
                    quantity.computeChecksum(computeChange.apply(agent), frozenCount, request) != 0)
            .limit(minMovers)
            .toArray();
    return agents.length < minMovers && IntStream.of(agents).anyMatch(this::isProtected)
        ? Optional.of(new Isolation(this, quantity, ignoresShifts, agents))
        : Optional.empty();
  }

  /** Returns whether {@code later} only repeats its base's result, which has its own pairs. */
  private boolean isInherited(IntPredicate isMember) {
    return !earlier.run().equals(later.run())
        && later
            .run()
            .findBase()
            .filter(
                base ->
                    IntStream.range(0, later.loads().length)
                        .filter(isMember)
                        .allMatch(
                            agent ->
                                Arrays.equals(
                                    selectVisibleSlots(later.loads()[agent].counted()),
                                    selectVisibleSlots(
                                        base.getLatestSelection(agent).countedWatts()))))
            .isPresent();
  }

  /** No signal has the frozen slots of a working total, and its tokens do not determine them. */
  private int[] selectVisibleSlots(int[] watts) {
    int start = later.isPublished() ? 0 : later.run().getRequest().getFrozenSlotCount();
    return Arrays.copyOfRange(watts, start, watts.length);
  }

  private boolean isProtected(int agent) {
    return HomeLoad.isProtected(earlier.loads()[agent].anchor())
        && HomeLoad.isProtected(later.loads()[agent].anchor());
  }
}
