package org.treeplan.node.devices;

import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.treeplan.node.http.Json;
import org.treeplan.protocol.runtime.RefusedException;

/**
 * Everything that has been stated about a home's devices, in the order of time. The devices are a
 * fold of it. An old disk and the backup can each have entries that the other lacks, and their
 * union is the same in any order. Checkpoints bound the length. Immutable.
 */
public final class DeviceLog {
  /**
   * One change of one device.
   *
   * @param id rises with each entry that a disk writes, and is at least its epoch milliseconds
   * @param time the whole minute from which it applies
   * @param isTimeUnconfirmed whether the host did not know the ledger's time
   */
  public record Entry(
      long id, Instant time, boolean isTimeUnconfirmed, String device, DeviceChange change) {
    public Entry withConfirmedTime(Instant other) {
      return new Entry(id, other, false, device, change);
    }

    boolean isDefinition() {
      return change instanceof DeviceChange.Description || change instanceof DeviceChange.Deletion;
    }

    private int getNumber() {
      return change instanceof DeviceChange.Description described ? described.number() : 0;
    }

    private Entry withNumber(int number) {
      return change instanceof DeviceChange.Description described
          ? new Entry(
              id,
              time,
              isTimeUnconfirmed,
              device,
              new DeviceChange.Description(number, described.description()))
          : this;
    }
  }

  /** Older entries become a checkpoint, before which another disk's events no longer apply. */
  private static final Duration ENTRY_RETENTION = Duration.ofDays(2);

  /** Bounds a device's entries if an automation repeats an event. */
  private static final int MAX_ENTRY_COUNT = 32;

  /** Of names that have no device, the log keeps those with the latest entries. */
  private static final int MAX_UNUSED_NAME_COUNT = 64;

  private static final Comparator<Entry> ORDER =
      Comparator.comparing(Entry::time)
          .thenComparing(Entry::id)
          .thenComparing(entry -> entry.change instanceof DeviceChange.Checkpoint)
          .thenComparing(Json::format);

  private final ZoneId zone;
  private final List<Entry> entries;
  private final List<Device> devices;

  /** {@code unordered} may have copies of an entry, and entries that others have superseded. */
  DeviceLog(Collection<Entry> unordered, ZoneId zone) {
    this.zone = zone;
    var kept = new ArrayList<List<Entry>>();
    var unused = new ArrayList<List<Entry>>();
    var folded = new ArrayList<Device>();
    for (List<Entry> all : groupByDevice(removeCopies(unordered)).values()) {
      List<Entry> own = dropSuperseded(all);
      Optional<Device> device = foldEntries(own);
      device.ifPresent(folded::add);
      (device.isPresent() ? kept : unused).add(own);
    }
    unused.sort(Comparator.comparing(own -> own.get(own.size() - 1), ORDER.reversed()));
    entries =
        Stream.concat(kept.stream(), unused.stream().limit(MAX_UNUSED_NAME_COUNT))
            .flatMap(List::stream)
            .sorted(ORDER)
            .toList();
    devices =
        folded.stream()
            .sorted(Comparator.comparing(Device::number).thenComparing(Device::name))
            .toList();
  }

  public List<Entry> getEntries() {
    return entries;
  }

  public boolean hasUnconfirmedTimes() {
    return entries.stream().anyMatch(Entry::isTimeUnconfirmed);
  }

  /** Returns whether nothing has happened to the device {@code name} since {@code event}. */
  public boolean endsWithEvent(String name, DeviceEvent event) {
    return entries.stream()
        .filter(entry -> entry.device.equals(name))
        .map(Entry::change)
        .filter(
            change -> change instanceof DeviceChange.Event || change instanceof DeviceChange.Report)
        .reduce((earlier, later) -> later)
        .filter(change -> change instanceof DeviceChange.Event last && last.event().equals(event))
        .isPresent();
  }

  /** Returns the devices in the order of their setpoints. */
  List<Device> getDevices() {
    return devices;
  }

  /** Returns the lowest number from {@code first} on that follows those of all setpoints. */
  int computeFreeNumber(int first) {
    return devices.stream()
        .filter(device -> device.findSetpointName().isPresent())
        .mapToInt(device -> device.number() + 1)
        .reduce(first, Math::max);
  }

  /** Returns the id of an entry that is added at {@code nowMillis}. */
  public long createId(long nowMillis) {
    return entries.stream().mapToLong(entry -> entry.id + 1).reduce(nowMillis, Math::max);
  }

