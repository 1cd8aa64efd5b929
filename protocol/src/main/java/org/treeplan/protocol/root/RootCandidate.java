package org.treeplan.protocol.root;

import java.util.Optional;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import org.treeplan.protocol.agent.AgentContext;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Query;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.message.Scope;
import org.treeplan.protocol.tree.Collector;

/**
 * Claims an epoch when the ledger invites this agent, and runs the {@link Root} if the claim wins.
 */
public final class RootCandidate {
  private final AgentContext context;
  private final RandomGenerator random;
  private final IntFunction<Collector> rootCollectors;
  private int claimedEpoch;
  private Optional<Root> root = Optional.empty();

  /**
   * Creates a candidate. {@code rootCollectors} gives this agent's collector of cohort 0 in a
   * layout.
   */
  public RootCandidate(
      AgentContext context, RandomGenerator random, IntFunction<Collector> rootCollectors) {
    this.context = context;
    this.random = random;
    this.rootCollectors = rootCollectors;
  }

  public void receiveInvite(Message.Invite invite) {
    claimEpoch(invite.epoch() + 1, 0);
  }

  public void observe(Message.RunSummary run) {
    findActiveRoot().ifPresent(active -> active.observe(run));
  }

  public void receiveTokenRequest(Scope scope, int collector) {
    findActiveRoot().ifPresent(active -> active.sendTokens(scope, collector));
  }

  private Optional<Root> findActiveRoot() {
    root = root.filter(active -> !active.isEnded());
    return root;
  }

  private void claimEpoch(int epoch, int rejectedBatchCount) {
    if (epoch <= claimedEpoch) {
      return;
    }
    claimedEpoch = epoch;
    long run = context.getSpec().key();
    context.callLedger(
        new Command.ClaimEpoch(
            run,
            epoch - 1,
            context.getRoster().getAgentNumber(context.getIndex()),
            random.nextLong()),
        outcome -> {
          if (outcome instanceof Reply.Done) {
            context.callLedger(
                new Query.GetRootState(run),
                reply -> {
                  if (reply instanceof Reply.RootState saved
                      && saved.epoch() == epoch
                      && epoch == claimedEpoch) {
                    startRoot(saved, rejectedBatchCount);
                  }
                });
          }
        });
  }

  private void startRoot(Reply.RootState saved, int rejectedBatchCount) {
    root.ifPresent(Root::end);
    root =
        Optional.of(
            new Root(
                context,
                saved,
                rootCollectors,
                rejectedBatchCount,
                batchCount -> claimEpoch(saved.epoch() + 1, batchCount)));
    root.get().start(saved.progress());
  }
}
