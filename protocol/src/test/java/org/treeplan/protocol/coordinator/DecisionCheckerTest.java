package org.treeplan.protocol.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.protocol.message.MemberCounts;
import org.treeplan.protocol.message.RoleResult;
import org.treeplan.protocol.message.RoleTask;
import org.treeplan.protocol.run.TestSpecs;

class DecisionCheckerTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRootFinalizesOnlyWithTheStatusOfAStoppedSearch(boolean isIdle) {
    RoleTask.Decide task =
        new RoleTask.Decide(Optional.empty(), MemberCounts.EMPTY, Optional.empty(), 0, 60_000);
    RoleResult.Decision decision =
        new RoleResult.Decision(
            new int[0],
            Optional.empty(),
            false,
            RoleResult.Action.FINALIZE,
            Optional.empty(),
            new RoleResult.SearchStatus(1, isIdle),
            List.of(),
            0);

    assertThat(DecisionChecker.isValid(TestSpecs.createSpec(true), task, true, decision))
        .isEqualTo(isIdle);
  }
}
