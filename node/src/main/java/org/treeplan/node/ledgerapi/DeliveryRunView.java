package org.treeplan.node.ledgerapi;

import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Locale;
import org.treeplan.protocol.run.RunStatus;

/**
 * A delivery run, as JSON.
 *
 * @param state {@code collecting}, {@code final}, or {@code abandoned} after a restore of the
 *     ledger
 */
public record DeliveryRunView(String id, LocalDate date, String state, Instant cutoff) {
  private static final String COLLECTING = "collecting";

  /** The response of {@code GET /v1/delivery/{date}/runs}, oldest first. */
  public record Listing(List<DeliveryRunView> runs) {}

  static DeliveryRunView create(RunStatus run) {
    return new DeliveryRunView(
        run.id(),
        LocalDate.parse(run.request().date()),
        run.phase().isActive() ? COLLECTING : run.phase().name().toLowerCase(Locale.ROOT),
        Instant.ofEpochMilli(run.request().cutoffMillis()));
  }

  public boolean hasEnded() {
    return !state.equals(COLLECTING);
  }
}
