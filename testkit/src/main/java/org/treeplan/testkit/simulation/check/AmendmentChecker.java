package org.treeplan.testkit.simulation.check;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.treeplan.protocol.member.Selection;
import org.treeplan.testkit.simulation.ClusterShape;
import org.treeplan.testkit.simulation.Simulation;
import org.treeplan.testkit.simulation.Violation;

/** Compares a round with what the homes followed before its run. */
public final class AmendmentChecker {
  private AmendmentChecker() {}

  /** Returns the agents whose load in the latest round of an amendment differs from its base's. */
  public static IntStream streamChangedAgents(RunTruth run) {
    RunTruth base = run.findBase().orElseThrow();
    return IntStream.range(0, run.getLatestRound().agentCount())
        .filter(agent -> !Arrays.equals(getLatestWatts(run, agent), getLatestWatts(base, agent)));
  }

  static void checkLatestRound(Simulation simulation, RunTruth run) {
    if (run.getRequest().search().objective().frozenSlotCount() > 0) {
      IntStream.range(0, run.getLatestRound().agentCount())
          .forEach(agent -> checkFrozenSlots(run, agent));
    }
    if (run.findBase().isEmpty()) {
      return;
    }
    ClusterShape shape = simulation.getShape();
    int minMovers = run.getRequest().tree().minMovers();
    int firstSecretAgent = shape.enrolledCount() >= 2 * minMovers ? shape.getStandInCount() : 0;
    long changedCount = streamChangedAgents(run).filter(agent -> agent >= firstSecretAgent).count();
    Violation.require(
        changedCount == 0 || changedCount >= minMovers,
        Violation.Invariant.PRIVATE,
        () -> "run " + run.getId() + " differs from its base in " + changedCount + " agents");
  }

  /** Without a base, an agent keeps its default plan or the profile of round 0. */
  private static void checkFrozenSlots(RunTruth run, int agent) {
    int count = run.getRequest().search().objective().frozenSlotCount();
    Selection selection = run.getLatestSelection(agent);
    int[] expected =
        run.findBase()
            .map(base -> base.getLatestSelection(agent).countedWatts())
            .or(
                () ->
                    run.getRounds().stream()
                        .findFirst()
                        .filter(first -> run.getRounds().size() > 1)
                        .map(first -> first.watts()[agent]))
            .or(() -> selection.plans().map(plans -> plans.getWatts(plans.getDefaultIndex())))
            .orElse(selection.countedWatts());
    Violation.require(
        Arrays.equals(selection.countedWatts(), 0, count, expected, 0, count),
        Violation.Invariant.EXACT,
        () -> "run " + run.getId() + " changes a frozen slot of agent " + agent);
  }

  private static int[] getLatestWatts(RunTruth run, int agent) {
    return run.getWatts(run.getLatestRound().number(), agent);
  }
}
