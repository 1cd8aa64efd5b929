package org.treeplan.cli.solve;

import java.util.List;
import org.treeplan.cli.local.LocalRun;
import org.treeplan.node.hostapi.HostSelections;
import org.treeplan.node.ledgerapi.RoundView;
import org.treeplan.node.ledgerapi.RunView;

/** A final run with its committed rounds, oldest first, and the agents' final selections. */
public record SolveResult(
    LocalRun source,
    RunView run,
    List<RoundView> rounds,
    List<HostSelections.AgentEntry> selections) {
  public RoundView getFinalRound() {
    return rounds.get(rounds.size() - 1);
  }
}
