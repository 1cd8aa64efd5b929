package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.simulation.EventQueue.SECOND;

import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.core.calendar.StandardProfile;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.protocol.ledger.LedgerState;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.run.Amendment;
import org.treeplan.protocol.run.RunPhase;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.RunStatus;
import org.treeplan.protocol.run.TreeSettings;

/** A small simulated cluster of enrolled homes, without faults. Day 0 is the date of its start. */
final class EnrolledCluster {
  static final int HOME_COUNT = 24;
  static final int MIN_MOVERS = 3;

  final Simulation simulation =
      new Simulation(
          1,
          new ClusterShape(HOME_COUNT, HOME_COUNT, HOME_COUNT, 3, 24, LinkModel.DATA_CENTER),
          Optional.empty());
  final LedgerState state = simulation.getLog().getCommittedState();

  EnrolledCluster() {
    simulation.startMachines();
    simulation.getEvents().runFor(5 * SECOND);
  }

  /**
   * Submits generated plans for the homes from {@code fromHome} up to, not including, {@code
   * toHome}.
   */
  void submitPlans(int day, int fromHome, int toHome, int revision) {
    for (int home = fromHome; home < toHome; home++) {
      simulation.submitPlans(
          home,
          createDay(day).date().toString(),
          simulation.getPopulation().generatePlans(home, revision));
    }
  }

  /** Returns a request that amends the result of {@code day}, if it has one. */
  RunRequest createRequest(int day) {
    return createFreshRequest(day).withAmendment(Amendment.REQUESTED);
  }

  RunRequest createFreshRequest(int day) {
    DeliveryDay calendar = createDay(day);
    long nowMillis = simulation.getWallClockMillis();
    return new RunRequest(
        nowMillis,
        calendar.date().toString(),
        "UTC",
        calendar.getStart().toEpochMilli(),
        calendar.slotSeconds(),
        StandardProfile.createShape(calendar),
        nowMillis + 5_000,
        nowMillis + 60_000,
        true,
        TreeSettings.create(4, 16, MIN_MOVERS, 1),
        SearchSettings.create(Objective.of("variance")));
  }

  RunStatus completeRun(RunRequest request) {
    String id = ((Reply.Opened) execute(new Command.OpenRun(request))).id();
    waitUntil(() -> state.getRun(id).phase() == RunPhase.FINAL);
    simulation.getEvents().runFor(10 * SECOND);
    return state.getRun(id);
  }

  Reply execute(Command command) {
    CompletableFuture<Reply> reply =
        simulation.getLog().findLeader().orElseThrow().getLedger().execute(command);
    waitUntil(reply::isDone);
    return reply.join();
  }

  private void waitUntil(BooleanSupplier condition) {
    simulation.getEvents().runUntil(condition, simulation.getEvents().getNanos() + 60 * SECOND);
    assertThat(condition.getAsBoolean()).as("condition after 60 s").isTrue();
  }

  private static DeliveryDay createDay(int day) {
    return new DeliveryDay(LocalDate.of(2030, 1, 1).plusDays(day), ZoneOffset.UTC, 3600);
  }
}
