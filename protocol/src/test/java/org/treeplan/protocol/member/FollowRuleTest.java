package org.treeplan.protocol.member;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.protocol.member.TestPlans.BASE_WATTS;
import static org.treeplan.protocol.member.TestPlans.DAY;
import static org.treeplan.protocol.member.TestPlans.createIdentity;
import static org.treeplan.protocol.member.TestPlans.createPlans;
import static org.treeplan.protocol.member.TestPlans.createRequest;
import static org.treeplan.protocol.member.TestPlans.createWatts;

import java.util.List;
import java.util.Optional;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.core.cost.Limits;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.cost.Weights;
import org.treeplan.core.plan.Freeze;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.run.NodeCap;
import org.treeplan.protocol.run.RunTerms;

class FollowRuleTest {
  private static final RunSlots SLOTS = new RunSlots(createRequest(32));
  private static final Optional<CountedPlan> COUNTED =
      Optional.of(
          new CountedPlan(createWatts(DAY, BASE_WATTS, 3), 0, true, DAY, new Freeze(0, DAY)));
  private static final PlanSet REVISED = createPlans(DAY, BASE_WATTS + 10, 18, 3, 13);

  @Test
  void takesTheNearestCandidateWithoutPricesOrAtFlatOnes() {
    assertThat(chooseIndex(REVISED, COUNTED, Optional.empty())).isOne();
    assertThat(chooseIndex(REVISED, COUNTED, createTotal(createPrices(slot -> 5)))).isOne();
  }

  @Test
  void leavesTheNearestCandidateOnlyForAClearlyLowerPrice() {
    Objective slightlyCheaper = createPrices(slot -> slot == 13 ? 9 : slot == 3 ? 10 : 30);
    Objective muchCheaper = createPrices(slot -> slot == 13 ? 9 : 30);

    assertThat(chooseIndex(REVISED, COUNTED, createTotal(slightlyCheaper))).isOne();
    assertThat(chooseIndex(REVISED, COUNTED, createTotal(muchCheaper))).isEqualTo(2);
  }

  @Test
  void equalHomesDisagreeNearTheThreshold() {
    var rule = new FollowRule(SLOTS, Candidates.of(REVISED), false);
    Optional<RoundTotal> total = createTotal(createPrices(slot -> slot < 12 ? 30 : 10));

    assertThat(
            IntStream.range(0, 200)
                .filter(
                    agent -> rule.chooseWaitingIndex(createIdentity(agent), COUNTED, total) == 1)
                .count())
        .isBetween(60L, 140L);
  }

  @Test
  void breaksNoLimitForALowerPrice() {
    long[] upperWatts = LongStream.range(0, DAY).map(slot -> slot == 13 ? 100 : 10_000).toArray();
    Objective capped =
        createPrices(slot -> slot == 13 ? 9 : 30).withLimits(new Limits(new long[0], upperWatts));

    assertThat(chooseIndex(REVISED, COUNTED, createTotal(capped))).isOne();
  }

  @Test
  void avoidsALimitThatManyEqualHomesWouldBreak() {
    long[] upperWatts = LongStream.range(0, DAY).map(slot -> 20_000).toArray();
    Objective capped =
        createPrices(slot -> slot == 13 ? 9 : 30).withLimits(new Limits(new long[0], upperWatts));

    assertThat(chooseIndex(REVISED, COUNTED, createTotal(capped))).isEqualTo(2);
    assertThat(
            chooseIndex(
                REVISED, COUNTED, createTotal(capped.withWeights(new Weights(0, 0, 1, 1000)))))
        .isOne();
  }

  @Test
  void addsNoLoadUnderTheCapOfANode() {
    var terms =
        RunTerms.DEFAULT.withCaps(Optional.empty(), List.of(new NodeCap("a", 13, new long[1])));
    var rule =
        new FollowRule(
            new RunSlots(createRequest(32).withTerms(terms)), Candidates.of(REVISED), false);

    assertThat(
            rule.chooseWaitingIndex(
                createIdentity(0), COUNTED, createTotal(createPrices(slot -> slot == 13 ? 9 : 30))))
        .isOne();
  }

  @Test
  void doesNotRaiseThePeakByItsOwnLoad() {
    long[] totalWatts = LongStream.range(0, DAY).map(slot -> slot == 3 ? 10_000 : 9000).toArray();

    assertThat(
            chooseIndex(
                REVISED, COUNTED, Optional.of(new RoundTotal(Objective.of("peak"), totalWatts))))
        .isOne();
  }

