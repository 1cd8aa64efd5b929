package org.treeplan.node.hostapi;

import java.io.IOException;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.config.HostConfig;
import org.treeplan.node.devices.DeviceStore;
import org.treeplan.node.plans.Eligibility;
import org.treeplan.node.plans.HomeStates;
import org.treeplan.node.plans.MeterStore;
import org.treeplan.node.plans.PlanStore;
import org.treeplan.node.plans.PlanVersion;
import org.treeplan.node.plans.RoundFiles;
import org.treeplan.protocol.host.HostQueries;
import org.treeplan.protocol.host.KnownRound;
import org.treeplan.protocol.host.RoundStore;
import org.treeplan.protocol.member.ArchivedToken;
import org.treeplan.protocol.member.Candidates;
import org.treeplan.protocol.member.PlanSource;
import org.treeplan.protocol.member.Selection;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.runtime.RefusedException;

/**
 * Connects the plans of a host's homes to its runs: it offers their candidates and backups, and
 * passes rounds, run openings and the ledger's time to the {@link PlanEditor}. Thread-safe.
 */
public final class HomePlans implements PlanSource, HomeStates {
  private static final Logger LOG = LoggerFactory.getLogger(HomePlans.class);

  private record Services(
      HomeSchedule schedule,
      PlanEditor editor,
      HomeStateExchange backups,
      DevicePlanner planner,
      ConvertedNightRepair nights) {}

  private interface Update {
    void applyUpdate() throws IOException;
  }

  private final HostConfig config;
  private final Map<Integer, AgentConfig> agentsByNumber;
  private final PlanStore store;
  private final RoundFiles rounds;
  private final DeviceStore devices;
  private final MeterStore meters;
  private final RenewalTimer renewals = new RenewalTimer();

  private volatile @Nullable Services services;
  private boolean hasLedgerTime;
  private boolean hasReadBackups;
  private boolean hasCorrectedPlans;
  private long storedSlot = -1;

  public HomePlans(
      HostConfig config,
      PlanStore store,
      RoundFiles rounds,
      DeviceStore devices,
      MeterStore meters) {
    this.meters = meters;
    this.devices = devices;
    this.config = config;
    this.store = store;
    this.rounds = rounds;
    agentsByNumber =
        config.agents().stream().collect(Collectors.toMap(AgentConfig::number, agent -> agent));
  }

  /** Must precede the start of {@code host}, which needs this source for its construction. */
  PlanEditor connectHost(HostQueries host) {
    var schedule = new HomeSchedule(config.cluster(), host, store, rounds);
    var editor = new PlanEditor(schedule, host, store);
    services =
        new Services(
            schedule,
            editor,
            new HomeStateExchange(editor, devices),
            new DevicePlanner(editor, schedule, devices, new BaseLoadForecaster(schedule, meters)),
            new ConvertedNightRepair(editor));
    store.setElapsedSlotCounter(
        date ->
            Math.floorDiv(
                HomeSchedule.toSecond(schedule.createDay(LocalDate.parse(date)), schedule.getNow()),
                config.cluster().slotSeconds()));
    rounds.setHomeStates(this);
    return editor;
  }

  @Override
  public void applyRounds(String dateText, Runnable update) {
    LocalDate date = LocalDate.parse(dateText);
    HomeSchedule schedule = getServices().schedule();
    try {
      schedule.recordPlans(config.agents(), date);
    } finally {
      update.run();
    }
    schedule.recordPlans(config.agents(), date);
    getServices().editor().updateCarryOvers(config.agents(), date.plusDays(1));
  }

  DevicePlanner getDevicePlanner() {
    return getServices().planner();
  }

  MeterStore getMeters() {
    return meters;
  }

  PlanStore getStore() {
    return store;
  }

  RoundFiles getRounds() {
    return rounds;
  }

  @Override
  public List<PlanSet> getVersions(int agent, String date) {
    return store.getVersions(agent, date);
  }

