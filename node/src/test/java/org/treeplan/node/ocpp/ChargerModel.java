package org.treeplan.node.ocpp;

import eu.chargetime.ocpp.model.Confirmation;
import eu.chargetime.ocpp.model.Request;
import eu.chargetime.ocpp.model.core.ChargePointStatus;
import eu.chargetime.ocpp.model.core.ChargingProfile;
import eu.chargetime.ocpp.model.core.ChargingProfileKindType;
import eu.chargetime.ocpp.model.core.ChargingProfilePurposeType;
import eu.chargetime.ocpp.model.core.ChargingRateUnitType;
import eu.chargetime.ocpp.model.core.ChargingSchedule;
import eu.chargetime.ocpp.model.core.ChargingSchedulePeriod;
import eu.chargetime.ocpp.model.core.GetConfigurationConfirmation;
import eu.chargetime.ocpp.model.core.GetConfigurationRequest;
import eu.chargetime.ocpp.model.core.KeyValueType;
import eu.chargetime.ocpp.model.core.Reason;
import eu.chargetime.ocpp.model.core.RemoteStartStopStatus;
import eu.chargetime.ocpp.model.core.RemoteStartTransactionConfirmation;
import eu.chargetime.ocpp.model.core.RemoteStartTransactionRequest;
import eu.chargetime.ocpp.model.remotetrigger.TriggerMessageConfirmation;
import eu.chargetime.ocpp.model.remotetrigger.TriggerMessageStatus;
import eu.chargetime.ocpp.model.smartcharging.ChargingProfileStatus;
import eu.chargetime.ocpp.model.smartcharging.ClearChargingProfileConfirmation;
import eu.chargetime.ocpp.model.smartcharging.ClearChargingProfileRequest;
import eu.chargetime.ocpp.model.smartcharging.ClearChargingProfileStatus;
import eu.chargetime.ocpp.model.smartcharging.SetChargingProfileConfirmation;
import eu.chargetime.ocpp.model.smartcharging.SetChargingProfileRequest;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A three-phase charge point and its car, by the rules of OCPP 1.6 and with no code of the driver.
 * It stacks profiles, queues starts and stops while it is offline, and sends only its current
 * status. The public fields select deviations that real chargers have.
 */
public final class ChargerModel implements TestCharger.Responder {
  public static final int CAR_WATTS = 7400;
  private static final int WATTS_PER_AMPERE = 3 * 230;

  public boolean takesOnlyWholeAmperes;
  public boolean stopsAtZeroAmperes;
  public boolean losesProfilesAtBoot;
  public boolean reportsAvailableAtBoot;
  public boolean sendsStatusBeforeQueue;
  public boolean hasUnusableTimestamps;
  public boolean hasMeter;

  /** Whether a connection that has a queue to send first drops after the status. */
  public boolean dropsBeforeQueue;

  public boolean startsWithoutRequest;
  public boolean rejectsStarts;
  public boolean rejectsProfiles;
  public boolean failsProfiles;
  public boolean losesProfileResponses;
  public String maxStackLevel = "8";
  public int maxClearableLevel = Integer.MAX_VALUE;

  /** Whether no request arrives from the next profile on. */
  public boolean dropsBeforeProfile;

  /** What the battery still takes. */
  public double freeKwh;

  public double chargedKwh;
  public int startRequestCount;

  private record Installed(int connector, ChargingProfile profile) {}

  private final Supplier<Instant> getNow;
  private final List<Installed> profiles = new ArrayList<>();
  private final List<Consumer<TestCharger>> queue = new ArrayList<>();
  private @Nullable TestCharger link;
  private @Nullable ChargePointStatus sentStatus;
  private boolean hasPower = true;
  private boolean needsBoot = true;
  private boolean hasCar;
  private boolean isInTransaction;
  private boolean isFinishing;
  private boolean isStartAccepted;
  private boolean hasDropped;
  private boolean isUnreachable;
  private int transactionId;
  private double meterKwh = 1234;

  public ChargerModel(Supplier<Instant> getNow) {
    this.getNow = getNow;
  }

  public boolean hasPower() {
    return hasPower;
  }

  public boolean isConnected() {
    return link != null;
  }

