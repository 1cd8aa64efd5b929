package org.treeplan.protocol.attendance;

import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.treeplan.protocol.runtime.SoftwareReport;

/** Each gateway's latest {@link SoftwareReport} to this replica. Not replicated. Thread-safe. */
public final class SoftwareInventory {
  private static final long EXPIRY_MILLIS = 5000;

  private record Received(SoftwareReport report, long timeMillis) {}

  private final Map<Integer, Received> reportsByGateway = new TreeMap<>();

  public synchronized void recordReport(int gateway, SoftwareReport report, long nowMillis) {
    reportsByGateway.put(gateway, new Received(report, nowMillis));
  }

  /** Returns the current reports by peer number. */
  public synchronized Map<Integer, SoftwareReport> getReports(long nowMillis) {
    reportsByGateway
        .values()
        .removeIf(last -> Math.abs(nowMillis - last.timeMillis()) > EXPIRY_MILLIS);
    Map<Integer, SoftwareReport> reports = new TreeMap<>();
    reportsByGateway.forEach((gateway, last) -> reports.put(gateway, last.report()));
    return reports;
  }

  /**
   * Returns one group per version, all disjoint. A host that is connected anywhere counts as
   * compatible.
   */
  public List<SoftwareReport.HostGroup> listHostGroups(long nowMillis) {
    Map<List<?>, SoftwareReport.HostGroup> merged = new LinkedHashMap<>();
    getReports(nowMillis).values().stream()
        .flatMap(report -> report.groups().stream())
        .sorted(Comparator.comparing(group -> !group.isCompatible()))
        .forEach(
            group ->
                merged
                    .computeIfAbsent(
                        List.of(group.version(), group.isCompatible()),
                        unused ->
                            new SoftwareReport.HostGroup(
                                group.version(), group.isCompatible(), new BitSet()))
                    .hosts()
                    .or(group.hosts()));
    BitSet listedHosts = new BitSet();
    for (SoftwareReport.HostGroup group : merged.values()) {
      group.hosts().andNot(listedHosts);
      listedHosts.or(group.hosts());
    }
    return List.copyOf(merged.values());
  }

  /** Returns the group of {@code host} in a result of {@link #listHostGroups}. */
  public static Optional<SoftwareReport.HostGroup> findGroup(
      List<SoftwareReport.HostGroup> groups, int host) {
    for (SoftwareReport.HostGroup group : groups) {
      if (group.hosts().get(host)) {
        return Optional.of(group);
      }
    }
    return Optional.empty();
  }
}
