package org.treeplan.protocol.member;

import java.util.Arrays;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.treeplan.core.optimize.ClassicChooser;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.protocol.admission.Offer;
import org.treeplan.protocol.agent.AgentContext;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.MaskedReply;
import org.treeplan.protocol.message.ReplyLayout;
import org.treeplan.protocol.token.Token;

/**
 * States and masks a member's offset: the reference of its latest plans minus its anchor. Not
 * thread-safe.
 */
final class MemberOffset {
  /** The anchor, the latest plans and the poll, for which {@code offer} has been derived. */
  private record KnownOffer(
      long anchorDigest,
      LoadedPlans latest,
      boolean hasRounds,
      boolean isDayOnly,
      Optional<Offer> offer) {}

  private final AgentContext context;
  private final AgentIdentity identity;
  private final SelectionKey key;
  private final MemberPlans plans;
  private final ReplyMasker masker;
  private final OffsetLog log;
  private @Nullable KnownOffer knownOffer;

  /** The basis of the current offer's last reply, which the relay keeps; 0 before the first. */
  private long sentBasis;

  private boolean hasReplacedMove;

  MemberOffset(
      AgentContext context,
      AgentIdentity identity,
      SelectionKey key,
      MemberPlans plans,
      ReplyMasker masker,
      OffsetLog log) {
    this.context = context;
    this.identity = identity;
    this.key = key;
    this.plans = plans;
    this.masker = masker;
    this.log = log;
  }

  Optional<Offer> findOffer(MemberPoll poll, Token token) {
    LoadedPlans latest = plans.getLatest();
    boolean hasRounds = poll.poll().hasRounds();
    if (knownOffer == null
        || knownOffer.anchorDigest() != token.getAnchorDigest()
        || !knownOffer.latest().equals(latest)
        || knownOffer.hasRounds() != hasRounds
        || knownOffer.isDayOnly() != isDayOnly(poll)) {
      knownOffer =
          new KnownOffer(
              token.getAnchorDigest(),
              latest,
              hasRounds,
              isDayOnly(poll),
              createOffer(poll, token));
      sentBasis = 0;
    }
    return knownOffer.offer();
  }

  private Optional<Offer> createOffer(MemberPoll poll, Token token) {
    if (token.getAnchorDigest() == plans.getLatest().digest()) {
      return Optional.empty();
    }
    LoadedPlans nextAnchor = selectNextAnchor(poll);
    long[] words = computeOffset(poll, nextAnchor, nextAnchor.getDefaultIndex());
    // A total also counts the local costs, so another cost of the default plan is an offset too.
    if (token.isAnchored() && Arrays.stream(words).allMatch(word -> word == 0)) {
      return Optional.empty();
    }
    // A standard profile has 5% more energy than the home declares.
    boolean changesEnergy =
        !token.isAnchored()
            || poll.request().tree().minMovers() == 1
            || Arrays.stream(words, 0, poll.request().getDaySlotCount()).sum() != 0;
    boolean keepsDay =
        Arrays.stream(words, 0, poll.request().getDaySlotCount()).allMatch(watts -> watts == 0);
    int traitWithoutEnergy =
        Member.hasWatts(poll, words)
            ? Offer.MOVES_LOAD | (keepsDay ? Offer.KEEPS_DAY : 0)
            : Offer.CHANGES_ONLY_COST;
    int traits =
        Offer.HAS_ID_FIELDS
            | (changesEnergy ? Offer.CHANGES_ENERGY : traitWithoutEnergy)
            | classifyCarryOver(poll, words)
            | classifyLookahead(poll, nextAnchor, words)
            | (identity.isExposed(
                    plans.getLatest().source().getStored(), context.getRosterPolicy().roster())
                ? Offer.IS_EXPOSED
                : 0);
    if (isHidden(traits) && recordRepeat(poll, describeOffset(token))) {
      traits |= Offer.REPEATS_LOST_OFFSET;
    }
    return Optional.of(
        new Offer(
            hashDefaultPlan(nextAnchor) ^ plans.findAnchor().map(this::hashDefaultPlan).orElse(0L),
            token.getAnchorDigest(),
            context.getRosterPolicy().countsTowardMinMovers(context.getIndex()) ? traits : 0,
            false));
  }

