package org.treeplan.protocol.host;

import java.util.Comparator;
import java.util.List;
import org.treeplan.protocol.crypto.SplitMix;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.runtime.Network;
import org.treeplan.protocol.runtime.Peers;
import org.treeplan.protocol.runtime.Scheduler;
import org.treeplan.protocol.timing.Timeouts;

/**
 * A host's one connection. It probes its gateway when either side is quiet, and moves on to the
 * next when the gateway closes the connection or stays silent. It keeps a silent connection until
 * another gateway answers, so an outage of the ledger costs no handshake
 * (journal/1523-reconnects.md).
 */
final class Uplink {
  private static final long TICK_NANOS = 500_000_000;
  private static final long URGENT_PROBE_NANOS = 1_500_000_000;
  private static final long IDLE_PROBE_NANOS = 30_000_000_000L;
  private static final long FIRST_TIMEOUT_NANOS = 1_500_000_000;

  /** When thousands of homes reconnect at once, a new handshake elsewhere only adds to the load. */
  private static final long MAX_TIMEOUT_NANOS = 24_000_000_000L;

  private static final long REBALANCE_NANOS = 600_000_000_000L;

  /**
   * With this many standalone gateways, a replica serves only the homes that reach none of them.
   */
  private static final int MIN_STANDALONE_COUNT = 3;

  /** From this many standalone gateways on, homes could overload them by their attempts alone. */
  private static final int LARGE_CLUSTER_GATEWAY_COUNT = 4;

  /** The longest backoff has one tick per standalone gateway, up to this many. */
  private static final int MAX_BACKOFF_TICK_COUNT = 64;

  /**
   * How long a host waits in a gateway's queue, which costs the gateway nothing. Hosts that leave
   * sooner fill the fastest gateways, which then refuse the last ones
   * (journal/2101-reconnect-tail.md).
   */
  private static final long QUEUE_NANOS_PER_GATEWAY = 750_000_000;

  /** A handshake costs a gateway about as much as this many requests. */
  private static final int REQUESTS_PER_HANDSHAKE = 50;

  /**
   * Outside a search, a host waits this many queueing times before it leaves a gateway that may
   * only be busy.
   */
  private static final int IDLE_QUEUEING_FACTOR = 4;

  /** No gateway has this peer number. */
  private static final int NONE = 0;

  private final Scheduler scheduler;
  private final Network<Message> network;
  private final int host;
  private final boolean hasManyAgents;
  private final Runnable onDetached;
  private List<Integer> gateways = List.of();
  private int gateway;

  /** The last gateway that has answered, while its connection is open; otherwise {@link #NONE}. */
  private int lastAnsweringGateway = NONE;

  /** The failed attempts since a gateway last answered. */
  private int failureCount;

  /** Positive between two attempts, while the host sends nothing. */
  private int backoffTickCount;

  private volatile boolean isAttached;
  private boolean hasBeenAttached;
  private boolean hasRunList;
  private boolean isUrgent;
  private boolean isSearching;
  private long chosenNanos;
  private long lastUrgentNanos;
  private long queueingNanos;
  private long minProbeDelayNanos;
  private long timeoutNanos = FIRST_TIMEOUT_NANOS;

  /** Counted in ticks, so that a pause of this process is not taken for the gateway's silence. */
  private long silenceNanos;

  /** The time since this host's last message, in ticks. */
  private long ownSilenceNanos;

  /**
   * The remaining idle time before this host may leave a working gateway. A run ends for all hosts
   * at once, just when they are queried for their selections.
   */
  private long rebalanceDelayNanos;

  /** {@code onDetached} runs when the host leaves a gateway that had answered. */
  Uplink(
      Scheduler scheduler,
      Network<Message> network,
      int host,
      boolean hasManyAgents,
      Runnable onDetached) {
    this.hasManyAgents = hasManyAgents;
    this.onDetached = onDetached;
    this.scheduler = scheduler;
    this.network = network;
    this.host = host;
    gateway = getPreferredGateway();
    lastUrgentNanos = scheduler.getNanoTime();
  }

  void start() {
    gateways = network.getGateways();
    // All homes may start at once, after a power failure.
    backoffTickCount = drawTickCount(getMaxBackoffTickCount() / 4);
    chosenNanos = scheduler.getNanoTime();
    if (backoffTickCount == 0) {
      chooseGateway(gateway);
    }
    scheduler.schedule(TICK_NANOS, this::checkGateway);
  }

  /** Extends the wait for a handshake, for an answer and between probes. */
  void setHostCount(int hostCount) {
    queueingNanos = Timeouts.computeQueueingNanos(hostCount);
    long halfNanos = Timeouts.computeProbeIntervalNanos(hostCount) / 2;
    minProbeDelayNanos = halfNanos + Math.floorMod(SplitMix.mix(3, host), halfNanos + 1);
  }

  /** Returns whether the gateway has recently shown that the ledger has a leader. Thread-safe. */
  boolean isAttached() {
    return isAttached;
  }

