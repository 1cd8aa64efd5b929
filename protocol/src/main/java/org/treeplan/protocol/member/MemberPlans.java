package org.treeplan.protocol.member;

import java.util.Arrays;
import java.util.Comparator;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.core.plan.Burden;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.agent.AgentContext;
import org.treeplan.protocol.message.MemberStatus;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.token.Token;

/** Finds a member's latest plans, and the plan sets that its token names. Not thread-safe. */
final class MemberPlans {
  private static final Logger LOG = LoggerFactory.getLogger(MemberPlans.class);

  private final AgentContext context;
  private final AgentIdentity identity;
  private final PlanSource source;
  private final BaseResult baseResult;
  private final SelectionKey key;

  /** Has the horizon of the latest poll. */
  private RunRequest request;

  private boolean isLatestCurrent;
  private boolean withholdsLatest;
  private @Nullable LoadedPlans latest;
  private @Nullable Candidates candidates;
  private @Nullable Shift shift;
  private @Nullable LoadedPlans anchor;

  MemberPlans(
      AgentContext context,
      AgentIdentity identity,
      PlanSource source,
      BaseResult baseResult,
      SelectionKey key) {
    this.context = context;
    this.identity = identity;
    this.source = source;
    this.baseResult = baseResult;
    this.key = key;
    request = context.getRequest();
  }

  void invalidateLatest() {
    isLatestCurrent = false;
  }

  boolean isLoadedFor(RunRequest polled) {
    return isLatestCurrent && request.getSlotCount() == polled.getSlotCount();
  }

  /** Loads what {@code token} names. The getters below require a status that can move. */
  MemberStatus loadPlans(RunRequest polled, Token token) {
    if (!isLoadedFor(polled)) {
      request = polled;
      shift = null;
      anchor = null;
      loadLatest();
      // Counted plans that were submitted again after a loss are not pinned yet.
      if (latest != null
          && token.isJoined()
          && (latest.digest() == token.digest() || latest.digest() == token.getAnchorDigest())) {
        source.pinVersion(identity.getNumber(), request.date(), latest.source().getStored());
      }
    }
    if (!identity.accepts(context.getRosterPolicy()) || withholdsLatest) {
      return MemberStatus.REFUSING;
    }
    LoadedPlans shiftSet =
        token.isJoined() ? findSet(token.digest(), shift == null ? null : shift.set()) : latest;
    if (shiftSet == null) {
      return token.isJoined() ? MemberStatus.UNRESOLVED : MemberStatus.NO_PLANS;
    }
    shift = new Shift(shiftSet, key.decryptPlanIndex(token, shiftSet.plans()));
    anchor = token.isAnchored() ? findSet(token.getAnchorDigest(), anchor) : null;
    if (token.isAnchored() && anchor == null) {
      return MemberStatus.UNRESOLVED;
    }
    Shift nearest = findNearestShift();
    return nearest.equals(shift) || nearest.computeDistance(shift) == 0
        ? MemberStatus.ACTIVE
        : MemberStatus.REVISED;
  }

  LoadedPlans getLatest() {
    return Objects.requireNonNull(latest);
  }

  Candidates getCandidates() {
    return Objects.requireNonNull(candidates);
  }

  /** Returns the counted shift, which is the latest default plan's if the token names no plans. */
  Shift getShift() {
    return Objects.requireNonNull(shift);
  }

  /** Returns empty at the standard profile. */
  Optional<LoadedPlans> findAnchor() {
    return Optional.ofNullable(anchor);
  }

  /**
   * Returns the latest candidate that has the counted load, if the latest plans only reorder the
   * counted set. The member then goes on within that set, and needs no offset.
   */
  OptionalInt findReorderedIndex() {
    Shift counted = getShift();
    PlanSet countedPlans = counted.set().source().getStored();
    PlanSet latestPlans = getLatest().source().getStored();
    return anchor != null
            && anchor.digest() == counted.set().digest()
            && anchor.digest() != getLatest().digest()
            && latestPlans.reordersPlansOf(countedPlans)
        ? latestPlans
            .streamEqualPlans(countedPlans.getWatts(counted.index()))
            .filter(getCandidates()::hasIndex)
            .findFirst()
        : OptionalInt.empty();
  }

  /**
   * Returns the counted set's shift for {@code latestIndex}. Requires a {@link
   * #findReorderedIndex}.
   */
  Shift findCountedShift(int latestIndex) {
    HorizonPlans counted = getShift().set().source();
    return counted
        .getStored()
        .streamEqualPlans(getLatest().source().getStored().getWatts(latestIndex))
        .filter(index -> counted.toEligibleIndex(index) == index)
        .mapToObj(index -> new Shift(getShift().set(), index))
        .findFirst()
        .orElse(getShift());
  }

