package org.treeplan.cli.solve;

import java.util.List;
import org.treeplan.cli.local.LocalRun;
import org.treeplan.core.cost.Objective;
import org.treeplan.node.dashboard.Pages;
import org.treeplan.node.hostapi.HostSelections;
import org.treeplan.node.ledgerapi.RoundView;
import org.treeplan.node.ledgerapi.RunView;

/**
 * A final run with its committed rounds, oldest first, and the agents' final selections.
 *
 * @param baseline of the default plans, which are round 0 except in a classic run
 */
public record SolveResult(
    LocalRun source,
    RunView run,
    List<RoundView> rounds,
    List<HostSelections.AgentEntry> selections,
    Pages.Baseline baseline) {
  public SolveResult(
      LocalRun source,
      RunView run,
      List<RoundView> rounds,
      List<HostSelections.AgentEntry> selections) {
    this(source, run, rounds, selections, Pages.Baseline.of(rounds.get(0)));
  }

  public SolveResult withBaseline(long[] watts, Objective objective) {
    return new SolveResult(
        source,
        run,
        rounds,
        selections,
        new Pages.Baseline(watts, objective.computeGlobalCost(watts)));
  }

  public RoundView getFinalRound() {
    return rounds.get(rounds.size() - 1);
  }
}
