package org.treeplan.protocol.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BackupPacerTest {
  private static final long NOW_MILLIS = 1_000_000_000;

  private final BackupPacer pacer = new BackupPacer();

  @Test
  void manyHostsBecomeDueGraduallyAndFewHostsAtOnce() {
    pacer.recordFinalization(NOW_MILLIS);

    assertThat(countDueHosts(16, 0)).isEqualTo(16);
    assertThat(countDueHosts(1000, 99_000)).isZero();
    assertThat(countDueHosts(1000, 150_000)).isEqualTo(501);
    assertThat(countDueHosts(1000, 200_000)).isEqualTo(1000);
    assertThat(countDueHosts(40_000, 600_000)).isEqualTo(40_000);
  }

  @Test
  void onlyARunNearItsCutoffDefersBackups() {
    pacer.recordUnfinishedRun(NOW_MILLIS + 3_600_000, NOW_MILLIS);
    assertThat(countDueHosts(1000, 0)).isEqualTo(1000);

    pacer.recordUnfinishedRun(NOW_MILLIS + 60_000, NOW_MILLIS);
    assertThat(countDueHosts(1000, 0)).isZero();
  }

  private long countDueHosts(int hostCount, long elapsedMillis) {
    return pacer.countDueHosts(hostCount, NOW_MILLIS + elapsedMillis);
  }
}