  /** Returns the shift of the latest candidates that is nearest to the counted one. */
  Shift findNearestShift() {
    Shift counted = getShift();
    if (counted.set().digest() == getLatest().digest()
        && getCandidates().hasIndex(counted.index())) {
      return counted;
    }
    return getCandidates()
        .streamIndexes()
        .mapToObj(index -> new Shift(getLatest(), index))
        .min(
            Comparator.comparingDouble(counted::computeDistance)
                .thenComparing(other -> other.index() != counted.index()))
        .orElseThrow();
  }

  /**
   * Keeps the latest plans stored, because a reply will name them. Returns false if they have been
   * replaced or exceed the storage budget; the member then goes on with its counted plans.
   */
  boolean pinLatest(Token token) {
    if (token.digest() == getLatest().digest()
        || source.pinVersion(
            identity.getNumber(), request.date(), getLatest().source().getStored())) {
      return true;
    }
    selectLatest(token.isJoined() ? getShift().set() : null);
    return false;
  }

  private void loadLatest() {
    isLatestCurrent = true;
    Optional<PlanSet> stored =
        baseResult
            .chooseVersion(
                context.getIndex(),
                source.listEligibleVersions(
                    identity.getNumber(), request.date(), context.getSpec().openedAtMillis()))
            .filter(plans -> HorizonPlans.canCount(plans, request));
    withholdsLatest =
        stored
            .filter(plans -> identity.withholdsPlans(plans, context.getRosterPolicy().roster()))
            .isPresent();
    if (withholdsLatest) {
      LOG.warn(
          "The plans for {} exceed an RMS of {} W, so a sum would not hide them. Set accepts_exposure in host.json to take part with them",
          request.date(),
          AgentIdentity.MAX_HIDDEN_RMS_WATTS);
    }
    selectLatest(
        stored
            .filter(plans -> !withholdsLatest)
            .map(plans -> LoadedPlans.load(plans, key.computeDigest(plans), request))
            .orElse(null));
  }

  /** Limits the candidates to those that agree with what the home does in the frozen slots. */
  private void selectLatest(@Nullable LoadedPlans set) {
    latest = set;
    if (set != null) {
      PlanSet stored = set.source().getStored();
      int followedIndex =
          request.amendment().isEmpty()
              ? stored.getDefaultIndex()
              : set.source()
                  .toEligibleIndex(baseResult.findFollowedIndex(context.getIndex(), stored));
      candidates =
          new Candidates(
              context.isResting() ? Burden.createRestingPlans(set.plans()) : set.plans(),
              findAgreeingPlans(set.source(), followedIndex),
              request.search(),
              findInheritedWatts());
    }
  }

  private int[] findAgreeingPlans(HorizonPlans plans, int followedIndex) {
    int frozenCount = request.getFrozenSlotCount();
    PlanSetpoints setpoints =
        frozenCount == 0
            ? PlanSetpoints.NONE
            : source.getSetpoints(
                identity.getNumber(),
                request.date(),
                plans.getStored(),
                context.getSpec().openedAtMillis(),
                request.getDaySlotCount());
    return Arrays.stream(plans.findAgreeingPlans(plans.getStored().getWatts(followedIndex)))
        .filter(
            index ->
                setpoints.agreeInSlots(plans.toEligibleIndex(index), followedIndex, frozenCount))
        .toArray();
  }

  /** Returns this agent's candidate in the result that the run amends, or an empty array. */
  private int[] findInheritedWatts() {
    Token inherited = baseResult.getToken(context.getIndex());
    LoadedPlans set = inherited.isJoined() ? findSet(inherited.digest(), null) : null;
    return set == null
        ? new int[0]
        : set.plans().getWatts(key.decryptPlanIndex(inherited, set.plans()));
  }

  private @Nullable LoadedPlans findSet(long digest, @Nullable LoadedPlans cached) {
    if (latest != null && latest.digest() == digest) {
      return latest;
    }
    LoadedPlans set = cached != null && cached.digest() == digest ? cached : loadSet(digest);
    if (latest == null && set != null) {
      selectLatest(set);
    }
    return set;
  }

  private @Nullable LoadedPlans loadSet(long digest) {
    return key.findPlans(source.getVersions(identity.getNumber(), request.date()), digest, request)
        .map(plans -> LoadedPlans.load(plans, digest, request))
        .orElse(null);
  }
}
