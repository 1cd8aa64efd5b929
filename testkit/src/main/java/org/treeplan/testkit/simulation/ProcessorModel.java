package org.treeplan.testkit.simulation;

import static org.treeplan.testkit.simulation.EventQueue.MILLISECOND;

import java.util.random.RandomGenerator;
import org.treeplan.protocol.message.Call;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.RoleTask;
import org.treeplan.protocol.runtime.Peers;

/**
 * One core per machine, which all its messages queue for. The costs and stalls are fitted to a
 * message trace of 96 one-core virtual machines (journal/0067-small-machine-model.md).
 */
final class ProcessorModel {
  /** For sending or receiving one message, with TLS and the network stack. */
  private static final long MESSAGE_NANOS = 70_000;

  private static final long NANOS_PER_BYTE = 10;
  private static final long HANDSHAKE_NANOS = 2 * MILLISECOND;
  private static final long DECISION_NANOS = 35_000;
  private static final long MASK_NANOS = 9_000;
  private static final long SIGNAL_NANOS = MILLISECOND;
  private static final long APPROVAL_NANOS_PER_COHORT = 100_000;
  private static final double MAX_SLOWDOWN = 2;

  /** Garbage collection, compilation and stolen time. Durations have a Pareto distribution. */
  private static final long MEAN_STALL_INTERVAL_NANOS = 60 * MILLISECOND;

  private static final long MIN_STALL_NANOS = 3 * MILLISECOND;
  private static final long MAX_STALL_NANOS = 300 * MILLISECOND;
  private static final double STALL_TAIL_INDEX = 1.7;

  private final RandomGenerator random;
  private final double slowdown;
  private long idleAtNanos;
  private long nextStallNanos;

  ProcessorModel(RandomGenerator random) {
    this.random = random;
    slowdown = random.nextDouble(1, MAX_SLOWDOWN);
  }

  /** Returns the time at which a message that is sent at {@code nowNanos} leaves the machine. */
  long enqueueOutput(long nowNanos, int byteCount, boolean needsHandshake) {
    return enqueueWork(nowNanos, byteCount, needsHandshake ? HANDSHAKE_NANOS : 0);
  }

  /** Returns the time at which a message that arrives at {@code nowNanos} has been processed. */
  long enqueueInput(long nowNanos, int byteCount, Message message) {
    return enqueueWork(nowNanos, byteCount, getHandlerNanos(message));
  }

  private long enqueueWork(long nowNanos, int byteCount, long extraNanos) {
    while (nextStallNanos <= Math.max(nowNanos, idleAtNanos)) {
      double stallNanos =
          MIN_STALL_NANOS * StrictMath.exp(random.nextExponential() / STALL_TAIL_INDEX);
      idleAtNanos =
          Math.max(idleAtNanos, nextStallNanos) + (long) Math.min(stallNanos, MAX_STALL_NANOS);
      nextStallNanos = idleAtNanos + (long) (MEAN_STALL_INTERVAL_NANOS * random.nextExponential());
    }
    idleAtNanos =
        Math.max(nowNanos, idleAtNanos)
            + (long) (slowdown * (MESSAGE_NANOS + NANOS_PER_BYTE * byteCount + extraNanos));
    return idleAtNanos;
  }

  private static long getHandlerNanos(Message message) {
    if (message instanceof Message.HostPoll poll) {
      return DECISION_NANOS
          * poll.cohorts().stream().mapToInt(cohort -> cohort.agents().length).sum();
    }
    if (!(message instanceof Message.Forwarded forwarded)
        || Peers.isHost(forwarded.peer())
        || !(forwarded.call() instanceof Call.RoleRequest request)) {
      return 0;
    }
    if (request.task() instanceof RoleTask.CheckList list) {
      return MASK_NANOS * list.memberIndexes().length;
    } else if (request.task() instanceof RoleTask.Collect collect) {
      return APPROVAL_NANOS_PER_COHORT * collect.checksums().size();
    }
    return request.task() instanceof RoleTask.Decide decide
        ? SIGNAL_NANOS
            + APPROVAL_NANOS_PER_COHORT
                * decide.sums().map(sums -> sums.checksums().size()).orElse(0)
        : 0;
  }
}
