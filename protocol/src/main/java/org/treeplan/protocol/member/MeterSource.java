package org.treeplan.protocol.member;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** The meter readings of a host's agents. Called on the host's scheduler. */
@FunctionalInterface
public interface MeterSource {
  MeterSource NONE = (agent, date) -> Optional.empty();

  /**
   * Returns the latest readings for the ISO {@code date}, which have only gaps if the home has
   * withdrawn them. May throw a {@code RefusedException}.
   */
  Optional<MeterReadings> findReadings(int agent, String date);

  /** Like {@link PlanSource#loadDate}, for {@link #findReadings} of {@code agents}. */
  default CompletableFuture<?> loadDate(String date, int[] agents, Executor scheduler) {
    return CompletableFuture.completedFuture(date);
  }
}
