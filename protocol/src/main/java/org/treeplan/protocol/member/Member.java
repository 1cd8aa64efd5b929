package org.treeplan.protocol.member;

import java.util.Arrays;
import java.util.Optional;
import java.util.SplittableRandom;
import org.treeplan.core.optimize.PlanChooser;
import org.treeplan.protocol.admission.Offer;
import org.treeplan.protocol.agent.AgentContext;
import org.treeplan.protocol.authority.DropReason;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.MaskedReply;
import org.treeplan.protocol.message.MemberStatus;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.ReplyLayout;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.token.Token;

/**
 * The only role that reads an agent's plans. It answers each poll with a masked move and a fresh
 * token, or once with its masked offset. It keeps no round state: its working plan is in the token
 * that comes with the poll.
 */
public final class Member {

  private static final long[] NO_STATISTICS = {};

  private final AgentContext context;
  private final SelectionKey key;
  private final MemberPlans plans;
  private final ReplyMasker masker;
  private final MemberOffset offset;
  private Message.Announcement announcement;

  /** Of the latest plans in the last answer that could move; 0 before the first. */
  private long answeredDigest;

  private long lastIteration;

  public Member(
      AgentContext context, AgentIdentity identity, PlanSource source, BaseResult baseResult) {
    this.context = context;
    key = new SelectionKey(identity, context.getSpec().key(), context.getRequest().getAncestors());
    plans = new MemberPlans(context, identity, source, baseResult, key);
    masker = new ReplyMasker(context);
    offset = new MemberOffset(context, identity, key, plans, masker, baseResult.getOffsetLog());
    announcement =
        new Message.Announcement(
            context.getIndex(),
            context.getKey().getParty().publicKey(),
            identity.getPowerLimitWatts(),
            0);
  }

  /** Makes the next answer read the plan source again. */
  public void invalidatePlans() {
    masker.requestKeyCheck();
    plans.invalidateLatest();
  }

