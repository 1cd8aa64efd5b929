package org.treeplan.node.hostapi;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.devices.DeviceStore;
import org.treeplan.node.plans.PlanStore;
import org.treeplan.node.plans.RoundFiles;
import org.treeplan.protocol.host.HostQueries;
import org.treeplan.protocol.runtime.HostRefusal;
import org.treeplan.protocol.runtime.RefusedException;

/** Reports the state of a host to monitoring and to the household's page. */
final class HostHealth {
  private static final long MAX_CLOCK_SKEW_SECONDS = 60;

  /** {@code clockSkewSeconds} is local time minus ledger time; null until the ledger answers. */
  record Health(
      String status,
      @Nullable String refusal,
      int agentCount,
      @Nullable Long clockSkewSeconds,
      int damagedFileCount,
      List<String> warnings) {}

  /** {@code warnings} omits the state of the connection. */
  record Status(
      List<String> agentIds,
      boolean connected,
      @Nullable String refusal,
      OffsetDateTime time,
      ZoneId timeZone,
      List<String> warnings) {}

  private final List<AgentConfig> agents;
  private final HostQueries host;
  private final HomePlans homePlans;
  private final PlanStore store;
  private final RoundFiles rounds;
  private final DeviceStore devices;
  private final ChargerRegistry chargers;

  HostHealth(
      List<AgentConfig> agents, HostQueries host, HomePlans homePlans, ChargerRegistry chargers) {
    this.chargers = chargers;
    this.agents = agents;
    this.host = host;
    this.homePlans = homePlans;
    store = homePlans.getStore();
    rounds = homePlans.getRounds();
    devices = homePlans.getDevicePlanner().devices();
  }

  Health describeHealth() {
    Optional<Long> skew = computeClockSkewSeconds();
    List<String> warnings = listWarnings();
    // This route needs no token, and the details tell whether a car is at home.
    if (!chargers.listWarnings(agents).isEmpty()) {
      warnings.add("a charger may not follow its plan; see the warnings of its car, or the log");
    }
    Optional<HostRefusal> refusal = host.findRefusal();
    if (refusal.isPresent()) {
      warnings.add(0, refusal.get().getMessage());
    } else if (skew.isEmpty()) {
      warnings.add(0, "the ledger has not answered yet");
    } else if (!host.isConnected()) {
      warnings.add(0, "the host is not connected to the ledger");
    }
    return new Health(
        warnings.isEmpty() ? "ok" : "degraded",
        formatRefusal(refusal),
        agents.size(),
        skew.orElse(null),
        countDamagedFiles(),
        warnings);
  }

  Status describeStatus(List<AgentConfig> visibleAgents, ZonedDateTime now) {
    List<String> warnings = listWarnings();
    warnings.addAll(chargers.listWarnings(visibleAgents));
    return new Status(
        visibleAgents.stream().map(AgentConfig::id).toList(),
        host.isConnected(),
        formatRefusal(
            visibleAgents.size() == 1 ? findRefusal(visibleAgents.get(0)) : host.findRefusal()),
        now.toOffsetDateTime(),
        now.getZone(),
        warnings);
  }

  private Optional<HostRefusal> findRefusal(AgentConfig agent) {
    return host.isRemoved(agent.number()) ? Optional.of(HostRefusal.REVOKED) : host.findRefusal();
  }

  /**
   * Responds 403 if {@code agent} is removed or its host revoked, because no run would read its
   * plans.
   */
  void requireEnrollment(AgentConfig agent) {
    if (findRefusal(agent).equals(Optional.of(HostRefusal.REVOKED))) {
      throw new RefusedException(
          RefusedException.Reason.FORBIDDEN, HostRefusal.REVOKED.getMessage());
    }
  }

  private static @Nullable String formatRefusal(Optional<HostRefusal> refusal) {
    return refusal.map(value -> value.name().toLowerCase(Locale.ROOT)).orElse(null);
  }

  /** Returns the problems of the host itself. */
  private List<String> listWarnings() {
    Optional<Long> skew = computeClockSkewSeconds();
    var warnings = new ArrayList<String>();
    if (skew.isPresent() && Math.abs(skew.get()) > MAX_CLOCK_SKEW_SECONDS) {
      warnings.add(
          "the local clock differs from the ledger's by "
              + skew.get()
              + " s; synchronize it before devices follow a schedule");
    }
    if (!store.getDamagedFiles().isEmpty()) {
      warnings.add(
          "stored plans are damaged; submit the plans again for the dates that the log names");
    }
    if (homePlans.getMeters().countDamagedFiles() > 0) {
      warnings.add(
          "stored readings are damaged; send the whole day again for the dates that the log names");
    }
    if (rounds.countDamagedFiles() > 0) {
      warnings.add(
          "recorded instructions are damaged, so elapsed slots may differ from what was served; the log names the files");
    }
    if (homePlans.hasUnverifiedNights()) {
      warnings.add(
          "an upgrade may have moved a night's setpoints; submit the plans again for the dates that the log names");
    }
    if (devices.hasDamagedFiles()) {
      warnings.add("a home's descriptions are damaged; describe its devices again");
    }
    if (homePlans.hasOversizedBackups()) {
      warnings.add(
          "an instruction or a home's devices are too large to back up and would not survive a lost disk; use setpoints with longer steps");
    }
    if (!agents.stream().allMatch(agent -> host.hasEnrolledSecret(agent.number()))) {
      warnings.add(SelectionRoutes.WRONG_SECRET_MESSAGE);
    }
    if (rounds.hasUnwrittenDates()) {
      warnings.add("instructions could not be synced to disk and would not survive a restart");
    }
    return warnings;
  }

  void registerMetrics(MeterRegistry registry) {
    Gauge.builder("treeplan.host.agents", () -> agents.size())
        .description("Agents on this host")
        .register(registry);
    Gauge.builder(
            "treeplan.host.clock.skew",
            () -> computeClockSkewSeconds().map(Long::doubleValue).orElse(Double.NaN))
        .description("Local time minus ledger time")
        .baseUnit("seconds")
        .register(registry);
    Gauge.builder("treeplan.host.damaged.files", this::countDamagedFiles)
        .description("Files of plans, instructions and readings that failed validation")
        .register(registry);
  }

  private int countDamagedFiles() {
    return store.getDamagedFiles().size()
        + rounds.countDamagedFiles()
        + homePlans.getMeters().countDamagedFiles();
  }

  private Optional<Long> computeClockSkewSeconds() {
    return host.getLedgerTimeMillis().stream()
        .mapToObj(ledgerMillis -> (System.currentTimeMillis() - ledgerMillis) / 1000)
        .findFirst();
  }
}
