package org.treeplan.protocol.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.treeplan.protocol.privacy.OpeningPolicy;

/** An id has one digit each for the cost, the load, the lookahead and the energy. */
class RevisedBatchRuleTest {
  private static final int MIN_MOVERS = 4;
  private static final int HOME_COUNT = 12;
  private static final String RELEASED_ID = "1111";

  private ReleasedOffers released =
      ReleasedOffers.NONE.addBatch(createOffers(0, HOME_COUNT, RELEASED_ID));

  @ParameterizedTest
  @CsvSource({
    "2211, 2211, 12",
    "2212, 2212, 12",
    "2111, 2111, 12",
    "2211, 2212, 8",
    "2211, 2221, 8",
    "2212, 2222, 8",
    "2111, 2211, 0",
    "2221, 2211, 0"
  })
  void eachQuantityDiffersInNoHomeOrInMinMovers(String id, String firstId, int batchSize) {
    OfferTable batch = createOffers(0, 1, firstId).appendRows(createOffers(1, HOME_COUNT, id));

    assertThat(createRule().permitsBatch(batch)).isEqualTo(batchSize == HOME_COUNT);
    assertThat(createRule().selectBatch(batch).getSize()).isEqualTo(batchSize);
  }

  @Test
  void omitsMinMoversIfAHomeIsAbsentAndRecordsThatSplit() {
    OfferTable batch = createRule().selectBatch(createOffers(1, HOME_COUNT, "2211"));
    assertThat(batch.agents()).containsExactly(4, 5, 6, 7, 8, 9, 10, 11);

    released = released.addBatch(createRule().listReplacedOffers(batch)).addBatch(batch);

    assertThat(createRule().permitsBatch(batch)).isTrue();
    assertThat(createRule().permitsBatch(createOffers(5, HOME_COUNT, "2211"))).isFalse();
    assertThat(createRule().permitsBatch(createOffers(5, HOME_COUNT, RELEASED_ID))).isFalse();
    assertThat(createRule().permitsBatch(createOffers(1, 4, "2211"))).isFalse();
    assertThat(createRule().permitsBatch(createOffers(0, 4, "2211"))).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "the selection omits homes without regard to their delivery day",
      withExceptions = AssertionError.class)
  void selectsMostHomesThatCancelACommittedNightLoad() {
    released =
        ReleasedOffers.NONE
            .addBatch(createOffers(0, HOME_COUNT, "1110", Offer.MOVES_LOAD | Offer.KEEPS_DAY))
            .removeCommitted(agent -> true, agent -> true);
    if (!createRule()
        .permitsBatch(createOffers(MIN_MOVERS, HOME_COUNT, "2210", Offer.MOVES_LOAD))) {
      throw new IllegalStateException("no batch of the available offers is permitted");
    }
    OfferTable available =
        createOffers(0, 1, "2222")
            .appendRows(createOffers(1, HOME_COUNT, "2210", Offer.MOVES_LOAD));

    assertThat(createRule().selectBatch(available).getSize()).isPositive();
  }

  @Test
  @ExpectedToFail(
      value = "no id tells whether the delivery day changes beside the lookahead",
      withExceptions = AssertionError.class)
  void selectsOffersThatKeepTheEnergyAndChangeTheLookahead() {
    assertThat(createRule().selectBatch(createOffers(0, HOME_COUNT, "2221")).getSize())
        .isPositive();
  }

  @Test
  @ExpectedToFail(
      value = "the rule omits homes that are in two released groups",
      withExceptions = AssertionError.class)
  void selectsOffersThatReplaceTheSecondOfTwoReleasedBatches() {
    released = released.addBatch(createOffers(0, HOME_COUNT, "2212"));

    assertThat(createRule().selectBatch(createOffers(0, HOME_COUNT, "3312")).getSize())
        .isPositive();
  }

  private BatchRule createRule() {
    return new BatchRule(new OpeningPolicy(MIN_MOVERS), released);
  }

  private static OfferTable createOffers(int firstAgent, int endAgent, String digits) {
    return createOffers(firstAgent, endAgent, digits, Offer.CHANGES_ENERGY);
  }

  private static OfferTable createOffers(int firstAgent, int endAgent, String digits, int traits) {
    long id = digits.chars().asLongStream().reduce(0, (bits, digit) -> bits << 16 | (digit - '0'));
    OfferTable.Builder offers = new OfferTable.Builder();
    IntStream.range(firstAgent, endAgent)
        .forEach(
            agent -> offers.add(agent, id, Offer.HAS_ID_FIELDS | traits | Offer.CHANGES_LOOKAHEAD));
    return offers.build();
  }
}
