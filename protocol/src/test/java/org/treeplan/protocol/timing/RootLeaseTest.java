package org.treeplan.protocol.timing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RootLeaseTest {
  @ParameterizedTest
  @CsvSource({"120, 312", "16000, 1900"})
  void theProbeAfterARoundOutlastsTheQueueOfTheGateway(int hostCount, long expectedMillis) {
    RootLease.Term term = new RootLease().getProbeTerm(true, 0).withQueueing(hostCount);

    assertThat(term.getNanos()).isEqualTo(TimeUnit.MILLISECONDS.toNanos(expectedMillis));
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "1, 1", "5, 5", "20, 8", "100, 8"})
  void aTermGrowsWithTheSearchThatANewRootWouldRepeat(long searchSeconds, long expectedSeconds) {
    RootLease.Term term =
        new RootLease().getProbeTerm(true, TimeUnit.SECONDS.toNanos(searchSeconds));

    assertThat(term.extraNanos()).isEqualTo(TimeUnit.SECONDS.toNanos(expectedSeconds));
  }

  @Test
  void decisionAboutManyZonesMayTakeLongerThanAProbe() {
    RootLease lease = new RootLease();

    assertThat(
            lease.getDecisionTerm(true, 0, 2000).getNanos()
                - lease.getDecisionTerm(true, 0, 1).getNanos())
        .isGreaterThan(TimeUnit.SECONDS.toNanos(7));
    assertThat(lease.getProbeTerm(true, 0).extraNanos()).isZero();
  }
}
