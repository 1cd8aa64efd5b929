package org.treeplan.testkit.simulation.check;

import java.util.List;
import org.treeplan.protocol.message.Party;
import org.treeplan.protocol.message.Poll;
import org.treeplan.protocol.token.Token;

/**
 * A member's reply without its masks.
 *
 * @param delta the watts in the reply. A home at its standard profile sends its whole plan
 * @param next equals {@code previous} if the reply changes nothing, or if its masks are not those
 *     of the polled holders
 */
public record UnmaskedReply(
    Poll poll,
    List<Party> holders,
    Token polledToken,
    int[] delta,
    CountedPlan previous,
    CountedPlan next) {
  public boolean isUpdate() {
    return poll.kind().asksForUpdate();
  }
}