  @Override
  public Optional<Candidates> findCandidates(int agent, RunRequest request) {
    Optional<PlanVersion> stored = store.findCurrent(agent, request.date());
    if (stored.isEmpty()
        || (stored.get().isImported() && !stored.get().isOptedOut() && !request.hasFrozenSlots())) {
      return stored.map(version -> Candidates.of(version.getPlans()));
    }
    HomeSchedule schedule = getServices().schedule();
    DeliveryDay day = schedule.parseDay(request.date());
    boolean isNightFrozen =
        request.getFrozenLookaheadCount() > 0
            || schedule.findRound(schedule.createDay(day.date().plusDays(1))).isPresent();
    return schedule
        .derivePlan(getAgent(agent), day, schedule.findRound(day))
        .map(plan -> listOffered(plan, request, isNightFrozen))
        .map(
            indexes ->
                CandidateChooser.createCandidates(
                    stored.get(), indexes, stored.get().isOptedOut()));
  }

  /** Returns the candidates that equal the instruction wherever the run cannot change it. */
  private static int[] listOffered(DayPlan plan, RunRequest request, boolean isNightFrozen) {
    Eligibility eligibility = plan.eligibility();
    if (plan.getVersion().isOptedOut()) {
      return new int[] {plan.planIndex()};
    }
    int frozenSecond = request.getFrozenSlotCount() * request.slotSeconds();
    boolean replansDay = frozenSecond == 0 && request.cutoffMillis() > request.dayStartMillis();
    int endSecond = replansDay ? 0 : Math.max(frozenSecond, plan.nowSecond() + 1);
    int[] eligible =
        eligibility.listEligible(eligibility.listExclusions(plan.planIndex(), endSecond));
    return isNightFrozen
        ? eligibility.selectSharingNight(
            eligible, plan.getVersion().getCurve(plan.planIndex(), plan.getSlotSeconds()))
        : eligible;
  }

  @Override
  public Selection resolveArchivedToken(ArchivedToken token, String date) {
    return store.resolveArchivedToken(token, date);
  }

  @Override
  public boolean pinVersion(int agent, String date, PlanSet plans) {
    return store.pinVersion(agent, date, plans);
  }

  @Override
  public CompletableFuture<?> loadDate(String date, Executor scheduler) {
    return store.loadDate(date, scheduler);
  }

  @Override
  public CompletableFuture<?> scanDateAsync(String date, Runnable reader, Executor scheduler) {
    return store.scanDateAsync(date, reader, scheduler);
  }

  @Override
  public CompletableFuture<?> prepareRun(
      RunRequest request, long openedAtMillis, Executor scheduler) {
    return store
        .runOnLoader(
            () -> {
              // A conditional run may leave no result, so it takes no reserved plans.
              if (!request.terms().isConditional()) {
                activateReservedPlans(request, openedAtMillis);
              }
              // Plans for a later date would fix its forecast.
              updateDevicePlans(
                  Optional.of(LocalDate.parse(request.date()))
                      .filter(unused -> !request.terms().isDryRun()),
                  /* renewsCandidates= */ false);
            },
            Runnable::run)
        .thenComposeAsync(activated -> store.loadDate(request.date(), scheduler), scheduler);
  }

  private void activateReservedPlans(RunRequest request, long openedAtMillis) {
    PlanEditor editor = getServices().editor();
    for (AgentConfig agent : config.agents()) {
      applyUpdate(
          request.date(), () -> editor.activateReservedPlans(agent, request, openedAtMillis));
    }
  }

  private void updateDevicePlans(Optional<LocalDate> laterDate, boolean renewsCandidates) {
    Services connected = getServices();
    for (int number :
        connected.schedule().host().isRevoked() ? Set.<Integer>of() : devices.listAgents()) {
      AgentConfig agent = agentsByNumber.get(number);
      try {
        if (agent != null) {
          connected.planner().updatePlans(agent, laterDate, renewsCandidates);
        }
      } catch (IOException | RefusedException e) {
        LOG.error("Cannot plan the devices of agent number {}: {}", number, e.toString());
      } catch (RuntimeException e) {
        LOG.error("Cannot plan the devices of agent number {}", number, e);
      }
    }
  }

  @Override
  public boolean hasHomeState(int agent, String date) {
    try {
      return store.findCurrent(agent, date).filter(PlanVersion::isImported).isEmpty();
    } catch (RefusedException unreadable) {
      return true;
    }
  }

  @Override
  public List<String> listHomeStateDates() {
    return store.listDates();
  }

