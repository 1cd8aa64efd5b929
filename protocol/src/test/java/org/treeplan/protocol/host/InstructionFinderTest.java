package org.treeplan.protocol.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.LocalDate;
import java.time.ZoneId;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.core.calendar.StandardProfile;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.member.AgentIdentity;
import org.treeplan.protocol.member.ServedPlan;
import org.treeplan.protocol.run.Amendment;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.protocol.token.Token;
import org.treeplan.protocol.token.TokenTable;

class InstructionFinderTest {
  @Test
  void revisedPlansContinueTheLoadOfAFrozenNight() {
    var day = new DeliveryDay(LocalDate.parse("2027-02-02"), ZoneId.of("UTC"), 3600);
    int midnightSlot = day.getSlotCount();
    Objective peak = Objective.of("peak");
    RunRequest base =
        new RunRequest(
                1,
                "2027-02-02",
                "UTC",
                day.getStart().toEpochMilli(),
                3600,
                StandardProfile.createShape(day),
                0,
                0,
                false,
                TreeSettings.create(4, 512, 32, 1),
                SearchSettings.create(peak))
            .withLookahead(1, peak)
            .withLookaheadIncluded(true);
    int[] evening = new int[midnightSlot + 1];
    int[] night = new int[midnightSlot + 1];
    evening[midnightSlot - 1] = 4000;
    night[midnightSlot] = 4000;
    var counted = new PlanSet(new int[][] {night}, new long[1], 0);
    var identity = new AgentIdentity(0, new byte[AgentIdentity.SECRET_BYTES], 1, 10_000, true);
    TokenTable tokens = TokenTable.create(1);
    tokens.set(0, new Token(0, (byte) 0, identity.computeDigest(1, counted), 0));
    var result =
        new KnownRound(
            1,
            "base",
            1,
            base,
            Optional.of(new KnownRound.Confirmation(0, true, 0)),
            new long[0],
            new int[] {0},
            tokens,
            List.of(),
            new long[0]);
    var finder =
        new InstructionFinder(
            identity,
            (agent, date) -> List.of(counted),
            base.date(),
            new KnownRounds(List.of(result)),
            ServedPlan.NONE);
    RunRequest amendment =
        base.withAmendment(new Amendment(List.of(new Amendment.Ancestor(1, 1)), false, true));

    assertThat(
            finder.findIndexBefore(
                amendment, 2, new PlanSet(new int[][] {evening, night}, new long[2], 0)))
        .isOne();
  }
}
