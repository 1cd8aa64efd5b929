package org.treeplan.protocol.member;

import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.treeplan.core.plan.Freeze;
import org.treeplan.protocol.privacy.Change;
import org.treeplan.protocol.privacy.Part;

/**
 * Splits counted plans into the {@link Part}s of the disclosure rule, for one kind of delta.
 * Results are bit masks as in {@link Change}.
 *
 * @param lookaheadEndSlot the lookahead is frozen from this slot on
 * @param repeatsMorning whether the delta of a short plan has its morning again in the lookahead
 */
record PlanParts(RunSlots slots, int lookaheadEndSlot, boolean repeatsMorning) {
  /** The smallest residual that is novel, as a Euclidean norm. Rounding causes about 3 W. */
  static final double MIN_RESIDUAL_WATTS = 50;

  /** A smaller residual of a seen plan is a floating-point error, and no direction. */
  private static final double MIN_BASIS_NORM = 1e-3;

  /** Fewer equal slots occur by chance between independent forecasts. */
  private static final int MIN_REPEATED_SLOT_COUNT = 4;

  /** One return to a slot's earlier value, which takes the second set, occurs by chance too. */
  private static final int MIN_EXHAUSTED_SET = 3;

  static PlanParts createForUpdate(RunSlots slots, boolean hasRounds) {
    return new PlanParts(slots, slots.getDeltaFreeze(hasRounds).endSlot(), true);
  }

  static PlanParts createForMoves(RunSlots slots) {
    return new PlanParts(slots, slots.getFreeze().endSlot(), slots.repeatsMorningInMoves());
  }

  /** The night of a zone without a lookahead is only its morning, which is in its load. */
  PlanParts withDayOnly(boolean isDayOnly) {
    return isDayOnly ? new PlanParts(slots, slots.getDaySlotCount(), repeatsMorning) : this;
  }

  int findChangedParts(int[] counted, int[] next) {
    int parts = 0;
    long energyChange = 0;
    Freeze freeze = slots.getFreeze();
    int daySlotCount = slots.getDaySlotCount();
    for (int slot = freeze.firstSlot(); slot < daySlotCount; slot++) {
      parts |= counted[slot] == next[slot] ? 0 : Change.getBit(Part.LOAD);
      energyChange += (long) next[slot] - counted[slot];
    }
    for (int slot = daySlotCount; slot < lookaheadEndSlot; slot++) {
      boolean isSame = getLookaheadWatts(counted, slot) == getLookaheadWatts(next, slot);
      parts |= isSame ? 0 : Change.getBit(Part.LOOKAHEAD);
      parts |= counted[slot] == next[slot] ? 0 : Change.getBit(Part.NIGHT);
    }
    return parts | (energyChange == 0 ? 0 : Change.getBit(Part.ENERGY));
  }

  /**
   * Returns the parts in which no combination of the {@code seen} plans gives {@code next}.
   *
   * @param laterPlans those to which the home may move before the next total. No rule covers the
   *     energy of those moves, so it must be novel too
   */
  int findNovelParts(List<int[]> seen, int[] next, Stream<int[]> laterPlans) {
    int parts = 0;
    if (computeResidual(seen, next, this::selectLoad) >= MIN_RESIDUAL_WATTS) {
      parts |= Change.getBit(Part.LOAD);
    }
    if (computeResidual(seen, next, this::selectLookahead) >= MIN_RESIDUAL_WATTS) {
      parts |= Change.getBit(Part.LOOKAHEAD);
    }
    if (computeResidual(seen, next, this::selectNight) >= MIN_RESIDUAL_WATTS) {
      parts |= Change.getBit(Part.NIGHT);
    }
    long[] seenEnergies = seen.stream().mapToLong(this::sumEnergy).toArray();
    if (seen.isEmpty()
        || Stream.concat(Stream.of(next), laterPlans)
            .mapToLong(this::sumEnergy)
            .allMatch(
                energy ->
                    Arrays.stream(seenEnergies)
                        .allMatch(known -> Math.abs(known - energy) >= MIN_RESIDUAL_WATTS))) {
      parts |= Change.getBit(Part.ENERGY);
    }
    return parts;
  }

