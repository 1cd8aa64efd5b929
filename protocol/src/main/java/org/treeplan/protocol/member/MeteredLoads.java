package org.treeplan.protocol.member;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.treeplan.core.optimize.MemberSignal;
import org.treeplan.core.plan.Freeze;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.agent.AgentContext;
import org.treeplan.protocol.message.MemberStatus;
import org.treeplan.protocol.privacy.RosterPolicy;
import org.treeplan.protocol.token.Token;

/**
 * A member's loads in a delivery run. Its only candidate is its metered load: the readings, with
 * the result's counted plan in their gaps. It waits until its token names that load.
 *
 * <p>In the run's total, a metered load has its number of gaps as the local cost and counts as
 * moved, and a counted plan has neither. So a total states how many homes and slots it covers, and
 * not which. Not thread-safe.
 */
final class MeteredLoads implements MemberLoads {
  private static final CompletableFuture<?> STORED = CompletableFuture.completedFuture(true);

  private final AgentContext context;
  private final AgentIdentity identity;
  private final PlanSource source;
  private final RunHistory history;
  private final TokenKey key;
  private final MeteredDay day;
  private final String date;

  /** The plan of the result on the delivery day; null if it is lost. */
  private final @Nullable NamedPlan planned;

  private boolean isLoaded;

  /** Null without readings. After their withdrawal, it is {@link #planned} itself. */
  private @Nullable NamedPlan metered;

  private int revisionCount = -1;
  private boolean isExposed;
  private boolean isRefusing;
  private CompletableFuture<?> storage = STORED;

  private @Nullable Token workingToken;
  private @Nullable NamedPlan counted;
  private MemberStatus status = MemberStatus.UNKNOWN;
  private boolean waitsInCommittedRound;

  MeteredLoads(
      AgentContext context,
      AgentIdentity identity,
      PlanSource source,
      RunHistory history,
      TokenKey key,
      MeteredDay day) {
    this.context = context;
    this.identity = identity;
    this.source = source;
    this.history = history;
    this.key = key;
    this.day = day;
    date = context.getRequest().date();
    int slotCount = context.getRequest().getSlotCount();
    planned =
        day.findSelection()
            .apply(identity.getNumber())
            .filter(selection -> selection.kind() != Selection.Kind.UNRESOLVED)
            .map(selection -> Arrays.copyOf(selection.countedWatts(), slotCount))
            .map(watts -> createLoad(watts, 0, false))
            .orElse(null);
  }

  @Override
  public void invalidateCandidates() {
    isLoaded = false;
  }

  @Override
  public boolean isPreparedFor(MemberPoll poll, int row) {
    return isLoaded;
  }

  @Override
  public CompletableFuture<?> loadPlans(MemberPoll poll, int row) {
    if (!isLoaded) {
      loadReadings();
    }
    Token token = poll.getWorkingToken(row);
    if (!MemberPlans.hasSameContent(token, workingToken)) {
      counted = token.isJoined() ? resolveToken(token) : null;
      status = deriveStatus(token);
      workingToken = token;
    }
    poll.source()
        .committed()
        .map(committed -> committed.tokens().get(row))
        .ifPresent(
            committed ->
                waitsInCommittedRound =
                    (status.canMove() || status.canUpdate()) && !namesMeteredLoad(committed));
    return storage;
  }

  @Override
  public MemberStatus getStatus() {
    return status;
  }

  @Override
  public boolean waitsInCommittedRound() {
    return waitsInCommittedRound;
  }

  @Override
  public int getRevisionCount() {
    return revisionCount;
  }

  @Override
  public boolean isExposed() {
    return isExposed;
  }

  @Override
  public boolean hasLongPlans() {
    return false;
  }

  @Override
  public @Nullable NamedPlan getCounted() {
    return counted;
  }

  @Override
  public NamedPlan getUpdateTarget() {
    return Objects.requireNonNull(metered);
  }

  @Override
  public Stream<int[]> streamOfferedWatts() {
    return Stream.of(getUpdateTarget().getWatts());
  }

  /** A standard profile is public, so no seen token names it. */
  @Override
  public Stream<int[]> streamUnnamedWatts() {
    return Stream.ofNullable(planned).map(NamedPlan::getWatts);
  }

  @Override
  public NamedPlan chooseMoveTarget(MemberSignal signal, long seed, long[] statistics) {
    return Objects.requireNonNull(counted);
  }

  @Override
  public void chooseClassicUpdate(long[] total) {
    throw new IllegalStateException("a delivery run is never classic");
  }

