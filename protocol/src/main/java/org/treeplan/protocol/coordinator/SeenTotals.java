package org.treeplan.protocol.coordinator;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.treeplan.protocol.ledger.SeenHistory;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Poll;
import org.treeplan.protocol.message.SeenTokens;

/** The date's seen totals, and how many of them each member has acknowledged. */
final class SeenTotals {
  /** Fewer reports of a lost run could be those of faulty devices. */
  private static final int MIN_LOST_RUN_REPORTS = 3;

  private final CoordinatedRun run;

  /** Valid for {@link #laggingAgents}; the others know all totals. */
  private final int[] knownCounts;

  private final BitSet laggingAgents = new BitSet();
  private final BitSet lostRunAgents = new BitSet();
  private @Nullable SeenHistory history;

  SeenTotals(CoordinatedRun run, int agentCount) {
    this.run = run;
    knownCounts = new int[agentCount];
  }

  long getHistoryId() {
    return history == null ? Poll.INCOMPLETE_HISTORY : history.getId();
  }

  int getCount() {
    return history == null ? 0 : history.getCount();
  }

  /** Must not be called during a poll. */
  void setHistory(SeenHistory recorded) {
    SeenHistory next = hasLostRun() ? recorded.toIncomplete() : recorded;
    int knownCount = next.getId() == getHistoryId() ? getCount() : 0;
    if (knownCount == 0) {
      laggingAgents.clear();
    }
    history = next;

    if (next.getCount() > knownCount) {
      Arrays.setAll(
          knownCounts, agent -> laggingAgents.get(agent) ? knownCounts[agent] : knownCount);
      laggingAgents.set(0, knownCounts.length);
    }
  }

  /** Returns whether the date has totals that the ledger lacks, also for a home with a new disk. */
  boolean hasLostRun() {
    return lostRunAgents.cardinality() >= MIN_LOST_RUN_REPORTS;
  }

  /** Records that {@code agent} has answered in a run of the date that the ledger lacks. */
  void recordLostRun(int agent) {
    if (hasLostRun()) {
      return;
    }
    lostRunAgents.set(agent);
    if (hasLostRun() && history != null) {
      setHistory(history);
      run.replyValidity.voidReplies();
    }
  }

  void recordReports(Message.AnswerGroup group) {
    int count = group.report().seenCount();
    if (count < getCount()) {
      for (int agent : group.agents()) {
        knownCounts[agent] = count;
        laggingAgents.set(agent);
      }
    } else if (!laggingAgents.isEmpty()) {
      Arrays.stream(group.agents()).forEach(laggingAgents::clear);
    }
  }

  boolean isLagging(int agent) {
    return laggingAgents.get(agent);
  }

  /** Returns the tokens that {@code agents} have not acknowledged, unless there are none. */
  Optional<SeenTokens> selectTokens(int[] agents) {
    if (history == null
        || laggingAgents.isEmpty()
        || Arrays.stream(agents).noneMatch(laggingAgents::get)) {
      return Optional.empty();
    }
    return Optional.of(
        history.selectTokens(
            Arrays.stream(agents).map(run::getAgentNumber).toArray(),
            Arrays.stream(agents)
                .map(agent -> isLagging(agent) ? knownCounts[agent] : getCount())
                .toArray()));
  }
}
