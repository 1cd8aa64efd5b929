package org.treeplan.node.hostapi;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.devices.Car;
import org.treeplan.node.devices.DeviceDescription;

/** The devices whose charger this host drives, with each driver's warnings. Thread-safe. */
public final class ChargerRegistry {
  private record Key(int agentNumber, String device) {}

  private record Entry(
      int minWatts, boolean isStoppedLocally, boolean detectsCar, List<String> warnings) {}

  private final Map<Key, Entry> entries = new ConcurrentHashMap<>();

  /** Adds or updates the charger of {@code device}, whose lowest limit is {@code minWatts}. */
  public void putCharger(
      AgentConfig agent,
      String device,
      int minWatts,
      boolean isStoppedLocally,
      boolean detectsCar,
      List<String> warnings) {
    entries.put(
        new Key(agent.number(), device),
        new Entry(minWatts, isStoppedLocally, detectsCar, List.copyOf(warnings)));
  }

  public boolean hasCharger(AgentConfig agent, String device) {
    return findEntry(agent, device).isPresent();
  }

  /** Returns whether the charger is connected, has a car, and has reported all its departures. */
  boolean detectsCar(AgentConfig agent, String device) {
    return findEntry(agent, device).filter(Entry::detectsCar).isPresent();
  }

  /** Returns whether the charger's user has stopped it, and it has not started since. */
  public boolean isStoppedLocally(AgentConfig agent, String device) {
    return findEntry(agent, device).filter(Entry::isStoppedLocally).isPresent();
  }

  /** Raises a car's {@code min_power_watts} to its charger's, so that no plan has less. */
  public DeviceDescription fitDescription(
      AgentConfig agent, String device, DeviceDescription description) {
    int minWatts = findEntry(agent, device).map(Entry::minWatts).orElse(0);
    return description instanceof Car car && car.minPowerWatts() < minWatts
        ? new Car(car.maxPowerWatts(), Math.min(minWatts, car.maxPowerWatts()), car.sessions())
        : description;
  }

  List<String> listWarnings(AgentConfig agent, String device) {
    return findEntry(agent, device).map(Entry::warnings).orElse(List.of());
  }

  List<String> listWarnings(List<AgentConfig> agents) {
    return entries.entrySet().stream()
        .filter(entry -> !entry.getValue().warnings().isEmpty())
        .filter(
            entry ->
                agents.stream().anyMatch(each -> each.number() == entry.getKey().agentNumber()))
        .flatMap(entry -> entry.getValue().warnings().stream())
        .sorted()
        .toList();
  }

  private Optional<Entry> findEntry(AgentConfig agent, String device) {
    return Optional.ofNullable(entries.get(new Key(agent.number(), device)));
  }
}
