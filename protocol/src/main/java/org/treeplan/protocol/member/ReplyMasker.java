package org.treeplan.protocol.member;

import org.treeplan.protocol.agent.AgentContext;
import org.treeplan.protocol.authority.DropReason;
import org.treeplan.protocol.crypto.MaskKeys;
import org.treeplan.protocol.message.MaskedReply;
import org.treeplan.protocol.message.Party;
import org.treeplan.protocol.message.ReplyLayout;
import org.treeplan.protocol.privacy.Change;
import org.treeplan.protocol.token.Token;
import org.treeplan.protocol.topology.Role;
import org.treeplan.protocol.topology.Topology;

/** Masks one member's replies under the keys that it shares with its holders. */
final class ReplyMasker {
  private final AgentContext context;
  private final MaskKeys keys;
  private final int[] holderKeyIds;
  private int layout = -1;
  private long holderSetId;
  private boolean needsKeyCheck;

  ReplyMasker(AgentContext context) {
    this.context = context;
    holderKeyIds = new int[context.getRosterPolicy().getHolderCount()];
    keys = new MaskKeys(context.getSpec().key(), holderKeyIds.length);
  }

  boolean hasKeys(MemberPoll poll) {
    return layout == poll.poll().layout() && holderSetId == poll.holderSetId();
  }

  /** New plans readmit an excluded device, whose masks would void its cohort's sum once more. */
  void requestKeyCheck() {
    needsKeyCheck = true;
  }

  /**
   * Returns whether the run key is found damaged. It is checked on request, and when {@code poll}
   * replaces a holder: only that one would disagree with this member, which could as well be the
   * holder's fault.
   */
  boolean detectsDamagedKey(MemberPoll poll) {
    needsKeyCheck =
        layout == poll.poll().layout()
            && (needsKeyCheck || (!poll.holders().isEmpty() && !hasKeys(poll)))
            && !context.getKey().isIntact();
    return needsKeyCheck;
  }

  /** Agrees keys with the holders that have changed, unless the topology forbids the holder set. */
  void agreeKeys(MemberPoll poll) {
    if (poll.holders().isEmpty()
        || hasKeys(poll)
        || !context.getDrops().check(isPermittedHolderSet(poll), DropReason.OUT_OF_ROLE)) {
      return;
    }
    int nextLayout = poll.poll().layout();
    for (int side = 0; side < holderKeyIds.length; side++) {
      Party holder = poll.holders().get(side);
      int keyId = Party.computeKeyId(holder.publicKey());
      if (layout != nextLayout || holderKeyIds[side] != keyId) {
        keys.setKey(
            side,
            context
                .getKey()
                .agreeMaskKey(
                    holder.publicKey(),
                    nextLayout,
                    poll.cohort(),
                    context
                        .getAuthority()
                        .getTopology(nextLayout)
                        .getMemberIndex(context.getIndex()),
                    context.getIndex(),
                    holder.agent()));
        holderKeyIds[side] = keyId;
      }
    }
    layout = nextLayout;
    holderSetId = poll.holderSetId();
  }

  /** Returns k of this member's zone. */
  int getMinMovers() {
    return context.getSpec().getMinMovers(context.getAuthority().getZone(context.getIndex()));
  }

  /** Adds every holder's mask to {@code words}. No token iteration may be used twice. */
  MaskedReply maskReply(long basis, long[] words, Token token, Change change) {
    boolean isUpdate = ReplyLayout.isUpdate(words);
    long boundBasis = isUpdate ? MaskedReply.bindChange(basis, change) : basis;
    long nonce = token.getIteration(context.getSpec().key());
    int sideCount = holderKeyIds.length;
    long[] residuals = new long[sideCount];
    long[] counts = ReplyLayout.encodeHiddenCounts(change, getMinMovers(), isUpdate);
    long[] hiddenCounts = new long[sideCount * counts.length];
    long previousResidual = ReplyLayout.computeResidual(words);
    for (int side = 0; side < sideCount; side++) {
      keys.addMask(words, side, nonce);
      long[] countMask = ReplyLayout.takeSpareWords(words);
      long residual = ReplyLayout.computeResidual(words);
      for (int index = 0; index < counts.length; index++) {
        hiddenCounts[side * counts.length + index] = countMask[index] + counts[index];
      }
      residuals[side] =
          residual
              - previousResidual
              + ReplyLayout.computeCountResidual(countMask, side, sideCount);
      previousResidual = residual;
    }
    for (int index = words.length - counts.length; index < words.length; index++) {
      words[index] = context.getRandom().nextLong();
    }
    return new MaskedReply(boundBasis, words, token, residuals, hiddenCounts);
  }

  /** The holders must be candidates of this member's own cohort, each on another host. */
  private boolean isPermittedHolderSet(MemberPoll poll) {
    Topology topology = context.getAuthority().getTopology(poll.poll().layout());
    return topology.getCohort(context.getIndex()) == poll.cohort()
        && poll.holders().size() == holderKeyIds.length
        && poll.holders().stream()
                .mapToInt(Party::agent)
                .filter(holder -> topology.isCandidate(Role.HOLDER, poll.cohort(), holder))
                .map(context.getRosterPolicy().roster()::getHost)
                .distinct()
                .count()
            == holderKeyIds.length;
  }
}