  public void openConnection(TestCharger host) {
    link = host;
    sentStatus = null;
    host.openConnection();
    if (needsBoot) {
      needsBoot = false;
      host.sendBoot();
      if (reportsAvailableAtBoot) {
        host.sendStatus(ChargePointStatus.Available);
        return;
      }
    }
    hasDropped = dropsBeforeQueue && !hasDropped && !queue.isEmpty();
    if (sendsStatusBeforeQueue || hasDropped) {
      sendStatus();
    }
    if (hasDropped) {
      return;
    }
    sendMessages();
  }

  public void closeConnection() {
    if (link != null) {
      link.closeConnection();
    }
    link = null;
  }

  public void plugCar(double batteryFreeKwh) {
    hasCar = true;
    freeKwh = batteryFreeKwh;
    chargedKwh = 0;
    isStartAccepted = startsWithoutRequest;
  }

  public void unplugCar() {
    if (hasPower) {
      stopTransaction(Reason.EVDisconnected);
    }
    hasCar = false;
    isFinishing = false;
  }

  public void stopTransaction(Reason reason) {
    if (isInTransaction) {
      Instant time = createTimestamp();
      int wattHours = readMeter();
      queue.add(host -> host.stopTransaction(transactionId, time, reason, wattHours));
      isFinishing = true;
    }
    isInTransaction = false;
  }

  public void cutPower() {
    closeConnection();
    hasPower = false;
  }

  /** Stamps the stop of an interrupted transaction now, because no clock has run meanwhile. */
  public void restorePower(Reason reason) {
    stopTransaction(reason);
    hasPower = true;
    needsBoot = true;
    isFinishing = false;
    isStartAccepted = startsWithoutRequest;
    if (losesProfilesAtBoot) {
      profiles.clear();
    }
  }

  /** Installs a profile without an end, as an earlier central system may have left it. */
  public void addForeignProfile(int connector, ChargingProfilePurposeType purpose, double amperes) {
    addForeignProfile(connector, purpose, amperes, 8);
  }

  public void addForeignProfile(
      int connector, ChargingProfilePurposeType purpose, double amperes, int stackLevel) {
    var schedule =
        new ChargingSchedule(
            ChargingRateUnitType.A,
            new ChargingSchedulePeriod[] {new ChargingSchedulePeriod(0, amperes)});
    schedule.setStartSchedule(getNow.get().atZone(ZoneOffset.UTC));
    profiles.add(
        new Installed(
            connector,
            new ChargingProfile(
                16, stackLevel, purpose, ChargingProfileKindType.Absolute, schedule)));
  }

  /** Makes the transitions that are due, and sends what it can. */
  public void updateState() {
    if (hasDropped) {
      closeConnection();
    }
    if (!hasPower) {
      return;
    }
    if (isStartAccepted && hasCar && !isInTransaction) {
      Instant time = createTimestamp();
      int wattHours = readMeter();
      queue.add(host -> transactionId = host.startTransaction(1, time, wattHours));
      isInTransaction = true;
      isFinishing = false;
    }
    isStartAccepted = false;
    if (stopsAtZeroAmperes && getLimitWatts() == 0) {
      stopTransaction(Reason.Other);
    }
    sendMessages();
  }

  public void chargeCar(Duration duration) {
    double kwh = Math.min(freeKwh, getPowerWatts() * duration.toSeconds() / 3.6e6);
    freeKwh -= kwh;
    chargedKwh += kwh;
    meterKwh += kwh;
  }

  public double getPowerWatts() {
    return hasPower && hasCar && isInTransaction && freeKwh > 0
        ? Math.min(CAR_WATTS, getLimitWatts())
        : 0;
  }

  public double getLimitWatts() {
    double amperes =
        findAmperes(ChargingProfilePurposeType.TxProfile)
            .or(() -> findAmperes(ChargingProfilePurposeType.TxDefaultProfile))
            .orElse(16.0);
    return WATTS_PER_AMPERE
        * Math.min(
            amperes, findAmperes(ChargingProfilePurposeType.ChargePointMaxProfile).orElse(16.0));
  }

