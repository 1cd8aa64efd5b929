package org.treeplan.node.mqtt;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.devices.Device;
import org.treeplan.node.devices.DeviceState;
import org.treeplan.node.devices.Dispatch;
import org.treeplan.node.devices.TimeRange;
import org.treeplan.node.hostapi.DeviceControl;
import org.treeplan.node.storage.DurableFiles;
import org.treeplan.protocol.runtime.RefusedException;

/**
 * Has the runs planned again whose start the host could not publish, because it or the broker was
 * down. A run that had begun counts as delivered, because its device may have stayed on. A car at
 * an OCPP charger does not depend on MQTT. See journal/2390-runs-missed-over-mqtt.md.
 *
 * <p>One thread records the publications, and another calls {@link #storeProgress}.
 */
final class MissedRuns {
  private static final Logger LOG = LoggerFactory.getLogger(MissedRuns.class);
  private static final String FILE_NAME = "mqtt-published-until";

  /** A shorter loss is not worth a revision of the counted plan. */
  private static final Duration MIN_LOSS = Duration.ofMinutes(1);

  /** Exceeds the longest session. */
  private static final Duration MAX_GAP = Duration.ofDays(8);

  private final DeviceControl devices;
  private final Path file;

  /** Null on a disk that has never published. */
  private @Nullable Instant publishedUntil;

  private boolean isInterrupted = true;

  /** The {@link #publishedUntil} that the file has yet to get. */
  private @Nullable Instant unstoredTime;

  private @Nullable TimeRange unreportedGap;

  MissedRuns(DeviceControl devices, Path dataDirectory) {
    this.devices = devices;
    file = dataDirectory.resolve(FILE_NAME);
    try {
      publishedUntil = Files.exists(file) ? Instant.parse(Files.readString(file)) : null;
    } catch (IOException | DateTimeParseException e) {
      LOG.warn("Cannot read {}, so no missed run is made up: {}", file, e.toString());
    }
  }

  synchronized void recordInterruption() {
    isInterrupted = true;
  }

  /** The states are those of {@code time}; {@code hasSwitched} if a setpoint has changed. */
  synchronized void recordPublication(Instant time, boolean hasSwitched) {
    if (isInterrupted && publishedUntil != null) {
      Instant start = unreportedGap == null ? publishedUntil : unreportedGap.start();
      unreportedGap =
          new TimeRange(
              TimeRange.findLater(start, time.minus(MAX_GAP)),
              time.truncatedTo(ChronoUnit.SECONDS));
    }
    unstoredTime = hasSwitched || isInterrupted ? time : unstoredTime;
    isInterrupted = false;
    publishedUntil = time;
  }

  /** Blocks on disk I/O. What fails is repeated by the next call. */
  void storeProgress(List<AgentConfig> agents) throws IOException {
    TimeRange gap;
    Instant time;
    synchronized (this) {
      gap = unreportedGap;
      time = unstoredTime;
    }
    if (time == null || (gap != null && devices.awaitsBackups())) {
      return;
    }
    if (gap != null && gap.countSeconds() >= MIN_LOSS.toSeconds()) {
      for (AgentConfig agent : agents) {
        reportGap(agent, gap);
      }
    }
    DurableFiles.writeAtomically(file, time.toString().getBytes(US_ASCII));
    synchronized (this) {
      unreportedGap = Objects.equals(gap, unreportedGap) ? null : unreportedGap;
      unstoredTime = time.equals(unstoredTime) ? null : unstoredTime;
    }
  }

  private void reportGap(AgentConfig agent, TimeRange gap) throws IOException {
    try {
      for (DeviceState state : devices.listDevices(agent)) {
        Device device = devices.findDevice(agent, state.name()).orElse(null);
        if (device != null
            && state.session() != null
            && !devices.getChargers().hasCharger(agent, state.name())) {
          reportRuns(agent, device, gap);
        }
      }
    } catch (RefusedException e) {
      LOG.warn("Cannot make up the missed runs of agent {}: {}", agent.id(), e.getMessage());
    }
  }

  /** Omits the run that was on at the start of {@code gap}. */
  private void reportRuns(AgentConfig agent, Device device, TimeRange gap) throws IOException {
    List<Dispatch> runs = devices.listDispatches(agent, device, gap);
    Instant start = gap.start();
    for (Dispatch run : runs) {
      if (!run.start().isAfter(start)) {
        start = TimeRange.findLater(start, run.end());
      }
    }
    if (Dispatch.sumWattMinutes(runs, start, gap.end().minus(MIN_LOSS)) > 0) {
      devices.applyUndelivered(agent, device.name(), new TimeRange(start, gap.end()));
    }
  }
}