  /** Appends {@code added}. Entries with a later time had a fast clock, and get its time. */
  public DeviceLog withEntry(Entry added) {
    var changed = new ArrayList<Entry>();
    for (Entry entry : entries) {
      Instant time = TimeRange.findEarlier(entry.time, added.time);
      changed.add(new Entry(entry.id, time, entry.isTimeUnconfirmed, entry.device, entry.change));
    }
    changed.add(added);
    List<Entry> own =
        changed.stream().filter(entry -> entry.device.equals(added.device)).sorted(ORDER).toList();
    Instant cutoff = added.time.minus(ENTRY_RETENTION);
    // A fast clock must not turn recent entries into a checkpoint.
    long expiredCount =
        own.stream()
            .filter(entry -> !added.isTimeUnconfirmed && entry.time.isBefore(cutoff))
            .count();
    List<Entry> expired =
        own.subList(0, (int) Math.max(expiredCount, own.size() - MAX_ENTRY_COUNT));
    Optional<Device> device = foldEntries(expired);
    if (device.isPresent()) {
      Entry last = expired.get(expired.size() - 1);
      var checkpoint = new DeviceChange.Checkpoint(device.get().progress());
      changed.add(new Entry(last.id, last.time, last.isTimeUnconfirmed, last.device, checkpoint));
    } else {
      changed.removeAll(expired.stream().filter(entry -> !entry.isDefinition()).toList());
    }
    return new DeviceLog(changed, zone);
  }

  public DeviceLog mapEntries(UnaryOperator<Entry> change) {
    return new DeviceLog(entries.stream().map(change).toList(), zone);
  }

  /**
   * Returns the union. If two disks have given one setpoint to two devices, the one that was
   * described later gets the next of the numbers from {@code firstFreeNumber} on.
   */
  DeviceLog mergeWith(List<Entry> others, int firstFreeNumber) {
    var union = new DeviceLog(Stream.concat(entries.stream(), others.stream()).toList(), zone);
    var takenNumbers = new HashSet<Integer>();
    var renumbered = new TreeMap<String, Integer>();
    for (Device device :
        union.devices.stream()
            .filter(each -> each.findSetpointName().isPresent())
            .sorted(Comparator.comparing(each -> each.progress().describedAt()))
            .toList()) {
      if (!takenNumbers.add(device.number())) {
        renumbered.put(device.name(), firstFreeNumber + renumbered.size());
      }
    }
    return union.mapEntries(
        entry -> entry.withNumber(renumbered.getOrDefault(entry.device, entry.getNumber())));
  }

  /** Copies differ by a corrected time or a renumbering, and the correction prevails. */
  private static List<Entry> removeCopies(Collection<Entry> unordered) {
    BinaryOperator<Entry> selectTime =
        BinaryOperator.minBy(
            Comparator.comparing(Entry::isTimeUnconfirmed).thenComparing(Entry::time));
    return unordered.stream()
        .collect(
            Collectors.toMap(
                entry -> Json.format(entry.withConfirmedTime(Instant.EPOCH).withNumber(0)),
                entry -> entry,
                (first, second) ->
                    selectTime
                        .apply(first, second)
                        .withNumber(Math.max(first.getNumber(), second.getNumber()))))
        .values()
        .stream()
        .sorted(ORDER)
        .toList();
  }

  private static Map<String, List<Entry>> groupByDevice(List<Entry> ordered) {
    return ordered.stream()
        .collect(Collectors.groupingBy(Entry::device, TreeMap::new, Collectors.toList()));
  }

  /** Of the entries before a checkpoint or a deletion, only the latest definition still applies. */
  private List<Entry> dropSuperseded(List<Entry> own) {
    int last =
        IntStream.range(0, own.size())
            .filter(
                index ->
                    own.get(index).change instanceof DeviceChange.Checkpoint
                        || own.get(index).change instanceof DeviceChange.Deletion)
            .max()
            .orElse(0);
    List<Entry> rest = own.subList(last, own.size());
    List<Entry> definitions = own.subList(0, last).stream().filter(Entry::isDefinition).toList();
    if (definitions.isEmpty() || rest.get(0).isDefinition()) {
      return rest;
    }
    int number = foldEntries(definitions).map(Device::number).orElse(0);
    Entry latest = definitions.get(definitions.size() - 1).withNumber(number);
    return Stream.concat(Stream.of(latest), rest.stream()).toList();
  }

  private Optional<Device> foldEntries(List<Entry> own) {
    Optional<Device> device = Optional.empty();
    for (Entry entry : own) {
      device = applyEntry(device, entry);
    }
    return device;
  }

  /** Another disk's entries, or a corrected time, can leave an event without a session. */
  private Optional<Device> applyEntry(Optional<Device> device, Entry entry) {
    try {
      return Device.applyChange(entry.device, device, entry.change, entry.time, zone);
    } catch (IllegalArgumentException | RefusedException inapplicable) {
      return device;
    }
  }
}
