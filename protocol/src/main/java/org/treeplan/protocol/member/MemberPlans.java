package org.treeplan.protocol.member;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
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

  /** The latest plans with their default plan as the reference, and with the one that is in use. */
  private @Nullable LoadedPlans submitted;

  private @Nullable LoadedPlans latest;

  /** The input from which {@link #latest} has been chosen, while no token names those plans. */
  private @Nullable ReferenceChooser referenceChooser;

  private @Nullable Candidates candidates;
  private @Nullable Shift shift;
  private @Nullable LoadedPlans anchor;
  private @Nullable ShiftHistory history;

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
  MemberStatus loadPlans(MemberPoll poll, Token token) {
    boolean reloads = !isLoadedFor(poll.request());
    if (reloads) {
      request = poll.request();
      shift = null;
      anchor = null;
      history = null;
      loadLatest();
    }
    if (!identity.accepts(context.getRosterPolicy()) || withholdsLatest) {
      return MemberStatus.REFUSING;
    }
    LoadedPlans shiftSet =
        token.isJoined() ? findSet(token.digest(), shift == null ? null : shift.set()) : submitted;
    if (shiftSet == null) {
      return token.isJoined() ? MemberStatus.UNRESOLVED : MemberStatus.NO_PLANS;
    }
    if (token.iteration() == 0 && shiftSet.digest() != shiftSet.storedDigest()) {
      // A fresh run has dropped the shift that this default plan includes.
      shiftSet = loadStored(shiftSet.source().getStored());
    }
    shift = new Shift(shiftSet, key.decryptPlanIndex(token, shiftSet.plans()));
    anchor = token.isAnchored() ? findSet(token.getAnchorDigest(), anchor) : null;
    if (token.isAnchored() && anchor == null) {
      return MemberStatus.UNRESOLVED;
    }
    Optional<LoadedPlans> named = findNamedLatest();
    if (named.isPresent()) {
      latest = named.get();
      referenceChooser = null;
      if (reloads && token.isJoined()) {
        // Counted plans that were submitted again after a loss are not pinned yet.
        pinSubmitted();
      }
    } else {
      chooseReference(poll, token);
    }
    Shift nearest = findNearestShift();
    return nearest.equals(shift)
            || (nearest.computeDistance(shift) == 0 && !hidesHigherCost(nearest))
        ? MemberStatus.ACTIVE
        : MemberStatus.REVISED;
  }

  /** With the old reference, no offset carries the new costs of reordered plans. */
  private boolean hidesHigherCost(Shift nearest) {
    return nearest.set().digest() != nearest.set().storedDigest()
        && !request.search().objective().weights().isZero()
        && nearest.set().plans().getLocalCost(nearest.index())
            > getShift().set().plans().getLocalCost(getShift().index());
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

  /** Returns the carry-over of the latest plans minus that of the anchor, in the delivery day. */
  long[] computeUncountedCarryOver() {
    long[] watts = new long[request.getDaySlotCount()];
    if (anchor != null) {
      int[] counted = getCarriedWatts(anchor);
      int[] carried = getCarriedWatts(getLatest());
      Arrays.setAll(watts, slot -> (long) carried[slot] - counted[slot]);
    }
    return watts;
  }

  private int[] getCarriedWatts(LoadedPlans set) {
    return Arrays.copyOf(
        source.getCarriedWatts(identity.getNumber(), request.date(), set.source().getStored()),
        request.getDaySlotCount());
  }

  ShiftHistory getHistory() {
    if (history == null) {
      List<Token> earlier = baseResult.listEarlierTokens(context.getIndex());
      history =
          ShiftHistory.create(
              context.getSpec().createDifferenceLayout(request),
              earlier.isEmpty()
                  ? Stream.of(
                      Optional.of(new ShiftHistory.Entry(hashAnchor(), ShiftHistory.Hashes.ZERO)))
                  : earlier.stream().map(this::hashToken));
    }
    return history;
  }

  ShiftHistory.Hashes hashAnchor() {
    return findAnchor().map(LoadedPlans::hashReference).orElse(ShiftHistory.Hashes.ZERO);
  }

  /** An anchor whose plans are lost is taken as the current one. */
  private Optional<ShiftHistory.Entry> hashToken(Token token) {
    LoadedPlans set = token.isAnchored() ? findSet(token.getAnchorDigest(), anchor) : null;
    return hashShift(token)
        .map(
            hashes ->
                new ShiftHistory.Entry(set == null ? hashAnchor() : set.hashReference(), hashes));
  }

  private Optional<ShiftHistory.Hashes> hashShift(Token token) {
    return token.iteration() == 0
        ? Optional.of(ShiftHistory.Hashes.ZERO)
        : Optional.ofNullable(findSet(token.digest(), getShift().set()))
            .map(set -> new Shift(set, key.decryptPlanIndex(token, set.plans())).hashParts());
  }

  /** Plans that a token names keep their reference, preferably that of the anchor. */
  private Optional<LoadedPlans> findNamedLatest() {
    LoadedPlans named =
        anchor != null && anchor.storedDigest() == getSubmitted().digest()
            ? anchor
            : getShift().set();
    return named.storedDigest() == getSubmitted().digest() ? Optional.of(named) : Optional.empty();
  }

  private void chooseReference(MemberPoll poll, Token token) {
    var chooser =
        new ReferenceChooser(
            getSubmitted(),
            getCandidates(),
            findAnchor(),
            Stream.concat(Stream.of(getShift()), findCommittedShift(poll, token).stream())
                .toList());
    if (!chooser.equals(referenceChooser)) {
      referenceChooser = chooser;
      // Loading the chain by its digest proves that a token with that digest can be resolved.
      latest =
          chooser
              .chooseChain()
              .map(chain -> loadSet(key.getDigests().computeDigest(chain)))
              .orElse(submitted);
    }
  }

  /** A batch may be committed with the shifts of the last round instead of the working ones. */
  private Optional<Shift> findCommittedShift(MemberPoll poll, Token working) {
    return poll.findCommittedToken(context.getIndex())
        .filter(committed -> committed.iteration() != 0 && !committed.equals(working))
        .flatMap(
            committed ->
                Stream.concat(Stream.of(getShift().set()), findAnchor().stream())
                    .filter(set -> set.digest() == committed.digest())
                    .findFirst()
                    .map(set -> new Shift(set, key.decryptPlanIndex(committed, set.plans()))));
  }

  private LoadedPlans getSubmitted() {
    return Objects.requireNonNull(submitted);
  }

  /**
   * Returns the anchor's shift of zero for a reordered copy of its default plan, which would count
   * as moved. Returns the counted shift if {@code next} would only undo an offset that no total has
   * yet.
   */
  Shift normalizeShift(Shift next) {
    if (anchor != null && next.undoesOffset(anchor, getShift())) {
      return getShift();
    }
    if (anchor == null
        || anchor.digest() != anchor.storedDigest()
        || next.set().digest() == next.set().storedDigest()) {
      return next;
    }
    Shift zero = new Shift(anchor, anchor.getDefaultIndex());
    return next.computeDistance(zero) == 0
            && next.set()
                .source()
                .hasWatts(next.index(), anchor.source().getStored().getWatts(zero.index()))
            && next.set().plans().getLocalCost(next.index())
                == anchor.plans().getLocalCost(zero.index())
        ? zero
        : next;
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
    if (token.digest() == getLatest().digest() || pinSubmitted()) {
      return true;
    }
    selectLatest(token.isJoined() ? getShift().set() : null);
    return false;
  }

  private boolean pinSubmitted() {
    return source.pinVersion(
        identity.getNumber(), request.date(), getSubmitted().source().getStored());
  }

  private LoadedPlans loadStored(PlanSet stored) {
    return LoadedPlans.load(stored, key.getDigests().computeDigest(stored), request);
  }

  private void loadLatest() {
    isLatestCurrent = true;
    Optional<PlanSet> stored =
        source
            .findLatestVersion(
                identity.getNumber(), request.date(), context.getSpec().openedAtMillis())
            .flatMap(plans -> baseResult.chooseVersion(context.getIndex(), plans))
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
    selectLatest(stored.filter(plans -> !withholdsLatest).map(this::loadStored).orElse(null));
  }

  /** Limits the candidates to those that agree with what the home does in the frozen slots. */
  private void selectLatest(@Nullable LoadedPlans set) {
    submitted =
        set == null || set.digest() == set.storedDigest()
            ? set
            : loadStored(set.source().getStored());
    latest = submitted;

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
    if (submitted != null && submitted.digest() == digest) {
      return submitted;
    }
    LoadedPlans set = cached != null && cached.digest() == digest ? cached : loadSet(digest);
    if (submitted == null && set != null) {
      selectLatest(set);
    }
    return set;
  }

  private @Nullable LoadedPlans loadSet(long digest) {
    PlanDigests digests = key.getDigests();
    return digests
        .findChain(source.getVersions(identity.getNumber(), request.date()), digest, request)
        .map(
            chain ->
                LoadedPlans.load(
                    chain,
                    digest,
                    chain.parent().isEmpty() ? digest : digests.computeDigest(chain.plans()),
                    request))
        .orElse(null);
  }
}
