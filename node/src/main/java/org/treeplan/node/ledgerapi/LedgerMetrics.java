package org.treeplan.node.ledgerapi;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.treeplan.protocol.ledger.Ledger;
import org.treeplan.protocol.ledger.LedgerState;
import org.treeplan.protocol.registry.Registry;

/**
 * Gauges over this replica's local state. A gauge of the newest run is NaN until it has a value.
 */
record LedgerMetrics(MeterRegistry registry, Ledger ledger, RunScheduler scheduler) {
  void registerGauges() {
    LedgerState state = ledger.getLocalState();
    addGauge("ledger.leader", "1 if this replica leads", () -> ledger.isLeader() ? 1 : 0);
    addGauge(
        "enrolled.agents", "Enrolled agents", () -> state.readRegistry(Registry::getAgentCount));
    addGauge(
        "schedule.overdue",
        "1 if the scheduled run should be open but is not",
        () -> scheduler.isOverdue(state) ? 1 : 0);
    addRunGauge("final", "1 if it is final", run -> run.isFinal() ? 1 : 0);
    addRunGauge("cutoff.timestamp.seconds", "cutoff", run -> run.cutoff().toEpochSecond());
    addRunGauge("round", "latest committed round", RunView::latestRound);
    addRunGauge("certified.gap.ratio", "certified gap", RunView::certifiedGap);
    addRunGauge("agents", "agents in the roster", RunView::agentCount);
    addRunGauge("joined.agents", "agents that joined", RunView::joinedCount);
    addRunGauge("waiting.agents", "joiners that are not yet counted", RunView::waitingCount);
    addRunGauge(
        "offline.agents", "joined agents that do not reply", run -> run.tree().offlineCount());
    addRunGauge(
        "failed.cohorts", "cohorts that do not reply", run -> run.tree().failedCohortCount());
    addRunGauge("epoch", "number of roots so far", run -> run.tree().epoch());
  }

  private void addRunGauge(
      String name, String description, Function<RunView, @Nullable Number> getValue) {
    LedgerState state = ledger.getLocalState();
    addGauge(
        "run." + name,
        "Newest run: " + description,
        () ->
            state.listRuns().stream()
                .reduce((older, newer) -> newer)
                .map(run -> RunViews.createRunView(run, state))
                .map(getValue)
                .orElse(Double.NaN));
  }

  private void addGauge(String name, String description, Supplier<Number> value) {
    Gauge.builder("treeplan." + name, value).description(description).register(registry);
  }
}
