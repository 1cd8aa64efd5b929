package org.treeplan.protocol.member;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.run.RunRequest;

/** The durable plan sets of a host's agents. Called on the host's scheduler, so it must be fast. */
@FunctionalInterface
public interface PlanSource {
  /**
   * Returns the latest and the pinned plan sets that {@code agent} has synced to disk for the ISO
   * {@code date}, newest first. Any of them that has a token's values resolves that token.
   */
  List<PlanSet> getVersions(int agent, String date);

  /**
   * Returns the latest candidates for a run with {@code request}. Their plan set is one of {@link
   * #getVersions}. A member reads them again only when its host is notified of new plans.
   */
  default Optional<Candidates> findCandidates(int agent, RunRequest request) {
    return getVersions(agent, request.date()).stream().findFirst().map(Candidates::of);
  }

  /** Resolves a token of the ISO {@code date} that an earlier release has written. */
  default Selection resolveArchivedToken(ArchivedToken token, String date) {
    return Selection.createUnresolved(token.getAgent());
  }

  /**
   * Keeps {@code plans} stored after later submissions, because a token may name one of them from
   * now on. Returns false if they have already been replaced, or exceed the agent's storage budget.
   */
  default boolean pinVersion(int agent, String date, PlanSet plans) {
    return true;
  }

  /**
   * Loads the plan sets of {@code date} in the background, so that the other methods need no disk
   * access for some minutes. The result is already complete, or completes on {@code scheduler}.
   */
  default CompletableFuture<?> loadDate(String date, Executor scheduler) {
    return CompletableFuture.completedFuture(date);
  }

  /**
   * Like {@link #loadDate}, for the run that opened at {@code openedAtMillis}. Its members call
   * {@link #findCandidates} only after the result has completed.
   */
  default CompletableFuture<?> prepareRun(
      RunRequest request, long openedAtMillis, Executor scheduler) {
    return loadDate(request.date(), scheduler);
  }

  /**
   * Runs {@code reader}, which may read {@code date} from disk, in the background, and does not
   * keep that date in memory. The result completes like that of {@link #loadDate}.
   */
  default CompletableFuture<?> scanDateAsync(String date, Runnable reader, Executor scheduler) {
    reader.run();
    return CompletableFuture.completedFuture(date);
  }
}