  /** Returns whether {@link #answerPoll} needs neither key agreement nor the plan source. */
  public boolean isSetUp(MemberPoll poll) {
    return plans.isLoadedFor(poll.request()) && (poll.holders().isEmpty() || masker.hasKeys(poll));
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
    MemberStatus status = plans.loadPlans(poll, token);
    if (status == MemberStatus.REFUSING) {
      return Optional.of(reportStatus(poll, status));
    }
    if (masker.detectsDamagedKey(poll)) {
      return Optional.of(reportStatus(poll, MemberStatus.FAULTY));
    }
    masker.agreeKeys(poll);
    boolean canReply = masker.hasKeys(poll) && !mayBeRepeated;
    IterationKind kind = poll.poll().kind();
    boolean namesLatest = kind == IterationKind.JOIN || poll.poll().hasRounds();
    if (canReply && namesLatest && status.canMove() && !plans.pinLatest(token)) {
      status = plans.loadPlans(poll, token);
    }
    if (status.canMove()) {
      announceRevision(poll);
    }
    Optional<Offer> offer = status.canMove() ? offset.findOffer(poll, token) : Optional.empty();
    Optional<MaskedReply> reply = Optional.empty();
    if (canReply && kind == IterationKind.DRY_RUN) {
      reply = Optional.of(createDryRun(poll, token, status));
    } else if (canReply && namesLatest && status.canMove()) {
      if (offer.isPresent() && offset.claimReply(poll, token)) {
        reply = Optional.of(offset.createReply(poll, token, offer.get()));
        offer = offer.map(Offer::toReplied);
      } else if (kind == IterationKind.MOVE && poll.signal().isPresent()) {
        reply = Optional.of(createMove(poll, token, status));
      }
    }
    return Optional.of(
        new Message.MemberAnswer(
            context.getSpec().key(),
            iteration,
            announcement,
            status,
            reply,
            status.canMove() && hasLongPlans(poll, status),
            offer));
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
        Optional.empty());
  }

  /** Added candidates change neither the offset nor the shift, but they void the root's proofs. */
  private void announceRevision(MemberPoll poll) {
    long digest = plans.getLatest().storedDigest();
    if (digest != answeredDigest && answeredDigest != 0 && poll.poll().hasRounds()) {
      announcement =
          new Message.Announcement(
              announcement.agent(),
              announcement.publicKey(),
              announcement.powerLimitWatts(),
              announcement.revisionCount() + 1);
    }
    answeredDigest = digest;
  }

  private boolean hasLongPlans(MemberPoll poll, MemberStatus status) {
    RunRequest request = poll.request();
    if (poll.poll().hasRounds()
        && (!request.includesLookahead() || status == MemberStatus.REVISED)) {
      return request.includesLookahead();
    }
    return plans.getLatest().source().getStored().getSlotCount() > request.getDaySlotCount();
  }

  private MaskedReply createMove(MemberPoll poll, Token base, MemberStatus status) {
    SelectionKey.Randomness randomness = key.deriveRandomness(lastIteration);
    LoadedPlans latest = plans.getLatest();
    Shift current = plans.getShift();
    Shift nearest = plans.findNearestShift();
    long[] statistics = new long[PlanChooser.STATISTIC_COUNT];
    int index =
        plans
            .getCandidates()
            .chooseMove(
                poll.signal().orElseThrow(), nearest.index(), randomness.seed(), statistics);
    if (status == MemberStatus.REVISED && takesDefaultPlan(poll, randomness.seed())) {
      index = latest.getDefaultIndex();
    }
    Shift next = plans.normalizeShift(new Shift(latest, latest.source().toEligibleIndex(index)));
    if (status == MemberStatus.REVISED
        && new SplittableRandom(randomness.seed() + 1).nextDouble()
            < poll.signal().orElseThrow().rule().retentionProbability()) {
      next = current;
    }
    long[] words = computeMove(poll, current, next);
    boolean movesLookahead = latest.source().changesLookahead(words, false);
    if (movesLookahead
        && poll.poll()
            .fixedLookaheadZones()
            .get(context.getAuthority().getZone(context.getIndex()))) {
      next = status == MemberStatus.REVISED ? current : nearest;
      words = computeMove(poll, current, next);
      movesLookahead = false;
    }
    boolean isMover = countsTowardMinMovers() && hasWatts(poll, words);
    if (isMover) {
      key.addLoadSketch(words, poll.request());
      ReplyLayout.addToSketch(words, key.hashLoad(next.set().hashShift(next.index()), 0), 1);
      ReplyLayout.addToSketch(words, key.hashLoad(current.set().hashShift(current.index()), 0), -1);
    }
    if (!plans.getHistory().layout().parts().isEmpty()) {
      ReplyLayout.addDifferenceCounts(
          words, countDifferences(current, isMover ? next : current, movesLookahead));
    }
    Token token =
        base.withShift(
            lastIteration, (byte) (next.index() ^ randomness.pad()), next.set().digest());
    long checksumChange =
        new Shift(next.set(), Byte.toUnsignedInt(token.ciphertext()) ^ randomness.pad())
                .getChecksum()
            - current.getChecksum();
    return maskMove(
        poll, base, token, words, checksumChange, statistics, isMover, isMover && movesLookahead);
  }

  /**
   * A revised home has no working plan to keep, so it abstains at its default plan. That can break
   * a limit, so the search then needs a third candidate to move the home to.
   */
  private boolean takesDefaultPlan(MemberPoll poll, long seed) {
    boolean hasLimits =
        !poll.request().search().objective().limits().isEmpty()
            || !context.getSpec().getGrid().isEmpty();
    return plans.getCandidates().hasIndex(plans.getLatest().getDefaultIndex())
        && (!hasLimits || plans.getCandidates().streamIndexes().count() > 2)
        && new SplittableRandom(~seed).nextDouble()
            < poll.signal().orElseThrow().rule().abstentionProbability();
  }

  private long[] countDifferences(Shift current, Shift next, boolean movesLookahead) {
    if (!countsTowardMinMovers()) {
      return plans.getHistory().layout().encodeReply(0, 0, 0, 0);
    }
    ShiftHistory.Hashes before = current.hashParts();
    ShiftHistory.Hashes after = next.equals(current) ? before : next.hashParts();
    // Revised plans can have another shift in a frozen morning, which no move carries.
    return plans
        .getHistory()
        .encodeMove(
            plans.hashAnchor(),
            before,
            movesLookahead
                ? after
                : new ShiftHistory.Hashes(after.unfrozenSlots(), before.lookahead()),
            key);
  }

  private static long[] computeMove(MemberPoll poll, Shift current, Shift next) {
    long[] words = createWords(poll);
    if (next.index() != current.index() || next.set().digest() != current.set().digest()) {
      next.addTo(words, 1);
      current.addTo(words, -1);
      Arrays.fill(words, 0, poll.request().getFrozenSlotCount(), 0);
    }
    return words;
  }

  private MaskedReply createDryRun(MemberPoll poll, Token base, MemberStatus status) {
    if (status.canMove() && poll.signal().isPresent()) {
      // The choice is discarded. It makes this answer take as long as a move.
      plans
          .getCandidates()
          .chooseMove(
              poll.signal().get(),
              plans.findNearestShift().index(),
              key.deriveRandomness(lastIteration).seed(),
              new long[PlanChooser.STATISTIC_COUNT]);
    }
    Token token = new Token(lastIteration, (byte) 0, base.digest(), 0);
    return maskMove(poll, base, token, createWords(poll), 0, NO_STATISTICS, false, false);
  }

  private MaskedReply maskMove(
      MemberPoll poll,
      Token base,
      Token token,
      long[] words,
      long checksumChange,
      long[] statistics,
      boolean isMover,
      boolean movesLookahead) {
    long blindingChange = context.getRandom().nextLong();
    ReplyLayout.complete(words, blindingChange, statistics, isMover, false);
    return masker.maskReply(
        MaskedReply.computeBasis(poll.holderSetId(), context.getIndex(), base),
        words,
        token.withBlindedChecksum(base.getBlindedChecksum() + checksumChange + blindingChange),
        movesLookahead);
  }

  /** A change that the operator can compute hides nobody. */
  private boolean countsTowardMinMovers() {
    return context.getRosterPolicy().countsTowardMinMovers(context.getIndex());
  }

  static boolean hasWatts(MemberPoll poll, long[] words) {
    for (int slot = 0; slot < poll.request().getSlotCount(); slot++) {
      if (words[slot] != 0) {
        return true;
      }
    }
    return false;
  }

  static long[] createWords(MemberPoll poll) {
    return new long[ReplyLayout.getWidth(poll.request().getSlotCount())];
  }
}
