package org.treeplan.node.hostapi;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Seeded afternoons of one home with two appliances, whose candidates cost the same. Runs count the
 * home or leave it waiting, at random prices.
 */
class FrozenSlotsTest extends HomeRoutesFixture {
  private SplittableRandom random;

  static IntStream listSeeds() {
    return IntStream.range(0, 40);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void aRoundChangesFrozenSlotsOnlyToTheCountedPlan(int seed) throws IOException {
    random = new SplittableRandom(seed);
    submitCandidates(0);
    completeRun(Duration.ZERO);
    setHour(11);
    if (random.nextBoolean()) {
      submitCandidates(100);
    }

    for (int hour = 12; hour < 16; hour++) {
      setHour(hour);
      int[] before = getWatts();
      completeRun(Duration.ofMinutes(60 * (15 - hour) + 60 + 20 * (hour - 11)));

      int firstSlot = 4 * hour;
      int endSlot = ledger.getRequest().getFrozenSlotCount();
      Optional<int[]> counted = ledger.findCountedPlan().map(plan -> plan.watts());
      assertThat(Arrays.copyOfRange(getWatts(), firstSlot, endSlot))
          .as("the frozen slots at %s:00", hour)
          .isIn(
              Arrays.copyOfRange(before, firstSlot, endSlot),
              Arrays.copyOfRange(counted.orElse(before), firstSlot, endSlot));
    }
  }

  private void submitCandidates(int lateWatts) throws IOException {
    PlanBuilder[] plans = new PlanBuilder[12];
    Arrays.setAll(
        plans,
        index ->
            planToday(0, 24)
                .addLoad("washer", 14 + index % 4, 15 + index % 4, 2000)
                .addLoad("dryer", 19 + index / 4, 20 + index / 4, 1500)
                .addPower(23, 24, lateWatts));
    submitPlans(200, TODAY, "", plans);
  }

  private void completeRun(Duration lead) {
    ledger.setTotalWatts(random.longs(144, 0, 100_000).toArray()).openRun(lead);
    if (random.nextBoolean()) {
      int[] offered = ledger.getCandidates().eligibleIndexes();
      ledger.countPlan(offered[random.nextInt(offered.length)]);
    }
    ledger.finishRun();
  }

  private int[] getWatts() throws IOException {
    return getInstruction(TODAY).get("values").valueStream().mapToInt(JsonNode::asInt).toArray();
  }
}
