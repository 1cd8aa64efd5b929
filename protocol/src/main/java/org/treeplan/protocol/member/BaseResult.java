package org.treeplan.protocol.member;

import java.util.List;
import java.util.Optional;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.token.Token;

/**
 * What a host's agents, by roster index, had in the result that a run amends. The defaults describe
 * no result.
 */
public interface BaseResult {
  BaseResult NONE = new BaseResult() {};

  default Token getToken(int index) {
    return Token.STANDARD_PROFILE;
  }

  /** Returns the agent's tokens in the totals that the run's totals must differ from. */
  default List<Token> listEarlierTokens(int index) {
    return List.of();
  }

  /** Returns the offsets of this run and the earlier ones of its date. */
  default OffsetLog getOffsetLog() {
    return OffsetLog.NONE;
  }

  /** Returns the index of the one of {@code plans} that the agent is instructed to follow. */
  default int findFollowedIndex(int index, PlanSet plans) {
    return plans.getDefaultIndex();
  }

  /** Returns the plans that the agent offers to the run: {@code latest}, or earlier ones. */
  default Optional<PlanSet> chooseVersion(int index, PlanSet latest) {
    return Optional.of(latest);
  }
}
