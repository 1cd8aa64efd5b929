package org.treeplan.protocol.member;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.treeplan.core.plan.Freeze;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.token.Token;

/**
 * Finds the plans that one agent's tokens name. It compares a token's digest with that of each
 * stored candidate under each splice, and then with the agent's backups. Thread-safe.
 */
public final class TokenResolver {
  /** {@code plans} has the candidate, unless only a backup does. */
  public record Match(ResolvedPlan plan, Optional<PlanSet> plans) {
    public CountedPlan getCounted() {
      return plan.counted();
    }

    /**
     * Returns this match in a zone that counts the lookahead. If a short plan is lost, a later long
     * one can have its values until midnight, but that candidate's night is not counted.
     */
    public Match excludeUncountedNight(RunSlots slots) {
      return plans
              .filter(set -> slots.countOwnSlots(set, false) > getCounted().ownSlotCount())
              .isPresent()
          ? withoutCandidate()
          : this;
    }

    private Match withoutCandidate() {
      return new Match(
          new ResolvedPlan(getCounted(), plan.planIndex(), new int[0]), Optional.empty());
    }

    /** {@code computeProfile} returns the agent's standard profile in the horizon. */
    public Selection toSelection(int agent, Supplier<int[]> computeProfile) {
      CountedPlan counted = plan.counted();
      int[] countedWatts = counted.watts().clone();
      if (!counted.joinFreeze().equals(new Freeze(0, countedWatts.length))) {
        int[] profile = computeProfile.get();
        Arrays.setAll(
            countedWatts,
            slot -> countedWatts[slot] + (counted.joinFreeze().isFrozen(slot) ? profile[slot] : 0));
      }
      int[] watts =
          IntStream.concat(
                  Arrays.stream(countedWatts, 0, counted.ownSlotCount()),
                  Arrays.stream(plan.uncountedWatts()))
              .toArray();
      return new Selection(
          agent, Selection.Kind.PLAN, plan.planIndex(), watts, plans, countedWatts);
    }
  }

  private final AgentIdentity identity;
  private final RunSlots slots;
  private final List<PlanSet> versions;
  private final AgentHistory history;
  private final TokenKey key;

  /** {@code versions} is as in {@link PlanSource#getVersions}. */
  public TokenResolver(
      AgentIdentity identity, RunSlots slots, List<PlanSet> versions, AgentHistory history) {
    this.identity = identity;
    this.slots = slots;
    this.versions = versions;
    this.history = history;
    key = new TokenKey(identity, slots.getRequest().date());
  }

  /** Returns empty at the standard profile, and if the plan is lost. */
  public Optional<Match> resolveToken(Token token) {
    return token.isJoined() ? resolveDigest(key.decryptDigest(token)) : Optional.empty();
  }

  /**
   * Returns whether {@code token} resolves without a splice that is derived from a backup. Such a
   * splice has this run's freeze, so a later run that inherits the token cannot derive it.
   */
  public boolean isStored(Token token) {
    long digest = key.decryptDigest(token);
    return listRestoredPlans().stream()
            .anyMatch(plan -> key.computeDigest(plan.counted()) == digest)
        || !searchVersions(Set.of(digest), List.of()).isEmpty();
  }

  /**
   * A splice that freezes more slots than the run also matches a candidate that differs from the
   * counted plan in those slots. It is tried last, and gives only the values. Likewise, a splice
   * that ends at midnight matches any night, so a candidate that it counts whole comes first.
   */
  Optional<Match> resolveDigest(long digest) {
    List<ResolvedPlan> restored = listRestoredPlans();
    return Optional.ofNullable(findPlans(Set.of(digest), restored).get(digest))
        .flatMap(counted -> findMatch(counted, restored));
  }

  private Optional<Match> findMatch(CountedPlan counted, List<ResolvedPlan> restored) {
    BiPredicate<Splice, PlanSet> fitsFreeze =
        (splice, plans) -> splice.fitsFreeze(slots.getFreeze());
    BiPredicate<Splice, PlanSet> isWhole =
        (splice, plans) -> splice.ownSlotCount() == slots.countOwnSlots(plans, false);
    return findCandidate(counted, restored, fitsFreeze.and(isWhole))
        .or(() -> findCandidate(counted, restored, fitsFreeze.and(isWhole.negate())))
        .or(
            () ->
                restored.stream()
                    .filter(plan -> hasSameContent(plan.counted(), counted))
                    .findFirst()
                    .map(plan -> new Match(plan, Optional.empty())))
        .or(
            () ->
                findCandidate(counted, restored, fitsFreeze.negate()).map(Match::withoutCandidate));
  }

