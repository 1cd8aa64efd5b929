package org.treeplan.node.raft;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.node.raft.ReplicaProtocol.ReplicaReport;
import org.treeplan.node.raft.ReplicaProtocol.Submission;
import org.treeplan.protocol.registry.ReplicaRecord;

/**
 * Makes the voters follow the replicas that the ledger lists. The leader takes the first step that
 * applies, one at a time. See journal/1302-membership.md. Called from one thread.
 *
 * <ol>
 *   <li>Remove a voter that is not listed, if the other running voters are a quorum without it. A
 *       leader first hands over to one of them.
 *   <li>Demote a voter that has been silent, if a quorum keeps its size.
 *   <li>Promote a listed replica that has recovered its log.
 * </ol>
 *
 * <p>A promotion takes as long as the replica needs to catch up. After {@link #STEP_TIMEOUT} it
 * yields to an earlier step, or to the removal of that replica. Otherwise it starts again after a
 * timeout that doubles each time, so that a long download ends.
 */
final class VoterManager {
  static final long CHECK_INTERVAL_MILLIS = 500;
  static final Duration SILENCE_TIMEOUT = Duration.ofMinutes(1);

  private static final Duration STEP_TIMEOUT = Duration.ofSeconds(10);
  private static final Logger LOG = LoggerFactory.getLogger(VoterManager.class);

  private final int localIndex;
  private final LocalReplica replica;
  private final RaftControl control;
  private final ReplicaClient client;
  private final Supplier<List<ReplicaRecord>> members;
  private final Duration silenceTimeout;
  private final Map<Integer, Long> silentSinceNanos = new HashMap<>();
  private CompletableFuture<?> step = CompletableFuture.completedFuture(true);
  private Set<Integer> listedAtStep = Set.of();
  private long stepStartNanos;
  private Duration retryTimeout;

  VoterManager(
      int localIndex,
      LocalReplica replica,
      RaftControl control,
      ReplicaClient client,
      Supplier<List<ReplicaRecord>> members,
      Duration silenceTimeout) {
    this.localIndex = localIndex;
    this.replica = replica;
    this.control = control;
    this.client = client;
    this.members = members;
    this.silenceTimeout = silenceTimeout;
    retryTimeout = STEP_TIMEOUT.plus(silenceTimeout);
  }

  void updateVoters() {
    if (replica.getRole() == ReplicaHealth.Role.FOLLOWER) {
      replica.getVoters().streamPeers().forEach(client::addPeer);
      silentSinceNanos.clear();
      return;
    }
    // A replica without a leader polls too: that gives its address to one with an old disk.
    Map<Integer, ReplicaReport> reports =
        client.pollMembers(members.get(), replica.getVoters()).join();
    Voters voters = control.getVoters();
    Set<Integer> running = listRunning(reports.values(), replica.summarizeLog().history());
    silentSinceNanos
        .keySet()
        .removeIf(number -> running.contains(number) || !voters.isCurrent(number));
    voters.listNumbers().stream()
        .filter(number -> !running.contains(number))
        .forEach(number -> silentSinceNanos.putIfAbsent(number, System.nanoTime()));
    if (!replica.isLeaderReady() || voters.isChanging()) {
      return;
    }
    List<ReplicaRecord> listed = members.get();
    Set<Integer> listedNumbers =
        listed.stream().map(ReplicaRecord::number).collect(Collectors.toSet());
    try {
      if (!step.isDone()) {
        superviseStep(!listedNumbers.containsAll(listedAtStep) || findSilent(voters).isPresent());
        return;
      }
      if (voters.listNumbers().equals(listedNumbers)) {
        retryTimeout = STEP_TIMEOUT.plus(silenceTimeout);
      }
      listedAtStep = listedNumbers;
      stepStartNanos = System.nanoTime();
      removeUnlisted(voters, listedNumbers, running)
          .or(() -> findSilent(voters).map(number -> demoteVoter(control, number)))
          .or(() -> promoteRecovered(voters, listed, running, reports))
          .ifPresent(next -> step = next.whenComplete((done, failure) -> logFailure(failure)));

    } catch (CompletionException e) {
      logFailure(e);
    }
  }

