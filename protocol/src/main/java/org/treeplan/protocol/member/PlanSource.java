package org.treeplan.protocol.member;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.treeplan.core.plan.FixedLoad;
import org.treeplan.core.plan.PlanSet;

/** The durable plan sets of a host's agents. Called on the host's scheduler, so it must be fast. */
@FunctionalInterface
public interface PlanSource {
  /**
   * Returns every plan set that {@code agent} has synced to disk for the ISO {@code date}, newest
   * first. An agent finds the one that it joined with by its digest.
   */
  List<PlanSet> getVersions(int agent, String date);

  /**
   * Loads the plan sets of {@code date} in the background, so that the other methods need no disk
   * access for some minutes. The result is already complete, or completes on {@code scheduler}.
   */
  default CompletableFuture<?> loadDate(String date, Executor scheduler) {
    return CompletableFuture.completedFuture(date);
  }

  /**
   * Runs {@code reader}, which may read {@code date} from disk, in the background, and does not
   * keep that date in memory. The result completes like that of {@link #loadDate}.
   */
  default CompletableFuture<?> scanDateAsync(String date, Runnable reader, Executor scheduler) {
    reader.run();
    return CompletableFuture.completedFuture(date);
  }

  /**
   * Returns the plan set for the run that opened at {@code openedAtMillis}: the last one that was
   * submitted and not reserved for later runs, unless it is lost.
   */
  default Optional<PlanSet> findLatestVersion(int agent, String date, long openedAtMillis) {
    return getVersions(agent, date).stream().findFirst();
  }

  /** Returns the submission from which the host has derived {@code plans}. */
  default PlanSet getSubmittedPlans(int agent, String date, PlanSet plans) {
    return plans;
  }

  /** Returns the load that could no longer change when {@code plans} became the latest version. */
  default FixedLoad getFixedLoad(int agent, String date, PlanSet plans) {
    return FixedLoad.NONE;
  }

  /** Returns what the host has added to the first slots of {@code plans} for the previous day. */
  default int[] getCarriedWatts(int agent, String date, PlanSet plans) {
    return new int[0];
  }

  /**
   * Keeps {@code plans} stored after later submissions, because a run may count them from now on.
   * Returns false if they have already been replaced, or exceed the agent's storage budget.
   */
  default boolean pinVersion(int agent, String date, PlanSet plans) {
    return true;
  }

  /**
   * Returns the time after which a run must open to use {@link #findLatestVersion}, or 0 if that is
   * not reserved.
   */
  default long getReservedAfterMillis(int agent, String date, long openedAtMillis) {
    return 0;
  }

  /** Returns whether the agent has opted out, even if its latest version is damaged. */
  default boolean isOptedOut(int agent, String date) {
    return false;
  }

  /** Returns the setpoints of {@code plans} in the run that opened at {@code openedAtMillis}. */
  default PlanSetpoints getSetpoints(
      int agent, String date, PlanSet plans, long openedAtMillis, int daySlotCount) {
    return PlanSetpoints.NONE;
  }

  /**
   * Returns when the home last requested {@link #findLatestVersion}: 0 if that is unknown, and
   * {@link Long#MAX_VALUE} for a request to this process, which follows whatever the disk has lost,
   * by any clock.
   */
  default long getRequestMillis(int agent, String date, long openedAtMillis) {
    return 0;
  }

  /**
   * Returns {@code plans} as plan store format 4 held them, if they were submitted in that format.
   */
  default Optional<PlanSet> findFormat4Plans(int agent, String date, PlanSet plans) {
    return Optional.empty();
  }
}
