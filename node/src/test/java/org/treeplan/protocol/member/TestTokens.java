package org.treeplan.protocol.member;

import java.util.Optional;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.token.Token;

/** Gives the tests of a host the token that a member sends in an update. */
public final class TestTokens {
  /** A token, and the splice that resolves it. */
  public record Reply(Token token, Splice splice, CountedPlan counted) {}

  private TestTokens() {}

  /** {@code base} is the plan at which the home was counted, if it has joined. */
  public static Reply createReply(
      AgentIdentity identity,
      RunRequest request,
      Optional<CountedPlan> base,
      PlanSet plans,
      int planIndex) {
    var slots = new RunSlots(request);
    int ownSlotCount = slots.countOwnSlots(plans, false);
    Splice splice =
        base.map(counted -> Splice.createForUpdate(slots, counted, ownSlotCount))
            .orElseGet(
                () ->
                    Splice.createForJoin(
                        slots, plans.getWatts(planIndex), ownSlotCount, slots.getNoFreeze()));
    CountedPlan counted = splice.createPlan(slots, plans, planIndex);
    var key = new TokenKey(identity, request.date());
    return new Reply(
        key.encryptDigest(key.computeDigest(counted), Token.computeNonce(request.nonce(), 1)),
        splice,
        counted);
  }
}
