package org.treeplan.protocol.host;

import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.treeplan.core.plan.PlanSet;

/**
 * What a host answers about its own agents. Thread-safe. Selections are linearizable, and futures
 * fail with a {@link org.treeplan.protocol.runtime.RefusedException}.
 */
public interface HostQueries {
  /** Returns the selections of {@code round}, or of the latest committed round. */
  CompletableFuture<Selections> getSelections(String runId, OptionalInt round);

  /** Returns the latest selections of the run that is in force for the ISO {@code date}. */
  CompletableFuture<Selections> getSelectionsForDate(String date);

  /** Returns whether {@code agent} joined an unfinished run with a set other than {@code plans}. */
  CompletableFuture<Boolean> isJoinedWithOtherPlans(int agent, String date, PlanSet plans);

  /** Returns the estimated current time on the ledger's clock, once the ledger has answered. */
  OptionalLong getLedgerTimeMillis();

  /** Tells the unfinished runs of the ISO {@code date} that {@code agent} has stored new plans. */
  void notifyPlans(int agent, String date);
}
