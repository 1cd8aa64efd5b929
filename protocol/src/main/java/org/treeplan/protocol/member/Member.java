package org.treeplan.protocol.member;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.treeplan.core.optimize.PlanChooser;
import org.treeplan.protocol.agent.AgentContext;
import org.treeplan.protocol.attendance.Deviation;
import org.treeplan.protocol.authority.DropReason;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.MaskedReply;
import org.treeplan.protocol.message.MemberStatus;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.ReplyLayout;
import org.treeplan.protocol.privacy.Change;
import org.treeplan.protocol.privacy.Part;
import org.treeplan.protocol.token.Token;

/**
 * The only role that reads an agent's plans. It replies to a poll with a fresh token and a masked
 * delta: the plan of that token minus the counted plan. It keeps no round state, because the poll
 * has the token of the counted plan and those of the seen totals.
 */
public final class Member {
  private static final long[] NO_STATISTICS = {};
  private static final int MOVE_PARTS = Change.ALL_PARTS & ~Change.getBit(Part.ENERGY);
  private static final int JOIN_PARTS = Change.getBit(Part.LOAD) | Change.getBit(Part.ENERGY);

  private final AgentContext context;
  private final RunHistory history;
  private final TokenKey key;
  private final MemberLoads plans;
  private final SeenPlans seen = new SeenPlans();
  private final ReplyMasker masker;
  private Message.Announcement announcement;
  private long lastIteration;

  public Member(
      AgentContext context, AgentIdentity identity, PlanSource source, RunHistory history) {
    this.context = context;
    this.history = history;
    key = new TokenKey(identity, context.getRequest().date());
    plans =
        history
            .findMeteredDay()
            .<MemberLoads>map(day -> new MeteredLoads(context, identity, source, history, key, day))
            .orElseGet(() -> new MemberPlans(context, identity, source, history, key));
    masker = new ReplyMasker(context);
    announcement =
        new Message.Announcement(
            context.getIndex(),
            context.getKey().getParty().publicKey(),
            identity.getPowerLimitWatts(),
            0,
            history.hasLostRun());
  }

  /** Makes the next answer read the plan source again. */
  public void invalidatePlans() {
    masker.requestKeyCheck();
    plans.invalidateCandidates();
    seen.forgetPlans();
  }

  /**
   * Returns whether an answer for {@code row} is likely to need neither key agreement nor the plan
   * source.
   */
  public boolean isSetUp(MemberPoll poll, int row) {
    return plans.isPreparedFor(poll, row) && (poll.holders().isEmpty() || masker.hasKeys(poll));
  }

  /**
   * Reads the tokens at {@code row} of {@code poll}. The result completes on the host's scheduler,
   * once the disk has all that resolves the token of a reply.
   */
  public CompletableFuture<?> prepareAnswer(MemberPoll poll, int row) {
    return plans.loadPlans(poll, row);
  }

  /**
   * Returns the answer, or empty if a later poll has been answered. Call it directly after {@link
   * #prepareAnswer} has returned a successful result. The iteration is the nonce of the masks, so a
   * repeated poll gets only the status, which ends the wait for a lost reply.
   */
  public Optional<Message.MemberAnswer> answerPoll(MemberPoll poll, int row) {
    long iteration = poll.poll().iteration();
    if (!context.getDrops().check(iteration >= lastIteration, DropReason.OUT_OF_TURN)) {
      return Optional.empty();
    }
    // Before a restart, this agent may have answered the same poll, and a pad must not be reused.
    boolean mayBeRepeated = lastIteration == 0 || lastIteration == iteration;
    lastIteration = iteration;
    seen.recordPoll(poll, row, key);
    announceRevision();
    MemberStatus status = plans.getStatus();
    if (status == MemberStatus.REFUSING) {
      return Optional.of(reportStatus(poll, status));
    }
    if (masker.detectsDamagedKey(poll)) {
      return Optional.of(reportStatus(poll, MemberStatus.FAULTY));
    }
    masker.agreeKeys(poll);
    if (status.canUpdate() && isClassicRoundZero(poll)) {
      plans.chooseClassicUpdate(poll.signal().orElseThrow().total());
    }
    Change update = status.canUpdate() ? describeUpdate(poll) : Change.NONE;
    boolean canReply =
        masker.hasKeys(poll) && !mayBeRepeated && seen.getTotalCount() >= poll.poll().seenCount();
    return Optional.of(
        new Message.MemberAnswer(
            context.getSpec().key(),
            iteration,
            announcement,
            status,
            canReply ? createReply(poll, poll.getWorkingToken(row), update) : Optional.empty(),
            plans.hasLongPlans(),
            update,
            seen.getTotalCount(),
            plans.getDeviation()));
  }