  /** Returns the plans of those {@code digests} that are not lost. */
  Map<Long, CountedPlan> findPlans(Set<Long> digests) {
    return findPlans(digests, listRestoredPlans());
  }

  private Map<Long, CountedPlan> findPlans(Set<Long> digests, List<ResolvedPlan> restored) {
    Map<Long, CountedPlan> found = new HashMap<>();
    restored.forEach(plan -> found.put(key.computeDigest(plan.counted()), plan.counted()));
    found.keySet().retainAll(digests);
    Set<Long> missing = new HashSet<>(digests);
    missing.removeAll(found.keySet());
    found.putAll(searchVersions(missing, restored));
    return found;
  }

  private Map<Long, CountedPlan> searchVersions(Set<Long> digests, List<ResolvedPlan> restored) {
    List<Splice> stored = history.splices();
    return PlanSearch.findPlans(
        digests,
        key,
        slots,
        versions,
        stored.size() + 1,
        (plans, group) ->
            group < stored.size()
                ? selectFitting(plans, stored.subList(group, group + 1))
                : listSplices(plans, List.of(), restored));
  }

  private Optional<Match> findCandidate(
      CountedPlan counted, List<ResolvedPlan> restored, BiPredicate<Splice, PlanSet> isTried) {
    for (PlanSet plans : versions) {
      for (Splice splice :
          listSplices(plans, history.splices(), restored).stream()
              .filter(other -> isTried.test(other, plans))
              .toList()) {
        for (int index = 0; index < plans.getPlanCount(); index++) {
          if (plans.getLocalCost(index) == counted.localCost()
              && hasSameContent(splice.createPlan(slots, plans, index), counted)) {
            int[] uncounted =
                Arrays.copyOfRange(
                    plans.getWatts(index), counted.ownSlotCount(), plans.getSlotCount());
            return Optional.of(
                new Match(new ResolvedPlan(counted, index, uncounted), Optional.of(plans)));
          }
        }
      }
    }
    return Optional.empty();
  }

  private static boolean hasSameContent(CountedPlan plan, CountedPlan other) {
    return plan.localCost() == other.localCost()
        && plan.isMoved() == other.isMoved()
        && plan.ownSlotCount() == other.ownSlotCount()
        && plan.joinFreeze().equals(other.joinFreeze())
        && Arrays.equals(plan.watts(), other.watts());
  }

  /** The splices from a {@code restored} plan replace those that were lost with the disk. */
  private List<Splice> listSplices(
      PlanSet plans, List<Splice> stored, List<ResolvedPlan> restored) {
    if (!slots.canCount(plans)) {
      return List.of();
    }
    List<Splice> splices = new ArrayList<>(Splice.streamImplicit(slots, plans).toList());
    splices.addAll(selectFitting(plans, stored));
    for (ResolvedPlan plan : restored) {
      for (boolean isDayOnly : List.of(false, true)) {
        int ownSlotCount = slots.countOwnSlots(plans, isDayOnly);
        splices.add(Splice.createForUpdate(slots, plan.counted(), ownSlotCount));
        splices.add(Splice.createForMoves(slots, plan.counted(), ownSlotCount));
      }
    }
    return splices;
  }

  private List<Splice> selectFitting(PlanSet plans, List<Splice> splices) {
    return splices.stream()
        .filter(splice -> slots.canCount(plans) && splice.fitsPlans(slots, plans))
        .toList();
  }

  private List<ResolvedPlan> listRestoredPlans() {
    var cipher = new BackupCipher(identity, slots.getRequest());
    return history.backups().stream()
        .flatMap(backup -> cipher.decryptContent(backup).flatMap(BackupContent::plan).stream())
        .filter(plan -> plan.counted().watts().length == slots.getSlotCount())
        .toList();
  }
}
