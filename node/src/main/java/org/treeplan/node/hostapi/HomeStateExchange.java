package org.treeplan.node.hostapi;

import static org.treeplan.protocol.member.BackupContent.MAX_HOME_STATE_BYTES;
import static org.treeplan.protocol.message.Command.StoreBackups.DEVICES;

import java.io.IOException;
import java.time.LocalDate;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.devices.BackedUpDispatches;
import org.treeplan.node.devices.DeviceStore;
import org.treeplan.node.plans.HomeBackup;
import org.treeplan.node.plans.PlanStore;
import org.treeplan.node.plans.VersionTerms;
import org.treeplan.node.plans.VersionTerms.OptOut;
import org.treeplan.protocol.host.KnownRound;
import org.treeplan.protocol.host.RoundStore;
import org.treeplan.protocol.runtime.RefusedException;

/**
 * Encodes and merges what a home's backups hold besides its counted plans: its devices, and for
 * each date its instruction and its opt-out. Each of the three has its own order. Thread-safe.
 */
final class HomeStateExchange {
  private static final Logger LOG = LoggerFactory.getLogger(HomeStateExchange.class);

  private final PlanEditor editor;
  private final HomeSchedule schedule;
  private final PlanStore store;
  private final DeviceStore devices;
  private final HomeBackups instructions;

  /** The agent numbers and dates whose latest export has lacked its instruction or devices. */
  private final Set<Map.Entry<Integer, String>> oversizedStates = ConcurrentHashMap.newKeySet();

  HomeStateExchange(PlanEditor editor, DeviceStore devices) {
    this.editor = editor;
    this.devices = devices;
    schedule = editor.schedule();
    store = editor.store();
    instructions = new HomeBackups(editor);
  }

  /**
   * Returns whether the devices, or the instruction of a current date, are too large to back up.
   */
  boolean hasOversizedStates() {
    oversizedStates.removeIf(
        state ->
            !state.getValue().equals(DEVICES)
                && schedule.hasEnded(schedule.createDay(LocalDate.parse(state.getValue()))));
    return !oversizedStates.isEmpty();
  }

  /** See {@link RoundStore#exportHomeState}. Waits for no write. */
  byte[] exportState(AgentConfig agent, String date, Optional<KnownRound> result) {
    if (date.equals(DEVICES)) {
      byte[] json = devices.exportDevices(agent.number(), listExpiringDispatches(agent));
      byte[] state = json.length == 0 ? json : HomeBackup.compressBytes(json);
      recordSize(agent, date, state);
      return state;
    }
    DeliveryDay day = schedule.parseDay(date);
    boolean isOptedOut = store.hasPersistentOptOut(agent.number(), date);
    // An opt-out of an earlier release has no number, but follows a disk without any.
    long optOutMillis = Math.max(isOptedOut ? 1 : 0, store.getOptOutMillis(agent.number(), date));
    HomeBackup optOut = HomeBackup.createEmpty(0).withOptOut(isOptedOut, optOutMillis);
    Optional<HomeBackup> backup =
        instructions
            .createBackup(agent, day, result.or(() -> schedule.findRound(day)))
            .map(instruction -> instruction.withOptOut(isOptedOut, optOutMillis));
    if (backup.isEmpty()) {
      return optOutMillis == 0 ? new byte[0] : optOut.encode();
    }
    byte[] exact = backup.get().encode();
    byte[] state =
        exact.length <= MAX_HOME_STATE_BYTES
            ? exact
            : backup.get().withSlotPower(day.slotSeconds()).encode();
    recordSize(agent, date, state);
    return state.length <= MAX_HOME_STATE_BYTES ? state : optOut.encode();
  }

  /** An unreadable date must not keep the descriptions and events from their backup. */
  private List<BackedUpDispatches> listExpiringDispatches(AgentConfig agent) {
    DispatchReader reader = DispatchReader.createForBackup(schedule, agent, devices);
    try {
      return devices.getDevices(agent.number()).devices().stream()
          .flatMap(device -> reader.listExpiringDispatches(device).stream())
          .toList();
    } catch (RefusedException unreadable) {
      LOG.warn(
          "Cannot back up the dispatches of agent {}: {}", agent.id(), unreadable.getMessage());
      return List.of();
    }
  }

