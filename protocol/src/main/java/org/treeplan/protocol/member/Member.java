package org.treeplan.protocol.member;

import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.core.optimize.ClassicChooser;
import org.treeplan.core.optimize.MemberSignal;
import org.treeplan.core.optimize.PlanChooser;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.agent.AgentContext;
import org.treeplan.protocol.authority.DropReason;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.MaskedReply;
import org.treeplan.protocol.message.MemberStatus;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Poll;
import org.treeplan.protocol.message.ReplyLayout;
import org.treeplan.protocol.message.ZoneCover;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.token.Token;

/**
 * The only role that reads an agent's plans. It answers each poll with a masked delta and a fresh
 * token, and keeps no round state: its working plan is in the token that comes with the poll.
 */
public final class Member {
  /** One plan of one plan set. */
  private record Plan(LoadedPlans set, int index) {
    boolean hasWattsOf(Plan other) {
      return Arrays.equals(set.plans().getWatts(index), other.set.plans().getWatts(other.index));
    }

    /** Returns whether a change from {@code other}, or a first join, is a lookahead move. */
    boolean movesLookaheadFrom(@Nullable Plan other) {
      return other == null
          ? set.source().hasOwnLookahead()
          : (index != other.index || set.digest() != other.set.digest())
              && !Arrays.equals(
                  set.source().computeOwnLookahead(index),
                  other.set.source().computeOwnLookahead(other.index));
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(Member.class);
  private static final long[] NO_STATISTICS = {};

  private final AgentContext context;
  private final AgentIdentity identity;
  private final PlanSource source;
  private final BaseResult baseResult;
  private final SelectionKey key;
  private final ReplyMasker masker;
  private final Message.Announcement announcement;

  /** This agent's load in the result that the run amends; empty without one, or if it is lost. */
  private int[] inheritedWatts = {};

  private long lastIteration;

  /** Has the horizon of the latest poll. */
  private RunRequest request;

  private @Nullable LoadedPlans working;
  private @Nullable LoadedPlans latest;

  /** The submitted form of {@link #latest}, once that has been aligned. */
  private @Nullable PlanSet unalignedLatest;

  private boolean isLatestCurrent;
  private boolean withholdsLatest;

  /** The epoch in which the working token last named {@link #latest}, or 0. */
  private int openedEpoch;

  public Member(
      AgentContext context, AgentIdentity identity, PlanSource source, BaseResult baseResult) {
    this.context = context;
    this.identity = identity;
    this.source = source;
    this.baseResult = baseResult;
    request = context.getRequest();
    key = new SelectionKey(identity, context.getSpec().key(), context.getRequest().getAncestors());
    masker = new ReplyMasker(context);
    announcement =
        new Message.Announcement(
            context.getIndex(),
            context.getKey().getParty().publicKey(),
            identity.getPowerLimitWatts());
  }

  /** Makes the next answer read the plan source again. */
  public void invalidatePlans() {
    masker.requestKeyCheck();
    isLatestCurrent = false;
  }

  /** Returns whether {@link #answerPoll} needs neither key agreement nor the plan source. */
  public boolean isSetUp(MemberPoll poll) {
    return isLatestCurrent
        && hasHorizonOf(poll)
        && (poll.holders().isEmpty() || masker.hasKeys(poll));
  }

  /**
   * Returns the answer, or empty if a later poll has been answered. The iteration is the nonce of
   * the masks, so a repeated poll gets only the status, which ends the wait for a lost reply.
   */
  public Optional<Message.MemberAnswer> answerPoll(MemberPoll poll, Token token) {
    long iteration = poll.poll().iteration();
    if (!context.getDrops().check(iteration >= lastIteration, DropReason.OUT_OF_TURN)) {
      return Optional.empty();
    }
    // Before a restart, this agent may have answered the same poll, and a token pad must not be
    // reused.
    boolean mayBeRepeated = lastIteration == 0 || lastIteration == iteration;
    lastIteration = iteration;
    if (!hasHorizonOf(poll)) {
      request = poll.request();
      working = null;
      invalidatePlans();
    }
    MemberStatus status = restrictCandidates(token, loadPlans(token));
    if (status == MemberStatus.ACTIVE) {
      openedEpoch = poll.poll().grant().grant().epoch();
    }
    Optional<MaskedReply> reply = Optional.empty();
    if (status != MemberStatus.REFUSING) {
      if (masker.detectsDamagedKey(poll)) {
        return Optional.of(createAnswer(poll.poll(), MemberStatus.FAULTY, Optional.empty()));
      }
      masker.agreeKeys(poll);
      reply = masker.hasKeys(poll) && !mayBeRepeated ? createReply(poll, token, status) : reply;
    }
    boolean isJoin =
        poll.poll().kind() != IterationKind.DRY_RUN
            && reply.isPresent()
            && reply.get().token().hasOtherPlansThan(token);
    return Optional.of(createAnswer(poll.poll(), isJoin ? MemberStatus.JOIN_SENT : status, reply));
  }

  /** Returns the answer of an agent whose secret is not the enrolled one. */
  public Message.MemberAnswer reportWrongSecret(MemberPoll poll) {
    return createAnswer(poll.poll(), MemberStatus.FAULTY, Optional.empty());
  }

  private boolean hasHorizonOf(MemberPoll poll) {
    return request.getSlotCount() == poll.request().getSlotCount();
  }

  private Message.MemberAnswer createAnswer(
      Poll poll, MemberStatus status, Optional<MaskedReply> reply) {
    boolean hasLongPlans =
        !poll.hasRounds()
            && status != MemberStatus.REFUSING
            && latest != null
            && latest.source().getStored().getSlotCount() > request.getDaySlotCount();
    return new Message.MemberAnswer(
        context.getSpec().key(), poll.iteration(), announcement, status, reply, hasLongPlans);
  }

  /** Sets {@link #latest}, and {@link #working} to the plan set that {@code token} names. */
  private MemberStatus loadPlans(Token token) {
    if (!isLatestCurrent) {
      isLatestCurrent = true;
      openedEpoch = 0;
      unalignedLatest = null;
      Token initial = baseResult.getToken(context.getIndex());
      if (initial.isJoined()) {
        inheritedWatts =
            key.findPlans(source.getVersions(identity.getNumber(), request.date()), initial)
                .map(
                    plans ->
                        new HorizonPlans(plans, request)
                            .getCountedWatts(key.decryptPlanIndex(initial)))
                .orElse(inheritedWatts);
      }
      Optional<PlanSet> stored =
          source
              .findLatestVersion(
                  identity.getNumber(), request.date(), context.getSpec().openedAtMillis())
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
      latest =
          stored
              .filter(plans -> !withholdsLatest)
              .map(
                  plans ->
                      LoadedPlans.load(plans, key, request, inheritedWatts, context.isResting()))
              .orElse(null);
    }
    if (!identity.accepts(context.getRosterPolicy()) || (withholdsLatest && !token.isJoined())) {
      return MemberStatus.REFUSING;
    }
    if (!token.isJoined()) {
      working = null;
      return latest == null ? MemberStatus.NO_PLANS : MemberStatus.READY;
    }
    if (latest != null && latest.digest() == token.digest()) {
      working = latest;

      return MemberStatus.ACTIVE;
    }
    if (working == null || working.digest() != token.digest()) {
      working =
          key.findPlans(source.getVersions(identity.getNumber(), request.date()), token)
              .map(
                  plans ->
                      LoadedPlans.load(plans, key, request, inheritedWatts, context.isResting()))
              .orElse(null);
    }
    if (working == null) {
      return MemberStatus.UNRESOLVED;
    }
    return latest == null ? MemberStatus.ACTIVE : MemberStatus.READY;
  }

  /** Limits the candidates to those that agree with what the home does in the frozen slots. */
  private MemberStatus restrictCandidates(Token token, MemberStatus status) {
    if (request.amendment().isEmpty()
        || (status != MemberStatus.READY && status != MemberStatus.ACTIVE)) {
      return status;
    }
    int[] countedWatts;
    if (working == null) {
      countedWatts = baseResult.computeProfile(context.getIndex());
    } else {
      PlanSet counted = working.source().getStored();
      countedWatts = counted.getWatts(key.decryptPlanIndex(token));
      working = working.withCandidates(working.source().findAgreeingPlans(countedWatts));
      if (latest == null) {
        return status;
      }
      if (status == MemberStatus.ACTIVE
          || working.source().equalsInUnfrozenSlots(latest.source().getStored())) {
        latest = working;
        return MemberStatus.ACTIVE;
      }
    }
    if (countedWatts.length > 0) {
      alignLatestPlans(countedWatts);
    }
    return status;
  }

  /**
   * No other home can cover a change in a frozen slot, so a join keeps {@code countedWatts} there.
   * See journal/0231-joins-during-the-day.md.
   */
  private void alignLatestPlans(int[] countedWatts) {
    LoadedPlans set = Objects.requireNonNull(latest);
    if (unalignedLatest == null) {
      unalignedLatest = set.source().getStored();
      int index =
          set.source()
              .toEligibleIndex(baseResult.findFollowedIndex(context.getIndex(), unalignedLatest));
      PlanSet aligned = set.source().alignFrozenSlots(index, countedWatts);
      if (!aligned.hasSameContent(unalignedLatest)) {
        set = LoadedPlans.load(aligned, key, request, inheritedWatts, context.isResting());
      }
      latest = set.withCandidates(set.source().findAgreeingPlans(aligned.getWatts(index)));
    }
    if (!set.source().getStored().hasSameContent(unalignedLatest)) {
      source.storeAlignedVersion(
          identity.getNumber(), request.date(), unalignedLatest, set.source().getStored());
    }
  }

  private Optional<MaskedReply> createReply(MemberPoll poll, Token token, MemberStatus status) {
    IterationKind kind = poll.poll().kind();
    SelectionKey.Randomness randomness = key.deriveRandomness(lastIteration);
    if (kind == IterationKind.DRY_RUN) {
      return Optional.of(createDryRun(poll, token, randomness));
    }
    Plan current = working == null ? null : new Plan(working, key.decryptPlanIndex(token));
    // A slow member can miss the poll that opens the joins, so its relay holds its join until then.
    // After a rejection, it goes on moving among its earlier plans instead.
    boolean wasRejected = current != null && openedEpoch == poll.poll().grant().grant().epoch();
    boolean joins = kind == IterationKind.JOIN || (poll.poll().hasRounds() && !wasRejected);
    if (status == MemberStatus.READY
        && joins
        && source.pinVersion(
            identity.getNumber(),
            context.getRequest().date(),
            Objects.requireNonNull(latest).source().getStored())) {
      Optional<MaskedReply> join = createJoin(poll, token, current, randomness);
      if (join.isPresent()) {
        return join;
      }
    }
    if (current == null) {
      return Optional.empty();
    }
    return poll.signal().map(signal -> createMove(poll.poll(), signal, token, current, randomness));
  }

  private MaskedReply createMove(
      Poll poll,
      MemberSignal signal,
      Token token,
      Plan current,
      SelectionKey.Randomness randomness) {
    LoadedPlans set = current.set();
    long[] statistics = new long[PlanChooser.STATISTIC_COUNT];

    int index =
        poll.kind() == IterationKind.JOIN
            ? set.candidates()
                .chooseCover(
                    signal,
                    current.index(),
                    computeOwnCoverShare(poll, set),
                    randomness.seed(),
                    findCoverSeed(poll))
            : set.candidates().chooseMove(signal, current.index(), randomness.seed(), statistics);
    Plan next = new Plan(set, set.source().toEligibleIndex(index));
    if (getCover(poll).lookaheadFactor() == 0 && next.movesLookaheadFrom(current)) {
      next = current;
    }
    return createChange(
        token,
        current,
        next,
        randomness,
        statistics,
        next.index() != current.index() && !next.hasWattsOf(current),
        next.movesLookaheadFrom(current));
  }

  /** Returns empty if the join would change the lookahead, and {@code poll} forbids that. */
  private Optional<MaskedReply> createJoin(
      MemberPoll poll, Token token, @Nullable Plan current, SelectionKey.Randomness randomness) {
    LoadedPlans set = Objects.requireNonNull(latest);
    SearchSettings search = context.getRequest().search();
    double coverShare = poll.poll().hasRounds() ? 0 : getCoverShare(poll.poll());
    double ownShare = coverShare == 0 ? 0 : computeOwnCoverShare(poll.poll(), set);
    int index =
        search.isClassic()
            ? ClassicChooser.choosePlan(
                search.objective(), set.plans(), poll.signal().orElseThrow().total())
            : set.candidates().chooseJoin(ownShare, randomness.seed());
    Plan next = new Plan(set, set.source().toEligibleIndex(index));
    // In a repeated first join, the default plans cancel against the earlier sum.
    Plan cancelled =
        coverShare > 0 && coverShare < 1 ? new Plan(set, set.plans().getDefaultIndex()) : current;
    boolean moved = cancelled == null || !next.hasWattsOf(cancelled) || search.isClassic();
    boolean movedLookahead =
        next.movesLookaheadFrom(ownShare < 1 ? cancelled : current)
            && !(current == null
                && set.source()
                    .hasLookaheadOf(next.index(), baseResult.computeProfile(context.getIndex())));
    return movedLookahead
            && poll.poll().kind() == IterationKind.JOIN
            && getCover(poll.poll()).lookaheadFactor() == 0
        ? Optional.empty()
        : Optional.of(
            createChange(token, current, next, randomness, NO_STATISTICS, moved, movedLookahead));
  }

  private double computeOwnCoverShare(Poll poll, LoadedPlans set) {
    double factor =
        set.source().hasOwnLookahead() ? Math.max(1, getCover(poll).lookaheadFactor()) : 1;
    return Math.min(1, factor * getCoverShare(poll));
  }

  private double getCoverShare(Poll poll) {
    return hidesOthers() ? getCover(poll).share() : 0;
  }

  private OptionalLong findCoverSeed(Poll poll) {
    return hidesOthers()
        ? getCover(poll).persistent().findDirectionSeed(identity.getCoverKey())
        : OptionalLong.empty();
  }

  /** A change that the operator can compute hides nobody. */
  private boolean hidesOthers() {
    return context.getRosterPolicy().hidesOthers(context.getIndex());
  }

  private ZoneCover getCover(Poll poll) {
    return poll.getCover(context.getAuthority().getZone(context.getIndex()));
  }

  private MaskedReply createDryRun(
      MemberPoll poll, Token base, SelectionKey.Randomness randomness) {
    if (latest != null && poll.signal().isPresent()) {
      // The choice is discarded. It makes this answer take as long as a move.
      latest
          .candidates()
          .chooseMove(
              poll.signal().get(),
              latest.plans().getDefaultIndex(),
              randomness.seed(),
              new long[PlanChooser.STATISTIC_COUNT]);
    }
    Token token = new Token(lastIteration, (byte) 0, base.digest(), 0);
    return maskReply(base, token, createWords(), 0, NO_STATISTICS, false, false);
  }

  private MaskedReply createChange(
      Token base,
      @Nullable Plan current,
      Plan next,
      SelectionKey.Randomness randomness,
      long[] statistics,
      boolean moved,
      boolean movedLookahead) {
    Token token =
        new Token(lastIteration, (byte) (next.index() ^ randomness.pad()), next.set().digest(), 0);
    long[] words = createWords();
    if (current == null || token.hasOtherPlansThan(base) || next.index() != current.index()) {
      addPlan(words, next, 1);
      if (current != null) {
        addPlan(words, current, -1);
      }
    }
    long checksumChange =
        next.set().checksums()[Byte.toUnsignedInt(token.ciphertext()) ^ randomness.pad()]
            - (current == null ? 0 : current.set().checksums()[current.index()]);
    return maskReply(base, token, words, checksumChange, statistics, moved, movedLookahead);
  }

  private void addPlan(long[] words, Plan plan, int sign) {
    PlanSet plans = plan.set().plans();
    plans.addTo(words, plan.index(), sign);
    if (hidesOthers()) {
      ReplyLayout.addToSketch(words, key.hashLoad(plans.getWatts(plan.index())), sign);
    }
  }

  private MaskedReply maskReply(
      Token base,
      Token token,
      long[] words,
      long checksumChange,
      long[] statistics,
      boolean moved,
      boolean movedLookahead) {
    long blindingChange = context.getRandom().nextLong();
    ReplyLayout.complete(
        words, blindingChange, statistics, moved && hidesOthers(), movedLookahead && hidesOthers());
    long[] maskResiduals = masker.addMasks(words, token.iteration());
    return new MaskedReply(
        MaskedReply.computeBasis(masker.getTeamId(), context.getIndex(), base),
        words,
        token.withBlindedChecksum(base.getBlindedChecksum() + checksumChange + blindingChange),
        maskResiduals);
  }

  private long[] createWords() {
    return new long[ReplyLayout.getWidth(request.getSlotCount())];
  }
}
