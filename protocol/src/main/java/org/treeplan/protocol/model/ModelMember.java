package org.treeplan.protocol.model;

import java.util.BitSet;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.treeplan.core.optimize.MemberSignal;
import org.treeplan.core.optimize.PlanChooser;

/** A member of a {@link SearchModel}. It is not polled while its reply is in transit. */
final class ModelMember {
  /** A proposal, which counts in the first poll from {@code arrivalIteration} on. */
  record Reply(int planIndex, long[] statistics, int pollIteration, int arrivalIteration) {}

  private final PlanChooser chooser;
  private final BitSet publishedIndexes = new BitSet(0);
  private @Nullable Reply pendingReply;
  private int inheritedIndex = PlanChooser.NO_PLAN;

  ModelMember(PlanChooser chooser) {
    this.chooser = chooser;
  }

  /** Returns the reply that arrives in {@code iteration}, which may answer an earlier signal. */
  Optional<Reply> pollReply(
      MemberSignal signal, int workingIndex, long randomSeed, int iteration, int delayIterations) {
    Reply reply = pendingReply;
    if (reply == null) {
      long[] statistics = new long[PlanChooser.STATISTIC_COUNT];
      reply =
          new Reply(
              chooser.choosePlan(signal, workingIndex, inheritedIndex, randomSeed, statistics),
              statistics,
              iteration,
              iteration + delayIterations);
    }
    boolean hasArrived = reply.arrivalIteration() <= iteration;
    pendingReply = hasArrived ? null : reply;
    return hasArrived ? Optional.of(reply) : Optional.empty();
  }

  void publishPlan(int index) {
    publishedIndexes.set(index);
  }

  boolean isPublished(int index) {
    return publishedIndexes.get(index);
  }

  void inheritPlan(int index) {
    inheritedIndex = index;
    discardPendingReply();
  }

  void discardPendingReply() {
    pendingReply = null;
  }
}
