package org.treeplan.testkit.simulation;

import static org.treeplan.testkit.simulation.EventQueue.MILLISECOND;
import static org.treeplan.testkit.simulation.EventQueue.SECOND;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.treeplan.protocol.ledger.LedgerFormat;
import org.treeplan.protocol.ledger.LedgerState;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.runtime.ReplicatedLog;
import org.treeplan.protocol.runtime.Scheduler;
import org.treeplan.protocol.schema.Codec;

/**
 * A model of all that the {@link ReplicatedLog} contract permits: lag, elections, stale leaders,
 * unknown outcomes and duplicate entries. It is not an implementation of Raft.
 */
public final class SimulatedLog {
  private static final Codec<Reply> REPLY_CODEC = Codec.of(Reply.class);
  private static final long MAX_STEP_NANOS = 4 * MILLISECOND;
  private static final long MIN_ELECTION_NANOS = 300 * MILLISECOND;
  private static final long MAX_ELECTION_NANOS = 1_500 * MILLISECOND;
  private static final long RETRY_NANOS = 200 * MILLISECOND;
  private static final int ATTEMPT_COUNT = 12;

  /** The ledger's state after {@code entryCount} entries. */
  public record Backup(int entryCount, byte[] snapshot) {}

  private record Entry(byte[] command, long leaderTimeMillis, byte[] result) {}

  private final Simulation simulation;
  private final EventQueue events;
  private final RandomGenerator random;
  private final LedgerState committedState;
  private final List<Entry> entries = new ArrayList<>();

  /** Commands that a deposed leader left uncommitted. The next leader commits some of them. */
  private final List<byte[]> uncommitted = new ArrayList<>();

  private Optional<SimulatedReplica> leader = Optional.empty();
  private boolean electing;
  private int restoreCount;
  private double anomalyRate;
  private long maxLagNanos = MAX_STEP_NANOS;

  SimulatedLog(
      Simulation simulation,
      EventQueue events,
      RandomGenerator random,
      LedgerState committedState) {
    this.simulation = simulation;
    this.events = events;
    this.random = random;
    this.committedState = committedState;
  }