  int getGateway() {
    return gateway;
  }

  void send(Message message) {
    ownSilenceNanos = 0;
    // The retries of a request would pile up during a long handshake, and then arrive all at once.
    boolean mayQueue = isAttached || message instanceof Message.Watch || !isInLargeCluster();
    if (backoffTickCount == 0 && mayQueue) {
      network.send(gateway, message);
    }
  }

  /**
   * Returns whether {@code message} is from the current gateway, which the last answering one may
   * become again. Any other is disconnected.
   */
  boolean accept(int peer, Message message) {
    // Only these show that the gateway is in touch with the ledger's leader.
    boolean showsLeader = message instanceof Message.RunList || message instanceof Message.HostPoll;
    if (peer != gateway && peer == lastAnsweringGateway && showsLeader) {
      chooseGateway(peer);
    }
    if (peer != gateway) {
      disconnectUnlessRetained(peer);
      return false;
    }
    if (showsLeader) {
      if (!hasBeenAttached) {
        hasBeenAttached = true;
        // While the cluster started, this host went from gateway to gateway.
        if (hasManyAgents && gateway != getPreferredGateway()) {
          chooseGateway(getPreferredGateway());
          return false;
        }
      }
      isUrgent =
          !(message instanceof Message.RunList list)
              || list.runs().stream().anyMatch(Message.RunSummary::isUrgent);
      lastUrgentNanos = isUrgent ? scheduler.getNanoTime() : lastUrgentNanos;
      isSearching =
          !(message instanceof Message.RunList list)
              || list.runs().stream().anyMatch(run -> run.isUrgent() && !run.isClosed());
      hasRunList |= message instanceof Message.RunList;
      if (lastAnsweringGateway != gateway) {
        disconnectLastAnsweringGateway();
        lastAnsweringGateway = gateway;
      }
      failureCount = 0;
      backoffTickCount = 0;
      isAttached = true;
      silenceNanos = 0;
      timeoutNanos = FIRST_TIMEOUT_NANOS;
    }
    return true;
  }

  /** Probes the gateway soon, because a request through it has had no answer. */
  void suspectGateway() {
    if (!isUrgent) {
      isUrgent = true;
      silenceNanos = isAttached ? getProbeDelayNanos() - TICK_NANOS : silenceNanos;
    } else if (isAttached) {
      silenceNanos =
          Math.max(silenceNanos, minProbeDelayNanos - URGENT_PROBE_NANOS - queueingNanos);
    }
  }

  void onDisconnected(int peer) {
    lastAnsweringGateway = peer == lastAnsweringGateway ? NONE : lastAnsweringGateway;
    if (peer == gateway && isAttached) {
      chooseGateway(getNextGateway());
    } else if (peer == gateway && backoffTickCount == 0) {
      timeoutNanos = isInLargeCluster() ? timeoutNanos : FIRST_TIMEOUT_NANOS;
      startBackoff();
    }
  }

  /** Exponential with full jitter. In a small cluster it ends with the next tick. */
  private void startBackoff() {
    failureCount++;
    backoffTickCount =
        1
            + drawTickCount(
                Math.min(getMaxBackoffTickCount(), 2 << Math.min(failureCount, Byte.SIZE)));
    disconnectUnlessRetained(gateway);
  }

  /** Returns a value below {@code bound}, or 0. It differs between hosts and between attempts. */
  private int drawTickCount(int bound) {
    return Math.floorMod(SplitMix.mix(SplitMix.mix(2, host), failureCount), Math.max(1, bound));
  }

  /** The list of gateways tells the size of the cluster, even before a first answer. */
  private int getMaxBackoffTickCount() {
    int count = network.getGateways().size() - network.getReplicas().size();
    return hasManyAgents || count < LARGE_CLUSTER_GATEWAY_COUNT
        ? 0
        : Math.min(MAX_BACKOFF_TICK_COUNT, count);
  }

  private boolean isInLargeCluster() {
    return getMaxBackoffTickCount() > 0;
  }

  /** Returns how long a gateway may be silent, beyond the delay of the first probe. */
  private long getSilenceTimeoutNanos() {
    if (isAttached) {
      return timeoutNanos + (isSearching ? 1 : IDLE_QUEUEING_FACTOR) * queueingNanos;
    }
    return timeoutNanos
        + Math.max(queueingNanos, getMaxBackoffTickCount() * QUEUE_NANOS_PER_GATEWAY);
  }

