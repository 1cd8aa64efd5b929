package org.treeplan.protocol.member;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.treeplan.core.optimize.ClassicChooser;
import org.treeplan.core.optimize.MemberSignal;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.agent.AgentContext;
import org.treeplan.protocol.attendance.Deviation;
import org.treeplan.protocol.message.MemberStatus;
import org.treeplan.protocol.token.Token;

/**
 * A member's latest candidates, its counted plan, and the plans that it may go to. All are derived
 * again only when the candidates change, or a token names a plan that is no target of its moves.
 * Not thread-safe.
 */
final class MemberPlans extends MemberLoads {

  /** Null while the candidates must be read. */
  private @Nullable RunSlots slots;

  private boolean isDayOnly;
  private boolean hasRounds;
  private @Nullable Candidates candidates;
  private @Nullable FollowRule rule;
  private boolean isPinned;

  private @Nullable MoveTargets targets;
  private int workingRank;
  private @Nullable NamedPlan updateTarget;

  private CompletableFuture<?> lastStorage = STORED;

  private @Nullable Token committedToken;

  MemberPlans(
      AgentContext context,
      AgentIdentity identity,
      PlanSource source,
      RunHistory history,
      TokenKey key) {
    super(context, identity, source, history, key);
  }

  @Override
  void invalidateCandidates() {
    slots = null;
  }

  /** The new token of an active member nearly always names a target of its moves. */
  @Override
  boolean isPreparedFor(MemberPoll poll, int row) {
    return isLoadedFor(poll)
        && (status == MemberStatus.ACTIVE
            || hasSameContent(poll.getWorkingToken(row), workingToken));
  }

  private boolean isLoadedFor(MemberPoll poll) {
    return slots != null
        && slots.getSlotCount() == poll.slots().getSlotCount()
        && isDayOnly == poll.isDayOnly();
  }

  @Override
  CompletableFuture<?> loadPlans(MemberPoll poll, int row) {
    if (!isLoadedFor(poll)) {
      loadCandidates(poll);
    }
    Token token = poll.getWorkingToken(row);
    if (!hasSameContent(token, workingToken) || hasRounds != poll.poll().hasRounds()) {
      hasRounds = poll.poll().hasRounds();
      if (!selectTarget(token)) {
        deriveState(token);
      }
      workingToken = token;
    }
    if (poll.source().committed().isPresent()) {
      Token committed = poll.source().committed().get().tokens().get(row);
      if (!hasSameContent(committed, committedToken)) {
        deviation = findDeviation(committed);
        committedToken = committed;
      }
    }
    return storage;
  }

  @Override
  boolean hasLongPlans() {
    if (rule == null || !(status.canMove() || status.canUpdate())) {
      return false;
    }
    int slotCount =
        hasRounds ? rule.getOwnSlotCount() : rule.getCandidates().plans().getSlotCount();
    return Math.max(slotCount, counted == null ? 0 : counted.getPlan().ownSlotCount())
        > getSlots().getDaySlotCount();
  }

  @Override
  NamedPlan getUpdateTarget() {
    return Objects.requireNonNull(updateTarget);
  }

  @Override
  Stream<int[]> streamOfferedWatts() {
    FollowRule known = Objects.requireNonNull(rule);
    return known.streamOfferedIndexes().mapToObj(known.getCandidates().plans()::getWatts);
  }

  @Override
  NamedPlan chooseMoveTarget(MemberSignal signal, long seed, long[] statistics) {
    MoveTargets known = Objects.requireNonNull(targets);
    if (status == MemberStatus.OPTED_OUT) {
      return known.getPlan(0);
    }
    int rank = known.chooseRank(signal, workingRank, seed, statistics);
    return rank == workingRank ? Objects.requireNonNull(counted) : known.getPlan(rank);
  }

  @Override
  void chooseClassicUpdate(long[] total) {
    FollowRule known = Objects.requireNonNull(rule);
    PlanSet plans = known.getCandidates().plans();
    Splice splice = createJoinSplice(known, known.getStartIndex());
    int[] indexes = known.streamOfferedIndexes().toArray();
    PlanSet offered =
        plans
            .withWatts(index -> splice.computeWatts(getSlots(), plans.getWatts(index)))
            .selectPlans(indexes, 0);
    int rank =
        ClassicChooser.choosePlan(getSlots().getRequest().search().objective(), offered, total);
    updateTarget = new NamedPlan(splice.createPlan(getSlots(), plans, indexes[rank]), key);
  }

