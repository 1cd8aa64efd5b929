package org.treeplan.protocol.ledger;

import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.run.RunPhase;
import org.treeplan.protocol.run.RunSpec;
import org.treeplan.protocol.run.TopologyCache;
import org.treeplan.protocol.runtime.Network;
import org.treeplan.protocol.runtime.Scheduler;
import org.treeplan.protocol.topology.Topology;

/**
 * Watches one unfinished run. At the leader it applies the deadlines and replaces a silent root.
 */
final class RunSupervisor {
  private static final Logger LOG = LoggerFactory.getLogger(RunSupervisor.class);
  private static final long LEASE_NANOS = 350_000_000;

  /** A root's work between two heartbeats grows with the roster. */
  private static final long LEASE_NANOS_PER_AGENT = 1_000;

  private static final long JOINING_LEASE_NANOS = 2_000_000_000;
  private static final long INVITE_INTERVAL_NANOS = 200_000_000;
  private static final long STABLE_EPOCH_NANOS = 5_000_000_000L;
  private static final int INVITE_COUNT = 2;
  private static final int MAX_LEASE_FACTOR = 8;

  private final RunSpec spec;
  private final Ledger ledger;
  private final Scheduler scheduler;
  private final Network<Message> network;
  private final TopologyCache topologies = new TopologyCache();
  private CompletableFuture<?> deadlineCommand = CompletableFuture.completedFuture(null);
  private int epoch;
  private int loggedEpoch;
  private int nextCandidate;

  /** Grows while roots are replaced in quick succession, which indicates an overloaded system. */
  private int shortEpochCount;

  private long epochStartNanos;
  private long renewedNanos;
  private long nextInviteNanos;

  RunSupervisor(RunSpec spec, Ledger ledger, Scheduler scheduler, Network<Message> network) {
    this.spec = spec;
    this.ledger = ledger;
    this.scheduler = scheduler;
    this.network = network;
    renewedNanos = scheduler.getNanoTime();
    nextInviteNanos = renewedNanos;
    epochStartNanos = renewedNanos - STABLE_EPOCH_NANOS;
  }

  void renewLease(int heartbeatEpoch) {
    // Logged on a heartbeat, which a replay of old claims does not produce.
    if (heartbeatEpoch != loggedEpoch) {
      loggedEpoch = heartbeatEpoch;
      LOG.info("Run {} has a root in epoch {}", spec.id(), heartbeatEpoch);
    }
    renewedNanos = scheduler.getNanoTime();
  }

  void checkRun(Message.RunSummary run, boolean deadlineDue) {
    long now = scheduler.getNanoTime();
    if (run.epoch() != epoch) {
      epoch = run.epoch();
      shortEpochCount = now - epochStartNanos < STABLE_EPOCH_NANOS ? shortEpochCount + 1 : 0;
      epochStartNanos = now;
      renewedNanos = now;
      nextCandidate = Math.max(nextCandidate, epoch * INVITE_COUNT);
    }
    if (!ledger.isLeader()) {
      return;
    }
    if (deadlineDue && deadlineCommand.isDone()) {
      deadlineCommand = ledger.execute(new Command.ApplyDeadlines(spec.key()));
    }
    if ((epoch == 0 || now - renewedNanos > getLeaseNanos(run)) && now - nextInviteNanos >= 0) {
      nextInviteNanos = now + INVITE_INTERVAL_NANOS;
      for (int i = 0; i < INVITE_COUNT; i++) {
        int agent =
            topologies
                .getTopology(spec, 0)
                .getRootCandidate(Math.floorMod(nextCandidate++, Topology.TEAM_COUNT));
        network.send(
            topologies.getRoster(spec).getHost(agent),
            new Message.Invite(spec.key(), epoch, agent));
      }
    }
  }

  private long getLeaseNanos(Message.RunSummary run) {
    long lease =
        (LEASE_NANOS + LEASE_NANOS_PER_AGENT * run.agentCount())
            * Math.min(Math.max(1, shortEpochCount), MAX_LEASE_FACTOR);
    return run.phase() == RunPhase.JOINING ? lease + JOINING_LEASE_NANOS : lease;
  }
}
