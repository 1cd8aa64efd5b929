package org.treeplan.protocol.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.protocol.privacy.OpeningPolicy;

class BatchRuleTest {
  private static final int MIN_MOVERS = 4;
  private static final int ENERGY = Offer.CHANGES_ENERGY;
  private static final int LOOKAHEAD = ENERGY | Offer.CHANGES_LOOKAHEAD;
  private static final long FIRST_ID = 0x1_0001_0001L;
  private static final long SECOND_ID = 0x2_0002_0002L;

  @Test
  void requiresMinMoversOffsetsThatChangeTheEnergy() {
    OfferTable few = createOffers(0, 3, ENERGY).appendRows(createOffers(3, 20, 0));
    assertThat(createRule().selectBatch(few).getSize()).isZero();
    assertThat(createRule().selectBatch(few.appendRows(createOffers(20, 21, ENERGY))).getSize())
        .isEqualTo(21);
  }

  @Test
  void leavesOutTooFewLookaheadChanges() {
    OfferTable offers = createOffers(0, 5, ENERGY).appendRows(createOffers(5, 8, LOOKAHEAD));
    assertThat(createRule().permitsBatch(offers)).isFalse();
    assertThat(createRule().selectBatch(offers).agents()).containsExactly(0, 1, 2, 3, 4);
  }

  @Test
  void opensAnExposedSiteWithoutTheHomesThatWait() {
    OfferTable offers =
        createOffers(0, 2, ENERGY).appendRows(createOffers(2, 3, ENERGY | Offer.IS_EXPOSED));
    assertThat(createRule().selectBatch(offers).agents()).containsExactly(2);
  }

  @Test
  void repeatsABatchWithTheSameMembersOrWithoutMinMoversOfThem() {
    BatchRule rule = createRule(createOffers(0, 12, ENERGY));
    assertThat(rule.selectBatch(createOffers(0, 13, ENERGY)).getSize()).isEqualTo(12);
    assertThat(rule.permitsBatch(createOffers(1, 12, ENERGY))).isFalse();
    assertThat(rule.selectBatch(createOffers(1, 12, ENERGY)).getSize()).isEqualTo(12 - MIN_MOVERS);
  }

  @Test
  void omitsMinMoversKnownMovedLoadsOfALostBatch() {
    OfferTable moves = createOffers(0, 12, Offer.MOVES_LOAD);
    BatchRule rule = createRule(moves.addUnknownOffer());
    assertThat(rule.selectBatch(moves).getSize()).isEqualTo(12 - MIN_MOVERS);
    assertThat(rule.permitsBatch(createOffers(MIN_MOVERS - 1, 12, Offer.MOVES_LOAD))).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {ENERGY, Offer.MOVES_LOAD})
  void movesAfterMidnightHideNoDeliveryDayOfALostBatch(int traits) {
    OfferTable batch = createOffers(0, 6, traits);
    OfferTable lost = batch.appendRows(createOffers(6, 12, Offer.MOVES_LOAD | Offer.KEEPS_DAY));
    assertThat(createRule(lost.addUnknownOffer()).permitsBatch(batch)).isFalse();
  }

  @Test
  void refusesTheSumOfTwoBatchesPlusOneHome() {
    BatchRule rule = createRule(createOffers(0, 4, ENERGY), createOffers(4, 8, ENERGY));
    assertThat(rule.permitsBatch(createOffers(0, 8, ENERGY))).isTrue();
    assertThat(rule.permitsBatch(createOffers(0, 9, ENERGY))).isFalse();
  }

  @Test
  void treatsARevisedOffsetAsAnotherMember() {
    OfferTable revised = createOffers(0, 12, ENERGY);
    revised.ids()[0] = 2;
    assertThat(createRule(createOffers(0, 12, ENERGY)).permitsBatch(revised)).isFalse();
  }

  @Test
  void revisionsOfReleasedOffsetsHideNoOtherHome() {
    OfferTable revised = createOffers(0, 13, ENERGY);
    Arrays.fill(revised.ids(), 2);
    assertThat(createRule(createOffers(0, 12, ENERGY)).permitsBatch(revised)).isFalse();
  }

  @Test
  void opensTheRestOfAGroupThatLosesItsOnlyShortPlan() {
    OfferTable longPlans = createOffers(1, 13, LOOKAHEAD);
    BatchRule rule = createRule(createOffers(0, 1, ENERGY).appendRows(longPlans));

    assertThat(rule.selectBatch(longPlans).getSize()).isEqualTo(12 - MIN_MOVERS);
  }

  @Test
  void leavesOutMinMoversLookaheadChangesAfterAnUnrecordedBatch() {
    OfferTable offers = createOffers(0, 10, ENERGY).appendRows(createOffers(10, 20, LOOKAHEAD));
    BatchRule rule = createRule(offers.appendRows(createOffers(-1, 0, 0)));

    assertThat(rule.selectBatch(offers).countTrait(Offer.CHANGES_LOOKAHEAD))
        .isEqualTo(10 - MIN_MOVERS);
  }

