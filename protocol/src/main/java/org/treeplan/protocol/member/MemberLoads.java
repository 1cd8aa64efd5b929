package org.treeplan.protocol.member;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.core.optimize.MemberSignal;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.agent.AgentContext;
import org.treeplan.protocol.attendance.Deviation;
import org.treeplan.protocol.message.MemberStatus;
import org.treeplan.protocol.privacy.RosterPolicy;
import org.treeplan.protocol.token.Token;

/** The load at which a run counts a {@link Member}, and those that it may go to. */
abstract sealed class MemberLoads permits MemberPlans, MeteredLoads {
  private static final Logger LOG = LoggerFactory.getLogger(MemberLoads.class);
  static final CompletableFuture<?> STORED = CompletableFuture.completedFuture(true);

  final AgentContext context;
  final AgentIdentity identity;
  final PlanSource source;
  final RunHistory history;
  final TokenKey key;

  /** The token that {@link #status} and {@link #counted} are derived for. */
  @Nullable Token workingToken;

  MemberStatus status = MemberStatus.UNKNOWN;
  @Nullable NamedPlan counted;

  /** From the plan of the committed token. */
  Deviation deviation = Deviation.NONE;

  /** The latest result of {@link #loadPlans}. */
  CompletableFuture<?> storage = STORED;

  private int revisionCount = -1;
  private boolean isExposed;
  private boolean isRefusing;

  MemberLoads(
      AgentContext context,
      AgentIdentity identity,
      PlanSource source,
      RunHistory history,
      TokenKey key) {
    this.context = context;
    this.identity = identity;
    this.source = source;
    this.history = history;
    this.key = key;
  }

  /** Makes the next {@link #loadPlans} read the source again. */
  abstract void invalidateCandidates();

  /** Returns whether {@link #loadPlans} is likely to need no source. */
  abstract boolean isPreparedFor(MemberPoll poll, int row);

  /**
   * Derives the state for the tokens of {@code row}. The result completes once the disk has all
   * that resolves the tokens which the member may send.
   */
  abstract CompletableFuture<?> loadPlans(MemberPoll poll, int row);

  /** Returns whether a plan reaches past midnight, so that it can change a lookahead. */
  abstract boolean hasLongPlans();

  /** Requires a status that can update. */
  abstract NamedPlan getUpdateTarget();

  /** Returns the loads to which the run may take the home. Requires that it has any. */
  abstract Stream<int[]> streamOfferedWatts();

  /** Returns the loads that are not novel, although no seen token may name them. */
  Stream<int[]> streamUnnamedWatts() {
    return Stream.empty();
  }

  /** Requires a status that can move. Returns the counted plan if the member prefers that. */
  abstract NamedPlan chooseMoveTarget(MemberSignal signal, long seed, long[] statistics);

  /** Round 0 of plain I-EPOS is its first iteration, which responds to {@code total}. */
  abstract void chooseClassicUpdate(long[] total);

  /**
   * Keeps the latest loads stored, because a token will name one. Returns false if they have been
   * replaced or exceed the storage budget.
   */
  abstract boolean pinCandidates();

  /** Returns the loads of those {@code digests} that are not lost. */
  abstract Map<Long, CountedPlan> findPlans(Set<Long> digests);

  /** Takes each load from {@code findKnown} if it can, and searches for the others at once. */
  static Map<Long, CountedPlan> findPlans(
      Set<Long> digests,
      LongFunction<Optional<CountedPlan>> findKnown,
      Supplier<TokenResolver> createResolver) {
    Map<Long, CountedPlan> found = new HashMap<>();
    Set<Long> missing = new HashSet<>();
    for (long digest : digests) {
      findKnown
          .apply(digest)
          .ifPresentOrElse(plan -> found.put(digest, plan), () -> missing.add(digest));
    }
    if (!missing.isEmpty()) {
      found.putAll(createResolver.get().findPlans(missing));
    }
    return found;
  }

  final MemberStatus getStatus() {
    return status;
  }

  final Deviation getDeviation() {
    return deviation;
  }

  final int getRevisionCount() {
    return revisionCount;
  }

  final boolean isExposed() {
    return isExposed;
  }

  final boolean isRefusing() {
    return isRefusing;
  }

  /** Returns null at the standard profile. */
  final @Nullable NamedPlan getCounted() {
    return counted;
  }

  /**
   * Applies the home's privacy rules to the loads that have just been read, and makes the next
   * token derive the state again.
   *
   * @param latest null without loads
   * @param isSame whether they equal those that were read before
   */
  final void recordLoads(@Nullable PlanSet latest, boolean isSame) {
    RosterPolicy policy = context.getRosterPolicy();
    revisionCount += isSame && revisionCount >= 0 ? 0 : 1;
    isExposed = latest != null && identity.isExposed(latest, policy.roster());
    boolean withholdsLoads = latest != null && identity.withholdsPlans(latest, policy.roster());
    if (withholdsLoads) {
      LOG.warn(
          "The loads for {} exceed an RMS of {} W, so a sum would not hide them. Set accepts_exposure in host.json to take part with them",
          context.getRequest().date(),
          AgentIdentity.MAX_HIDDEN_RMS_WATTS);
    }
    isRefusing = withholdsLoads || !identity.accepts(context.getSpec(), policy);
    workingToken = null;
  }

  /** Ignores the tags, which committed tokens lack. */
  static boolean hasSameContent(Token token, @Nullable Token other) {
    return other != null
        && token.nonce() == other.nonce()
        && token.ciphertext() == other.ciphertext();
  }
}
