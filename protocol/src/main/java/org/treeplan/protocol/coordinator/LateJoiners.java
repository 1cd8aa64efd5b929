package org.treeplan.protocol.coordinator;

import org.treeplan.core.optimize.PersistentCover;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.MemberStatus;
import org.treeplan.protocol.message.Poll;
import org.treeplan.protocol.token.TokenTable;

/** Gives each home that joins after round 0 its {@link PersistentCover}. */
record LateJoiners(CoordinatedRun run, TokenTable tokens) {
  PersistentCover createCover(int zone, IterationKind kind, boolean hasRounds) {
    if (!needsCover(kind, hasRounds)) {
      return PersistentCover.NONE;
    }
    return PersistentCover.create(
        run.zones
            .streamAgents(zone)
            .filter(agent -> !tokens.isJoined(agent) && isWaiting(agent))
            .map(agent -> run.environment.key().derivePseudonym(run.getAgentNumber(agent))),
        run.attendance.getCoverParticipants().get(zone).activeCount());
  }

  /** Returns whether {@code agent} could answer {@code poll} with a join that has no such cover. */
  boolean lacksCover(Poll poll, int agent) {
    return needsCover(poll.kind(), poll.hasRounds())
        && !tokens.isJoined(agent)
        && !isWaiting(agent);
  }

  /** The search of an amendment could not undo the cover, since no home returns to its plan. */
  private boolean needsCover(IterationKind kind, boolean hasRounds) {
    return kind == IterationKind.JOIN
        && hasRounds
        && run.openingPolicy.isPrivate()
        && run.spec.request().findBase().isEmpty();
  }

  private boolean isWaiting(int agent) {
    MemberStatus status = run.attendance.getStatus(agent);
    return (status == MemberStatus.READY || status == MemberStatus.JOIN_SENT)
        && run.getGateway(agent) != Routes.NONE
        && !run.attendance.isJoinPostponed(agent);
  }
}