  /**
   * Returns whether {@code delta} takes several slots to the values of one of the {@code seen}
   * plans. The difference from that plan's total would cancel the home there.
   */
  static boolean repeatsSlots(List<int[]> seen, SeenPlans.Step delta) {
    int[] next = delta.next();
    return seen.stream()
        .anyMatch(
            watts ->
                IntStream.range(0, Math.min(watts.length, next.length))
                        .filter(slot -> next[slot] == watts[slot] && delta.changesSlot(slot))
                        .count()
                    >= MIN_REPEATED_SLOT_COUNT);
  }

  /** Returns whether the last of {@code steps} is within the budget of each of {@code parts}. */
  boolean fitsBudget(int parts, List<SeenPlans.Step> steps, int setCount) {
    for (Part part : Part.values()) {
      if ((parts & Change.getBit(part)) == 0) {
        continue;
      }
      Function<int[], double[]> selectPart =
          switch (part) {
            case LOAD -> this::selectLoad;
            case ENERGY -> createEnergySelector(steps);
            case LOOKAHEAD -> this::selectLookahead;
            case NIGHT -> this::selectNight;
          };
      ChangeBudget budget = new ChangeBudget(setCount);
      boolean fits = true;
      for (SeenPlans.Step step : steps) {
        double[] change = selectPart.apply(step.next());
        double[] previous = selectPart.apply(step.previous());
        Arrays.setAll(change, index -> change[index] - previous[index]);
        fits = budget.addChange(change);
      }
      if (!fits) {
        return false;
      }
    }
    return true;
  }

  /**
   * Returns whether the home has repeated the change of an unfrozen slot until its budget ran out.
   * It would stay there, and so fill a split without hiding those that still change that slot.
   */
  boolean hasExhaustedSlot(List<SeenPlans.Step> steps, int setCount) {
    return IntStream.range(slots.getFreeze().firstSlot(), lookaheadEndSlot)
        .anyMatch(
            slot -> ChangeBudget.findSlotSet(steps, slot) >= Math.max(setCount, MIN_EXHAUSTED_SET));
  }

  /** Each distinct energy is an unknown of its own, so it gets an axis. */
  private Function<int[], double[]> createEnergySelector(List<SeenPlans.Step> steps) {
    List<Long> energies =
        steps.stream()
            .flatMap(step -> Stream.of(step.previous(), step.next()))
            .map(this::sumEnergy)
            .distinct()
            .toList();
    return watts -> {
      double[] vector = new double[energies.size()];
      vector[energies.indexOf(sumEnergy(watts))] = 1;
      return vector;
    };
  }

  private double[] selectLoad(int[] watts) {
    return Arrays.stream(watts, slots.getFreeze().firstSlot(), slots.getDaySlotCount())
        .asDoubleStream()
        .toArray();
  }

  private double[] selectLookahead(int[] watts) {
    return IntStream.range(slots.getDaySlotCount(), lookaheadEndSlot)
        .mapToDouble(slot -> (double) getLookaheadWatts(watts, slot))
        .toArray();
  }

  private double[] selectNight(int[] watts) {
    return IntStream.range(slots.getDaySlotCount(), lookaheadEndSlot)
        .mapToDouble(slot -> watts[slot])
        .toArray();
  }

  private long getLookaheadWatts(int[] watts, int slot) {
    return (long) watts[slot] - (repeatsMorning ? watts[slots.getDaySlot(slot)] : 0);
  }

  private long sumEnergy(int[] watts) {
    return IntStream.range(slots.getFreeze().firstSlot(), slots.getDaySlotCount())
        .mapToLong(slot -> watts[slot])
        .sum();
  }

  /** Returns the distance of {@code next} from the span of {@code seen}. */
  private static double computeResidual(
      List<int[]> seen, int[] next, Function<int[], double[]> selectPart) {
    Subspace span = new Subspace();
    seen.forEach(plan -> span.addVector(selectPart.apply(plan), MIN_BASIS_NORM));
    return span.computeDistance(selectPart.apply(next));
  }
}
