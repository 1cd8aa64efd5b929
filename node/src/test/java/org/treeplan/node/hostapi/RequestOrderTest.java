package org.treeplan.node.hostapi;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.node.hostapi.PlanBuilder.DEVICE;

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
            () ->
                fetchStatus(
                    "PUT",
                    "plans/" + TODAY.date() + "?next_run=true",
                    formatPlans(planCharges(TODAY, DEVICE, 20))));
    hasArrived.await();

    putPlans(TODAY, -1, 21);
    opening.complete(0L);

    assertThat(delayed.join()).isEqualTo(409);
    assertChargingHours(21);
  }
}
