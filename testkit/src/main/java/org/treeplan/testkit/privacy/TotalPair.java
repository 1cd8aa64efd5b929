package org.treeplan.testkit.privacy;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.BiFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.treeplan.protocol.run.RunRequest;

/** Two totals of one date, which an observer subtracts. */
record TotalPair(TotalTruth earlier, TotalTruth later) {
  /** A difference that depends on fewer than {@code min_movers} homes. */
  record Isolation(String description, int[] agents) {}

  /** Returns the differences that too few of the homes with {@code isSecret} determine. */
  List<Isolation> findIsolations(IntPredicate isSecret) {
    List<Isolation> isolations = new ArrayList<>();
    boolean hasZones = earlier.isPublished() && later.isPublished();
    int zoneCount = hasZones ? later.run().getSpec().getGrid().getZoneCount() : 1;
    for (int index = 0; index < zoneCount; index++) {
      int zone = index;
      IntPredicate isMember =
          isSecret.and(agent -> zoneCount == 1 || later.run().getSpec().getZone(agent) == zone);
      addIsolation(isolations, "load", Quantity.LOAD, HomeLoad::subtractLoad, isMember);
      for (Quantity quantity : Quantity.values()) {
        String name = "default " + quantity.name().toLowerCase(Locale.ROOT);
        addIsolation(isolations, name, quantity, HomeLoad::subtractAnchor, isMember);
      }
    }
    return isolations;
  }

  private void addIsolation(
      List<Isolation> isolations,
      String name,
      Quantity quantity,
      BiFunction<HomeLoad, HomeLoad, long[]> subtract,
      IntPredicate isMember) {
    RunRequest request = later.run().getRequest();
    RunRequest earlierRequest = earlier.run().getRequest();
    int minMovers = Math.min(request.tree().minMovers(), earlierRequest.tree().minMovers());
    int frozenCount = Math.max(request.getFrozenSlotCount(), earlierRequest.getFrozenSlotCount());
    int[] agents =
        IntStream.range(0, later.loads().length)
            .filter(agent -> !later.loads()[agent].equals(earlier.loads()[agent]))
            .filter(isMember)
            .filter(
                agent ->
                    0
                        != quantity.computeChecksum(
                            subtract.apply(later.loads()[agent], earlier.loads()[agent]),
                            frozenCount,
                            request))
            .limit(minMovers)
            .toArray();
    if (agents.length < minMovers && IntStream.of(agents).anyMatch(this::isProtected)) {
      isolations.add(
          new Isolation(
              "%s and %s differ in the %s of %d homes"
                  .formatted(earlier.name(), later.name(), name, agents.length),
              agents));
    }
  }

  private boolean isProtected(int agent) {
    return earlier.loads()[agent].isProtected() && later.loads()[agent].isProtected();
  }
}
