package org.treeplan.node.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.treeplan.protocol.runtime.SoftwareReport;

class PeerVersionsTest {
  private final PeerVersions versions = new PeerVersions();

  @Test
  void boundsTheNumberOfVersions() {
    IntStream.range(0, 100).forEach(host -> versions.addPeer(host, "1." + host));
    List<SoftwareReport.HostGroup> groups = versions.createReport(0).groups();
    assertThat(groups).hasSize(PeerVersions.MAX_GROUP_COUNT + 1);
    assertThat(groups.stream().mapToInt(group -> group.hosts().cardinality()).sum()).isEqualTo(100);
  }

  @Test
  void removesARefusalAfterAnUpgradeOrItsExpiry() {
    versions.recordRefusal(0, 2, 0);
    versions.recordRefusal(1, 2, 0);
    versions.addPeer(0, "1.0");
    versions.removePeer(0);
    assertThat(versions.createReport(0).groups().get(0).hosts().stream()).containsExactly(1);
    assertThat(versions.createReport(TimeUnit.MINUTES.toNanos(3)).groups()).isEmpty();
  }
}
