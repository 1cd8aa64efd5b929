package org.treeplan.testkit.privacy;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.member.Selection;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.token.Token;
import org.treeplan.testkit.simulation.check.RunTruth;

/**
 * The load at which a total counts one home, split by the home's true plans.
 *
 * @param anchor {@code counted} less the shift from the reference to the selected plan
 * @param isProfile whether {@code anchor} is the home's public standard profile
 */
record HomeLoad(int[] counted, int[] anchor, boolean isProfile) {
  /** The specified RMS above which a site may be opened alone, kept apart from the product's. */
  private static final double MAX_PROTECTED_RMS_WATTS = 25_000;

  static HomeLoad create(RunTruth run, int agent, Token token, Selection selection) {
    RunRequest request = run.getRequest();
    int[] counted = selection.countedWatts();
    int[] anchor = counted.clone();
    int start = request.getFrozenSlotCount();
    if (run.hasRevisedReference(agent, token)) {
      int[] reference = run.resolveToken(agent, token.withoutShift()).countedWatts();
      System.arraycopy(reference, start, anchor, start, anchor.length - start);
    } else {
      selection
          .plans()
          .ifPresent(plans -> subtractShift(anchor, selection.watts(), plans, request));
    }
    int[] profile = run.resolveToken(agent, Token.STANDARD_PROFILE).countedWatts();
    boolean isProfile = Arrays.equals(anchor, start, anchor.length, profile, start, profile.length);
    // The frozen slots of anchor still include a shift, which is not public.
    return new HomeLoad(counted, isProfile ? profile : anchor, isProfile);
  }

  /** Compares the arrays by identity, which is enough for those of one {@link TotalLog}. */
  @SuppressWarnings({"ArrayEquals", "ReferenceEquality"})
  boolean isEqualTo(HomeLoad other, boolean ignoresShifts) {
    return anchor == other.anchor && (ignoresShifts || counted == other.counted);
  }

  static boolean isProtected(int[] load) {
    return Arrays.stream(load).asDoubleStream().map(watts -> watts * watts).sum()
        <= MAX_PROTECTED_RMS_WATTS * MAX_PROTECTED_RMS_WATTS * load.length;
  }

  /** Returns this load less {@code other} in the slots that both have. Profiles are public. */
  long[] subtractLoad(HomeLoad other) {
    boolean isPublic = isProfile && other.isProfile;
    return streamCommonSlots(other)
        .mapToLong(
            slot ->
                (long) counted[slot]
                    - other.counted[slot]
                    - (isPublic ? anchor[slot] - other.anchor[slot] : 0))
        .toArray();
  }

  /** Like {@link #subtractLoad}, for the anchors. */
  long[] subtractAnchor(HomeLoad other) {
    boolean isPublic = isProfile && other.isProfile;
    return streamCommonSlots(other)
        .mapToLong(slot -> isPublic ? 0 : (long) anchor[slot] - other.anchor[slot])
        .toArray();
  }

  private IntStream streamCommonSlots(HomeLoad other) {
    return IntStream.range(0, Math.min(counted.length, other.counted.length));
  }

  /** A short plan's shift repeats after midnight, except under prices. */
  private static void subtractShift(int[] load, int[] selected, PlanSet plans, RunRequest request) {
    int[] base = plans.getWatts(plans.getDefaultIndex());
    int[] daySlots = load.length > base.length ? request.getHorizon().mapToDaySlots() : new int[0];
    for (int slot = request.getFrozenSlotCount(); slot < load.length; slot++) {
      if (slot < base.length) {
        load[slot] -= selected[slot] - base[slot];
      } else if (!request.countsUnderPrices()) {
        load[slot] -= selected[daySlots[slot]] - base[daySlots[slot]];
      }
    }
  }
}
