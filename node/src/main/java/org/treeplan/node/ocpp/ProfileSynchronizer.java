package org.treeplan.node.ocpp;

import eu.chargetime.ocpp.model.core.ChargingProfilePurposeType;
import eu.chargetime.ocpp.model.core.GetConfigurationConfirmation;
import eu.chargetime.ocpp.model.core.GetConfigurationRequest;
import eu.chargetime.ocpp.model.core.KeyValueType;
import eu.chargetime.ocpp.model.smartcharging.ChargingProfileStatus;
import eu.chargetime.ocpp.model.smartcharging.ClearChargingProfileRequest;
import eu.chargetime.ocpp.model.smartcharging.SetChargingProfileConfirmation;
import eu.chargetime.ocpp.model.smartcharging.SetChargingProfileRequest;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.node.config.OcppConfig;
import org.treeplan.node.devices.Dispatch;
import org.treeplan.node.ocpp.ChargerDriver.Connection;

/** Sends a charger's profile until it is the only one that decides a transaction's limit. */
final class ProfileSynchronizer {
  private static final Logger LOG = LoggerFactory.getLogger(ProfileSynchronizer.class);
  private static final String STACK_LEVEL_KEY = "ChargeProfileMaxStackLevel";

  /** Each level costs a request per connection. */
  private static final int MAX_STACK_LEVEL = 255;

  /** Bounds the delay of a lost profile's replacement. */
  private static final int LEVELS_PER_POLL = 32;

  private final OcppConfig.Charger charger;
  private final DeliveryHistory history;
  private final Runnable storeHistory;
  private final Backoff setBackoff = new Backoff();
  private final Backoff clearBackoff = new Backoff();
  private @Nullable ChargePlan confirmedPlan;
  private boolean isConfirmed;
  private boolean mayHaveForeignProfiles;

  /** The stack levels up to this one are cleared in this connection. */
  private int clearedLevel;

  /** Empty if the charger states none, or one above {@link #MAX_STACK_LEVEL}. */
  private Optional<Integer> maxLevel = Optional.empty();

  private @Nullable String setFailure;
  private @Nullable String clearFailure;

  ProfileSynchronizer(OcppConfig.Charger charger, DeliveryHistory history, Runnable storeHistory) {
    this.charger = charger;
    this.history = history;
    this.storeHistory = storeHistory;
  }

  /** Meanwhile the charger may have lost its profile, or got another central system's. */
  void recordConnection() {
    isConfirmed = false;
    mayHaveForeignProfiles = true;
    clearedLevel = 0;
    setBackoff.resetDelay();
    clearBackoff.resetDelay();
  }

  boolean isConfirmed() {
    return isConfirmed;
  }

  Optional<String> findFailure() {
    return Optional.ofNullable(setFailure == null ? clearFailure : setFailure);
  }

  /** Without {@code dispatches}, the charger is to have no limit. */
  void synchronizeProfile(Connection target, Instant now, Optional<List<Dispatch>> dispatches) {
    isConfirmed &=
        confirmedPlan == null
            ? dispatches.isEmpty()
            : dispatches.isPresent() && confirmedPlan.isCurrent(now, dispatches.get());
    if (mayHaveForeignProfiles && dispatches.isPresent() && clearBackoff.isDue(now)) {
      clearForeignProfiles(target, now);
    }
    if (isConfirmed || !setBackoff.isDue(now)) {
      return;
    }
    confirmedPlan = dispatches.map(planned -> ChargePlan.create(now, planned)).orElse(null);
    try {
      if (confirmedPlan == null) {
        clearProfile(target, now);
      } else {
        replaceProfile(target, now, confirmedPlan);
      }
      isConfirmed = true;
      setFailure = null;
    } catch (IOException e) {
      setFailure = "does not follow its plan: " + e.getMessage();
      setBackoff.recordAttempt(now);
    }
  }

  /**
   * A profile of either purpose can override the plan. A {@code ChargePointMaxProfile} may protect
   * the home's fuse, and stays.
   */
  private void clearForeignProfiles(Connection target, Instant now) {
    try {
      if (clearedLevel == 0) {
        clearPurpose(target, charger.connector(), ChargingProfilePurposeType.TxProfile);
        clearPurpose(target, 0, ChargingProfilePurposeType.TxDefaultProfile);
        isConfirmed = false;
        maxLevel = readMaxStackLevel(target).filter(level -> level <= MAX_STACK_LEVEL);
      }
      mayHaveForeignProfiles = !clearDefaultProfiles(target, now);
      clearFailure = null;
    } catch (IOException e) {
      clearFailure = "may follow an earlier central system's profile: " + e.getMessage();
      clearBackoff.recordAttempt(now);
    }
  }

