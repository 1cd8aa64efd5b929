package org.treeplan.protocol.root;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.treeplan.core.optimize.PlanChooser;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.protocol.message.MemberCounts;
import org.treeplan.protocol.message.ReplyLayout;
import org.treeplan.protocol.message.RoleTask;
import org.treeplan.protocol.message.RoundProposal;
import org.treeplan.protocol.message.SealedContent;
import org.treeplan.protocol.run.RunGrid;
import org.treeplan.protocol.run.RunSpec;
import org.treeplan.protocol.run.RunState;
import org.treeplan.protocol.run.TestSpecs;
import org.treeplan.protocol.run.ZoneTotals;
import org.treeplan.protocol.topology.Roster;
import org.treeplan.protocol.tree.Collector;

/** The rounds of a search whose moves lower the first slot toward the level of all others. */
class FollowUpRoundTest {
  private static final int AGENT_COUNT = 20_000;
  private static final long BOUND_WATTS = 10_000_000;
  private static final double[] GAP_PERCENTS = {20, 5, 0.95, 0.8, 0.6, 0.45, 0.25, 0.2};

  @Test
  void slowHomesCauseRoundsUntilOneIsClearlyWithinOnePercent() {
    assertThat(listPublishedGaps(AGENT_COUNT / 5)).containsExactly(0.95, 0.6, 0.25);
  }

  @Test
  void withoutSlowHomesTheFirstRoundWithinOnePercentSuffices() {
    assertThat(listPublishedGaps(0)).containsExactly(0.95);
  }

  private static List<Double> listPublishedGaps(int slowCount) {
    MemberCounts counts =
        new MemberCounts(AGENT_COUNT, AGENT_COUNT, AGENT_COUNT, 0, 0, 0, 0, 0, 0, slowCount, false);
    Search search = createSearch();
    // Both cases refine, because a descent would end its phase with a round.
    search.getLoop().setSlowShare(0.2);
    WithheldRounds withheld = new WithheldRounds();
    List<Double> published = new ArrayList<>();
    long excessWatts = BOUND_WATTS;
    long millisUntilFinal = 500_000;
    for (double gapPercent : GAP_PERCENTS) {
      long nextExcessWatts = Math.round(BOUND_WATTS * gapPercent / 100);
      millisUntilFinal -= 5_000;
      search.recordMemberCounts(counts);
      search.applyMoves(createMove(search, excessWatts, nextExcessWatts), millisUntilFinal);
      search.proposeRound(millisUntilFinal, /* isBlocked= */ false, withheld);
      if (search.getRounds().isAtLastRound()) {
        published.add(gapPercent);
      }
      excessWatts = nextExcessWatts;
    }
    return published;
  }

  /** Its regret proves {@link #BOUND_WATTS}. */
  private static Collector.Outcome createMove(
      Search search, long excessWatts, long nextExcessWatts) {
    long[] delta = new long[ReplyLayout.getDeltaWidth(TestSpecs.SLOT_COUNT)];
    delta[0] = nextExcessWatts - excessWatts;
    long[] statistics = new long[ReplyLayout.STATISTICS_WIDTH];
    statistics[0] =
        PlanChooser.toRegretUnits(excessWatts * search.getLoop().getSignal().boundWeights()[0]);
    return new Collector.Outcome(
        new SealedContent.Report(
            List.of(new SealedContent.Proposal(delta, new int[] {0})), statistics, AGENT_COUNT),
        List.of());
  }

  private static Search createSearch() {
    Roster roster = new Roster(List.of(new Roster.Range(0, AGENT_COUNT, 0, 100)));
    RunSpec spec =
        new RunSpec(
            1,
            1,
            "2027-01-12-1",
            0,
            TestSpecs.createSpec(false).request().withAgentCount(AGENT_COUNT),
            roster,
            RunGrid.NONE);
    long[] total = new long[Aggregate.getWidth(TestSpecs.SLOT_COUNT)];
    Arrays.fill(total, 0, TestSpecs.SLOT_COUNT, BOUND_WATTS);
    total[0] = 2 * BOUND_WATTS;
    RoundProposal round =
        new RoundProposal(
            total,
            0,
            0,
            Optional.empty(),
            new byte[0],
            ZoneTotals.NONE,
            new long[0],
            Optional.empty());
    return new Search(spec, new RoleTask.Baseline(RunState.OPTIMIZING, round), ClaimRounding.EXACT);
  }
}
