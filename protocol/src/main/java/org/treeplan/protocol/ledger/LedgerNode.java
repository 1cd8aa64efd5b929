package org.treeplan.protocol.ledger;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.protocol.authority.DropReason;
import org.treeplan.protocol.message.Call;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.registry.GatewayRecord;
import org.treeplan.protocol.registry.Registry;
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

  private final ReplicaEnvironment environment;
  private final LedgerState state;
  private final HostRequests requests;
  private final BackupQueue backupQueue;
  private final BackupPacer backupPacer = new BackupPacer();
  private final Set<Integer> gateways = new TreeSet<>();
  private final Map<Integer, Integer> pendingCountsByPeer = new HashMap<>();
  private final Map<Long, CompletableFuture<?>> finalizations = new HashMap<>();

  /** Present while this replica leads. */
  private Optional<Message.RunList> announced = Optional.empty();

  private List<Long> unfinishedRuns = List.of();
  private int pendingRequestCount;

  public LedgerNode(ReplicaEnvironment environment) {
    this.environment = environment;
    state = environment.ledger().getLocalState();
    requests = new HostRequests(environment);
    backupQueue = new BackupQueue(environment.scheduler());
    // A run may have become final just before this replica restarted.
    backupPacer.recordFinalization(environment.wallClockMillis().getAsLong());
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
    if (!environment
        .drops()
        .check(
            pendingRequestCount < MAX_PENDING_REQUESTS
                && pendingCountsByPeer.getOrDefault(peer, 0) < MAX_PENDING_REQUESTS_PER_PEER,
            DropReason.OVERLOAD)) {
      return;
    }
    Supplier<CompletableFuture<Reply>> serve = () -> requests.serveRequest(peer, request.request());
    CompletableFuture<Reply> outcome =
        request.request() instanceof Command.StoreBackups
            ? backupQueue.submitCommand(serve)
            : serve.get();
    var unused =
        outcome
            .exceptionally(LedgerNode::toRefusal)
            .thenAcceptAsync(
                reply -> {
                  pendingRequestCount--;
                  pendingCountsByPeer.computeIfPresent(
                      peer, (key, count) -> count == 1 ? null : count - 1);
                  environment
                      .network()
                      .send(
                          gateway,
                          new Message.Forwarded(
                              peer, new Call.LedgerResponse(request.id(), reply)));
                },
                environment.scheduler());
    pendingRequestCount++;
    pendingCountsByPeer.merge(peer, 1, Integer::sum);
  }

  /**
   * Must be called regularly. Returns the unfinished runs if this replica leads, and otherwise
   * none.
   */
  public List<RunSpec> checkRuns() {
    long nowMillis = environment.wallClockMillis().getAsLong();
    List<RunSpec> unfinished =
        state.readRuns(
            runs ->
                runs.getAll().stream()
                    .filter(run -> run.getPhase().isActive())
                    .map(RunRecord::getSpec)
                    .toList());
    List<Long> keys = unfinished.stream().map(RunSpec::key).toList();
    if (!keys.containsAll(unfinishedRuns)) {
      backupPacer.recordFinalization(nowMillis);
    }
    unfinishedRuns = keys;
    unfinished.forEach(
        spec -> backupPacer.recordUnfinishedRun(spec.request().cutoffMillis(), nowMillis));
    if (!environment.ledger().isLeader()) {
      announced = Optional.empty();
      return List.of();
    }
    finalizations.values().removeIf(CompletableFuture::isDone);
    for (RunSpec spec : unfinished) {
      if (nowMillis >= spec.getFinalizeAtMillis()) {
        finalizations.computeIfAbsent(
            spec.key(), key -> environment.ledger().execute(new Command.FinalizeIfDue(key)));
      }
    }
    Message.RunList list = state.readRuns(runs -> createRunList(runs, nowMillis));
    if (announced.filter(previous -> previous.runs().equals(list.runs())).isEmpty()) {
      gateways.forEach(gateway -> environment.network().send(gateway, list));
    }
    announced = Optional.of(list);
    return unfinished;
  }

  private Message.RunList createRunList(RunCatalog runs, long nowMillis) {
    int hostCount = state.readRegistry(Registry::getHostCount);
    return new Message.RunList(
        runs.getAll().stream()
            .filter(run -> run.getPhase().isActive() || runs.acceptsBackups(run, nowMillis))
            .map(run -> summarizeRun(run.getSpec(), run.getPhase(), nowMillis))
            .toList(),
        runs.getAll().size(),
        nowMillis,
        backupPacer.countDueHosts(hostCount, nowMillis),
        state.getRevocationCount(),
        GatewayRecord.computeListHash(state.readRegistry(Registry::listGateways)),
        hostCount);
  }

  private static Message.RunSummary summarizeRun(RunSpec spec, RunPhase phase, long nowMillis) {
    boolean isUrgent =
        phase == RunPhase.OPTIMIZING
            || (phase == RunPhase.JOINING
                && spec.getStartAtMillis() - nowMillis <= Timeouts.WARM_UP_MILLIS);
    return new Message.RunSummary(
        spec.key(), spec.id(), phase, spec.roster().getAgentCount(), isUrgent);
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