  /** The unrecorded batch may have had the default plans of all these homes. */
  @Test
  void shiftsThatAreLeftOutHideNoLookaheadFromAnUnrecordedBatch() {
    OfferTable offers =
        createOffers(0, 5, LOOKAHEAD | Offer.SHIFTS_LOOKAHEAD)
            .appendRows(createOffers(5, 10, LOOKAHEAD));
    BatchRule rule = createRule(offers.addUnknownOffer());

    assertThat(rule.permitsBatch(offers.filterRows(row -> row >= MIN_MOVERS))).isFalse();
    assertThat(rule.selectBatch(offers).agents()).containsExactly(0, 1, 2, 3, 4, 9);
  }

  @Test
  void revisionsOfReleasedOffsetsHideNoOtherLookahead() {
    OfferTable offers = createOffers(0, 5, LOOKAHEAD).appendRows(createOffers(5, 9, ENERGY));
    Arrays.fill(offers.ids(), 2);

    assertThat(createRule(createOffers(0, 4, LOOKAHEAD)).selectBatch(offers).agents())
        .containsExactly(5, 6, 7, 8);
  }

  @Test
  void selectsAsManyOffersAsAnExhaustiveSearch() {
    SplittableRandom random = new SplittableRandom(1);
    for (int trial = 0; trial < 1500; trial++) {
      OfferTable all = createOffers(0, 10, 0);
      double[] shares = {random.nextDouble(), random.nextDouble(), random.nextDouble() - 0.5};
      for (int row = 0; row < all.getSize(); row++) {
        for (int bit = 0; bit < shares.length; bit++) {
          all.traits()[row] |= (byte) (random.nextDouble() < shares[bit] ? 1 << bit : 0);
        }
      }
      OfferTable group = trial % 3 == 0 ? all.appendRows(createOffers(-1, 0, 0)) : all;
      BatchRule rule =
          new BatchRule(
              new OpeningPolicy(2 + trial % 2),
              ReleasedOffers.NONE.addBatch(trial % 5 == 0 ? createOffers(20, 24, ENERGY) : group));
      OfferTable available = all.filterRows(row -> random.nextInt(6) > 0);
      int expectedSize =
          IntStream.range(0, 1 << available.getSize())
              .filter(
                  mask -> rule.permitsBatch(available.filterRows(row -> (mask >> row & 1) == 1)))
              .map(Integer::bitCount)
              .max()
              .orElse(0);

      assertThat(rule.selectBatch(available).getSize())
          .as("trial %s", trial)
          .isEqualTo(expectedSize);
    }
  }

  @Test
  void undoesACommittedBatchWholeOrWithoutMinMoversOfIt() {
    BatchRule rule = createRuleAfterCommits(createRevisions(0, 12, FIRST_ID));

    assertThat(rule.selectBatch(createRevisions(0, 12, FIRST_ID)).getSize()).isEqualTo(12);
    assertThat(rule.selectBatch(createRevisions(0, 13, FIRST_ID)).getSize()).isEqualTo(12);
    assertThat(rule.permitsBatch(createRevisions(1, 12, FIRST_ID))).isFalse();
    assertThat(rule.selectBatch(createRevisions(1, 12, FIRST_ID)).getSize())
        .isEqualTo(12 - MIN_MOVERS);
  }

  @Test
  void noOtherOfferHidesARepeatOfALostBatch() {
    var rule = new LostBatchRule(new CarryOverRule(createRule(), 0));
    OfferTable offers =
        createOffers(0, 7, ENERGY | Offer.REPEATS_LOST_OFFSET)
            .appendRows(createOffers(7, 11, ENERGY));

    assertThat(rule.listRepeats(offers).getSize()).isEqualTo(7);
    assertThat(rule.selectBatch(offers).agents()).containsExactly(7, 8, 9, 10);
  }

  @Test
  void newOffersHideAnyReversals() {
    assertThat(
            createRuleAfterCommits(createRevisions(0, 12, FIRST_ID))
                .permitsBatch(createRevisions(1, 12 + MIN_MOVERS, FIRST_ID)))
        .isTrue();
  }

  @Test
  void refusesToUndoAllButOneHomeInSeveralSteps() {
    OfferTable first = createRevisions(0, 12, FIRST_ID);

    assertThat(
            createRuleAfterCommits(first, createRevisions(0, 5, FIRST_ID))
                .permitsBatch(createRevisions(5, 11, FIRST_ID)))
        .isFalse();
    assertThat(
            createRuleAfterCommits(first, createRevisions(0, 12, SECOND_ID))
                .permitsBatch(createRevisions(1, 12, FIRST_ID ^ SECOND_ID)))
        .isFalse();
    assertThat(
            createRuleAfterCommits(first, createRevisions(0, 12, FIRST_ID))
                .permitsBatch(createRevisions(1, 12, FIRST_ID)))
        .isFalse();
  }

