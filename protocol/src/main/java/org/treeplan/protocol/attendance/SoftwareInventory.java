package org.treeplan.protocol.attendance;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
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

  /** Returns disjoint groups. A host that is connected anywhere counts as compatible. */
  public List<SoftwareReport.HostGroup> listHostGroups(long nowMillis) {
    List<SoftwareReport.HostGroup> compatibleFirst =
        getReports(nowMillis).values().stream()
            .flatMap(report -> report.groups().stream())
            .sorted(Comparator.comparing(group -> !group.isCompatible()))
            .toList();
    List<SoftwareReport.HostGroup> disjoint = new ArrayList<>();
    BitSet listedHosts = new BitSet();
    for (SoftwareReport.HostGroup group : compatibleFirst) {
      BitSet hosts = (BitSet) group.hosts().clone();
      hosts.andNot(listedHosts);
      listedHosts.or(hosts);
      disjoint.add(new SoftwareReport.HostGroup(group.version(), group.isCompatible(), hosts));
    }
    return disjoint;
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
