package org.treeplan.protocol.ledger;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.registry.Registry;
import org.treeplan.protocol.run.RunPhase;
import org.treeplan.protocol.runtime.Network;
import org.treeplan.protocol.runtime.RefusedException;
import org.treeplan.protocol.runtime.Scheduler;

/** The side of a ledger replica that talks to hosts. Runs on one {@link Scheduler}. */
public final class LedgerNode {
  private static final Logger LOG = LoggerFactory.getLogger(LedgerNode.class);
  private static final long ACTIVE_TICK_NANOS = 25_000_000;
  private static final long IDLE_TICK_NANOS = 100_000_000;
  private static final long WATCH_EXPIRY_NANOS = 30_000_000_000L;
  private static final int MAX_PENDING_REQUESTS = 100_000;

  private final Ledger ledger;
  private final LedgerState state;
  private final Scheduler scheduler;
  private final Network<Message> network;
  private final LongSupplier wallClockMillis;
  private final HostRequests requests;
  private final BackupQueue backupQueue;
  private final BackupPacer backupPacer = new BackupPacer();
  private final Map<Long, RunSupervisor> supervisors = new HashMap<>();
  private final Map<Integer, Long> watchNanosByHost = new HashMap<>();
  private List<Message.RunSummary> announcedRuns = List.of();
  private int announcedRunCount;
  private int pendingRequestCount;

  public LedgerNode(
      Ledger ledger, Scheduler scheduler, Network<Message> network, LongSupplier wallClockMillis) {
    this.ledger = ledger;
    this.state = ledger.getLocalState();
    this.scheduler = scheduler;
    this.network = network;
    this.wallClockMillis = wallClockMillis;
    this.requests = new HostRequests(ledger, wallClockMillis);
    backupQueue = new BackupQueue(scheduler);
    // A run may have become final just before this replica restarted.
    backupPacer.recordFinalization(wallClockMillis.getAsLong());
  }

  /** Starts supervising runs. Thread-safe. */
  public void start() {
    scheduler.execute(this::checkRuns);
  }

  public void receive(int peer, Message message) {
    if (message instanceof Message.LedgerRequest request) {
      serveRequest(peer, request);
    } else if (message instanceof Message.Heartbeat heartbeat) {
      receiveHeartbeat(peer, heartbeat);
    } else if (message instanceof Message.Watch) {
      watchNanosByHost.put(peer, scheduler.getNanoTime());
      sendRunList(peer);
    }
  }

  private void serveRequest(int host, Message.LedgerRequest request) {
    if (pendingRequestCount >= MAX_PENDING_REQUESTS) {
      return;
    }
    Supplier<CompletableFuture<Reply>> serve = () -> requests.serveRequest(host, request.request());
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
                  network.send(host, new Message.LedgerResponse(request.id(), reply));
                },
                scheduler);
    pendingRequestCount++;
  }

  private static Reply toRefusal(Throwable failure) {
    if (failure.getCause() instanceof RefusedException refused) {
      return new Reply.Refused(refused.getReason(), refused.getMessage());
    }
    LOG.error("A host's request failed unexpectedly", failure);
    return new Reply.Refused(
        RefusedException.Reason.UNAVAILABLE, "internal error at the ledger replica");
  }

  private void receiveHeartbeat(int host, Message.Heartbeat heartbeat) {
    Message.RunSummary run =
        state
            .readRuns(runs -> runs.findByKey(heartbeat.run()).map(state::summarizeRun))
            .orElse(null);
    if (run == null) {
      return;
    }
    network.send(host, new Message.HeartbeatReply(run));
    if (run.epoch() == heartbeat.epoch() && isRootHost(host, run)) {
      state.recordHeartbeat(heartbeat);
      Optional.ofNullable(supervisors.get(run.run()))
          .ifPresent(supervisor -> supervisor.renewLease(run.epoch()));
    }
  }

  private boolean isRootHost(int host, Message.RunSummary run) {
    return run.epoch() > 0 && getRootHost(run) == host;
  }

  private int getRootHost(Message.RunSummary run) {
    int root = state.readRuns(runs -> runs.getByKey(run.run()).getClaim().agent());
    return state.readRegistry(registry -> registry.getAgent(root).host());
  }

  private void checkRuns() {
    scheduler.schedule(
        supervisors.isEmpty() ? IDLE_TICK_NANOS : ACTIVE_TICK_NANOS, this::checkRuns);
    long nowMillis = wallClockMillis.getAsLong();
    // Read first: a host takes a counted run that is not listed as final.
    int runCount = state.readRuns(runs -> runs.getAll().size());
    List<Message.RunSummary> current =
        state.readRuns(
            runs ->
                runs.getAll().stream()
                    .filter(run -> run.getPhase().isActive() || runs.acceptsBackups(run, nowMillis))
                    .map(state::summarizeRun)
                    .toList());
    List<Message.RunSummary> unfinished =
        current.stream().filter(run -> run.phase().isActive()).toList();
    if (supervisors.keySet().retainAll(unfinished.stream().map(Message.RunSummary::run).toList())) {
      backupPacer.recordFinalization(nowMillis);
    }
    for (Message.RunSummary run : unfinished) {
      backupPacer.recordUnfinishedRun(
          state.readRuns(runs -> runs.getByKey(run.run()).getSpec().request().cutoffMillis()),
          nowMillis);
      supervisors
          .computeIfAbsent(
              run.run(),
              key ->
                  new RunSupervisor(
                      state.readRuns(runs -> runs.getByKey(key).getSpec()),
                      ledger,
                      scheduler,
                      network))
          .checkRun(run, state.readRuns(runs -> runs.getByKey(run.run()).isDeadlineDue(nowMillis)));
    }
    boolean changed = !getHostView(current).equals(getHostView(announcedRuns));
    announcedRuns = current;
    announcedRunCount = runCount;
    if (changed) {
      watchNanosByHost
          .values()
          .removeIf(watchNanos -> scheduler.getNanoTime() - watchNanos > WATCH_EXPIRY_NANOS);
      watchNanosByHost.keySet().forEach(this::sendRunList);
    }
  }

  /**
   * Returns the fields whose change is worth a message to every host. Epochs concern only roots.
   */
  private static List<?> getHostView(List<Message.RunSummary> runs) {
    return runs.stream()
        .map(run -> List.of(run.run(), run.layout(), run.phase() == RunPhase.FINAL))
        .toList();
  }

  private void sendRunList(int host) {
    boolean isBackupDue =
        backupPacer.isBackupDue(
            host, state.readRegistry(Registry::getHostCount), wallClockMillis.getAsLong());
    List<Message.RunSummary> runs =
        announcedRuns.stream().filter(run -> isBackupDue || run.phase() != RunPhase.FINAL).toList();
    network.send(host, new Message.RunList(runs, announcedRunCount, wallClockMillis.getAsLong()));
  }
}