  /** Returns the answer of an agent whose secret is not the enrolled one. */
  public Message.MemberAnswer reportWrongSecret(MemberPoll poll) {
    return reportStatus(poll, MemberStatus.FAULTY);
  }

  private Message.MemberAnswer reportStatus(MemberPoll poll, MemberStatus status) {
    return new Message.MemberAnswer(
        context.getSpec().key(),
        poll.poll().iteration(),
        announcement,
        status,
        Optional.empty(),
        false,
        Change.NONE,
        seen.getTotalCount(),
        Deviation.NONE);
  }

  /** Added candidates leave the status as it is, but they void the root's bounds and proofs. */
  private void announceRevision() {
    if (announcement.revisionCount() != plans.getRevisionCount()) {
      announcement =
          new Message.Announcement(
              announcement.agent(),
              announcement.publicKey(),
              announcement.powerLimitWatts(),
              plans.getRevisionCount(),
              announcement.hasLostRun());
    }
  }

  private static boolean isClassicRoundZero(MemberPoll poll) {
    return poll.request().search().isClassic()
        && !poll.poll().hasRounds()
        && poll.poll().kind() == IterationKind.UPDATE;
  }

  private Optional<MaskedReply> createReply(MemberPoll poll, Token base, Change update) {
    MemberStatus status = plans.getStatus();
    return switch (poll.poll().kind()) {
      case ROLL_CALL -> Optional.empty();
      case DRY_RUN -> Optional.of(createDryRun(poll, base));
      case UPDATE, UPDATE_ROLL_CALL ->
          status.canUpdate() && plans.pinCandidates()
              ? Optional.of(maskDelta(poll, base, plans.getUpdateTarget(), NO_STATISTICS, update))
              : Optional.empty();
      case MOVE ->
          status.canMove() && poll.signal().isPresent()
              ? Optional.of(createMove(poll, base))
              : Optional.empty();
    };
  }

  private Change describeUpdate(MemberPoll poll) {
    if (!countsTowardMinMovers()) {
      return new Change(0, 0, /* isExposed= */ true);
    }
    NamedPlan counted = plans.getCounted();
    // A late join repeats its frozen morning after midnight, where no other update has a change.
    boolean addsFrozenMorning =
        counted == null && poll.slots().getDeltaFreeze(poll.poll().hasRounds()).firstSlot() > 0;
    PlanParts parts =
        PlanParts.createForUpdate(poll.slots(), poll.poll().hasRounds())
            .withDayOnly(poll.isDayOnly() && !addsFrozenMorning);
    NamedPlan next = plans.getUpdateTarget();
    // The profile is public, so leaving it discloses as much as a change from zero.
    int changedParts =
        counted == null
            ? JOIN_PARTS | parts.findChangedParts(new int[next.getWatts().length], next.getWatts())
            : parts.findChangedParts(counted.getWatts(), next.getWatts());
    int novelParts = changedParts & findNovelParts(poll, parts, next, plans::streamOfferedWatts);
    return new Change(
        changedParts,
        novelParts,
        plans.isExposed(),
        changedParts == 0 ? 0 : findMinRepeaterCount(parts, next, changedParts & ~novelParts),
        counted == null
            && next.getPlan().localCost() != 0
            && !poll.request()
                .search()
                .objective()
                .weights()
                .isZero(), // Readings repeat the plan in each slot that they lack.
        poll.poll().hasRounds()
            && !poll.request().getKind().countsReadings()
            && repeatsSlots(next));
  }

  /** Returns whether the change to {@code next} takes several slots back to a seen plan. */
  private boolean repeatsSlots(NamedPlan next) {
    if (!requiresPrivacy() || plans.isExposed()) {
      return false;
    }
    seen.resolvePlans(plans);
    return PlanParts.repeatsSlots(
        seen.listPlans().stream().flatMap(Optional::stream).map(CountedPlan::watts).toList(),
        createDelta(next.getWatts()));
  }

  private SeenPlans.Step createDelta(int[] nextWatts) {
    NamedPlan counted = plans.getCounted();
    return SeenPlans.Step.create(counted == null ? null : counted.getWatts(), nextWatts);
  }