  private void checkGateway() {
    scheduler.schedule(TICK_NANOS, this::checkGateway);
    silenceNanos += TICK_NANOS;
    ownSilenceNanos += TICK_NANOS;
    rebalanceDelayNanos =
        isUrgent ? computeRebalanceDelayNanos() : rebalanceDelayNanos - TICK_NANOS;
    long probingNanos = silenceNanos - (isAttached ? getProbeDelayNanos() : 0);
    if (backoffTickCount > 0) {
      if (--backoffTickCount == 0) {
        chooseGateway(failureCount == 0 ? gateway : getNextGateway());
      }
    } else if (probingNanos >= getSilenceTimeoutNanos()) {
      timeoutNanos = Math.min(MAX_TIMEOUT_NANOS, 2 * timeoutNanos);
      if (!isAttached && isInLargeCluster()) {
        startBackoff();
      } else {
        chooseGateway(getNextGateway());
      }
    } else if (probingNanos >= 0) {
      long skippedTickCount =
          Math.max(queueingNanos / 2 / TICK_NANOS, getMaxBackoffTickCount() / 8);
      if (probingNanos / TICK_NANOS % (1 + skippedTickCount) == 0) {
        send(new Message.Watch(!isAttached));
      }
    } else if (!hasRunList) {
      // A poll has attached this host, and the answer to its first watch is lost.
      send(new Message.Watch(false));
    } else if (isUrgent && ownSilenceNanos >= getProbeDelayNanos()) {
      // Polls of offline agents get no answer, and the ledger takes a silent host for offline.
      send(new Message.Watch(false));
    } else if ((rebalanceDelayNanos < 0 || hasOnlyLearnedOfGateways())
        && (!gateways.equals(network.getGateways())
            || scheduler.getNanoTime() - chosenNanos > REBALANCE_NANOS)) {
      gateways = network.getGateways();
      if (gateway != getPreferredGateway()) {
        disconnectLastAnsweringGateway();
        chooseGateway(getPreferredGateway());
      }
    }
  }

  private void disconnectUnlessRetained(int peer) {
    if (peer != lastAnsweringGateway) {
      network.disconnect(peer);
    }
  }

  private void disconnectLastAnsweringGateway() {
    if (lastAnsweringGateway != NONE) {
      network.disconnect(lastAnsweringGateway);
      lastAnsweringGateway = NONE;
    }
  }

  /**
   * A probe between any two polls would double the gateway's load, and so lengthen the iteration.
   * Another run often follows soon after a run or a start, so the delay then grows with the idle
   * time.
   */
  private long getProbeDelayNanos() {
    long idleNanos =
        isUrgent ? 0 : Math.max(0, scheduler.getNanoTime() - silenceNanos - lastUrgentNanos);
    return Math.max(
        minProbeDelayNanos,
        Math.min(IDLE_PROBE_NANOS, URGENT_PROBE_NANOS + queueingNanos + idleNanos));
  }

  /**
   * A new home knows only the replicas. It leaves even during a run, because they have no room for
   * all homes.
   */
  private boolean hasOnlyLearnedOfGateways() {
    return scheduler.getNanoTime() - chosenNanos < MAX_TIMEOUT_NANOS
        && gateways.stream().allMatch(Peers::isReplica)
        && sparesReplicas(network.getGateways());
  }

  private long computeRebalanceDelayNanos() {
    return queueingNanos
        + Math.floorMod(SplitMix.mix(1, host), 1 + REQUESTS_PER_HANDSHAKE * queueingNanos);
  }

  private void chooseGateway(int next) {
    int previous = gateway;
    gateway = next;
    if (previous != next) {
      disconnectUnlessRetained(previous);
    }
    if (isAttached) {
      onDetached.run();
    }
    isAttached = false;
    hasRunList = false;
    silenceNanos = 0;
    backoffTickCount = 0;
    chosenNanos = scheduler.getNanoTime();
    send(new Message.Watch(true));
  }

  /**
   * Adding or removing a standalone gateway changes this only for the homes of that gateway. Hosts
   * of many agents are too few for a hash to balance them.
   */
  private int getPreferredGateway() {
    List<Integer> standalone =
        network.getGateways().stream().filter(peer -> !Peers.isReplica(peer)).toList();
    if (hasManyAgents && !standalone.isEmpty()) {
      return standalone.get(host % standalone.size());
    }
    int first = listGatewaysInOrder().get(0);
    return Peers.isReplica(first)
        ? network.getReplicas().get(host % network.getReplicas().size())
        : first;
  }

  private int getNextGateway() {
    List<Integer> order = listGatewaysInOrder();
    return order.get((order.indexOf(gateway) + 1) % order.size());
  }

  /** Each host has its own order, so the homes of a lost gateway spread over all others. */
  private List<Integer> listGatewaysInOrder() {
    boolean sparesReplicas = sparesReplicas(network.getGateways());
    return network.getGateways().stream()
        .sorted(
            Comparator.<Integer, Boolean>comparing(peer -> sparesReplicas && Peers.isReplica(peer))
                .thenComparingLong(peer -> SplitMix.mix(SplitMix.mix(0, host), peer)))
        .toList();
  }

  private static boolean sparesReplicas(List<Integer> peers) {
    return peers.stream().filter(peer -> !Peers.isReplica(peer)).count() >= MIN_STANDALONE_COUNT;
  }
}
