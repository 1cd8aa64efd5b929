package org.treeplan.protocol.ledger;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.protocol.authority.DropReason;
import org.treeplan.protocol.message.Call;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.registry.Registry;
import org.treeplan.protocol.run.Round;
import org.treeplan.protocol.run.RunPhase;
import org.treeplan.protocol.run.RunSpec;
import org.treeplan.protocol.runtime.RefusedException;
import org.treeplan.protocol.runtime.Scheduler;
import org.treeplan.protocol.timing.Timeouts;

/**
 * Serves the hosts' requests at one replica. At the leader, it also finalizes runs and tells the
 * gateways about them. Runs on one {@link Scheduler}.
 */
public final class LedgerNode {
  private static final Logger LOG = LoggerFactory.getLogger(LedgerNode.class);
  private static final int MAX_PENDING_REQUESTS = 100_000;
  private static final int MAX_PENDING_REQUESTS_PER_PEER = 256;
  private static final int MAX_PENDING_REQUESTS_PER_HOME = 16;

  /** So many homes of a pending group take the memory of one request. */
  private static final int GROUPED_HOMES_PER_REQUEST = 8;

  private final ReplicaEnvironment environment;
  private final LedgerState state;
  private final HostRequests requests;
  private final RunFinalizer finalizer;
  private final Set<Integer> gateways = new TreeSet<>();
  private final Map<Integer, Integer> pendingCountsByPeer = new HashMap<>();

  /** Present while this replica leads. */
  private Optional<Message.RunList> announced = Optional.empty();

  private int pendingWeight;

  public LedgerNode(ReplicaEnvironment environment, IntPredicate isHostConnected) {
    this.environment = environment;
    state = environment.ledger().getLocalState();
    requests = new HostRequests(environment);
    finalizer = new RunFinalizer(environment.ledger(), isHostConnected);
  }

  /** Sends {@code gateway} the run list, now and after each change, whenever this replica leads. */
  public void addGateway(int gateway) {
    gateways.add(gateway);
    announced.ifPresent(list -> environment.network().send(gateway, list));
  }

  /**
   * Answers a request of {@code peer}, which is a host of {@code gateway} or that gateway itself.
   */
  public void serveRequest(int gateway, int peer, Call.LedgerRequest request) {
    if (admitRequest(peer)) {
      sendReply(
          gateway,
          new int[] {peer},
          requests
              .serveRequest(peer, request.request())
              .exceptionally(LedgerNode::toRefusal)
              .thenApply(
                  reply ->
                      new Message.Forwarded(peer, new Call.LedgerResponse(request.id(), reply))));
    }
  }

  /**
   * Answers the enrolled homes of {@code group} in one message. A stand-in host has too many rows
   * for that.
   */
  public void serveGroup(int gateway, Message.GroupQuery group) {
    List<Message.Caller> homes = new ArrayList<>();
    for (Message.Caller caller : group.callers()) {
      if (caller.host() < state.getFirstEnrolledHost() || !group.query().canBeGrouped()) {
        serveRequest(gateway, caller.host(), new Call.LedgerRequest(caller.id(), group.query()));
      } else if (admitRequest(caller.host())) {
        homes.add(caller);
      }
    }
    if (!homes.isEmpty()) {
      sendReply(
          gateway,
          homes.stream().mapToInt(Message.Caller::host).toArray(),
          requests
              .serveGroup(homes, group.query())
              .exceptionally(failure -> HostRequests.repeatReply(toRefusal(failure), homes)));
    }
  }

  private boolean admitRequest(int peer) {
    int maxCount =
        peer >= state.getFirstEnrolledHost()
            ? MAX_PENDING_REQUESTS_PER_HOME
            : MAX_PENDING_REQUESTS_PER_PEER;
    return environment
        .drops()
        .check(
            pendingWeight < MAX_PENDING_REQUESTS
                && pendingCountsByPeer.getOrDefault(peer, 0) < maxCount,
            DropReason.OVERLOAD);
  }

  /** Counts the request of {@code peers} as pending until {@code reply} is sent. */
  private void sendReply(int gateway, int[] peers, CompletableFuture<? extends Message> reply) {
    int weight = 1 + peers.length / GROUPED_HOMES_PER_REQUEST;
    pendingWeight += weight;
    for (int peer : peers) {
      pendingCountsByPeer.merge(peer, 1, Integer::sum);
    }
    var unused =
        reply.thenAcceptAsync(
            message -> {
              pendingWeight -= weight;
              for (int peer : peers) {
                pendingCountsByPeer.computeIfPresent(
                    peer, (key, count) -> count == 1 ? null : count - 1);
              }
              environment.network().send(gateway, message);
            },
            environment.scheduler());
  }

  /**
   * Must be called regularly. Returns the runs that still take rounds if this replica leads, and
   * otherwise none.
   */
  public List<RunSpec> checkRuns() {
    long nowMillis = environment.wallClockMillis().getAsLong();
    List<RunSpec> unfinished = state.listUnfinishedSpecs();

    if (!environment.ledger().isLeader()) {
      announced = Optional.empty();
      return List.of();
    }
    unfinished.forEach(spec -> finalizer.checkRun(spec.key(), nowMillis));
    Message.RunList list = state.readRuns(runs -> createRunList(runs, nowMillis));
    if (announced.filter(previous -> previous.runs().equals(list.runs())).isEmpty()) {
      gateways.forEach(gateway -> environment.network().send(gateway, list));
    }
    announced = Optional.of(list);
    return unfinished.stream()
        .filter(
            spec ->
                list.runs().stream().anyMatch(run -> run.run() == spec.key() && !run.isClosed()))
        .toList();
  }

  private Message.RunList createRunList(RunCatalog runs, long nowMillis) {
    int hostCount = state.readRegistry(Registry::getHostCount);
    return new Message.RunList(
        runs.getAll().stream()
            .filter(
                run ->
                    (run.getPhase().isActive() && !run.isClosed())
                        || runs.acceptsBackups(run, nowMillis))
            .map(run -> summarizeRun(run, nowMillis))
            .toList(),
        runs.getOpenedCount(),
        nowMillis,
        state.getRevocationHash(),
        state.readRegistry(Reply.Gateways::read).computeHash(),
        hostCount,
        runs.getRestoredAtMillis());
  }

  private Message.RunSummary summarizeRun(RunRecord run, long nowMillis) {
    RunSpec spec = run.getSpec();
    RunPhase phase = run.getPhase();

    boolean isUrgent =
        phase == RunPhase.OPTIMIZING
            || (phase == RunPhase.JOINING
                && spec.getStartAtMillis() - nowMillis <= Timeouts.WARM_UP_MILLIS);
    // A run that ends at convergence is about to close, and its hosts would fetch the round twice.
    boolean isIdle = state.getHealth(run).converged() && !spec.request().finalizeWhenConverged();
    return new Message.RunSummary(
        spec.key(),
        spec.id(),
        phase,
        spec.roster().getAgentCount(),
        isUrgent,
        run.isClosed(),
        run.findLatestRound()
            .filter(round -> spec.request().getKind().selectsPlans())
            .filter(round -> run.isClosed() || isIdle)
            .map(Round::number));
  }

  private static Reply toRefusal(Throwable failure) {
    if (failure.getCause() instanceof RefusedException refused) {
      return new Reply.Refused(refused.getReason(), refused.getMessage());
    }
    LOG.error("A host's request failed unexpectedly", failure);
    return new Reply.Refused(
        RefusedException.Reason.UNAVAILABLE, "internal error at the ledger replica");
  }
}
