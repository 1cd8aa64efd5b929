package org.treeplan.protocol.tree;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.protocol.agent.AgentContext;
import org.treeplan.protocol.authority.DropCounter;
import org.treeplan.protocol.authority.DropReason;
import org.treeplan.protocol.crypto.MaskKeys;
import org.treeplan.protocol.message.Party;
import org.treeplan.protocol.message.ReplyLayout;
import org.treeplan.protocol.message.RoleResult;
import org.treeplan.protocol.message.RoleTask;
import org.treeplan.protocol.message.Scope;
import org.treeplan.protocol.message.Sealed;
import org.treeplan.protocol.message.SealedContent;
import org.treeplan.protocol.privacy.OpeningPolicy;
import org.treeplan.protocol.privacy.SumSize;
import org.treeplan.protocol.topology.Role;
import org.treeplan.protocol.topology.Topology;

/**
 * Holds one of the masks of each reply of a cohort. It accepts one list per iteration, counts the
 * movers itself, and releases each reply's mask at most once, so nobody can open a small sum or two
 * overlapping ones.
 */
public final class Holder {
  private record CheckedList(
      RoleTask.CheckList list, long[] masks, RoleResult.ListChecked result) {}

  private final AgentContext context;
  private final Topology topology;
  private final MaskKeys maskKeys;
  private final int[] keyIds;
  private final BitSet hidingMembers = new BitSet();
  private final long[] releasedNonces;
  private @Nullable CheckedList checked;

  /** Creates the holder of a cohort, which releases no nonce up to {@code releasedNonce}. */
  public Holder(AgentContext context, Scope scope, long releasedNonce) {
    this.context = context;
    topology = context.getAuthority().getTopology(scope.layout());
    keyIds = new int[topology.getMemberCount(scope.cohort())];
    maskKeys = new MaskKeys(context.getSpec().key(), keyIds.length);
    releasedNonces = new long[keyIds.length];
    Arrays.fill(releasedNonces, releasedNonce);
  }

  /** Agrees the new keys in the background, and then passes the result to {@code onResult}. */
  public void checkList(RoleTask.CheckList list, Consumer<RoleResult> onResult) {
    if (list.newKeys().isEmpty()) {
      onResult.accept(sumMasks(list));
      return;
    }
    list.newKeys().forEach(member -> context.runInBackground(() -> agreeKey(list.scope(), member)));
    context.runInBackground(() -> onResult.accept(sumMasks(list)));
  }

  /** Returns the sealed masks. {@code onFaulty} receives the senders of damaged parts. */
  public RoleResult releaseMasks(RoleTask.ReleaseMasks task, IntConsumer onFaulty) {
    DropCounter drops = context.getDrops();
    CheckedList own = checked;
    if (own == null || !own.list().scope().equals(task.scope())) {
      return decline(DropReason.OUT_OF_TURN);
    }
    Role recipientRole = task.release() == RoleTask.Release.FORWARD ? Role.HOLDER : Role.COLLECTOR;
    if (!permitsRole(recipientRole, task, task.recipientCohort(), task.recipient().agent())) {
      return decline(DropReason.OUT_OF_ROLE);
    }
    RoleTask.CheckList list = own.list();
    Optional<SumSize> movers =
        ReplyLayout.openMoverCounts(task.maskedCount(), task.countMasks(), list.offsets().length);
    if (movers.isEmpty()
        || Arrays.stream(task.countMasks()).noneMatch(mask -> mask == own.result().countMask())) {
      return decline(DropReason.CHECKSUM);
    }
    SumSize size =
        new SumSize(
                (int) Arrays.stream(list.offsets()).filter(hidingMembers::get).count(),
                0,
                list.joinCount(),
                0,
                (int)
                    IntStream.range(0, list.offsets().length)
                        .filter(
                            row ->
                                list.nonceAges()[row] > 0 && hidingMembers.get(list.offsets()[row]))
                        .count())
            .add(movers.get());
    long[] words = own.masks().clone();
    long residual = Arrays.stream(own.result().residuals()).sum();
    Set<Integer> cohorts = new HashSet<>(Set.of(task.scope().cohort()));
    for (Sealed sealed : task.parts()) {
      if (!cohorts.add(sealed.cohort())
          || !permitsRole(Role.HOLDER, task, sealed.cohort(), sealed.sender())) {
        return decline(DropReason.OUT_OF_ROLE);
      }
      Optional<SealedContent.ForwardedMasks> part =
          context
              .getKey()
              .open(task.scope().iteration(), sealed, SealedContent.ForwardedMasks.class)
              .filter(forwarded -> isIntact(forwarded.masks(), words.length));
      if (part.isEmpty()) {
        onFaulty.accept(sealed.sender());
        return decline(DropReason.CHECKSUM);
      }
      Aggregate.add(words, part.get().masks().words());
      residual += part.get().masks().residual();
      size = size.add(part.get().size());
    }
    if (!drops.check(hasOnlyUnreleasedNonces(list) && canRelease(task, size), DropReason.PRIVACY)) {
      return new RoleResult.Declined();
    }
    for (int row = 0; row < list.offsets().length; row++) {
      releasedNonces[list.offsets()[row]] = getNonce(list, row);
    }
    return sealMasks(task, words, residual, size);
  }

