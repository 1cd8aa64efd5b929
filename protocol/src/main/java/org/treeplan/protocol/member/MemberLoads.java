package org.treeplan.protocol.member;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.treeplan.core.optimize.MemberSignal;
import org.treeplan.protocol.message.MemberStatus;

/** The load at which a run counts a {@link Member}, and those that it may go to. */
interface MemberLoads {
  /** Makes the next {@link #loadPlans} read the source again. */
  void invalidateCandidates();

  /** Returns whether {@link #loadPlans} is likely to need no source. */
  boolean isPreparedFor(MemberPoll poll, int row);

  /**
   * Derives the state for the tokens of {@code row}. The result completes once the disk has all
   * that resolves the tokens which the member may send.
   */
  CompletableFuture<?> loadPlans(MemberPoll poll, int row);

  MemberStatus getStatus();

  boolean waitsInCommittedRound();

  int getRevisionCount();

  boolean isExposed();

  /** Returns whether a plan reaches past midnight, so that it can change a lookahead. */
  boolean hasLongPlans();

  /** Returns null at the standard profile. */
  @Nullable NamedPlan getCounted();

  /** Requires a status that can update. */
  NamedPlan getUpdateTarget();

  /** Returns the loads to which the run may take the home. Requires that it has any. */
  Stream<int[]> streamOfferedWatts();

  /** Returns the loads that are not novel, although no seen token may name them. */
  default Stream<int[]> streamUnnamedWatts() {
    return Stream.empty();
  }

  /** Requires a status that can move. Returns the counted plan if the member prefers that. */
  NamedPlan chooseMoveTarget(MemberSignal signal, long seed, long[] statistics);

  /** Round 0 of plain I-EPOS is its first iteration, which responds to {@code total}. */
  void chooseClassicUpdate(long[] total);

  /**
   * Keeps the latest loads stored, because a token will name one. Returns false if they have been
   * replaced or exceed the storage budget.
   */
  boolean pinCandidates();

  /** Returns empty if the load with {@code digest} is lost. */
  Optional<CountedPlan> findPlan(long digest);
}
