package org.treeplan.protocol.tree;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.treeplan.protocol.agent.AgentContext;
import org.treeplan.protocol.message.AgentMessage;
import org.treeplan.protocol.message.AgentMessage.Pool;
import org.treeplan.protocol.message.AgentMessage.Proposal;
import org.treeplan.protocol.message.ReplyLayout;
import org.treeplan.protocol.message.Scope;
import org.treeplan.protocol.topology.Team;

/** A collector's requests to its two mask holders in one iteration. */
final class HolderRequests {
  /** A masked sum that waits for the mask sums of both holders. */
  private record Unmasking(long[] words, BitSet answeredSides, Consumer<long[]> onOpened) {}

  private final AgentContext context;
  private final Scope scope;
  private final Team team;
  private final FailureDetector failures;
  private final Map<BitSet, Unmasking> unmaskingsByParts = new HashMap<>();

  HolderRequests(AgentContext context, Scope scope, FailureDetector failures) {
    this.context = context;
    this.scope = scope;
    this.failures = failures;
    team = context.getTeam(scope);
  }

  /** Freezes the list of replies and opens their header. */
  void openHeader(ReplySum sum, Consumer<long[]> onOpened) {
    for (int side = 0; side < Team.SIDE_COUNT; side++) {
      failures.recordRequest(
          scope.kind(), team.getHolder(side), scope.iteration(), context.getNanoTime());
    }
    boolean withStatistics = context.getRequest().tree().canOpen(sum.getMembers().cardinality());
    sendRequest(
        new AgentMessage.ReplyList(sum.getMembers(), sum.collectNonces()),
        new BitSet(),
        ReplyLayout.getHeader(sum.getWords(), withStatistics),
        onOpened);
  }

  /** Opens {@code pool}, which is the sum of {@code parts}. */
  void openPool(BitSet parts, Pool pool, Consumer<Proposal> onOpened) {
    sendRequest(
        new AgentMessage.OpenParts(parts),
        parts,
        pool.words(),
        body -> onOpened.accept(new Proposal(ReplyLayout.getDelta(body), pool.cohorts())));
  }

  /** Passes the masks of {@code parts} to the parent's holders. Only a join is acknowledged. */
  void forwardParts(BitSet parts, int parentTeam, Runnable onAcknowledged) {
    sendRequest(
        new AgentMessage.ForwardParts(parts, parentTeam),
        parts,
        new long[1],
        unused -> onAcknowledged.run());
  }

  /** Completes a request once both holders have answered, unless its check word is wrong. */
  void receive(int from, AgentMessage.MaskSum masks) {
    int side = team.findSide(from);
    Unmasking unmasking = unmaskingsByParts.get(masks.parts());
    if (side < 0
        || unmasking == null
        || unmasking.answeredSides().get(side)
        || masks.words().length != unmasking.words().length) {
      return;
    }
    unmasking.answeredSides().set(side);
    long[] words = unmasking.words();
    for (int i = 0; i < words.length; i++) {
      words[i] -= masks.words()[i];
    }
    if (unmasking.answeredSides().cardinality() == Team.SIDE_COUNT && ReplyLayout.isOpened(words)) {
      unmasking.onOpened().accept(words);
    }
  }

  boolean hasSilentHolder() {
    return failures.isSilent(scope.kind(), team.firstHolder(), context.getNanoTime())
        || failures.isSilent(scope.kind(), team.secondHolder(), context.getNanoTime());
  }

  /** Records that the holders timed out, and returns whether the team should be replaced. */
  boolean recordTimeout() {
    boolean failed = false;
    for (int side = 0; side < Team.SIDE_COUNT; side++) {
      failed |= failures.recordTimeout(scope.kind(), team.getHolder(side), context.getNanoTime());
    }
    return failed;
  }

  private void sendRequest(
      AgentMessage request, BitSet parts, long[] maskedWords, Consumer<long[]> onOpened) {
    unmaskingsByParts.put(parts, new Unmasking(maskedWords.clone(), new BitSet(), onOpened));
    for (int side = 0; side < Team.SIDE_COUNT; side++) {
      context.send(scope, team.getHolder(side), request);
    }
  }
}
