package org.treeplan.protocol.tree;

import java.util.Arrays;
import java.util.Optional;
import java.util.function.IntConsumer;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.protocol.agent.AgentContext;
import org.treeplan.protocol.authority.DropReason;
import org.treeplan.protocol.message.Deposit;
import org.treeplan.protocol.message.RoleResult;
import org.treeplan.protocol.message.RoleTask;
import org.treeplan.protocol.message.RoundMask;
import org.treeplan.protocol.message.RoundProposal;
import org.treeplan.protocol.message.Scope;
import org.treeplan.protocol.message.Sealed;
import org.treeplan.protocol.message.SealedContent;
import org.treeplan.protocol.topology.Role;

/**
 * An agent besides the root that keeps the mask of a {@link Deposit}. It never reads the round, and
 * has no state.
 */
public final class Deputy {
  private Deputy() {}

  /** Returns the root's answer to {@code task}, under a fresh mask. */
  public static RoleResult sealRound(
      AgentContext context, RoleTask.SealRound task, RoundProposal round) {
    Scope scope = task.scope();
    boolean arePermitted =
        task.deputies().stream()
            .allMatch(
                deputy ->
                    context
                        .getAuthority()
                        .permitsRole(
                            Role.COLLECTOR, scope.layout(), scope.cohort(), deputy.agent()));
    if (!context.getDrops().check(arePermitted, DropReason.OUT_OF_ROLE)) {
      return new RoleResult.Declined();
    }
    RoundMask mask = RoundMask.create(context.getRandom());
    return new RoleResult.SealedRound(
        mask.maskRound(round),
        task.deputies().stream()
            .map(
                deputy ->
                    context.getKey().seal(scope, deputy, new SealedContent.DepositedMask(mask)))
            .map(ciphertext -> new Sealed(context.getIndex(), scope.cohort(), ciphertext))
            .toList());
  }

  /** Passes the sender of a mask that does not have the expected checksums to {@code onFaulty}. */
  public static RoleResult verifyMask(
      AgentContext context, RoleTask.VerifyDeposit task, IntConsumer onFaulty) {
    int width = Aggregate.getWidth(context.getRequest().getSlotCount());
    boolean isIntact =
        openMask(context, task.id(), task.mask())
            .filter(
                mask ->
                    Arrays.equals(
                        mask.computeChecksums(task.checksums().length, width), task.checksums()))
            .isPresent();
    if (context.getDrops().check(isIntact, DropReason.CHECKSUM)) {
      return new RoleResult.DepositVerified();
    }
    onFaulty.accept(task.mask().sender());
    return new RoleResult.Declined();
  }

  public static RoleResult revealMask(AgentContext context, RoleTask.RevealDeposit task) {
    return openMask(context, task.id(), task.mask())
        .<RoleResult>map(RoleResult.RevealedMask::new)
        .orElseGet(RoleResult.Declined::new);
  }

  private static Optional<RoundMask> openMask(AgentContext context, long id, Sealed sealed) {
    return context
        .getKey()
        .open(id, sealed, SealedContent.DepositedMask.class)
        .map(SealedContent.DepositedMask::mask);
  }
}
