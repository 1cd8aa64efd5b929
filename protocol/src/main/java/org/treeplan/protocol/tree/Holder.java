package org.treeplan.protocol.tree;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.protocol.agent.AgentContext;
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
import org.treeplan.protocol.privacy.PartCounts;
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
      RoleTask.CheckList list, long[] masks, long[] hiddenMask, RoleResult.ListChecked result) {}

  private final AgentContext context;
  private final OpeningPolicy policy;
  private final Topology topology;
  private final MaskKeys maskKeys;
  private final int[] keyIds;
  private final BitSet hidingMembers = new BitSet();

  private final long[] releasedNonces;
  private @Nullable CheckedList checked;
  private long listedIteration;
  private int queuedKeyCount;

  /** These run right after the last queued agreement, and so await no other holder of the host. */
  private List<Runnable> checksAfterLastKey = new ArrayList<>();

  /** Creates the holder of a cohort, which releases no nonce up to {@code releasedNonce}. */
  public Holder(AgentContext context, Scope scope, long releasedNonce) {
    this.context = context;
    topology = context.getAuthority().getTopology(scope.layout());
    policy = new OpeningPolicy(context.getSpec().getMinMovers(getZone(scope.cohort())));
    keyIds = new int[topology.getMemberCount(scope.cohort())];
    maskKeys = new MaskKeys(context.getSpec().key(), keyIds.length);
    releasedNonces = new long[keyIds.length];
    Arrays.fill(releasedNonces, releasedNonce);
  }

  /** Agrees keys in the background, unless a list has overtaken them and may have newer ones. */
  public RoleResult agreeKeys(RoleTask.AgreeKeys task) {
    if (task.scope().iteration() <= listedIteration) {
      return decline(DropReason.OUT_OF_TURN);
    }
    for (int row = 0;
        row < Math.min(task.memberIndexes().length, task.members().getSize());
        row++) {
      queueAgreement(task.scope(), task.members().get(row), task.memberIndexes()[row]);
    }
    return new RoleResult.KeysAccepted();
  }

  /** Agrees the new keys in the background, and then passes the result to {@code onResult}. */
  public void checkList(RoleTask.CheckList list, Consumer<RoleResult> onResult) {
    listedIteration = Math.max(listedIteration, list.scope().iteration());
    int[] rows =
        list.newKeyRows().stream().filter(row -> row < list.memberIndexes().length).toArray();
    for (int rank = 0; rank < Math.min(rows.length, list.newKeys().getSize()); rank++) {
      queueAgreement(list.scope(), list.newKeys().get(rank), list.memberIndexes()[rows[rank]]);
    }
    if (queuedKeyCount == 0) {
      onResult.accept(sumMasks(list));
    } else {
      checksAfterLastKey.add(() -> onResult.accept(sumMasks(list)));
    }
  }

  /** Returns the sealed masks. {@code onFaulty} receives the senders of damaged parts. */
  public RoleResult releaseMasks(RoleTask.ReleaseMasks task, IntConsumer onFaulty) {

    CheckedList own = checked;
    if (own == null || !own.list().scope().equals(task.scope())) {
      return decline(DropReason.OUT_OF_TURN);
    }
    Role recipientRole = task.release() == RoleTask.Release.FORWARD ? Role.HOLDER : Role.COLLECTOR;
    if (!permitsRole(recipientRole, task, task.recipientCohort(), task.recipient().agent())
        || !permitsRole(Role.COLLECTOR, task, task.collectorCohort(), task.collector().agent())) {
      return decline(DropReason.OUT_OF_ROLE);
    }
    RoleTask.CheckList list = own.list();
    Optional<SumSize> counted = countMembers(own, task);
    if (counted.isEmpty()) {
      return decline(DropReason.CHECKSUM);
    }
    SumSize size = counted.get();
    long[] words = own.masks().clone();
    long residual =
        Arrays.stream(own.result().residuals()).sum()
            - computeCountResidual(own.hiddenMask(), list);
    Set<Integer> cohorts = new HashSet<>(Set.of(task.scope().cohort()));
    for (Sealed sealed : task.parts()) {
      if (!cohorts.add(sealed.cohort())
          || !permitsRole(Role.HOLDER, task, sealed.cohort(), sealed.sender())
          || getZone(sealed.cohort()) != getZone(task.scope().cohort())) {
        return decline(DropReason.OUT_OF_ROLE);
      }
      Optional<SealedContent.ForwardedMasks> part =
          context
              .getKey()
              .open(task.scope().iteration(), sealed, SealedContent.ForwardedMasks.class)
              .filter(forwarded -> forwarded.isIntact(words.length));
      if (part.isEmpty()) {
        onFaulty.accept(sealed.sender());
        return decline(DropReason.CHECKSUM);
      }
      Aggregate.add(words, part.get().masks().words());
      residual += part.get().masks().residual();
      size = size.add(SumSize.fromWords(part.get().counts()));
    }
    if (!hasOnlyUnreleasedNonces(list) || !canRelease(task, size)) {
      return decline(DropReason.PRIVACY);
    }
    for (int row = 0; row < list.memberIndexes().length; row++) {
      releasedNonces[list.memberIndexes()[row]] = getNonce(list, row);
    }
    SealedContent.MaskSum masks = new SealedContent.MaskSum(words, residual);
    return task.release() == RoleTask.Release.FORWARD
        ? forwardMasks(task, list, masks, counted.get(), size)
        : sealPoolMasks(task, masks, size);
  }

  /** Returns the size of this holder's own list, or empty if a count is damaged. */
  private Optional<SumSize> countMembers(CheckedList own, RoleTask.ReleaseMasks task) {
    RoleTask.CheckList list = own.list();
    int[] hidingRows =
        IntStream.range(0, list.memberIndexes().length)
            .filter(row -> hidingMembers.get(list.memberIndexes()[row]))
            .toArray();
    int lateCount =
        (int) Arrays.stream(hidingRows).filter(row -> list.getNonceAge(row) > 0).count();
    int replyCount = list.memberIndexes().length;
    if (Arrays.stream(task.countMasks()).noneMatch(mask -> mask == own.result().countMask())
        || task.maskedHiddenCounts().length != ReplyLayout.HIDDEN_WIDTH) {
      return Optional.empty();
    }
    long[] hiddenCounts = new long[ReplyLayout.HIDDEN_WIDTH];
    Arrays.setAll(hiddenCounts, word -> task.maskedHiddenCounts()[word] - own.hiddenMask()[word]);
    return ReplyLayout.openCounts(task.maskedCount(), task.countMasks(), replyCount)
        .flatMap(counts -> ReplyLayout.addHiddenCounts(counts, hiddenCounts, replyCount))
        .map(SumSize.ofMembers(hidingRows.length, lateCount)::add);
  }

  /**
   * With the operator, the pool's leading holders could open a list that is too small, if only for
   * the local costs of an update. So the first holder of such a list seals a random part of its
   * masks to the collector instead. With a lookahead it always does, because the pad would show
   * whether the list has lookahead movers.
   */
  private RoleResult forwardMasks(
      RoleTask.ReleaseMasks task,
      RoleTask.CheckList list,
      SealedContent.MaskSum masks,
      SumSize listSize,
      SumSize size) {
    SealedContent.MaskSum forwarded = masks;
    byte[] padCiphertext = {};
    if (list.side() == 0
        && policy.isPrivate()
        && (context.getRequest().includesLookahead()
            || !policy.canOpenDelta(listSize)
            || listSize.memberCount() < policy.minMovers())) {
      SealedContent.Pad pad = SealedContent.Pad.create(context.getRandom(), masks.words().length);
      forwarded = masks.subtractPad(pad);
      padCiphertext = context.getKey().seal(task.scope(), task.collector(), pad);
    }
    SealedContent content = new SealedContent.ForwardedMasks(forwarded, size.toWords());
    return new RoleResult.SealedOutput(
        context.getKey().seal(task.scope(), task.recipient(), content),
        padCiphertext,
        false,
        0,
        Optional.empty(),
        padCiphertext.length > 0,
        0);
  }

  /** The coordinator subtracts the remainder, so a collector receives one vector per pool. */
  private RoleResult sealPoolMasks(
      RoleTask.ReleaseMasks task, SealedContent.MaskSum masks, SumSize size) {
    boolean asksForDelta = task.release() == RoleTask.Release.DELTA;
    long residual = masks.residual();
    boolean opensDelta = asksForDelta && policy.canOpenDelta(size);
    if (!opensDelta) {
      residual -= ReplyLayout.computeChecksum(ReplyLayout.getDeltaSection(masks.words()));
      ReplyLayout.clearDeltaSection(masks.words());
    }
    SealedContent.Pad pad = SealedContent.Pad.create(context.getRandom(), masks.words().length);
    return new RoleResult.SealedOutput(
        context.getKey().seal(task.scope(), task.collector(), pad),
        new byte[0],
        opensDelta,
        asksForDelta ? size.parts().lookaheadMoverCount() : 0,
        Optional.of(new SealedContent.MaskSum(masks.words(), residual).subtractPad(pad)),
        false,
        asksForDelta ? size.parts().nightMoverCount() : 0);
  }

  /** The answer to a request for the delta has a hidden count, which a small list would expose. */
  private boolean canRelease(RoleTask.ReleaseMasks task, SumSize size) {
    return switch (task.release()) {
      case FORWARD -> true;
      case STATISTICS -> policy.canOpenStatistics(size);
      case DELTA -> policy.canOpenDelta(size.withParts(PartCounts.ZERO));
    };
  }

  private int getZone(int cohort) {
    return topology.getZoneCohorts().getZone(cohort);
  }

  private long computeCountResidual(long[] hiddenMask, RoleTask.CheckList list) {
    return ReplyLayout.computeCountResidual(
        hiddenMask, list.side(), context.getRosterPolicy().getHolderCount());
  }

  private boolean permitsRole(Role role, RoleTask.ReleaseMasks task, int cohort, int agent) {
    return context.getAuthority().permitsRole(role, task.scope().layout(), cohort, agent);
  }

  private void queueAgreement(Scope scope, Party member, int memberIndex) {
    List<Runnable> checks = new ArrayList<>();
    checksAfterLastKey = checks;
    queuedKeyCount++;
    context.runWhenIdle(
        () -> {
          queuedKeyCount--;
          agreeKey(scope, member, memberIndex);
          checks.forEach(Runnable::run);
        });
  }

  /**
   * The key depends on the cohort and {@code memberIndex}, so a false claim gives no member's mask.
   */
  private void agreeKey(Scope scope, Party member, int memberIndex) {
    int keyId = Party.computeKeyId(member.publicKey());
    if (memberIndex >= 0 && memberIndex < keyIds.length && keyIds[memberIndex] != keyId) {
      maskKeys.setKey(
          memberIndex,
          context
              .getKey()
              .agreeMaskKey(
                  member.publicKey(),
                  scope.layout(),
                  scope.cohort(),
                  memberIndex,
                  member.agent(),
                  context.getIndex()));
      keyIds[memberIndex] = keyId;
      hidingMembers.set(
          memberIndex, context.getRosterPolicy().countsTowardMinMovers(member.agent()));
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
    long[] residuals = new long[list.memberIndexes().length];
    long[] hiddenMask = new long[ReplyLayout.HIDDEN_WIDTH];
    long residualSum = 0;
    for (int row = 0; row < residuals.length; row++) {
      maskKeys.addMask(masks, list.memberIndexes()[row], getNonce(list, row));
      Aggregate.add(hiddenMask, ReplyLayout.takeSpareWords(masks));
      residuals[row] =
          ReplyLayout.computeResidual(masks) + computeCountResidual(hiddenMask, list) - residualSum;
      residualSum += residuals[row];
    }
    long countMask = ReplyLayout.getCountWord(masks);
    checked =
        new CheckedList(
            list,
            masks,
            hiddenMask,
            new RoleResult.ListChecked(countMask, residuals, countMask + residualSum));
    return checked.result();
  }

  private boolean hasDistinctKnownMembers(RoleTask.CheckList list) {
    BitSet listed = new BitSet();
    for (int memberIndex : list.memberIndexes()) {
      if (memberIndex < 0
          || memberIndex >= keyIds.length
          || keyIds[memberIndex] == 0
          || listed.get(memberIndex)) {
        return false;
      }
      listed.set(memberIndex);
    }
    return list.lateAges().length == list.lateRows().length;
  }

  private boolean hasOnlyUnreleasedNonces(RoleTask.CheckList list) {
    for (int row = 0; row < list.memberIndexes().length; row++) {
      if (list.getNonceAge(row) < 0
          || getNonce(list, row) <= releasedNonces[list.memberIndexes()[row]]) {
        return false;
      }
    }
    return true;
  }

  private static long getNonce(RoleTask.CheckList list, int row) {
    return list.scope().iteration() - list.getNonceAge(row);
  }

  private RoleResult decline(DropReason reason) {
    context.getDrops().recordDrop(reason);
    return new RoleResult.Declined();
  }
}
