package org.treeplan.node.ledgerapi;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.treeplan.protocol.ledger.LedgerState;
import org.treeplan.protocol.run.RunStatus;
import org.treeplan.protocol.run.TreeHealth;

/**
 * A delivery run, as JSON.
 *
 * @param state {@code collecting}, {@code final}, or {@code abandoned} after a restore of the
 *     ledger
 * @param leadingAgentIds the root, and then the collectors directly below it; empty without a root
 */
public record DeliveryRunView(
    String id, LocalDate date, String state, Instant cutoff, List<String> leadingAgentIds) {
  private static final String COLLECTING = "collecting";

  /** The response of {@code GET /v1/delivery/{date}/runs}, oldest first. */
  public record Listing(List<DeliveryRunView> runs) {}

  static DeliveryRunView create(LedgerState ledger, RunStatus run) {
    TreeHealth health = run.health();
    int[] agents =
        health.rootAgent() < 0
            ? new int[0]
            : IntStream.concat(
                    IntStream.of(health.rootAgent()), Arrays.stream(health.rootChildAgents()))
                .toArray();
    return new DeliveryRunView(
        run.id(),
        LocalDate.parse(run.request().date()),
        run.phase().isActive() ? COLLECTING : run.phase().name().toLowerCase(Locale.ROOT),
        Instant.ofEpochMilli(run.request().cutoffMillis()),
        ledger.readRegistry(registry -> RunViews.listAgentIds(agents, registry)));
  }

  @JsonIgnore
  public boolean isCollecting() {
    return state.equals(COLLECTING);
  }

  @JsonIgnore
  public boolean isFinal() {
    return state.equals("final");
  }
}