  /** The history has the metered load once the result of {@link #loadPlans} has completed. */
  @Override
  public boolean pinCandidates() {
    return true;
  }

  @Override
  public Optional<CountedPlan> findPlan(long digest) {
    return findMeteredLoad(digest).or(() -> findPlannedLoad(digest));
  }

  private void loadReadings() {
    NamedPlan latest = readMeteredLoad().orElse(null);
    boolean isSame =
        latest == null
            ? metered == null
            : metered != null && metered.getDigest() == latest.getDigest();
    revisionCount += isSame && revisionCount >= 0 ? 0 : 1;
    RosterPolicy policy = context.getRosterPolicy();
    Optional<PlanSet> asPlans =
        Optional.ofNullable(latest)
            .map(load -> new PlanSet(new int[][] {load.getWatts()}, new long[1], 0));
    isExposed = asPlans.filter(plans -> identity.isExposed(plans, policy.roster())).isPresent();
    isRefusing =
        !identity.accepts(context.getSpec(), policy)
            || asPlans.filter(plans -> identity.withholdsPlans(plans, policy.roster())).isPresent();
    // After a failed write, the history can have a load that the disk lacks.
    if (latest != null
        && (storage.isCompletedExceptionally() || findStoredLoad(latest.getDigest()).isEmpty())) {
      storage =
          history.storeHistory(
              new AgentHistory(
                  identity.getNumber(), List.of(), List.of(), List.of(latest.getPlan())));
    }
    metered = latest;
    workingToken = null;
    isLoaded = true;
  }

  private Optional<NamedPlan> readMeteredLoad() {
    NamedPlan plan = planned;
    return plan == null
        ? Optional.empty()
        : day.meters()
            .findReadings(identity.getNumber(), date)
            .filter(readings -> readings.watts().length == plan.getWatts().length)
            .map(
                readings ->
                    readings.isEmpty()
                        ? plan
                        : createLoad(
                            readings.fillGaps(plan.getWatts()), readings.countGaps(), true));
  }

  /** A metered load has no own slots, so no plan has its digest. */
  private NamedPlan createLoad(int[] watts, int gapCount, boolean isMetered) {
    return new NamedPlan(
        new CountedPlan(watts, gapCount, isMetered, 0, new Freeze(0, watts.length)), key);
  }

  /** Returns null if the load is lost. */
  private @Nullable NamedPlan resolveToken(Token token) {
    if (namesMeteredLoad(token)) {
      return metered;
    }
    long digest = key.decryptDigest(token);
    return findStoredLoad(digest)
        .map(load -> new NamedPlan(load, key))
        .orElseGet(() -> findPlannedLoad(digest).isPresent() ? planned : null);
  }

  private MemberStatus deriveStatus(Token token) {
    if (isRefusing) {
      return MemberStatus.REFUSING;
    } else if (metered == null) {
      return MemberStatus.NO_PLANS;
    } else if (token.isJoined() && counted == null) {
      return MemberStatus.UNRESOLVED;
    } else if (!metered.getPlan().isMoved() && (counted == null || !counted.getPlan().isMoved())) {
      // The readings are withdrawn, and the token names none.
      return MemberStatus.NO_PLANS;
    } else if (!token.isJoined() && repeatsPlannedWatts(metered)) {
      // A load equal to the public profile would hide no other home, and a zero sum would reveal
      // it.
      return MemberStatus.NO_PLANS;
    }
    return namesMeteredLoad(token) ? MemberStatus.ACTIVE : MemberStatus.WAITING;
  }

  private boolean repeatsPlannedWatts(NamedPlan load) {
    return planned != null && Arrays.equals(load.getWatts(), planned.getWatts());
  }

  private boolean namesMeteredLoad(Token token) {
    return metered != null && token.isJoined() && metered.getDigest() == key.decryptDigest(token);
  }

  private Optional<CountedPlan> findMeteredLoad(long digest) {
    return Optional.ofNullable(metered)
        .filter(load -> load.getDigest() == digest)
        .map(NamedPlan::getPlan)
        .or(() -> findStoredLoad(digest));
  }

  private Optional<CountedPlan> findStoredLoad(long digest) {
    return history.getHistory(identity.getNumber()).meteredLoads().stream()
        .filter(load -> key.computeDigest(load) == digest)
        .findAny();
  }

  private Optional<CountedPlan> findPlannedLoad(long digest) {
    int agent = identity.getNumber();
    return new TokenResolver(
            identity, day.resultSlots(), source.getVersions(agent, date), history.getHistory(agent))
        .resolveDigest(digest)
        .map(TokenResolver.Match::getCounted);
  }
}