  @Override
  boolean pinCandidates() {
    isPinned =
        isPinned
            || source.pinVersion(
                identity.getNumber(),
                getSlots().getRequest().date(),
                Objects.requireNonNull(candidates).plans());
    return isPinned;
  }

  @Override
  Map<Long, CountedPlan> findPlans(Set<Long> digests) {
    return findPlans(digests, this::findKnownPlan, this::createResolver);
  }

  private Optional<CountedPlan> findPlan(long digest) {
    return Optional.ofNullable(findPlans(Set.of(digest)).get(digest));
  }

  private Optional<CountedPlan> findKnownPlan(long digest) {
    int rank = targets == null ? -1 : targets.findRank(digest);
    return Optional.ofNullable(rank >= 0 ? Objects.requireNonNull(targets).getPlan(rank) : counted)
        .filter(plan -> plan.getDigest() == digest)
        .map(NamedPlan::getPlan);
  }

  private void loadCandidates(MemberPoll poll) {
    Candidates latest =
        source
            .findCandidates(identity.getNumber(), poll.request())
            .filter(found -> poll.slots().canCount(found.plans()))
            .orElse(null);
    boolean isSame =
        latest == null
            ? candidates == null
            : candidates != null && latest.hasSameContent(candidates);
    recordLoads(latest == null ? null : latest.plans(), isSame);
    candidates = latest;
    slots = poll.slots();
    isDayOnly = poll.isDayOnly();
    rule = latest == null ? null : new FollowRule(poll.slots(), latest, isDayOnly);
    isPinned = false;
    status = MemberStatus.UNKNOWN;
    targets = null;
    committedToken = null;
  }

  /**
   * Returns whether {@code token} names the counted plan of an active member, or a move from it.
   */
  private boolean selectTarget(Token token) {
    if (status != MemberStatus.ACTIVE || !token.isJoined()) {
      return false;
    }
    long digest = key.decryptDigest(token);
    MoveTargets known = Objects.requireNonNull(targets);
    int rank = known.findRank(digest);
    if (rank >= 0) {
      workingRank = rank;
      counted = known.getPlan(rank);
    }
    return Objects.requireNonNull(counted).getDigest() == digest;
  }

  private void deriveState(Token token) {
    Optional<TokenResolver.Match> match =
        token.isJoined() ? createResolver().resolveToken(token) : Optional.empty();
    counted = match.map(found -> new NamedPlan(found.getCounted(), key)).orElse(null);
    targets = null;
    updateTarget = null;
    storage = STORED;
    if (isRefusing()) {
      status = MemberStatus.REFUSING;
    } else if (token.isJoined() && match.isEmpty()) {
      status = MemberStatus.UNRESOLVED;
    } else if (rule == null) {
      status = MemberStatus.NO_PLANS;
    } else {
      // Counted plans that were submitted again after a loss are not pinned yet.
      if (match
          .flatMap(TokenResolver.Match::plans)
          .equals(Optional.of(rule.getCandidates().plans()))) {
        pinCandidates();
      }
      deriveTargets(rule, match.map(TokenResolver.Match::getCounted));
    }
  }