  @Override
  public byte[] exportHomeState(int agent, String date, Optional<KnownRound> result) {
    return date.equals(Command.StoreBackups.DEVICES) || hasHomeState(agent, date)
        ? getServices().backups().exportState(getAgent(agent), date, result)
        : new byte[0];
  }

  @Override
  public CompletableFuture<Set<String>> restoreHomeStates(
      int agent, List<RoundStore.HomeState> states) {
    Set<String> failedDates = new HashSet<>();
    return store
        .runOnLoader(
            () -> {
              synchronized (store.getLock(agent)) {
                failedDates.addAll(getServices().backups().restoreStates(getAgent(agent), states));
              }
            },
            Runnable::run)
        .thenApply(restored -> failedDates);
  }

  boolean hasUnverifiedNights() {
    return getServices().nights().hasUnverifiedNights();
  }

  boolean hasOversizedBackups() {
    return getServices().backups().hasOversizedStates();
  }

  /**
   * Stores the ledger's time and updates the devices' plans once per slot, and corrects the
   * requests of a host that had not learned that time. Call it every second, on one thread.
   */
  void checkTime() {
    HomeSchedule schedule = getServices().schedule();
    OptionalLong ledgerMillis = schedule.host().getLedgerTimeMillis();
    boolean isFirstLedgerTime = ledgerMillis.isPresent() && !hasLedgerTime;
    hasLedgerTime = ledgerMillis.isPresent();
    long slot =
        schedule
                .getNow()
                .atZone(config.cluster().timeZone())
                .toLocalDateTime()
                .toEpochSecond(ZoneOffset.UTC)
            / config.cluster().slotSeconds();
    boolean hasJustReadBackups = !hasReadBackups && schedule.host().hasReadBackups();
    hasReadBackups |= hasJustReadBackups;
    // A start on an intact disk changes no answer, so its first slot has no renewal.
    boolean renewsCandidates =
        renewals.takeRenewal(
            schedule.getNow(),
            storedSlot >= 0 && slot != storedSlot,
            !schedule.host().isConnected()
                || schedule.host().findOpenRun(schedule.getToday().toString()).isPresent());
    if (slot != storedSlot || isFirstLedgerTime || hasJustReadBackups || renewsCandidates) {
      storedSlot = slot;
      rounds.getClock().storeTime(ledgerMillis);
      hasCorrectedPlans =
          (hasCorrectedPlans && !hasJustReadBackups) || (hasLedgerTime && correctPlans(schedule));
      updateDevicePlans(Optional.empty(), renewsCandidates);
    }
  }

  /** Repeats the updates that a crash or a full disk has prevented, and stores the elapsed time. */
  void repeatUpdates() {
    HomeSchedule schedule = getServices().schedule();
    LocalDate today = schedule.getToday();
    LongStream.of(0, 1)
        .forEach(
            offset ->
                getServices().editor().updateCarryOvers(config.agents(), today.plusDays(offset)));
    if (config.agents().size() == 1) {
      schedule.recordPlans(config.agents(), today);
      rounds.getServed().syncDate(today.toString());
    }
  }

  /** Returns false after a disk error. */
  private boolean correctPlans(HomeSchedule schedule) {
    boolean hasSucceeded = true;
    for (String date : store.listDates().stream().sorted().toList()) {
      DeliveryDay day = schedule.parseDay(date);
      for (AgentConfig agent : schedule.hasEnded(day) ? List.<AgentConfig>of() : config.agents()) {
        hasSucceeded &=
            applyUpdate(date, () -> getServices().editor().correctFastClock(agent, day));
        hasSucceeded &= applyUpdate(date, () -> getServices().nights().repairNight(agent, day));
      }
    }
    return hasSucceeded;
  }

  private static boolean applyUpdate(String date, Update update) {
    try {
      update.applyUpdate();
      return true;
    } catch (IOException | RefusedException e) {
      LOG.error(
          "Cannot update the plans for {}; check the data directory's disk: {}",
          date,
          e.toString());
      return false;
    }
  }

  private AgentConfig getAgent(int number) {
    return Objects.requireNonNull(agentsByNumber.get(number));
  }

  private Services getServices() {
    return Objects.requireNonNull(services);
  }
}