  private void restoreDevices(AgentConfig agent, byte[] json) throws IOException {
    devices.restoreDevices(
        agent.number(),
        json,
        DispatchReader.createForBackup(schedule, agent, devices)::lacksInstruction);
  }

  private void recordSize(AgentConfig agent, String date, byte[] state) {
    if (state.length <= MAX_HOME_STATE_BYTES) {
      oversizedStates.remove(Map.entry(agent.number(), date));
    } else if (oversizedStates.add(Map.entry(agent.number(), date))) {
      LOG.warn(
          "The {} of agent {} cannot be backed up: its size exceeds {} bytes",
          date.equals(DEVICES) ? "log of the devices" : "instruction for " + date,
          agent.id(),
          MAX_HOME_STATE_BYTES);
    }
  }

  /**
   * See {@link RoundStore#restoreHomeStates}. The caller holds the agent's lock, so that no device
   * is planned before every date has its record.
   */
  Set<String> restoreStates(AgentConfig agent, List<RoundStore.HomeState> states) {
    Set<String> failedDates = new HashSet<>();
    for (RoundStore.HomeState state : states) {
      try {
        restoreState(agent, state);
      } catch (IOException | RuntimeException e) {
        LOG.error("Cannot restore a backup of agent {}: {}", agent.id(), e.toString());
        failedDates.add(state.date());
      }
    }
    return failedDates;
  }

  private void restoreState(AgentConfig agent, RoundStore.HomeState state) throws IOException {
    if (state.date().equals(DEVICES)) {
      restoreDevices(agent, HomeBackup.decompressBytes(state.content()));
      return;
    }
    DeliveryDay day = schedule.parseDay(state.date());
    HomeBackup backup = HomeBackup.decode(state.content());
    long ownMillis = store.getOptOutMillis(agent.number(), state.date());
    // A request to this process follows whatever the disk has lost, by any clock.
    boolean isOwnLater =
        ownMillis > backup.optOutMillis() || store.hasOptOutRequest(agent.number(), state.date());
    boolean isOptedOut =
        isOwnLater
            ? store.hasPersistentOptOut(agent.number(), state.date())
            : backup.hasPersistentOptOut();
    if (backup.hasInstruction()) {
      instructions.restoreInstruction(agent, day, backup);
    }
    if (ownMillis != backup.optOutMillis()) {
      restoreOptOut(
          agent,
          day,
          isOptedOut,
          Math.max(ownMillis, backup.optOutMillis() + (isOwnLater ? 1 : 0)));
    }
    restoreDevices(agent, backup.devices());
  }

  private void restoreOptOut(AgentConfig agent, DeliveryDay day, boolean isOptedOut, long millis)
      throws IOException {
    String date = day.date().toString();
    if (store.listLatest(agent.number(), date).stream()
        .anyMatch(
            each -> !applyOptOut(each.getTerms(), isOptedOut, millis).equals(each.getTerms()))) {
      editor.changeVersions(
          agent,
          day,
          latest ->
              latest.stream()
                  .map(each -> each.withTerms(terms -> applyOptOut(terms, isOptedOut, millis)))
                  .toList());
    }
    store.storeOptOut(agent.number(), date, isOptedOut);
    if (millis != store.getOptOutMillis(agent.number(), date)) {
      store.storeOptOutMillis(agent.number(), date, millis, /* isRequest= */ false);
    }
  }

  /**
   * Plans that were withdrawn after the request number {@code millis} stay withdrawn, also on a
   * disk that still had a persistent opt-out. Any other later request would have sent plans.
   */
  private static VersionTerms applyOptOut(VersionTerms terms, boolean isOptedOut, long millis) {
    boolean isWithdrawn =
        terms.optOut() != OptOut.NONE
            && !terms.endsWithPlanRequest()
            && terms.requestMillis() > millis;
    OptOut optOut =
        isOptedOut ? OptOut.PERSISTENT : isWithdrawn ? OptOut.UNTIL_NEXT_SUBMISSION : OptOut.NONE;
    return optOut == terms.optOut()
        ? terms
        : terms.withRequest(Math.max(terms.requestMillis() + 1, millis), optOut);
  }
}
