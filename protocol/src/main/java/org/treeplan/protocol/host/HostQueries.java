package org.treeplan.protocol.host;

import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.core.calendar.Horizon;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.runtime.HostRefusal;

/**
 * What a host answers about its own agents. Thread-safe. Selections are linearizable, and futures
 * fail with a {@link org.treeplan.protocol.runtime.RefusedException}.
 */
public interface HostQueries {
  /** Returns the selections of {@code round}, or of the latest committed round. */
  CompletableFuture<Selections> getSelections(String runId, OptionalInt round);

  /** Returns the latest selections of the run that is in force for the ISO {@code date}. */
  CompletableFuture<Selections> getSelectionsForDate(String date);

  /** Returns when the newest run for {@code date} opened, or 0 if there is none. */
  CompletableFuture<Long> findOpeningMillis(int agent, String date);

  /** Returns what the newest run does with {@code plans}. Call it after {@link #notifyPlans}. */
  CompletableFuture<Admission> checkAdmission(int agent, String date, PlanSet plans);

  /** Returns the estimated current time on the ledger's clock, once the ledger has answered. */
  OptionalLong getLedgerTimeMillis();

  /** Returns whether the host has a gateway that is in touch with the ledger's leader. */
  boolean isConnected();

  /** Returns whether this process has merged all of its backups at the ledger into the disk. */
  boolean hasReadBackups();

  /** Returns why the gateways refuse this host, until one accepts it again. */
  Optional<HostRefusal> findRefusal();

  /** Returns whether the home was removed, or this device revoked or replaced. */
  default boolean isRevoked() {
    return findRefusal().equals(Optional.of(HostRefusal.REVOKED));
  }

  /** Returns whether the operator is known to have removed {@code agent} from a shared host. */
  boolean isRemoved(int agent);

  /** Returns the newest run of the ISO {@code date} that the host knows to be open. */
  Optional<OpenRun> findOpenRun(String date);

  /** Returns false once the secret of {@code agent} is known not to match its enrolled key. */
  boolean hasEnrolledSecret(int agent);

  /** Tells the unfinished runs of the ISO {@code date} that {@code agent} has stored new plans. */
  void notifyPlans(int agent, String date);

  /**
   * Returns {@code day} with the lookahead of its newest unfinished run, or else the default
   * lookahead.
   */
  default Horizon getHorizon(DeliveryDay day) {
    return findOpenRun(day.date().toString())
        .flatMap(run -> run.request().lookahead())
        .map(lookahead -> new Horizon(day, lookahead.slotCount()))
        .orElseGet(() -> Horizon.ofHours(day, Horizon.DEFAULT_LOOKAHEAD_HOURS));
  }
}