  /** Returns whether {@code masks} has {@code width} words that match its residual. */
  static boolean isIntact(SealedContent.MaskSum masks, int width) {
    return masks.words().length == width
        && ReplyLayout.computeResidual(masks.words()) == masks.residual();
  }

  private RoleResult sealMasks(
      RoleTask.ReleaseMasks task, long[] words, long residual, SumSize size) {
    long withheldResidual = 0;
    if (task.release() == RoleTask.Release.STATISTICS) {
      withheldResidual = ReplyLayout.computeChecksum(ReplyLayout.getDeltaSection(words));
      ReplyLayout.clearDeltaSection(words);
    }
    SealedContent.MaskSum masks = new SealedContent.MaskSum(words, residual - withheldResidual);
    SealedContent content =
        task.release() == RoleTask.Release.FORWARD
            ? new SealedContent.ForwardedMasks(masks, size)
            : new SealedContent.ReleasedMasks(masks);
    return new RoleResult.SealedOutput(
        context.getKey().seal(task.scope(), task.recipient(), content));
  }

  private boolean canRelease(RoleTask.ReleaseMasks task, SumSize size) {
    OpeningPolicy policy = context.getRequest().tree().toOpeningPolicy();
    return switch (task.release()) {
      case FORWARD -> task.parts().isEmpty();
      case STATISTICS -> policy.canOpenStatistics(size, task.participantCount());
      case DELTA ->
          policy.canOpenStatistics(size, task.participantCount())
              && policy.canOpenDelta(size, task.participantCount());
    };
  }

  private boolean permitsRole(Role role, RoleTask.ReleaseMasks task, int cohort, int agent) {
    return context.getAuthority().permitsRole(role, task.scope().layout(), cohort, agent);
  }

  private void agreeKey(Scope scope, Party member) {
    int offset = topology.getOffset(member.agent());
    int keyId = Party.computeKeyId(member.publicKey());
    if (topology.getCohort(member.agent()) == scope.cohort() && keyIds[offset] != keyId) {
      maskKeys.setKey(
          offset,
          context
              .getKey()
              .agreeMaskKey(
                  member.publicKey(), scope.layout(), member.agent(), context.getIndex()));
      keyIds[offset] = keyId;
      hidingMembers.set(offset, context.getRosterPolicy().hidesOthers(member.agent()));
    }
  }

  private RoleResult sumMasks(RoleTask.CheckList list) {
    if (checked != null && checked.list().scope().iteration() >= list.scope().iteration()) {
      return decline(DropReason.OUT_OF_TURN);
    }
    if (!hasDistinctKnownMembers(list)) {
      return decline(DropReason.MALFORMED);
    }
    if (!hasOnlyUnreleasedNonces(list)) {
      return decline(DropReason.PRIVACY);
    }
    long[] masks = new long[ReplyLayout.getWidth(context.getRequest().getSlotCount())];
    long[] residuals = new long[list.offsets().length];
    long residualSum = 0;
    for (int row = 0; row < residuals.length; row++) {
      maskKeys.addMask(masks, list.offsets()[row], getNonce(list, row));
      residuals[row] = ReplyLayout.computeResidual(masks) - residualSum;
      residualSum += residuals[row];
    }
    long countMask = ReplyLayout.getCountWord(masks);
    checked =
        new CheckedList(
            list, masks, new RoleResult.ListChecked(countMask, residuals, countMask + residualSum));
    return checked.result();
  }

  private boolean hasDistinctKnownMembers(RoleTask.CheckList list) {
    BitSet listed = new BitSet();
    for (int offset : list.offsets()) {
      if (offset < 0 || offset >= keyIds.length || keyIds[offset] == 0 || listed.get(offset)) {
        return false;
      }
      listed.set(offset);
    }
    return list.nonceAges().length == list.offsets().length;
  }

  private boolean hasOnlyUnreleasedNonces(RoleTask.CheckList list) {
    for (int row = 0; row < list.offsets().length; row++) {
      if (list.nonceAges()[row] < 0 || getNonce(list, row) <= releasedNonces[list.offsets()[row]]) {
        return false;
      }
    }
    return true;
  }

  private static long getNonce(RoleTask.CheckList list, int row) {
    return list.scope().iteration() - list.nonceAges()[row];
  }

  private RoleResult decline(DropReason reason) {
    context.getDrops().recordDrop(reason);
    return new RoleResult.Declined();
  }
}