  private int classifyLookahead(MemberPoll poll, LoadedPlans nextAnchor, long[] offset) {
    LoadedPlans latest = plans.getLatest();
    int trait = nextAnchor.source().changesLookahead(offset, true) ? Offer.CHANGES_LOOKAHEAD : 0;
    if (nextAnchor.digest() != latest.digest()) {
      return trait | Offer.OMITS_LOOKAHEAD;
    } else if (trait != 0 || !joinsWithShift(poll)) {
      return trait;
    }
    long[] shift = Member.createWords(poll);
    new Shift(latest, findNearestIndex()).addTo(shift, 1);
    return latest.source().changesLookahead(shift, false)
        ? Offer.SHIFTS_LOOKAHEAD | (isDayOnly(poll) ? 0 : Offer.CHANGES_LOOKAHEAD)
        : 0;
  }

  private int classifyCarryOver(MemberPoll poll, long[] offset) {
    int start = getFirstOffsetSlot(poll);
    int end = poll.request().getDaySlotCount();
    long[] carried = plans.computeUncountedCarryOver();
    if (Arrays.stream(carried, start, end).allMatch(watts -> watts == 0)) {
      return 0;
    }
    return Offer.HAS_CARRY_OVER
        | (Arrays.equals(offset, start, end, carried, start, end) ? Offer.IS_CARRY_OVER : 0);
  }

  /** Returns whether an offset with {@code traits} must stay hidden from the operator. */
  private boolean isHidden(int traits) {
    return (traits & Offer.IS_EXPOSED) == 0
        && context.getIndex() >= context.getRosterPolicy().roster().getStandInCount();
  }

  /**
   * Returns whether {@code offset} may repeat a lost one. It is then recorded, even if no poll asks
   * for it.
   */
  private boolean recordRepeat(MemberPoll poll, SentOffset offset) {
    boolean isRepeat =
        log.isLost(offset) && !(poll.poll().hasRounds() && log.isNewRevision(offset));
    if (isRepeat) {
      log.recordOffset(offset);
    }
    return isRepeat;
  }

  private SentOffset describeOffset(Token token) {
    return new SentOffset(
        context.getSpec().key(),
        identity.getNumber(),
        token.getAnchorDigest(),
        plans.getLatest().source().hashDefaultEnergy());
  }

  private long hashDefaultPlan(LoadedPlans set) {
    HorizonPlans source = set.source();
    return (key.hashLoad(source.hashDefaultPlan(), 1)
            & ~(Offer.LOAD_ID_MASK | Offer.ENERGY_ID_MASK | Offer.LOOKAHEAD_ID_MASK))
        | (key.hashLoad(source.hashDefaultLoad(), 5) & Offer.LOAD_ID_MASK)
        | (key.hashLoad(source.hashDefaultEnergy(), 2) & Offer.ENERGY_ID_MASK)
        | (key.hashLoad(source.hashDefaultLookahead(), 3) & Offer.LOOKAHEAD_ID_MASK);
  }

  private boolean isDayOnly(MemberPoll poll) {
    return !poll.poll().hasRounds()
        && poll.poll().fixedLookaheadZones().get(context.getAuthority().getZone(context.getIndex()))
        && context.getRosterPolicy().countsTowardMinMovers(context.getIndex());
  }

  /** Returns the latest plans, or their delivery day if no batch would hide their lookahead. */
  private LoadedPlans selectNextAnchor(MemberPoll poll) {
    LoadedPlans latest = plans.getLatest();
    return isDayOnly(poll)
            && latest
                .source()
                .changesLookahead(computeOffset(poll, latest, latest.getDefaultIndex()), true)
        ? LoadedPlans.load(
            latest.source().cropToDay(), PlanDigests.toDayDigest(latest.digest()), poll.request())
        : latest;
  }

  /** The coordinator subtracts the standard profile, whose shape a member does not know. */
  private long[] computeOffset(MemberPoll poll, LoadedPlans nextAnchor, int index) {
    long[] words = Member.createWords(poll);
    nextAnchor.addAnchor(words, index, 1);
    plans.findAnchor().ifPresent(anchor -> anchor.addAnchor(words, anchor.getDefaultIndex(), -1));
    Arrays.fill(words, 0, getFirstOffsetSlot(poll), 0);
    return words;
  }

