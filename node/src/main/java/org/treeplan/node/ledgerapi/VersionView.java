package org.treeplan.node.ledgerapi;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.treeplan.protocol.attendance.SoftwareInventory;
import org.treeplan.protocol.runtime.Peers;

/**
 * The running processes with one software version, as JSON.
 *
 * @param compatible false for hosts whose connections are refused
 */
public record VersionView(
    String version, boolean compatible, int replicaCount, int gatewayCount, int hostCount) {
  /** The response of {@code GET /v1/versions}. */
  public record Listing(List<VersionView> versions) {}

  static Listing createListing(SoftwareInventory inventory, long nowMillis) {
    Map<String, VersionView> versions = new TreeMap<>();
    Consumer<VersionView> addView =
        view -> versions.merge(view.version, view, VersionView::addCounts);
    inventory
        .getReports(nowMillis)
        .forEach(
            (peer, report) -> {
              int replicaCount = Peers.isReplica(peer) ? 1 : 0;
              addView.accept(
                  new VersionView(report.version(), true, replicaCount, 1 - replicaCount, 0));
            });
    inventory.listHostGroups(nowMillis).stream()
        .filter(group -> !group.hosts().isEmpty())
        .map(
            group ->
                new VersionView(
                    group.version(), group.isCompatible(), 0, 0, group.hosts().cardinality()))
        .forEach(addView);
    return new Listing(List.copyOf(versions.values()));
  }

  private VersionView addCounts(VersionView other) {
    return new VersionView(
        version,
        compatible && other.compatible,
        replicaCount + other.replicaCount,
        gatewayCount + other.gatewayCount,
        hostCount + other.hostCount);
  }
}
