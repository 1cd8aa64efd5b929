package org.treeplan.protocol.coordinator;

import java.util.Arrays;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.protocol.authority.Grant;
import org.treeplan.protocol.ledger.ReplicaEnvironment;
import org.treeplan.protocol.message.Call;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.run.RunSpec;
import org.treeplan.protocol.run.TreeHealth;
import org.treeplan.protocol.runtime.Network;

/**
 * Drives one run while this replica leads the ledger. It times the steps, appoints the roles and
 * carries their sealed messages. It can open no sum, and it chooses no plan.
 */
final class Coordinator {
  private static final Logger LOG = LoggerFactory.getLogger(Coordinator.class);
  private static final long HEARTBEAT_INTERVAL_NANOS = 100_000_000;

  /**
   * Exceeds the layouts of any epoch, so that a layout whose openings are unknown is not reused.
   */
  private static final int LAYOUTS_PER_EPOCH = 1 << 12;

  private final CoordinatedRun run;
  private final RootElection election;
  private final HealthReporter health;
  private final AttendanceRecorder recorder;
  private @Nullable Epoch epoch;
  private int epochNumber;

  Coordinator(ReplicaEnvironment environment, Routes routes, RunSpec spec) {
    run = new CoordinatedRun(environment, routes, spec);
    health = new HealthReporter(run);
    recorder =
        new AttendanceRecorder(
            run, () -> epoch == null ? TreeHealth.UNKNOWN : health.createHealth(epoch.getLayout()));
    election =
        new RootElection(
            run,
            agent -> epoch == null ? 0 : epoch.getLayout().computeRank(agent),
            this::startEpoch);
  }

  void start() {
    election.start();
    recorder.start();
    repeatHeartbeat();
  }

  void stop() {
    sendHeartbeat();
    run.scheduler.cancel();
  }

  void receiveReply(int gateway, Message.RelayReply reply) {
    if (epoch != null) {
      epoch.receiveReply(gateway, reply);
    }
  }

  void receiveResponse(int host, Call.RoleResponse response) {
    if (!election.receiveResponse(host, response) && epoch != null) {
      epoch.receiveResponse(host, response);
    }
  }

  private void startEpoch(RootElection.Result elected) {
    Grant grant = elected.grant().grant();
    LOG.info("Run {} has a root in epoch {}", run.spec.id(), grant.epoch());
    run.root = grant.root();
    run.spec = run.spec.withLookaheadIncluded(grant.includesLookahead());
    epochNumber = grant.epoch();
    Layout layout = epoch == null ? takeOver(grant) : epoch.getLayout();
    epoch = new Epoch(run, elected, layout, health, recorder, election::start);
    epoch.start(elected.head());
  }

  /**
   * Continues with the previous coordinator's holders and exclusions, if its heartbeat is known.
   */
  private Layout takeOver(Grant grant) {
    Optional<Message.Heartbeat> previous = run.getState().findHeartbeat(run.spec.key());
    previous.stream()
        .flatMapToInt(heartbeat -> Arrays.stream(heartbeat.health().faultyAgents()))
        .map(run.rosterPolicy.roster()::findIndex)
        .forEach(
            agent -> run.attendance.excludeFaulty(agent, "the previous leader had excluded it"));
    return new Layout(
        run,
        grant.createPlacement(run.rosterPolicy),
        previous
            .filter(heartbeat -> heartbeat.epoch() == grant.epoch() - 1)
            .map(Message.Heartbeat::layout)
            .orElse(
                new Message.LayoutState((grant.epoch() - 1) * LAYOUTS_PER_EPOCH, 0, new int[0])));
  }

  private void repeatHeartbeat() {
    run.scheduler.schedule(HEARTBEAT_INTERVAL_NANOS, this::repeatHeartbeat);
    Optional.ofNullable(epoch).ifPresent(Epoch::endIfFenced);
    sendHeartbeat();
  }

  private void sendHeartbeat() {
    if (epoch != null) {
      Layout layout = epoch.getLayout();
      Message heartbeat =
          new Message.Heartbeat(
              run.spec.key(), epochNumber, health.createHealth(layout), layout.getState());
      Network<Message> network = run.environment.network();
      network.getReplicas().forEach(replica -> network.send(replica, heartbeat));
    }
  }
}
