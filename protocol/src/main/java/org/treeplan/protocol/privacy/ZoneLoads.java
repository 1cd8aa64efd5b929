package org.treeplan.protocol.privacy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The {@link LoadSketch} of each zone in one total. Missing zones are as in round 0. Immutable. */
public record ZoneLoads(List<LoadSketch> zones) {
  public static final ZoneLoads ROUND_ZERO = new ZoneLoads(List.of());

  public LoadSketch getZone(int zone) {
    return zone < zones.size() ? zones.get(zone) : LoadSketch.ZERO;
  }

  public ZoneLoads updateZone(int zone, UnaryOperator<LoadSketch> update) {
    List<LoadSketch> next = new ArrayList<>(zones);
    while (next.size() <= zone) {
      next.add(LoadSketch.ZERO);
    }
    next.set(zone, update.apply(next.get(zone)));
    return new ZoneLoads(List.copyOf(next));
  }

  public boolean hasSketchesOf(ZoneLoads other) {
    return IntStream.range(0, Math.max(zones.size(), other.zones.size()))
        .allMatch(
            zone ->
                Arrays.equals(getZone(zone).offsets(), other.getZone(zone).offsets())
                    && Arrays.equals(getZone(zone).moves(), other.getZone(zone).moves()));
  }

  ZoneLoads dropShifts() {
    return new ZoneLoads(
        zones.stream().map(zone -> new LoadSketch(zone.offsets(), new long[0])).toList());
  }

  /** Assigns the sketch of each zone to its first base zone. */
  public ZoneLoads mapToBaseZones(Map<Integer, Integer> zonesByBaseZone) {
    return mapZones(
        zonesByBaseZone.entrySet().stream()
            .collect(Collectors.toMap(Map.Entry::getValue, Map.Entry::getKey, Math::min)));
  }

  ZoneLoads mapZones(Map<Integer, Integer> zonesByBaseZone) {
    ZoneLoads mapped = ROUND_ZERO;
    for (int baseZone = 0; baseZone < zones.size(); baseZone++) {
      LoadSketch part = zones.get(baseZone);
      Integer zone = zonesByBaseZone.get(baseZone);
      if (zone != null) {
        mapped =
            mapped.updateZone(zone, sum -> sum.addOffsets(part.offsets()).addMoves(part.moves()));
      }
    }
    return mapped;
  }
}