  @Test
  void opensRevisionsOfReleasedOffsetsOnlyIfTheirEnergyAndLookaheadAreNew() {
    BatchRule rule = createRule(createRevisions(0, 12, FIRST_ID));

    assertThat(rule.selectBatch(createRevisions(1, 12, SECOND_ID)).getSize()).isEqualTo(11);
    for (long mask : new long[] {Offer.ENERGY_ID_MASK, Offer.LOOKAHEAD_ID_MASK}) {
      assertThat(rule.permitsBatch(createRevisions(1, 12, (FIRST_ID & mask) | (SECOND_ID & ~mask))))
          .isFalse();
    }
  }

  @Test
  void undoesSeveralCommittedBatchesAtOnce() {
    BatchRule rule =
        createRuleAfterCommits(createRevisions(0, 12, FIRST_ID), createRevisions(0, 12, SECOND_ID));

    assertThat(rule.selectBatch(createRevisions(0, 12, FIRST_ID ^ SECOND_ID)).getSize())
        .isEqualTo(12);
    assertThat(rule.selectBatch(createRevisions(1, 12, FIRST_ID ^ SECOND_ID)).getSize())
        .isEqualTo(12 - MIN_MOVERS);
  }

  @Test
  void hidesAHomeThatWasOnlyInTheFirstOfTheUndoneBatches() {
    BatchRule rule =
        createRuleAfterCommits(createRevisions(0, 13, FIRST_ID), createRevisions(0, 12, SECOND_ID));

    assertThat(rule.selectBatch(createRevisions(0, 12, FIRST_ID ^ SECOND_ID)).getSize())
        .isEqualTo(13 - MIN_MOVERS);
  }

  @Test
  void undoesOnlyTheLookaheadOfACommittedBatch() {
    BatchRule rule = createRuleAfterCommits(createRevisions(0, 12, FIRST_ID));
    long id = (FIRST_ID & Offer.LOOKAHEAD_ID_MASK) | (SECOND_ID & ~Offer.LOOKAHEAD_ID_MASK);

    assertThat(rule.permitsBatch(createRevisions(0, 12, id))).isTrue();
    assertThat(rule.permitsBatch(createRevisions(1, 12, id))).isFalse();
  }

  /** A linear combination of batches is constant on the agents that were in the same batches. */
  @Test
  void agentsThatShareAllBatchesAreNeverFewerThanMinMovers() {
    SplittableRandom random = new SplittableRandom(1);
    int batchCount = 0;
    for (int trial = 0; trial < 200; trial++) {
      OfferTable all = createOffers(0, 20, ENERGY).appendRows(createOffers(20, 30, LOOKAHEAD));
      ReleasedOffers released = ReleasedOffers.NONE;
      int[] signatures = new int[all.getSize()];
      for (int attempt = 0; attempt < 6; attempt++) {
        BatchRule rule = new BatchRule(new OpeningPolicy(MIN_MOVERS), released);
        OfferTable batch = rule.selectBatch(all.filterRows(row -> random.nextInt(8) > 0));
        assertThat(rule.permitsBatch(batch)).isEqualTo(batch.getSize() > 0);
        batchCount += Integer.signum(batch.getSize());
        released = released.addBatch(batch);
        for (int agent : batch.agents()) {
          signatures[agent] |= 1 << attempt;
        }
      }
      for (int signature : Arrays.stream(signatures).filter(bits -> bits != 0).toArray()) {
        OfferTable group = all.filterRows(row -> signatures[row] == signature);
        assertThat(group.getSize()).isGreaterThanOrEqualTo(MIN_MOVERS);
        assertThat(group.countTrait(Offer.CHANGES_LOOKAHEAD))
            .matches(count -> count == 0 || count >= MIN_MOVERS);
      }
    }
    assertThat(batchCount).isGreaterThan(1000);
  }

  private static BatchRule createRule(OfferTable... batches) {
    ReleasedOffers released = ReleasedOffers.NONE;
    for (OfferTable batch : batches) {
      released = released.addBatch(batch);
    }
    return new BatchRule(new OpeningPolicy(MIN_MOVERS), released);
  }

  private static BatchRule createRuleAfterCommits(OfferTable... batches) {
    ReleasedOffers released = ReleasedOffers.NONE;
    for (OfferTable batch : batches) {
      released = released.addBatch(batch).removeCommitted(agent -> true, agent -> true);
    }
    return new BatchRule(new OpeningPolicy(MIN_MOVERS), released);
  }

  private static OfferTable createRevisions(int firstAgent, int endAgent, long id) {
    OfferTable offers = createOffers(firstAgent, endAgent, LOOKAHEAD | Offer.HAS_ID_FIELDS);
    Arrays.fill(offers.ids(), id);
    return offers;
  }

  private static OfferTable createOffers(int firstAgent, int endAgent, int traits) {
    OfferTable.Builder offers = new OfferTable.Builder();
    IntStream.range(firstAgent, endAgent).forEach(agent -> offers.add(agent, 1, traits));
    return offers.build();
  }
}
