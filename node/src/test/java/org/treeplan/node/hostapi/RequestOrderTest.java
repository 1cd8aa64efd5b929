package org.treeplan.node.hostapi;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;

class RequestOrderTest extends HomeRoutesFixture {
  @Test
  void aRequestThatWaitsForTheLedgerDoesNotReplaceALaterOne() throws Exception {
    putPlans(TODAY, -1, 18);
    var opening = new CompletableFuture<Long>();
    var hasArrived = new CountDownLatch(1);
    host.openingQuery =
        Optional.of(
            () -> {
              hasArrived.countDown();
              return opening;
            });
    var delayed =
        CompletableFuture.supplyAsync(
            () -> submitPlans(TODAY, "?next_run=true", createCarPlan(TODAY, 0, 24, 20)));
    hasArrived.await();

    putPlans(TODAY, -1, 21);
    opening.complete(0L);

    assertThat(delayed.join()).isEqualTo(409);
    assertChargingHours(21);
  }
}