  /**
   * Returns the default plan, or in round 0 the nearest one that the frozen slots permit. No later
   * round could correct those slots, or raise the cost for the load that is still to come.
   */
  private int selectJoinedIndex(MemberPoll poll, Offer offer) {
    boolean omitsShift =
        offer.hasTrait(Offer.OMITS_LOOKAHEAD)
            || (offer.hasTrait(Offer.SHIFTS_LOOKAHEAD) && !offer.hasTrait(Offer.CHANGES_LOOKAHEAD));
    return joinsWithShift(poll) && !omitsShift
        ? findNearestIndex()
        : plans.getLatest().getDefaultIndex();
  }

  private static boolean joinsWithShift(MemberPoll poll) {
    return !poll.poll().hasRounds() && poll.request().hasFrozenSlots();
  }

  private int findNearestIndex() {
    return plans.getLatest().source().toEligibleIndex(plans.findNearestShift().index());
  }

  /** Round 0 is the only sum that has the frozen slots. */
  private static int getFirstOffsetSlot(MemberPoll poll) {
    return poll.poll().hasRounds() ? poll.request().getFrozenSlotCount() : 0;
  }

  private long computeOffsetBasis(MemberPoll poll, Token token) {
    return MaskedReply.computeOffsetBasis(
        poll.holderSetId(), context.getIndex(), token, poll.poll());
  }

  /**
   * Returns whether the reply to {@code poll} is the offset. New holders need it again, but it
   * never replaces two moves in a row.
   */
  boolean claimReply(MemberPoll poll, Token token) {
    IterationKind kind = poll.poll().kind();
    boolean isMissing = sentBasis != computeOffsetBasis(poll, token);
    if (kind != IterationKind.MOVE) {
      return isMissing || kind == IterationKind.JOIN;
    }
    // Under a separable cost all homes move at once, and a later sum may lack the movers.
    hasReplacedMove =
        isMissing && !hasReplacedMove && !poll.request().search().objective().isSeparable();
    return hasReplacedMove;
  }

  private void recordOffset(Token base, Offer offer) {
    if (isHidden(offer.traits())) {
      log.recordOffset(describeOffset(base));
    }
  }

  MaskedReply createReply(MemberPoll poll, Token base, Offer offer) {
    recordOffset(base, offer);
    LoadedPlans latest = plans.getLatest();
    SearchSettings search = poll.request().search();
    // Round 0 of plain I-EPOS is its first iteration.
    int index =
        search.isClassic() && !poll.poll().hasRounds()
            ? latest
                .source()
                .toEligibleIndex(
                    ClassicChooser.choosePlan(
                        search.objective(), latest.plans(), poll.signal().orElseThrow().total()))
            : selectJoinedIndex(poll, offer);
    int firstSlot = getFirstOffsetSlot(poll);
    LoadedPlans nextAnchor = selectNextAnchor(poll);
    long checksumChange =
        nextAnchor.computeAnchorChecksum(index, firstSlot)
            - plans
                .findAnchor()
                .map(anchor -> anchor.computeAnchorChecksum(anchor.getDefaultIndex(), firstSlot))
                .orElse(0L);
    long[] words = computeOffset(poll, nextAnchor, index);
    if (poll.poll().hasRounds()
        && context.getRosterPolicy().countsTowardMinMovers(context.getIndex())) {
      key.addLoadSketch(words, poll.request());
    }
    long blindingChange = context.getRandom().nextLong();
    ReplyLayout.complete(
        words,
        blindingChange,
        new long[0],
        offer.hasTrait(Offer.CHANGES_ENERGY),
        // Holders need not hide an offset without a load. BatchRule hides its cost.
        offer.hasTrait(Offer.IS_EXPOSED) || offer.hasTrait(Offer.CHANGES_ONLY_COST),
        offer.hasTrait(Offer.MOVES_LOAD));
    sentBasis = computeOffsetBasis(poll, base);
    byte ciphertext = (byte) (index ^ key.deriveRandomness(poll.poll().iteration()).pad());
    return masker.maskReply(
        sentBasis,
        words,
        new Token(poll.poll().iteration(), ciphertext, latest.storedDigest(), 0)
            .withAnchor(nextAnchor.digest(), checksumChange + blindingChange),
        offer.hasTrait(Offer.CHANGES_LOOKAHEAD));
  }
}
