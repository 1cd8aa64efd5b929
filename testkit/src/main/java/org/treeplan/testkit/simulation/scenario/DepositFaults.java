package org.treeplan.testkit.simulation.scenario;

import static org.treeplan.testkit.simulation.EventQueue.MILLISECOND;

import java.util.List;
import java.util.random.RandomGenerator;
import org.treeplan.protocol.ledger.LedgerState;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.testkit.simulation.Observer;
import org.treeplan.testkit.simulation.Simulation;
import org.treeplan.testkit.simulation.check.CheckedCluster;

/** Events that would end the run of {@code request} between its first deposit and the commit. */
public record DepositFaults(CheckedCluster cluster, RunRequest request) {
  /** Adds one of the events in half of the calls. */
  void addRandomFault(RandomGenerator random) {
    switch (random.nextInt(6)) {
      case 0 -> addLedgerOutage(random.nextLong(-12_000, 12_000));
      case 1, 2 -> addReopening();
      default -> {}
    }
  }

  /** Kills all replicas until {@code returnOffsetMillis} after the cutoff. */
  public void addLedgerOutage(long returnOffsetMillis) {
    Simulation simulation = cluster.getSimulation();
    addTrigger(
        () -> {
          long durationMillis =
              request.cutoffMillis() + returnOffsetMillis - simulation.getWallClockMillis();
          long durationNanos = Math.max(1, durationMillis) * MILLISECOND;
          simulation.notifyObservers(
              observer -> observer.onFault("ledger outage for " + durationMillis + " ms"));
          cluster.recordInterruption(request);
          simulation.getReplicas().forEach(replica -> replica.killFor(durationNanos));
        });
  }

  /** Sends the command by which a change of the inputs opens a run again. */
  private void addReopening() {
    Simulation simulation = cluster.getSimulation();
    LedgerState state = simulation.getLog().getCommittedState();
    addTrigger(
        () ->
            simulation
                .getLog()
                .findLeader()
                .ifPresent(
                    leader -> {
                      var unused =
                          leader
                              .getLedger()
                              .execute(
                                  new Command.Reconfigure(
                                      state.getRevision(), List.of(), List.of(request)));
                    }));
  }

  private void addTrigger(Runnable action) {
    Simulation simulation = cluster.getSimulation();
    simulation.addObserver(
        new Observer() {
          private boolean isDone;

          @Override
          public void onCommit(Command command, Reply reply, byte[] entry) {
            if (!isDone
                && command instanceof Command.RecordTokens record
                && record.deposit().isPresent()
                && reply instanceof Reply.Done
                && cluster.getRounds().getRun(record.run()).getRequest().nonce()
                    == request.nonce()) {
              isDone = true;
              simulation.getEvents().schedule(0, action);
            }
          }
        });
  }
}
