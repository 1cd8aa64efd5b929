package org.treeplan.node.ledgerapi;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import java.time.InstantSource;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.treeplan.protocol.ledger.Ledger;
import org.treeplan.protocol.ledger.LedgerState;
import org.treeplan.protocol.registry.Registry;
import org.treeplan.protocol.run.RunStatus;

/**
 * Gauges over this replica's local state. Each gauge of a run exists for the newest run, and with
 * labels for each of the {@link CurrentRuns}. It is NaN until it has a value.
 */
final class LedgerMetrics {
  private record RunGauge(
      String name, String description, Function<RunView, @Nullable Number> getValue) {
    Number readValue(RunView run) {
      return Objects.requireNonNullElse(getValue.apply(run), Double.NaN);
    }
  }

  private static final List<RunGauge> RUN_GAUGES =
      List.of(
          new RunGauge("final", "1 if it is final", run -> run.isFinal() ? 1 : 0),
          new RunGauge("cutoff.timestamp.seconds", "cutoff", run -> run.cutoff().toEpochSecond()),
          new RunGauge(
              "gate.closure.timestamp.seconds",
              "gate closure, before which it does not search",
              run -> run.gateClosure() == null ? null : run.gateClosure().toEpochSecond()),
          new RunGauge("round", "latest committed round", RunView::latestRound),
          new RunGauge("certified.gap.ratio", "certified gap", RunView::certifiedGap),
          new RunGauge("limit.unmet", "1 if a limit is not met", run -> run.meetsLimits() ? 0 : 1),
          new RunGauge(
              "peak.raised",
              "1 if its peak is above that of the default plans",
              run -> run.hasWarning(PeakWarnings.RAISED) ? 1 : 0),
          new RunGauge("agents", "agents in the roster", RunView::agentCount),
          new RunGauge("joined.agents", "agents that joined", RunView::joinedCount),
          new RunGauge(
              "offset.agents", "agents whose latest plans are not counted", RunView::offsetCount),
          new RunGauge(
              "waiting.agents",
              "connected agents whose latest plans await an update",
              RunView::waitingCount),
          new RunGauge(
              "offline.agents",
              "joined agents that do not reply",
              run -> run.tree().offlineCount()),
          new RunGauge(
              "failed.cohorts", "cohorts that do not reply", run -> run.tree().failedCohortCount()),
          new RunGauge("epoch", "number of roots so far", run -> run.tree().epoch()));

  private final Ledger ledger;
  private final RunScheduler scheduler;
  private final InstantSource clock;
  private final Map<RunGauge, MultiGauge> currentRunGauges = new HashMap<>();
  private volatile Optional<RunView> newestRun = Optional.empty();

  LedgerMetrics(Ledger ledger, RunScheduler scheduler, InstantSource clock) {
    this.ledger = ledger;
    this.scheduler = scheduler;
    this.clock = clock;
  }

  void registerGauges(MeterRegistry registry) {
    LedgerState state = ledger.getLocalState();
    addGauge(registry, "ledger.leader", "1 if this replica leads", () -> ledger.isLeader() ? 1 : 0);
    addGauge(
        registry,
        "enrolled.agents",
        "Enrolled agents",
        () -> state.readRegistry(Registry::getAgentCount));
    addGauge(
        registry,
        "schedule.overdue",
        "1 if the scheduled run should be open but is not",
        () -> scheduler.isOverdue(state) ? 1 : 0);
    addGauge(
        registry,
        "day.ahead.cutoff.timestamp.seconds",
        "The latest cutoff of any run that is scheduled or is no amendment",
        () ->
            state.listRuns().stream()
                .map(RunStatus::request)
                .filter(
                    request -> request.findBase().isEmpty() || RunScheduler.isScheduled(request))
                .mapToDouble(request -> request.cutoffMillis() / 1000.0)
                .max()
                .orElse(Double.NaN));
    for (RunGauge gauge : RUN_GAUGES) {
      addGauge(
          registry,
          "run." + gauge.name(),
          "Newest run: " + gauge.description(),
          () -> newestRun.map(gauge::readValue).orElse(Double.NaN));
      currentRunGauges.put(
          gauge,
          MultiGauge.builder("treeplan.current.run." + gauge.name())
              .description("Each current run: " + gauge.description())
              .register(registry));
    }
  }

  void refreshGauges() {
    LedgerState state = ledger.getLocalState();
    newestRun =
        state.listRuns().stream()
            .filter(run -> !state.isCancelled(run.id()))
            .max(Comparator.comparingInt(RunStatus::number))
            .map(run -> RunViews.createRunView(run, state, NodeAccess.READER));
    // The date of a cancelled run has a result, so it has missed no cutoff.
    List<RunView> runs =
        CurrentRuns.listRuns(state, clock.instant(), NodeAccess.READER).stream()
            .filter(run -> !run.isCancelled())
            .toList();
    currentRunGauges.forEach(
        (gauge, series) ->
            series.register(
                runs.stream()
                    .<MultiGauge.Row<?>>map(
                        run -> MultiGauge.Row.of(createTags(run), gauge.readValue(run)))
                    .toList(),
                true));
  }

  private static Tags createTags(RunView run) {
    return Tags.of("run", run.id(), "date", run.date().toString());
  }

  private static void addGauge(
      MeterRegistry registry, String name, String description, Supplier<Number> value) {
    Gauge.builder("treeplan." + name, value).description(description).register(registry);
  }
}