  private MaskedReply createMove(MemberPoll poll, Token base) {
    long seed = key.deriveDecisionSeed(computeNonce());
    long[] statistics = new long[PlanChooser.STATISTIC_COUNT];
    NamedPlan counted = Objects.requireNonNull(plans.getCounted());
    NamedPlan next = plans.chooseMoveTarget(poll.signal().orElseThrow(), seed >>> 1, statistics);
    if (next.equals(counted)) {
      return maskDelta(poll, base, counted, statistics, Change.NONE);
    }
    PlanParts parts = PlanParts.createForMoves(poll.slots()).withDayOnly(poll.isDayOnly());
    int changedParts = MOVE_PARTS & parts.findChangedParts(counted.getWatts(), next.getWatts());
    boolean isForbidden = (changedParts & poll.source().lookaheadMode().getFixedParts()) != 0;
    // No count hides a change of the local cost alone.
    if (isForbidden || (changedParts == 0 && requiresPrivacy()) || !plans.pinCandidates()) {
      return maskDelta(poll, base, counted, statistics, Change.NONE);
    }
    if (!countsTowardMinMovers()) {
      return maskDelta(poll, base, next, statistics, Change.NONE);
    }
    int novelParts = changedParts & findNovelParts(poll, parts, next, Stream::empty);
    if (novelParts != changedParts
        && findMinRepeaterCount(parts, next, changedParts & ~novelParts) > 0) {
      return maskDelta(poll, base, counted, statistics, Change.NONE);
    }
    boolean abstains = novelParts != changedParts && (seed & 1) == 0;
    return abstains
        ? maskDelta(poll, base, counted, statistics, new Change(0, changedParts, false))
        : maskDelta(poll, base, next, statistics, new Change(changedParts, novelParts, false));
  }

  /**
   * No part is novel if the operator may have a total whose plan this member does not know, or if
   * it joins again with some slots of a seen plan.
   */
  private int findNovelParts(
      MemberPoll poll, PlanParts parts, NamedPlan next, Supplier<Stream<int[]>> laterPlans) {
    if (!requiresPrivacy()) {
      return MOVE_PARTS | JOIN_PARTS;
    }
    if (!seen.isComplete(poll.poll()) || history.hasLostRun()) {
      return 0;
    }
    return next.getNovelParts(
        seen,
        () -> {
          seen.resolvePlans(plans);
          List<Optional<CountedPlan>> found = seen.listPlans();
          return found.contains(Optional.<CountedPlan>empty())
                  || (plans.getCounted() == null && repeatsSlots(next))
              ? 0
              : parts.findNovelParts(
                  Stream.concat(
                          found.stream().map(plan -> plan.orElseThrow().watts()),
                          plans.streamUnnamedWatts())
                      .toList(),
                  next.getWatts(),
                  laterPlans.get());
        });
  }

  /**
   * Applies the {@link ChangeBudget} to the {@code knownParts}, in which {@code next} is not novel,
   * and to each slot that an update changes. A revision of other slots does not make a slot's
   * change new. Returns {@link Change#minRepeaterCount}.
   */
  private int findMinRepeaterCount(PlanParts parts, NamedPlan next, int knownParts) {
    if (!requiresPrivacy() || plans.isExposed()) {
      return 0;
    }
    int minMovers = masker.getMinMovers();
    int lostRunCount = history.countLostRuns();
    int maxSetCount = ChangeBudget.countSets(minMovers, lostRunCount, 0);
    if (seen.countSteps() < maxSetCount
        || (lostRunCount > 0
            && ChangeBudget.permitsTotal(minMovers, seen.getTotalCount() + lostRunCount))) {
      return 0;
    }
    if (plans.getCounted() == null
        && knownParts != 0
        && seen.countJoins() >= maxSetCount
        && !hasFirstReadings()) {
      return Change.EXCEEDS_BUDGET;
    }
    return next.getMinRepeaterCount(
        seen,
        knownParts,
        () -> {
          seen.resolvePlans(plans);
          List<SeenPlans.Step> steps = seen.listSteps();
          int lostPlanCount = seen.countSteps() - steps.size();
          int setCount = ChangeBudget.countSets(minMovers, lostRunCount, lostPlanCount);
          SeenPlans.Step step = SeenPlans.Step.create(findPreviousWatts(parts), next.getWatts());
          List<SeenPlans.Step> allSteps = Stream.concat(steps.stream(), Stream.of(step)).toList();
          if (!parts.fitsBudget(knownParts, allSteps, setCount)) {
            return Change.EXCEEDS_BUDGET;
          }
          // A move changes the same slots by the same watts after any revision.
          if (!plans.getStatus().canUpdate() || hasFirstReadings()) {
            return 0;
          }
          if (knownParts != 0 && parts.hasExhaustedSlot(steps, setCount)) {
            return Change.EXCEEDS_BUDGET;
          }
          int[] changedSlots =
              IntStream.range(0, next.getWatts().length)
                  .filter(createDelta(next.getWatts())::changesSlot)
                  .toArray();
          int slotSetCount =
              IntStream.of(changedSlots)
                  .map(slot -> ChangeBudget.findSlotSet(allSteps, slot))
                  .max()
                  .orElse(0);
          if (slotSetCount <= setCount) {
            return 0;
          }
          return setCount == 0
                  || knownParts != 0
                  || ChangeBudget.hasToggledLoad(allSteps, changedSlots, setCount)
              ? Change.EXCEEDS_BUDGET
              : ChangeBudget.computeMinRepeaterCount(
                  minMovers, slotSetCount + lostRunCount + lostPlanCount);
        });
  }

