package org.treeplan.node.mqtt;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.devices.Appliance;
import org.treeplan.node.devices.Car;
import org.treeplan.node.devices.Device;
import org.treeplan.node.devices.DeviceState;
import org.treeplan.node.devices.Dispatch;
import org.treeplan.node.devices.TimeRange;
import org.treeplan.node.hostapi.DeviceControl;
import org.treeplan.node.plans.BoundedSync;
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

  /** One sector, which a power loss does not tear. */
  private static final int FILE_BYTES = 512;

  /** What {@link #FILE_BYTES} holds, at 21 bytes per time. */
  private static final int MAX_GAP_COUNT = 11;

  private final DeviceControl devices;
  private final Path file;
  private final List<TimeRange> unreportedGaps = new ArrayList<>();
  private final BoundedSync switchSync = new BoundedSync(this::tryWriteChanges);

  /** Orders the writes of {@link #file}. */
  private final Object fileLock = new Object();

  /** Null on a disk that has never published. */
  private @Nullable Instant publishedUntil;

  private boolean hasPublished;
  private boolean needsWrite;

  MissedRuns(DeviceControl devices, Path dataDirectory) {
    this.devices = devices;
    file = dataDirectory.resolve(FILE_NAME);
    try {
      if (Files.exists(file)) {
        List<Instant> times =
            Arrays.stream(Files.readString(file).strip().split(" ", -1))
                .map(Instant::parse)
                .toList();
        publishedUntil = times.get(0);
        for (int index = 1; index + 1 < times.size(); index += 2) {
          unreportedGaps.add(new TimeRange(times.get(index), times.get(index + 1)));
        }
      }
    } catch (IOException | DateTimeParseException e) {
      LOG.warn("Cannot read {}, so no missed run is made up: {}", file, e.toString());
    }
  }

  /**
   * Call it before the states of {@code time} are published; {@code hasSwitched} if a setpoint has
   * changed. It then waits for the disk, unless that has stalled, so that no later process repeats
   * the run.
   */
  void recordPublication(Instant time, boolean hasSwitched) {
    advanceTime(time, hasSwitched);
    if (hasSwitched) {
      switchSync.syncChanges();
    }
  }

  /** Returns the action that takes back all later publications, if the broker has lost them. */
  synchronized Runnable createRollback() {
    Instant time = publishedUntil;
    return () -> {
      synchronized (this) {
        if (time != null && publishedUntil != null && time.isBefore(publishedUntil)) {
          publishedUntil = time;
          needsWrite = true;
        }
      }
    };
  }

  /**
   * Every poll publishes, so a long interval is a gap, whether an outage, a pause or a clock step
   * caused it.
   */
  private synchronized void advanceTime(Instant time, boolean hasSwitched) {
    Instant end = time.truncatedTo(ChronoUnit.SECONDS);
    Instant previous = publishedUntil;
    if (previous != null && !end.isBefore(previous.plus(MIN_LOSS))) {
      if (unreportedGaps.size() >= MAX_GAP_COUNT) {
        unreportedGaps.remove(0);
      }
      unreportedGaps.add(new TimeRange(TimeRange.findLater(previous, end.minus(MAX_GAP)), end));
      needsWrite = true;
    }
    // A stale clock must not turn published runs into a gap when it is corrected.
    if (previous == null || end.isAfter(previous) || (hasSwitched && hasPublished)) {
      publishedUntil = end;
    }
    needsWrite |= hasSwitched || !hasPublished;
    hasPublished = true;
  }

  /** Blocks on disk I/O. What fails is repeated by the next call. */
  void storeProgress(List<AgentConfig> agents) throws IOException {
    writeChanges();
    List<TimeRange> gaps;
    synchronized (this) {
      gaps = List.copyOf(unreportedGaps);
    }
    if (gaps.isEmpty() || devices.awaitsBackups()) {
      return;
    }
    for (TimeRange gap : gaps) {
      for (AgentConfig agent : agents) {
        reportGap(agent, gap);
      }
      synchronized (this) {
        unreportedGaps.remove(gap);
        needsWrite = true;
      }
    }
    writeChanges();
  }

  /** {@link #storeProgress} repeats a failed write, and reports it. */
  private boolean tryWriteChanges() {
    try {
      writeChanges();
      return true;
    } catch (IOException e) {
      LOG.debug("Cannot write {}", file, e);
      return false;
    }
  }

  private void writeChanges() throws IOException {
    synchronized (fileLock) {
      writeFileIfChanged();
    }
  }

  /** The file has {@link #publishedUntil}, and then the start and end of each unreported gap. */
  private void writeFileIfChanged() throws IOException {
    var text = new StringBuilder();
    synchronized (this) {
      if (!needsWrite) {
        return;
      }
      needsWrite = false;
      text.append(publishedUntil);
      unreportedGaps.forEach(
          gap -> text.append(' ').append(gap.start()).append(' ').append(gap.end()));
    }
    try {
      overwriteFile(
          (text + " ".repeat(Math.max(0, FILE_BYTES - text.length()))).getBytes(US_ASCII));
    } catch (IOException e) {
      synchronized (this) {
        needsWrite = true;
      }
      // The next process would repeat every run that has been published since the stale time.
      Files.deleteIfExists(file);
      throw e;
    }
  }

  /** Needs no free block once the file exists, unless the file system copies on write. */
  private void overwriteFile(byte[] content) throws IOException {
    if (Files.exists(file)) {
      Files.write(file, content, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
    } else {
      DurableFiles.writeAtomically(file, content);
    }
  }

  private void reportGap(AgentConfig agent, TimeRange gap) throws IOException {
    try {
      for (DeviceState state : devices.listDevices(agent)) {
        Device device = devices.findDevice(agent, state.name()).orElse(null);
        if (device != null
            && (device.description() instanceof Car || device.description() instanceof Appliance)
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
