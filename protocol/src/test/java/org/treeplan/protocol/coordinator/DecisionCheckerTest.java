package org.treeplan.protocol.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.protocol.message.MemberCounts;
import org.treeplan.protocol.message.RoleResult;
import org.treeplan.protocol.message.RoleTask;
import org.treeplan.protocol.message.RoundNotice;
import org.treeplan.protocol.run.TestSpecs;

class DecisionCheckerTest {
  private static final RoleTask.Decide TASK =
      new RoleTask.Decide(Optional.empty(), MemberCounts.EMPTY, Optional.empty(), 0, 0, 60_000);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRootFinalizesOnlyWithTheStatusOfAStoppedSearch(boolean isIdle) {
    assertThat(isValidFinalization(isIdle)).isEqualTo(isIdle);
  }

  @ParameterizedTest
  @CsvSource({"-1, false", "0, true", "1, false"})
  void aRootRevertsOnlyTheZonesOfItsRun(int zone, boolean expected) {
    assertThat(isValidFinalization(true, zone)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"WORKING, true", "KEPT, false", "LAST_ROUND, false"})
  void roundZeroHasTheTokensOfItsUpdate(RoundNotice.Source source, boolean expected) {
    var decision =
        new RoleResult.Decision(
            new int[] {0},
            new int[0],
            Optional.of(new RoundNotice(1, source, Optional.empty(), Optional.empty(), false)),
            false,
            RoleResult.Action.RELOAD,
            Optional.empty(),
            new RoleResult.SearchStatus(0, false),
            Optional.empty());

    assertThat(DecisionChecker.isValid(TestSpecs.createSpec(true), TASK, false, decision))
        .isEqualTo(expected);
  }

  private static boolean isValidFinalization(boolean isIdle, int... revertedZones) {
    var decision =
        new RoleResult.Decision(
            new int[0],
            revertedZones,
            Optional.empty(),
            false,
            RoleResult.Action.FINALIZE,
            Optional.empty(),
            new RoleResult.SearchStatus(1, isIdle),
            Optional.empty());
    return DecisionChecker.isValid(TestSpecs.createSpec(true), TASK, true, decision);
  }
}