  public static byte[] encodeSnapshot(LedgerState state) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try {
      state.captureSnapshot().writeTo(output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return output.toByteArray();
  }

  /** Returns a state that applies each entry at the instant of its commit, and never restarts. */
  public LedgerState getCommittedState() {
    return committedState;
  }

  public Backup createBackup() {
    return new Backup(entries.size(), encodeSnapshot(committedState));
  }

  /** Returns whether the ledger has ever returned to a backup. */
  public boolean isRestored() {
    return restoreCount > 0;
  }

  /**
   * Stops all replicas for {@code durationNanos}, and restores {@code backup} on them. No earlier
   * restore may have dropped an entry of that backup.
   */
  public void restoreBackup(Backup backup, long durationNanos) {
    for (SimulatedReplica replica : simulation.getReplicas()) {
      replica.killFor(durationNanos);
      replica.eraseDisk();
    }
    restoreCount++;
    uncommitted.clear();
    entries.subList(backup.entryCount(), entries.size()).clear();
    try {
      committedState.readSnapshot(new ByteArrayInputStream(backup.snapshot()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    simulation.notifyObservers(Observer::onRestore);
    commitEntry(
        LedgerFormat.encodeCommand(new Command.MarkRestored(random.nextLong())),
        simulation.getWallClockMillis());
  }

  public int getEntryCount() {
    return entries.size();
  }

  public Optional<SimulatedReplica> findLeader() {
    return leader;
  }

  /**
   * Sets the probability that a committed append reports a failure, and that it commits a second
   * time.
   */
  public void setAnomalyRate(double rate) {
    anomalyRate = rate;
  }

  public void setMaxLagNanos(long lagNanos) {
    maxLagNanos = lagNanos;
  }

  CompletableFuture<byte[]> append(SimulatedReplica origin, byte[] command) {
    CompletableFuture<byte[]> outcome = new CompletableFuture<>();
    Scheduler process = origin.getProcess();
    contactLeader(
        origin,
        outcome,
        ATTEMPT_COUNT,
        () -> {
          SimulatedReplica proposer = leader.orElseThrow();
          int restoresBefore = restoreCount;
          events.schedule(
              drawStepNanos(),
              () -> {
                if (restoreCount != restoresBefore) {
                  return;
                } else if (!leader.equals(Optional.of(proposer))) {
                  uncommitted.add(command);
                } else {
                  byte[] result = commitEntry(command);
                  if (random.nextDouble() < anomalyRate) {
                    events.schedule(
                        random.nextLong(SECOND),
                        () ->
                            leader
                                .filter(current -> restoreCount == restoresBefore)
                                .ifPresent(current -> commitEntry(command)));
                  }
                  if (random.nextDouble() >= anomalyRate) {
                    process.schedule(drawStepNanos(), () -> outcome.complete(result));
                    return;
                  }
                }
                process.schedule(
                    RETRY_NANOS,
                    () -> outcome.completeExceptionally(new IOException("the outcome is unknown")));
              });
        });
    return outcome;
  }

  /** Completes with the number of committed entries, once {@code origin} has applied them. */
  CompletableFuture<Integer> fetchCommitIndex(SimulatedReplica origin) {
    CompletableFuture<Integer> outcome = new CompletableFuture<>();
    int entryCount = entries.size();
    contactLeader(
        origin,
        outcome,
        ATTEMPT_COUNT,
        () -> {
          origin.applyEntries(entryCount);
          outcome.complete(entryCount);
        });
    return outcome;
  }

  void replayEntry(int index, LedgerState state) {
    Entry entry = entries.get(index);
    Violation.require(
        Arrays.equals(state.apply(entry.command(), entry.leaderTimeMillis()), entry.result()),
        Violation.Invariant.DETERMINISTIC,
        () -> "replicas disagree on the result of log entry " + index);
  }

  /** Reacts to a change in the set of voting replicas. */
  void updateLeadership() {
    leader = leader.filter(current -> listQuorum().contains(current));
    if (leader.isPresent()) {
      replicateEntries();
    } else if (!electing) {
      electing = true;
      events.schedule(random.nextLong(MIN_ELECTION_NANOS, MAX_ELECTION_NANOS), this::electLeader);
    }
  }

  void electLeader() {
    electing = false;
    List<SimulatedReplica> quorum = listQuorum();
    if (!quorum.isEmpty()) {
      leader = Optional.of(quorum.get(random.nextInt(quorum.size())));
      List<byte[]> retained =
          List.copyOf(uncommitted.subList(0, random.nextInt(uncommitted.size() + 1)));
      uncommitted.clear();
      retained.forEach(command -> leader.ifPresent(current -> commitEntry(command)));
      replicateEntries();
    }
  }

  /** Returns the voting replicas if they are a majority, and otherwise none. */
  private List<SimulatedReplica> listQuorum() {
    List<SimulatedReplica> voters =
        simulation.getReplicas().stream().filter(SimulatedReplica::isVoting).toList();
    return 2 * voters.size() > simulation.getReplicas().size() ? voters : List.of();
  }

  private void contactLeader(
      SimulatedReplica origin,
      CompletableFuture<?> outcome,
      int remainingAttempts,
      Runnable onContact) {
    origin
        .getProcess()
        .schedule(
            remainingAttempts == ATTEMPT_COUNT ? drawStepNanos() : RETRY_NANOS,
            () -> {
              if (origin.isVoting() && leader.isPresent()) {
                onContact.run();
              } else if (remainingAttempts > 1) {
                contactLeader(origin, outcome, remainingAttempts - 1, onContact);
              } else {
                outcome.completeExceptionally(new IOException("no leader is reachable"));
              }
            });
  }

  private byte[] commitEntry(byte[] command) {
    return commitEntry(command, leader.orElseThrow().getWallClockMillis());
  }

  private byte[] commitEntry(byte[] command, long leaderTimeMillis) {
    byte[] result = committedState.apply(command, leaderTimeMillis);
    entries.add(new Entry(command, leaderTimeMillis, result));
    Command decoded = LedgerFormat.decodeCommand(command);
    Reply reply = REPLY_CODEC.decode(result);
    simulation.notifyObservers(observer -> observer.onCommit(decoded, reply, command));
    replicateEntries();
    return result;
  }

  private void replicateEntries() {
    int entryCount = entries.size();
    for (SimulatedReplica replica : simulation.getReplicas()) {
      replica
          .getProcess()
          .schedule(random.nextLong(maxLagNanos), () -> replica.applyEntries(entryCount));
    }
  }

  private long drawStepNanos() {
    return random.nextLong(MILLISECOND / 2, MAX_STEP_NANOS);
  }
}
