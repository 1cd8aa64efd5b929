package org.treeplan.protocol.member;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.protocol.member.TestPlans.DAY;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.treeplan.core.plan.PlanSet;

class PlanSearchTest {
  private static final int AMENDMENT_COUNT = 96;

  private final AgentIdentity identity = TestPlans.createIdentity(1);
  private final List<PlanSet> versions = new ArrayList<>();
  private final List<Splice> splices = new ArrayList<>();
  private final Set<Long> digests = new HashSet<>();
  private int readCount;

  /** The home has submitted new plans before each amendment. */
  @Test
  void readsEachPlanSetOnlyAFewTimesForAllSeenPlans() {
    RunSlots slots = new RunSlots(TestPlans.createRequest(32));
    TokenKey key = new TokenKey(identity, slots.getRequest().date());
    CountedPlan counted =
        new CountedPlan(TestPlans.createWatts(DAY, 100), 0, false, DAY, slots.getNoFreeze());
    for (int amendment = 0; amendment < AMENDMENT_COUNT; amendment++) {
      slots = new RunSlots(TestPlans.createRequest(32).withFrozenSlotCount(1 + amendment / 5));
      Splice splice = Splice.createForUpdate(slots, counted, DAY);
      versions.add(0, TestPlans.createPlans(DAY, 200 + amendment, 21, 22, 23));
      counted = splice.createPlan(slots, versions.get(0), amendment % 3);
      digests.add(key.computeDigest(counted));
      if (splices.stream().noneMatch(splice::hasSameContent)) {
        splices.add(0, splice);
      }
    }
    var resolver =
        new TokenResolver(identity, slots, countReads(), new AgentHistory(1, splices, List.of()));

    assertThat(resolver.findPlans(digests)).containsOnlyKeys(digests);
    assertThat(readCount).isLessThan(5 * AMENDMENT_COUNT);
    assertThat(resolver.findPlans(Set.of(1L))).isEmpty();

    // A home that waits resolves its ever older plan at each read of its instruction.
    versions.add(0, TestPlans.createPlans(DAY, 900, 21, 22, 23));
    for (long digest : digests) {
      readCount = 0;
      assertThat(resolver.findPlans(Set.of(digest))).containsOnlyKeys(digest);
      assertThat(readCount).isEqualTo(1);
    }
  }

  /** The counted submission is lost, and a later run has frozen the slot that the next revises. */
  @Test
  void namesNoCandidateThatDiffersInAnUnfrozenSlotOfTheRun() {
    RunSlots slots = new RunSlots(TestPlans.createRequest(32));
    RunSlots later = new RunSlots(TestPlans.createRequest(32).withFrozenSlotCount(11));
    CountedPlan counted =
        new CountedPlan(TestPlans.createWatts(DAY, 100, 3), 0, false, DAY, slots.getNoFreeze());
    var history =
        new AgentHistory(1, List.of(Splice.createForUpdate(later, counted, DAY)), List.of());
    var resolver =
        new TokenResolver(identity, slots, List.of(TestPlans.createPlans(DAY, 100, 5)), history);

    TokenResolver.Match match =
        resolver
            .resolveDigest(new TokenKey(identity, slots.getRequest().date()).computeDigest(counted))
            .orElseThrow();

    assertThat(match.getCounted().watts()).isEqualTo(counted.watts());
    assertThat(match.plans()).isEmpty();
  }

  private List<PlanSet> countReads() {
    return new AbstractList<>() {
      @Override
      public PlanSet get(int index) {
        readCount++;
        return versions.get(index);
      }

      @Override
      public int size() {
        return versions.size();
      }
    };
  }
}