  @Test
  void keepsTheCountedPowerAtAnyPriceIfTheHouseholdAcceptsItsNewCost() {
    int[][] watts = {createWatts(DAY, BASE_WATTS, 13), createWatts(DAY, BASE_WATTS, 3)};
    long[] costs = {0, 7};
    Optional<RoundTotal> total = createTotal(createPrices(slot -> slot == 13 ? 9 : 30));

    assertThat(chooseIndex(new PlanSet(watts, costs, 0), COUNTED, total)).isOne();
    assertThat(chooseIndex(new PlanSet(watts, costs, 0, Optional.of(1.0)), COUNTED, total))
        .isZero();
  }

  @Test
  void aHomeAtItsProfileRespondsToPricesOrElseTakesItsDefaultPlan() {
    Optional<RoundTotal> total = createTotal(createPrices(slot -> slot == 13 ? 9 : 30));

    assertThat(chooseIndex(REVISED, Optional.empty(), total)).isEqualTo(2);
    assertThat(chooseIndex(REVISED, Optional.empty(), Optional.empty())).isZero();
  }

  @Test
  void ignoresCandidatesThatAreNotEligible() {
    var candidates = new Candidates(createPlans(DAY, BASE_WATTS, 18, 3, 13), new int[] {2}, false);
    var rule = new FollowRule(SLOTS, candidates, false);

    assertThat(rule.findCountedIndex(COUNTED.orElseThrow())).isEmpty();
    assertThat(rule.chooseWaitingIndex(createIdentity(0), COUNTED, Optional.empty())).isEqualTo(2);
  }

  @Test
  void keepsTheCountedPowerOfTheFrozenSlotsAmongOtherwiseEqualCandidates() {
    int[][] watts =
        IntStream.of(18, 1, 3)
            .mapToObj(slot -> createWatts(DAY, BASE_WATTS, slot))
            .toArray(int[][]::new);
    var rule = createFrozenRule(new PlanSet(watts, new long[3], 0));

    assertThat(rule.findCountedIndex(COUNTED.orElseThrow())).hasValue(2);
  }

  @Test
  void aRevisedHomeMovesNoLoadIntoAFrozenSlot() {
    var counted =
        new CountedPlan(createWatts(DAY, BASE_WATTS, 13), 0, true, DAY, new Freeze(0, DAY));
    var rule = createFrozenRule(createPlans(DAY, BASE_WATTS + 10, 3, 13));
    Optional<RoundTotal> total = createTotal(createPrices(slot -> slot == 13 ? 90 : 10));

    assertThat(rule.chooseWaitingIndex(createIdentity(0), Optional.of(counted), total)).isOne();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 10, -10})
  void anAddedLoadDisplacesNoApplianceIntoAFrozenSlot(int baseChangeWatts) {
    assertThat(chooseAfterRevision(13, baseChangeWatts, 13, 2200)).isOne();
  }

  @Test
  void aLowerForecastInAFrozenSlotMovesNoApplianceIntoIt() {
    assertThat(chooseAfterRevision(13, 0, 3, -1500)).isOne();
  }

  @Test
  void aSlightlyHigherForecastMovesNoApplianceOutOfAFrozenSlot() {
    assertThat(chooseAfterRevision(3, 10, 3, 0)).isZero();
  }

  /** Returns 0 for the appliance in the frozen slot 3, and 1 for the unfrozen slot 13. */
  private static int chooseAfterRevision(
      int countedSlot, int baseChangeWatts, int revisedSlot, int addedWatts) {
    var counted =
        new CountedPlan(
            createWatts(DAY, BASE_WATTS, countedSlot), 0, true, DAY, new Freeze(0, DAY));
    PlanSet plans = createPlans(DAY, BASE_WATTS + baseChangeWatts, 3, 13);
    PlanSet revised =
        plans.withWatts(
            index -> {
              int[] watts = plans.getWatts(index).clone();
              watts[revisedSlot] += addedWatts;
              return watts;
            });
    return createFrozenRule(revised)
        .chooseWaitingIndex(createIdentity(0), Optional.of(counted), Optional.empty());
  }

  /** The frozen slots have not elapsed, so every candidate is eligible. */
  private static FollowRule createFrozenRule(PlanSet plans) {
    return new FollowRule(
        new RunSlots(createRequest(32).withFrozenSlotCount(8)), Candidates.of(plans), false);
  }

  private static int chooseIndex(
      PlanSet plans, Optional<CountedPlan> counted, Optional<RoundTotal> total) {
    return new FollowRule(SLOTS, Candidates.of(plans), false)
        .chooseWaitingIndex(createIdentity(0), counted, total);
  }

  private static Objective createPrices(LongUnaryOperator priceBySlot) {
    return Objective.of("price", LongStream.range(0, DAY).map(priceBySlot).toArray());
  }

  private static Optional<RoundTotal> createTotal(Objective objective) {
    return Optional.of(new RoundTotal(objective, new long[DAY]));
  }
}