  private void superviseStep(boolean blocksOtherStep) {
    Duration timeout = blocksOtherStep ? STEP_TIMEOUT : retryTimeout;
    if (System.nanoTime() - stepStartNanos >= timeout.toNanos()) {
      retryTimeout = retryTimeout.multipliedBy(2);
      stepStartNanos = System.nanoTime();
      // Ratis cancels a promotion only if the replica is silent or the term ends.
      LOG.warn(
          "A replica has not caught up within {} s; an election cancels its promotion",
          timeout.toSeconds());
      var unused = control.transferLeadership(null);
    } else {
      // Ratis regards a new voter as caught up only once it has acknowledged an entry. One that has
      // copied the whole log would wait for the next write.
      var unused = replica.submit(Submission.BARRIER);
    }
  }

  /** Returns the numbers of the replicas that run Raft on {@code history}. */
  static Set<Integer> listRunning(
      Collection<ReplicaReport> reports, ReplicaProtocol.History history) {
    return reports.stream()
        .filter(report -> report.health().isRunningRaft() && report.log().history().equals(history))
        .map(report -> report.health().index())
        .collect(Collectors.toSet());
  }

  private Optional<CompletableFuture<?>> removeUnlisted(
      Voters voters, Set<Integer> listedNumbers, Set<Integer> running) {
    for (int number : voters.listNumbers()) {
      if (!listedNumbers.contains(number)
          && number != localIndex
          && voters.withoutVoter(number).isQuorum(running)) {
        LOG.info("Removing replica {} from the voters {}", number, voters.listNumbers());
        return Optional.of(control.changeVoters(voters, voters.withoutVoter(number)));
      }
    }
    return voters.listNumbers().stream()
        .filter(number -> !listedNumbers.contains(localIndex))
        .filter(number -> listedNumbers.contains(number) && running.contains(number))
        .findFirst()
        .map(
            successor -> {
              LOG.info("This leader was removed, and hands over to replica {}", successor);
              return control.transferLeadership(LocalReplica.getPeerId(successor));
            });
  }

  private Optional<CompletableFuture<?>> promoteRecovered(
      Voters voters,
      List<ReplicaRecord> listed,
      Set<Integer> running,
      Map<Integer, ReplicaReport> reports) {
    for (ReplicaRecord member : listed) {
      ReplicaReport report = reports.get(member.number());
      if (report != null
          && running.contains(member.number())
          && !voters.isCurrent(member.number())) {
        if (report.log().term() > control.getTerm()) {
          // It would reject this leader's entries, and Ratis ignores the term of a non-voter.
          return Optional.of(
              CompletableFuture.completedFuture(control.raiseTerm(report.log().term())));
        }
        LOG.info(
            "Replica {} joins the voters {} once it has caught up",
            member.number(),
            voters.listNumbers());
        return Optional.of(control.changeVoters(voters, voters.withVoter(Voters.Peer.of(member))));
      }
    }
    return Optional.empty();
  }

  private Optional<Integer> findSilent(Voters voters) {
    return silentSinceNanos.entrySet().stream()
        .filter(entry -> voters.allowsDemotion() && entry.getKey() != localIndex)
        .filter(entry -> System.nanoTime() - entry.getValue() >= silenceTimeout.toNanos())
        .findFirst()
        .map(Map.Entry::getKey);
  }

  /** Fails unless this replica leads, and a quorum keeps its size without {@code number}. */
  static CompletableFuture<?> demoteVoter(RaftControl control, int number) {
    Voters voters = control.getVoters();
    if (!voters.allowsDemotion()
        || LocalReplica.getPeerId(number).equals(control.division().getId())) {
      return CompletableFuture.failedFuture(
          new IllegalStateException(
              "the voters " + voters.listNumbers() + " need replica " + number));
    }
    return control
        .changeVoters(voters, voters.withoutVoter(number))
        .thenRun(
            () ->
                LOG.warn(
                    "Replica {} is silent, and is no voter until it has caught up again", number));
  }

  private static void logFailure(@Nullable Throwable failure) {
    if (failure != null) {
      LOG.info("A change of the voters is repeated after {}", failure.getMessage());
    }
  }
}