  private void deriveTargets(FollowRule rule, Optional<CountedPlan> plan) {
    PlanSet plans = rule.getCandidates().plans();
    int countedIndex = plan.map(known -> rule.findCountedIndex(known).orElse(-1)).orElse(-1);
    if (countedIndex >= 0) {
      status = MemberStatus.ACTIVE;
    } else if (rule.getCandidates().isOptedOut() && plan.filter(rule::hasSubmitted).isPresent()) {
      status = MemberStatus.OPTED_OUT;
    } else {
      status = MemberStatus.WAITING;
    }
    List<Splice> splices = new ArrayList<>();
    if (status.canUpdate()) {
      int followedIndex =
          hasRounds
              ? rule.chooseWaitingIndex(identity, plan, history.findTotal())
              : rule.getStartIndex();
      int index =
          plan.map(known -> rule.chooseUpdateIndex(followedIndex, known)).orElse(followedIndex);
      Splice splice =
          plan.map(known -> Splice.createForUpdate(getSlots(), known, rule.getOwnSlotCount()))
              .orElseGet(() -> createJoinSplice(rule, index));
      updateTarget = new NamedPlan(splice.createPlan(getSlots(), plans, index), key);
      splices.add(splice);
    }
    if (status.canMove()) {
      Splice splice = Splice.createForMoves(getSlots(), plan.orElseThrow(), rule.getOwnSlotCount());
      int[] indexes =
          IntStream.concat(rule.streamOfferedIndexes(), IntStream.of(countedIndex))
              .filter(index -> index >= 0)
              .sorted()
              .distinct()
              .toArray();
      targets =
          new MoveTargets(
              getSlots(),
              splice,
              plans,
              indexes,
              findInheritedIndex(rule),
              context.isResting(),
              key);
      workingRank = targets.getRank(countedIndex);
      if (workingRank >= 0) {
        // Lets the member recognize this plan after it has moved.
        targets.getPlan(workingRank);
      }
      splices.add(splice);
    }
    storeSplices(splices, plans);
  }

  private Splice createJoinSplice(FollowRule rule, int index) {
    return Splice.createForJoin(
        getSlots(),
        rule.getCandidates().plans().getWatts(index),
        rule.getOwnSlotCount(),
        getSlots().getDeltaFreeze(hasRounds));
  }

  private void storeSplices(List<Splice> splices, PlanSet plans) {
    List<Splice> missing =
        splices.stream()
            .filter(
                splice ->
                    Splice.streamImplicit(getSlots(), plans).noneMatch(splice::hasSameContent))
            .filter(splice -> !hasStored(splice))
            .toList();
    if (!missing.isEmpty()) {
      storage = history.storeHistory(new AgentHistory(identity.getNumber(), missing, List.of()));
      lastStorage = storage;
    }
  }

  /** After a failed write, the history can have a splice that the disk lacks. */
  private boolean hasStored(Splice splice) {
    return lastStorage.isDone()
        && !lastStorage.isCompletedExceptionally()
        && history.getHistory(identity.getNumber()).hasSplice(splice);
  }

  private int findInheritedIndex(FollowRule rule) {
    return findPlan(history.getInheritedToken(context.getIndex()))
        .map(plan -> rule.findCountedIndex(plan).orElse(-1))
        .orElse(-1);
  }

  /** Frozen slots count unless they had elapsed when the run opened. */
  private Deviation findDeviation(Token token) {
    FollowRule known = rule;
    if (known == null || isRefusing()) {
      return Deviation.NONE;
    }
    if (!token.isJoined() || (hasSameContent(token, workingToken) && status.canUpdate())) {
      return Deviation.COUNTABLE;
    }
    long digest = key.decryptDigest(token);
    int firstSlot = getSlots().countElapsedSlots(context.getSpec().openedAtMillis());
    boolean isCandidate =
        hasSameContent(token, workingToken) || (targets != null && targets.findRank(digest) >= 0);
    if (isCandidate && firstSlot >= getSlots().getFreeze().firstSlot()) {
      return Deviation.NONE;
    }
    Optional<CountedPlan> plan = findPlan(digest);
    if (plan.isEmpty()) {
      return Deviation.NONE;
    }
    int index = known.findCountedIndex(plan.get()).orElse(-1);
    if (index < 0) {
      return Deviation.COUNTABLE;
    }
    return known.findDeviationEndSlot(plan.get(), index) > firstSlot
        ? Deviation.UNCOUNTABLE
        : Deviation.NONE;
  }

  private Optional<CountedPlan> findPlan(Token token) {
    return token.isJoined() ? findPlan(key.decryptDigest(token)) : Optional.empty();
  }

  private TokenResolver createResolver() {
    int agent = identity.getNumber();
    return new TokenResolver(
        identity,
        getSlots(),
        source.getVersions(agent, getSlots().getRequest().date()),
        history.getHistory(agent));
  }

  private RunSlots getSlots() {
    return Objects.requireNonNull(slots);
  }
}
