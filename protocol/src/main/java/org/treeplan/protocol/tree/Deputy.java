package org.treeplan.protocol.tree;

import java.util.Optional;
import java.util.function.IntConsumer;
import org.treeplan.protocol.agent.AgentContext;
import org.treeplan.protocol.authority.DropReason;
import org.treeplan.protocol.message.Deposit;
import org.treeplan.protocol.message.RoleResult;
import org.treeplan.protocol.message.RoleTask;
import org.treeplan.protocol.message.RoundProposal;
import org.treeplan.protocol.message.Sealed;
import org.treeplan.protocol.message.SealedContent;

/**
 * An agent besides the root that can reveal a round, from its {@link Deposit}. It keeps no state.
 */
public final class Deputy {
  private Deputy() {}

  /** Passes the sender of a round that does not match its tokens to {@code onFaulty}. */
  public static RoleResult verifyRound(
      AgentContext context, RoleTask.VerifyDeposit task, IntConsumer onFaulty) {
    boolean isIntact =
        openRound(context, task.id(), task.round())
            .filter(round -> round.matchesChecksums(task.checksums()))
            .isPresent();
    if (context.getDrops().check(isIntact, DropReason.CHECKSUM)) {
      return new RoleResult.DepositVerified();
    }
    onFaulty.accept(task.round().sender());
    return new RoleResult.Declined();
  }

  public static RoleResult revealRound(AgentContext context, RoleTask.RevealDeposit task) {
    return openRound(context, task.id(), task.round())
        .<RoleResult>map(RoleResult.RevealedRound::new)
        .orElseGet(RoleResult.Declined::new);
  }

  private static Optional<RoundProposal> openRound(AgentContext context, long id, Sealed sealed) {
    return context
        .getKey()
        .open(id, sealed, SealedContent.DepositedRound.class)
        .map(SealedContent.DepositedRound::round);
  }
}
