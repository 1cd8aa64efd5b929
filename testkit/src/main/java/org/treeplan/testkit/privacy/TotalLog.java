package org.treeplan.testkit.privacy;

import java.nio.IntBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.treeplan.protocol.member.Selection;
import org.treeplan.protocol.message.CohortPoll;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Scope;
import org.treeplan.protocol.token.Token;
import org.treeplan.testkit.simulation.check.RunTruth;

/**
 * Lists the published and working totals of one run. A working total comes from the tokens in the
 * polls of one iteration; a home that is not polled stays at its last polled or committed load.
 */
final class TotalLog {
  private final RunTruth run;
  private final List<TotalTruth> totals = new ArrayList<>();
  private final Map<IntBuffer, int[]> distinctWatts = new HashMap<>();
  private final HomeLoad[] loads;
  private final Token[] polledTokens;
  private int roundCount;
  private long iteration;
  private boolean isChanged;
  private boolean isCommitted;

  TotalLog(RunTruth run, int agentCount) {
    this.run = run;
    loads = new HomeLoad[agentCount];
    polledTokens = new Token[agentCount];
  }

  List<TotalTruth> listTotals() {
    addWorkingTotal();
    return totals;
  }

  /** Adds the latest round, unless it is known. */
  void recordLatestRound() {
    if (run.getRounds().size() > roundCount) {
      addWorkingTotal();
      roundCount = run.getRounds().size();
      loadCommittedSelections();
      totals.add(TotalTruth.create(run, "round " + (roundCount - 1), 0, loads));
      isCommitted = true;
    }
  }

  void recordPoll(Message.RelayPoll message) {
    if (!message.poll().hasRounds() || message.poll().iteration() < iteration) {
      return;
    }
    if (message.poll().iteration() > iteration) {
      addWorkingTotal();
      if (Scope.getEpoch(message.poll().iteration()) != Scope.getEpoch(iteration)) {
        // A new root drops the uncommitted changes, also of the homes that it cannot poll.
        loadCommittedSelections();
      }
      iteration = message.poll().iteration();
      isChanged = isCommitted;
      isCommitted = false;
    }
    if (loads[0] == null) {
      loadCommittedSelections();
    }
    for (CohortPoll cohort : message.cohorts()) {
      for (int row = 0; row < cohort.agents().length; row++) {
        int agent = cohort.agents()[row];
        Token token = cohort.tokens().get(row);
        if (!token.equals(polledTokens[agent])) {
          polledTokens[agent] = token;
          isChanged |= setLoad(agent, token, run.resolveToken(agent, token));
        }
      }
    }
  }

  private void loadCommittedSelections() {
    Arrays.fill(polledTokens, null);
    for (int agent = 0; agent < loads.length; agent++) {
      setLoad(agent, run.getToken(agent), run.getLatestSelection(agent));
    }
  }

  /** Returns whether the load has changed. */
  private boolean setLoad(int agent, Token token, Selection selection) {
    if (selection.kind() == Selection.Kind.UNRESOLVED) {
      return false;
    }
    HomeLoad load = HomeLoad.create(run, agent, token, selection);
    HomeLoad interned =
        new HomeLoad(internWatts(load.counted()), internWatts(load.anchor()), load.isProfile());
    boolean differs = loads[agent] == null || !interned.isEqualTo(loads[agent], false);
    if (differs) {
      loads[agent] = interned;
    }
    return differs;
  }

  private int[] internWatts(int[] watts) {
    return distinctWatts.computeIfAbsent(IntBuffer.wrap(watts), unused -> watts);
  }

  private void addWorkingTotal() {
    if (isChanged) {
      totals.add(TotalTruth.create(run, "the working total " + (int) iteration, iteration, loads));
    }
    isChanged = false;
  }
}