  /**
   * Returns whether the update has the first readings of the date. That happens once, so it cannot
   * fill split after split, however often the plans were repeated.
   */
  private boolean hasFirstReadings() {
    if (!context.getRequest().getKind().countsReadings()) {
      return false;
    }
    seen.resolvePlans(plans);
    return !seen.mayHaveReadings();
  }

  /**
   * Returns the start of the step that the next total would show. An update starts from the last
   * round, whose total need not be the latest seen one, or follows changes that no total has yet.
   * The result is null for a join.
   */
  private int @Nullable [] findPreviousWatts(PlanParts parts) {
    NamedPlan counted = plans.getCounted();
    int[] latest = seen.findLatestPlan().map(CountedPlan::watts).orElse(null);
    if (!plans.getStatus().canUpdate()) {
      return latest;
    }
    if (counted == null) {
      return null;
    }
    return seen.listPlans().stream()
        .flatMap(Optional::stream)
        .map(CountedPlan::watts)
        .filter(
            watts ->
                watts.length >= counted.getWatts().length
                    && parts.findChangedParts(watts, counted.getWatts()) == 0)
        .findFirst()
        .orElse(latest);
  }

  private MaskedReply createDryRun(MemberPoll poll, Token base) {
    if (plans.getStatus().canMove() && poll.signal().isPresent()) {
      // The choice is discarded. It makes this answer take as long as a move.
      plans.chooseMoveTarget(poll.signal().get(), 0, new long[PlanChooser.STATISTIC_COUNT]);
    }
    Token token = new Token(computeNonce(), 0, 0);
    return maskWords(poll, base, token, createWords(poll), 0, NO_STATISTICS, Change.NONE);
  }

  /**
   * At the standard profile the delta is the whole plan, and the coordinator subtracts the rest.
   */
  private MaskedReply maskDelta(
      MemberPoll poll, Token base, NamedPlan next, long[] statistics, Change change) {
    long[] words = createWords(poll);
    long checksumChange = 0;
    NamedPlan counted = plans.getCounted();
    if (!next.equals(counted)) {
      next.getPlan().addTo(words, 1);
      checksumChange = next.getChecksum();
      if (counted != null) {
        counted.getPlan().addTo(words, -1);
        checksumChange -= counted.getChecksum();
      }
    }
    Token token = key.encryptDigest(next.getDigest(), computeNonce());
    return maskWords(poll, base, token, words, checksumChange, statistics, change);
  }

  private MaskedReply maskWords(
      MemberPoll poll,
      Token base,
      Token token,
      long[] words,
      long checksumChange,
      long[] statistics,
      Change change) {
    long blindingChange = context.getRandom().nextLong();
    if (poll.poll().kind().asksForUpdate()) {
      ReplyLayout.completeUpdate(words, blindingChange, change);
    } else {
      ReplyLayout.complete(words, blindingChange, statistics, change, masker.getMinMovers());
    }
    return masker.maskReply(
        MaskedReply.computeBasis(
            poll.poll(),
            poll.holderSetId(),
            poll.source().lookaheadMode(),
            context.getIndex(),
            base),
        words,
        token.withBlindedChecksum(base.getBlindedChecksum() + checksumChange + blindingChange),
        change);
  }

  private long computeNonce() {
    return Token.computeNonce(context.getSpec().key(), lastIteration);
  }

  /** A change that the operator can compute hides nobody. */
  private boolean countsTowardMinMovers() {
    return context.getRosterPolicy().countsTowardMinMovers(context.getIndex());
  }

  private boolean requiresPrivacy() {
    return masker.getMinMovers() > 1;
  }

  private static long[] createWords(MemberPoll poll) {
    return new long[ReplyLayout.getWidth(poll.slots().getSlotCount())];
  }
}