  @Override
  public Confirmation answerRequest(Request request) throws IOException {
    isUnreachable =
        dropsBeforeProfile && (isUnreachable || request instanceof SetChargingProfileRequest);
    if (isUnreachable) {
      throw new IOException("NotConnectedException");
    } else if (request instanceof GetConfigurationRequest) {
      var entry = new KeyValueType("ChargeProfileMaxStackLevel", true);
      entry.setValue(maxStackLevel);
      var confirmation = new GetConfigurationConfirmation();
      confirmation.setConfigurationKey(new KeyValueType[] {entry});
      return confirmation;
    } else if (request instanceof SetChargingProfileRequest set) {
      return new SetChargingProfileConfirmation(installProfile(set));
    } else if (request instanceof ClearChargingProfileRequest clear) {
      if (Objects.requireNonNullElse(clear.getStackLevel(), 0) > maxClearableLevel) {
        throw new IOException("PropertyConstraintViolation");
      }
      return new ClearChargingProfileConfirmation(
          profiles.removeIf(each -> matchesRequest(each, clear))
              ? ClearChargingProfileStatus.Accepted
              : ClearChargingProfileStatus.Unknown);
    } else if (request instanceof RemoteStartTransactionRequest) {
      startRequestCount++;
      isStartAccepted = !rejectsStarts && hasCar && !isInTransaction;
      return new RemoteStartTransactionConfirmation(
          isStartAccepted ? RemoteStartStopStatus.Accepted : RemoteStartStopStatus.Rejected);
    }
    return new TriggerMessageConfirmation(TriggerMessageStatus.NotImplemented);
  }

  private ChargingProfileStatus installProfile(SetChargingProfileRequest request)
      throws IOException {
    ChargingProfile profile = request.getCsChargingProfiles();
    boolean hasFraction =
        Arrays.stream(profile.getChargingSchedule().getChargingSchedulePeriod())
            .anyMatch(period -> period.getLimit() % 1 != 0);
    if (failsProfiles) {
      throw new IOException("PropertyConstraintViolation");
    } else if (rejectsProfiles || (takesOnlyWholeAmperes && hasFraction)) {
      return ChargingProfileStatus.Rejected;
    }
    profiles.removeIf(
        each -> each.profile.getChargingProfileId().equals(profile.getChargingProfileId()));
    profiles.add(new Installed(request.getConnectorId(), profile));
    if (losesProfileResponses) {
      throw new IOException("TimeoutException");
    }
    return ChargingProfileStatus.Accepted;
  }

  private static boolean matchesRequest(Installed each, ClearChargingProfileRequest request) {
    return request.getId() != null
        ? request.getId().equals(each.profile.getChargingProfileId())
        : Objects.requireNonNullElse(request.getConnectorId(), each.connector) == each.connector
            && (request.getStackLevel() == null
                || request.getStackLevel().equals(each.profile.getStackLevel()))
            && (request.getChargingProfilePurpose() == null
                || request.getChargingProfilePurpose() == each.profile.getChargingProfilePurpose());
  }

  private Optional<Double> findAmperes(ChargingProfilePurposeType purpose) {
    return profiles.stream()
        .map(Installed::profile)
        .filter(profile -> profile.getChargingProfilePurpose() == purpose)
        .sorted(Comparator.comparing(ChargingProfile::getStackLevel).reversed())
        .flatMap(profile -> findAmperes(profile.getChargingSchedule()).stream())
        .findFirst();
  }

  private Optional<Double> findAmperes(ChargingSchedule schedule) {
    long second = getNow.get().getEpochSecond() - schedule.getStartSchedule().toEpochSecond();
    return Arrays.stream(schedule.getChargingSchedulePeriod())
        .filter(period -> period.getStartPeriod() <= second)
        .filter(unused -> schedule.getDuration() == null || second < schedule.getDuration())
        .reduce((earlier, later) -> later)
        .map(ChargingSchedulePeriod::getLimit);
  }

  private int readMeter() {
    return hasMeter ? (int) (1000 * meterKwh) : 0;
  }

  private Instant createTimestamp() {
    return hasUnusableTimestamps ? Instant.EPOCH : getNow.get();
  }

  private void sendMessages() {
    TestCharger host = link;
    if (host != null) {
      queue.forEach(message -> message.accept(host));
      queue.clear();
      sendStatus();
    }
  }

  private void sendStatus() {
    ChargePointStatus status = getStatus();
    if (link != null && status != sentStatus) {
      sentStatus = status;
      link.sendStatus(status);
    }
  }

  private ChargePointStatus getStatus() {
    if (!hasCar) {
      return ChargePointStatus.Available;
    } else if (!isInTransaction) {
      return isFinishing ? ChargePointStatus.Finishing : ChargePointStatus.Preparing;
    } else if (getLimitWatts() == 0) {
      return ChargePointStatus.SuspendedEVSE;
    }
    return freeKwh > 0 ? ChargePointStatus.Charging : ChargePointStatus.SuspendedEV;
  }
}
