package org.treeplan.testkit.role;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.role.CohortFixture.MIN_MOVERS;
import static org.treeplan.testkit.role.CohortFixture.ROOT;
import static org.treeplan.testkit.role.CohortFixture.SCOPE;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.protocol.authority.DropReason;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.MaskedReply;
import org.treeplan.protocol.message.RoleResult;
import org.treeplan.protocol.message.RoleTask;
import org.treeplan.protocol.message.RoleTask.Release;
import org.treeplan.protocol.message.Scope;
import org.treeplan.protocol.message.Sealed;
import org.treeplan.protocol.message.SealedContent;
import org.treeplan.protocol.topology.Role;
import org.treeplan.protocol.tree.Collector;

class CollectorTest {
  private final CohortFixture cohort = new CohortFixture();
  private final List<MaskedReply> replies = cohort.pollJoins(MIN_MOVERS);
  private final long[] words = CohortFixture.sumWords(replies);
  private final List<Sealed> masks = new ArrayList<>();

  CollectorTest() {
    for (RoleResult result : cohort.releaseToRoot(Release.DELTA, replies)) {
      masks.add(
          new Sealed(
              cohort.holderSet.get(masks.size()).agent(),
              0,
              ((RoleResult.SealedOutput) result).ciphertext()));
      long[] remainder = ((RoleResult.SealedOutput) result).remainder().orElseThrow().words();
      Arrays.setAll(words, index -> words[index] - remainder[index]);
    }
  }

  @Test
  void opensTheExactSum() {
    assertThat(Arrays.copyOf(openPool().proposals().get(0).words(), CohortFixture.SLOT_COUNT))
        .isEqualTo(
            Aggregate.sum(
                IntStream.range(0, MIN_MOVERS).mapToObj(cohort::getDefaultWatts).toList()));
    assertThat(cohort.accusedAgents).isEmpty();
  }

  @Test
  void opensTheSameSumFromNarrowWords() {
    assertThat(openPool(CohortFixture.SLOT_COUNT).proposals().get(0).words())
        .isEqualTo(openPool().proposals().get(0).words());
  }

  @Test
  void dropsASumWhoseNarrowWordsOverflow() {
    // The word after the aggregate is the random change of the blinding.
    assertThat(openPool(Aggregate.getWidth(CohortFixture.SLOT_COUNT) + 1).proposals()).isEmpty();
    assertThat(cohort.accusedAgents).isEmpty();
  }

  @Test
  void dropsASumThatDoesNotMatchItsTokens() {
    words[0] ^= 1;

    assertThat(openPool().proposals()).isEmpty();
    assertThat(cohort.drops.getCount(DropReason.CHECKSUM)).isOne();
    assertThat(cohort.accusedAgents).isEmpty();
  }

  @Test
  void reportsOnlyTheHolderWhoseMasksAreDamaged() {
    masks.get(1).ciphertext()[masks.get(1).ciphertext().length / 2] ^= 1;

    assertThat(openPool().proposals()).isEmpty();
    assertThat(cohort.accusedAgents).containsExactly(masks.get(1).sender());
  }

  @Test
  void dropsMasksFromAnAgentThatIsNoHolder() {
    masks.set(0, new Sealed(cohort.findOutsider().agent(), 0, masks.get(0).ciphertext()));

    assertThat(openPool().proposals()).isEmpty();
    assertThat(cohort.drops.getCount(DropReason.OUT_OF_ROLE)).isOne();
  }

  @Test
  void countsAPoolOnceIfTwoChildrenReportIt() {
    SealedContent.Report report = openPool();
    List<Sealed> reports = List.of(sealReport(1, report), sealReport(2, report));

    assertThat(collectInput(List.of(), reports).proposals()).hasSize(1);
    assertThat(cohort.accusedAgents).containsExactly(reports.get(1).sender());
  }

  @Test
  void reportsAChildWhoseDeltaHasTheWrongLength() {
    Sealed report =
        sealReport(
            1,
            new SealedContent.Report(
                List.of(new SealedContent.Proposal(new long[0], new int[] {0})),
                openPool().statistics(),
                MIN_MOVERS));

    assertThat(collectInput(List.of(), List.of(report)).proposals()).isEmpty();
    assertThat(cohort.accusedAgents).containsExactly(report.sender());
  }

  @Test
  void refusesAReportWithAWrongMemberCount() {
    SealedContent.Report intact = openPool();
    Sealed damaged =
        sealReport(
            1,
            new SealedContent.Report(
                intact.proposals(), intact.statistics(), intact.memberCount() + 1));

    SealedContent.Report merged = collectInput(List.of(), List.of(damaged));

    assertThat(intact.memberCount()).isEqualTo(MIN_MOVERS);
    assertThat(merged.proposals()).isEmpty();
    assertThat(merged.memberCount()).isZero();
    assertThat(cohort.accusedAgents).containsExactly(damaged.sender());
  }

  private Sealed sealReport(int childCohort, SealedContent.Report report) {
    int child =
        cohort.topology.streamCandidates(Role.COLLECTOR, childCohort).findFirst().orElseThrow();
    return new Sealed(
        child,
        childCohort,
        cohort
            .getContext(child)
            .getKey()
            .seal(new Scope(SCOPE.iteration(), 0, childCohort), cohort.getParty(ROOT), report));
  }

  private SealedContent.Report openPool() {
    return openPool(/* narrowCount= */ 0);
  }

  private SealedContent.Report openPool(int narrowCount) {
    return collectInput(
        List.of(RoleTask.MaskedPool.create(0, words, narrowCount, MIN_MOVERS, masks)), List.of());
  }

  private SealedContent.Report collectInput(List<RoleTask.MaskedPool> pools, List<Sealed> reports) {
    long checksum = replies.stream().mapToLong(reply -> reply.token().getBlindedChecksum()).sum();
    RoleTask.Collect task =
        new RoleTask.Collect(
            SCOPE,
            IterationKind.UPDATE,
            Optional.empty(),
            pools,
            reports,
            List.of(new RoleTask.PoolChecksum(0, checksum, 0, new int[] {0})),
            Optional.empty());
    return Collector.collect(
            cohort.getContext(ROOT), task, Optional.empty(), cohort.accusedAgents::add)
        .report();
  }
}
