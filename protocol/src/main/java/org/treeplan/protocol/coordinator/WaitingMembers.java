package org.treeplan.protocol.coordinator;

import java.util.Arrays;
import java.util.BitSet;
import org.treeplan.protocol.attendance.Deviation;
import org.treeplan.protocol.attendance.Deviations;
import org.treeplan.protocol.message.MemberReport;
import org.treeplan.protocol.message.MemberStatus;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.privacy.Change;
import org.treeplan.protocol.token.Token;
import org.treeplan.protocol.token.TokenTable;

/**
 * What the members that wait have reported: the change that an update would make, and whether the
 * committed round counts one of their latest plans. A report is about the tokens of its poll.
 */
final class WaitingMembers {

  private final CoordinatedRun run;

  /** The members that wait for their working or their committed token. */
  private final BitSet reportedAgents = new BitSet();

  private final Change[] changes;
  private final long[] committedNonces;
  private final Deviations deviations = new Deviations();

  /** The members whose plans have changed since the last round, and so may lack a kept plan. */
  private final BitSet revisedAgents = new BitSet();

  /** The members whose present change this root has opened, and that no round has. */
  private final BitSet openedAgents = new BitSet();

  /** The members that have asked for a poll, or owe the roll call of an update their reply. */
  private final BitSet pendingAgents = new BitSet();

  WaitingMembers(CoordinatedRun run, int agentCount) {
    this.run = run;
    changes = new Change[agentCount];
    Arrays.fill(changes, Change.NONE);
    committedNonces = new long[agentCount];
  }

  void recordReports(Message.AnswerGroup group, TokenTable working, TokenTable committed) {
    MemberReport report = group.report();
    boolean canUpdate = report.status().canUpdate();
    if (!pendingAgents.isEmpty()) {
      Arrays.stream(group.agents()).forEach(pendingAgents::clear);
    }
    if (!canUpdate && report.deviation() == Deviation.NONE) {
      if (!reportedAgents.isEmpty()) {
        Arrays.stream(group.agents()).forEach(reportedAgents::clear);
      }
      return;
    }
    // An abandoned run has no committed tokens.
    TokenTable base = committed.getSize() == 0 ? working : committed;
    for (int agent : group.agents()) {
      reportedAgents.set(agent);
      changes[agent] = canUpdate ? report.update() : changes[agent];
      committedNonces[agent] = base.nonces()[agent];
      deviations.set(
          agent,
          committedNonces[agent] == working.nonces()[agent] && canUpdate
              ? Deviation.COUNTABLE
              : report.deviation());
    }
  }

  void clearPending() {
    pendingAgents.clear();
  }

  void recordPending(Message.RelayReply reply) {
    Arrays.stream(reply.pendingAgents()).forEach(pendingAgents::set);
    Arrays.stream(reply.requestingAgents()).forEach(pendingAgents::set);
  }

  /** Returns a new set of the reachable {@link #pendingAgents}. */
  BitSet selectPending() {
    return run.attendance.selectReachable(pendingAgents);
  }

  /** Records other plans, or with {@code isRestart} that they may have changed unnoticed. */
  void recordRevision(int agent, boolean isRestart) {
    revisedAgents.set(agent);
    if (!isRestart) {
      openedAgents.clear(agent);
    }
  }

  /** Returns whether {@code agent} waits, and this root has not opened its change. */
  boolean isUnopened(int agent) {
    return reportedAgents.get(agent)
        && !openedAgents.get(agent)
        && run.attendance.getStatus(agent).canUpdate();
  }

  /** Returns the members that an update could count now. */
  BitSet selectCandidates() {
    BitSet candidates = run.attendance.selectAgents(MemberStatus::canUpdate);
    candidates.and(reportedAgents);
    candidates.andNot(openedAgents);
    return run.attendance.selectReachable(candidates);
  }

  /** Returns how many members wait because their update has not fitted. */
  int countReverted() {
    return (int)
        openedAgents.stream().filter(agent -> run.attendance.getStatus(agent).canUpdate()).count();
  }

  /**
   * Returns the latest statement of a candidate. One that lacks seen totals cannot know its novelty
   * and sends no reply, so it is taken to be novel until its next poll has brought them.
   */
  Change getChange(int agent) {
    Change change = changes[agent];
    if (run.seenTotals.hasLostRun()) {
      return new Change(
          change.changedParts(),
          0,
          change.isExposed(),
          change.minRepeaterCount(),
          change.addsLocalCost(),
          change.repeatsSlots());
    }
    return run.seenTotals.isLagging(agent)
        ? new Change(change.changedParts(), Change.ALL_PARTS, change.isExposed())
        : change;
  }

  /**
   * Returns whether the committed round counted a candidate at a plan of its own at its latest
   * statement.
   */
  boolean isJoined(int agent) {
    return committedNonces[agent] != Token.STANDARD_PROFILE.nonce();
  }

  /** Returns how {@code agent} deviates from the plan of its committed token. */
  Deviation getDeviation(TokenTable committed, int agent) {
    if (hasReportOn(committed, agent)) {
      return deviations.get(agent);
    }
    if (run.attendance.getStatus(agent).canUpdate()) {
      return Deviation.COUNTABLE;
    }
    // No round changes the frozen slots.
    return reportedAgents.get(agent) && deviations.get(agent) == Deviation.UNCOUNTABLE
        ? Deviation.UNCOUNTABLE
        : Deviation.NONE;
  }

  /** Records that the working tokens have the update of {@code agent}. */
  void recordUpdate(int agent) {
    openedAgents.set(agent);
    run.attendance.assumeStatus(agent, MemberStatus.ACTIVE);
  }

  /** Records that the working tokens, with the updates of {@code agents}, are the next round's. */
  void recordNotice(BitSet agents) {
    openedAgents.andNot(agents);
    revisedAgents.clear();
  }

  void recordNewRoot() {
    openedAgents.clear();
  }

  /** Records that some working tokens have returned to earlier ones. */
  void recordReset(TokenTable working) {
    reportedAgents.stream()
        .filter(
            agent -> hasReportOn(working, agent) && deviations.get(agent) == Deviation.COUNTABLE)
        .filter(agent -> run.attendance.getStatus(agent) == MemberStatus.ACTIVE)
        .forEach(agent -> run.attendance.assumeStatus(agent, MemberStatus.WAITING));
    run.attendance.unsettleAgents(reportedAgents);
    run.attendance.unsettleAgents(revisedAgents);
  }

  void recordCommit() {
    run.attendance.unsettleAgents(reportedAgents);
  }

  /** A poll that overlaps a commit settles its members with reports about the earlier tokens. */
  void unsettleStaleReports(TokenTable committed) {
    BitSet stale = new BitSet();
    reportedAgents.stream().filter(agent -> !hasReportOn(committed, agent)).forEach(stale::set);
    if (!stale.isEmpty()) {
      run.attendance.unsettleAgents(stale);
    }
  }

  private boolean hasReportOn(TokenTable tokens, int agent) {
    return reportedAgents.get(agent) && committedNonces[agent] == tokens.nonces()[agent];
  }
}
