package org.treeplan.protocol.admission;

import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.treeplan.protocol.token.Token;

/**
 * What the coordinator knows about each member's latest plans: its offset, and whether its shift is
 * one of theirs. Agents are named by roster index. Not thread-safe.
 */
public final class OffsetState {
  private static final long REVISED = Long.MAX_VALUE;

  private final BitSet offeringAgents = new BitSet();
  private final long[] ids;
  private final int[] traits;

  /** The members that have missed a batch and have not answered since. */
  private final BitSet missingAgents = new BitSet();

  /** The first token iteration whose shift is one of the latest plans, or {@link #REVISED}. */
  private final long[] currentSinceIterations;

  private boolean hasRecordedRevisedShift;

  /**
   * The anchor digest that the root's last batch has given each member, or 0. A new root drops an
   * uncommitted batch, and a member that is silent then does not repeat its offer.
   */
  private final long[] addedAnchors;

  private int arrivalCount;

  public OffsetState(int agentCount) {
    ids = new long[agentCount];
    traits = new int[agentCount];
    addedAnchors = new long[agentCount];
    currentSinceIterations = new long[agentCount];
  }

  /** Records that {@code agent} has answered a poll with {@code token}, without its offer. */
  public void recordAnswer(int agent, Token token, boolean isRevised) {
    hasRecordedRevisedShift |= isRevised;
    arrivalCount += isRevised && !isEstimated(agent) ? 1 : 0;
    currentSinceIterations[agent] =
        isRevised ? REVISED : Math.min(currentSinceIterations[agent], token.iteration());
    missingAgents.clear(agent);
    if (addedAnchors[agent] != token.getAnchorDigest()) {
      addedAnchors[agent] = 0;
    }
  }

  /** Replaces the offers of {@code answeredAgents}, after {@link #recordAnswer}. */
  public void recordOffers(BitSet answeredAgents, OfferTable offers) {
    for (int row = 0; row < offers.getSize(); row++) {
      int agent = offers.agents()[row];
      boolean isReplaced = hasOffer(agent) && ids[agent] != offers.ids()[row];
      arrivalCount += isReplaced || !isEstimated(agent) ? 1 : 0;
      ids[agent] = offers.ids()[row];
      traits[agent] = offers.getTraits(row);
    }
    offeringAgents.andNot(answeredAgents);
    Arrays.stream(offers.agents()).forEach(offeringAgents::set);
  }

  /** Records that the root has approved the shift in {@code token}. */
  public void recordShift(int agent, Token token) {
    currentSinceIterations[agent] = Math.min(currentSinceIterations[agent], token.iteration());
  }

  /** Records that the root has added the offset of {@code agent}, or has subtracted it again. */
  public void recordOffset(int agent, boolean isAdded) {
    offeringAgents.set(agent, !isAdded);
  }

  /** Records that a batch has made {@code anchorDigest} the working anchor of {@code agent}. */
  public void recordAnchor(int agent, long anchorDigest) {
    addedAnchors[agent] = anchorDigest;
  }

  public void recordMissing(int agent) {
    missingAgents.set(agent);
  }

  public boolean isAvailable(int agent) {
    return offeringAgents.get(agent) && !missingAgents.get(agent);
  }

  public boolean hasOffer(int agent) {
    return offeringAgents.get(agent);
  }

  /** Returns whether any member has answered that it cannot follow its shift. */
  public boolean hasRecordedRevisedShift() {
    return hasRecordedRevisedShift;
  }

  /** Returns whether the working shift of {@code agent} is none of its latest plans'. */
  public boolean isRevised(int agent) {
    return currentSinceIterations[agent] == REVISED;
  }

  /** Returns whether the {@code committed} token counts the latest plans only by an estimate. */
  public boolean isEstimated(int agent, Token committed, Token working) {
    return hasOffer(agent)
        || committed.iteration() < currentSinceIterations[agent]
        || (addedAnchors[agent] != 0 && committed.getAnchorDigest() != addedAnchors[agent])
        || committed.getAnchorDigest() != working.getAnchorDigest();
  }

  /** Returns the members that have got an offset or a revised shift since the last call. */
  public int takeArrivalCount() {
    int count = arrivalCount;
    arrivalCount = 0;
    return count;
  }

  /** Returns the members whose offsets a relay may hold or get. */
  public IntStream streamAvailable() {
    return offeringAgents.stream().filter(this::isAvailable);
  }

  /** Returns the members whose offer has a carry-over, whether they are available or not. */
  public IntStream streamCarryOvers() {
    return offeringAgents.stream().filter(agent -> (traits[agent] & Offer.HAS_CARRY_OVER) != 0);
  }

  public OfferTable listOffers(IntStream agents) {
    OfferTable.Builder offers = new OfferTable.Builder();
    agents.forEach(agent -> offers.add(agent, ids[agent], traits[agent]));
    return offers.build();
  }

  private boolean isEstimated(int agent) {
    return hasOffer(agent) || isRevised(agent);
  }
}
