package org.treeplan.protocol.member;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.treeplan.core.optimize.MemberSignal;
import org.treeplan.core.plan.Freeze;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.agent.AgentContext;
import org.treeplan.protocol.attendance.Deviation;
import org.treeplan.protocol.message.MemberStatus;
import org.treeplan.protocol.token.Token;

/**
 * A member's loads in a delivery run. Its only candidate is its metered load: the readings, with
 * the result's counted plan in their gaps. It waits until its token names that load.
 *
 * <p>In the run's total, a metered load has its number of gaps as the local cost and counts as
 * moved, and a counted plan has neither. So a total states how many homes and slots it covers, and
 * not which. Not thread-safe.
 */
final class MeteredLoads extends MemberLoads {

  private final MeteredDay day;
  private final String date;

  /** The plan of the result on the delivery day; null if it is lost. */
  private final @Nullable NamedPlan planned;

  private boolean isLoaded;

  /** Null without readings. After their withdrawal, it is {@link #planned} itself. */
  private @Nullable NamedPlan metered;

  MeteredLoads(
      AgentContext context,
      AgentIdentity identity,
      PlanSource source,
      RunHistory history,
      TokenKey key,
      MeteredDay day) {
    super(context, identity, source, history, key);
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
  void invalidateCandidates() {
    isLoaded = false;
  }

  @Override
  boolean isPreparedFor(MemberPoll poll, int row) {
    return isLoaded;
  }

  @Override
  CompletableFuture<?> loadPlans(MemberPoll poll, int row) {
    if (!isLoaded) {
      loadReadings();
    }
    Token token = poll.getWorkingToken(row);
    if (!hasSameContent(token, workingToken)) {
      counted = token.isJoined() ? resolveToken(token) : null;
      status = deriveStatus(token);
      workingToken = token;
    }
    poll.source()
        .committed()
        .map(committed -> committed.tokens().get(row))
        .ifPresent(
            committed ->
                deviation =
                    (status.canMove() || status.canUpdate()) && !namesMeteredLoad(committed)
                        ? Deviation.COUNTABLE
                        : Deviation.NONE);
    return storage;
  }

  @Override
  boolean hasLongPlans() {
    return false;
  }

  @Override
  NamedPlan getUpdateTarget() {
    return Objects.requireNonNull(metered);
  }

  @Override
  Stream<int[]> streamOfferedWatts() {
    return Stream.of(getUpdateTarget().getWatts());
  }

  /** A standard profile is public, so no seen token names it. */
  @Override
  Stream<int[]> streamUnnamedWatts() {
    return Stream.ofNullable(planned).map(NamedPlan::getWatts);
  }

  @Override
  NamedPlan chooseMoveTarget(MemberSignal signal, long seed, long[] statistics) {
    return Objects.requireNonNull(counted);
  }

  @Override
  void chooseClassicUpdate(long[] total) {
    throw new IllegalStateException("a delivery run is never classic");
  }

  /** The history has the metered load once the result of {@link #loadPlans} has completed. */
  @Override
  boolean pinCandidates() {
    return true;
  }

  @Override
  Map<Long, CountedPlan> findPlans(Set<Long> digests) {
    return findPlans(digests, this::findMeteredLoad, this::createResolver);
  }

  private void loadReadings() {
    NamedPlan latest = readMeteredLoad().orElse(null);
    boolean isSame =
        latest == null
            ? metered == null
            : metered != null && metered.getDigest() == latest.getDigest();
    recordLoads(
        latest == null ? null : new PlanSet(new int[][] {latest.getWatts()}, new long[1], 0),
        isSame);
    // After a failed write, the history can have a load that the disk lacks.
    if (latest != null
        && (storage.isCompletedExceptionally() || findStoredLoad(latest.getDigest()).isEmpty())) {
      storage =
          history.storeHistory(
              new AgentHistory(
                  identity.getNumber(), List.of(), List.of(), List.of(latest.getPlan())));
    }
    metered = latest;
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
        .orElseGet(() -> createResolver().resolveDigest(digest).isPresent() ? planned : null);
  }

  private MemberStatus deriveStatus(Token token) {
    if (isRefusing()) {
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

  private TokenResolver createResolver() {
    int agent = identity.getNumber();
    return new TokenResolver(
        identity, day.resultSlots(), source.getVersions(agent, date), history.getHistory(agent));
  }
}