  /**
   * Spares stack level 0 while it has a plan, so that the plan applies until the next one replaces
   * it, even if the link drops first. Returns false if levels remain for the next poll.
   */
  private boolean clearDefaultProfiles(Connection target, Instant now) throws IOException {
    if (maxLevel.isPresent()) {
      return clearNextLevels(target, maxLevel.get());
    }
    if (history.getLimitWatts(now) != ChargePlan.NO_LIMIT) {
      try {
        return clearNextLevels(target, MAX_STACK_LEVEL);
      } catch (IOException e) {
        LOG.info(
            "Charger {} has not cleared stack level {}: {}",
            charger.id(),
            clearedLevel + 1,
            e.getMessage());
      }
    }
    isConfirmed = false;
    clearPurpose(target, charger.connector(), ChargingProfilePurposeType.TxDefaultProfile);
    return true;
  }

  private boolean clearNextLevels(Connection target, int lastLevel) throws IOException {
    int endLevel = Math.min(lastLevel, clearedLevel + LEVELS_PER_POLL);
    while (clearedLevel < endLevel) {
      ClearChargingProfileRequest request =
          createClearRequest(charger.connector(), ChargingProfilePurposeType.TxDefaultProfile);
      request.setStackLevel(clearedLevel + 1);
      target.sendRequest(request);
      clearedLevel++;
    }
    return clearedLevel == lastLevel;
  }

  private static Optional<Integer> readMaxStackLevel(Connection target) {
    var request = new GetConfigurationRequest();
    request.setKey(new String[] {STACK_LEVEL_KEY});
    try {
      KeyValueType[] entries =
          ((GetConfigurationConfirmation) target.sendRequest(request)).getConfigurationKey();
      return Stream.ofNullable(entries)
          .flatMap(Stream::of)
          .filter(entry -> STACK_LEVEL_KEY.equalsIgnoreCase(entry.getKey()))
          .findFirst()
          .map(KeyValueType::getValue)
          .map(Integer::valueOf)
          .filter(level -> level >= 0);
    } catch (IOException | NumberFormatException e) {
      return Optional.empty();
    }
  }

  /** Some chargers take only whole amperes. An outdated profile could block the car, so it goes. */
  private void replaceProfile(Connection target, Instant now, ChargePlan plan) throws IOException {
    history.recordUnconfirmedLimits(now, plan.toLimits());
    storeHistory.run();
    Optional<String> error = sendProfile(target, plan, /* isWhole= */ false);
    if (error.isPresent() && charger.phases() != null) {
      error = sendProfile(target, plan, /* isWhole= */ true);
    }
    if (error.isPresent()) {
      clearProfile(target, now);
      // A foreign profile at stack level 0 has not been replaced.
      clearPurpose(target, charger.connector(), ChargingProfilePurposeType.TxDefaultProfile);
      throw new IOException(error.get());
    }
    history.recordLimits(now, plan.toLimits());
  }

  /** Returns the error, if the charger has not accepted {@code plan}. */
  private Optional<String> sendProfile(Connection target, ChargePlan plan, boolean isWhole) {
    var request =
        new SetChargingProfileRequest(charger.connector(), plan.toProfile(charger, isWhole));
    try {
      ChargingProfileStatus status =
          ((SetChargingProfileConfirmation) target.sendRequest(request)).getStatus();
      return status == ChargingProfileStatus.Accepted
          ? Optional.empty()
          : Optional.of(
              "SetChargingProfile is %s; check phases in %s, which selects amperes or watts"
                  .formatted(status, OcppConfig.FILE_NAME));
    } catch (IOException e) {
      return Optional.of(String.valueOf(e.getMessage()));
    }
  }

  private void clearProfile(Connection target, Instant now) throws IOException {
    var request = new ClearChargingProfileRequest();
    request.setId(ChargePlan.PROFILE_ID);
    target.sendRequest(request);
    history.recordLimits(now, new TreeMap<>());
  }

  private static void clearPurpose(
      Connection target, int connector, ChargingProfilePurposeType purpose) throws IOException {
    target.sendRequest(createClearRequest(connector, purpose));
  }

  private static ClearChargingProfileRequest createClearRequest(
      int connector, ChargingProfilePurposeType purpose) {
    var request = new ClearChargingProfileRequest();
    request.setConnectorId(connector);
    request.setChargingProfilePurpose(purpose);
    return request;
  }
}
