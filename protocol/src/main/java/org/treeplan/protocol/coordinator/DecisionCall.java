package org.treeplan.protocol.coordinator;

import java.util.function.Consumer;
import org.treeplan.protocol.message.Call;
import org.treeplan.protocol.message.Party;
import org.treeplan.protocol.message.RoleResult;
import org.treeplan.protocol.message.RoleTask;
import org.treeplan.protocol.runtime.CancellableScheduler;
import org.treeplan.protocol.runtime.Scheduler;
import org.treeplan.protocol.timing.RootLease;

/**
 * One request for the root's decision. A probe precedes it, which takes the root no computation. A
 * stalled root is thus detected sooner than a slow decision may take.
 */
final class DecisionCall {
  private static final int SENDS_PER_TERM = 4;

  private final CoordinatedRun run;
  private final CancellableScheduler scheduler;
  private final RoleCalls calls;
  private final Party root;
  private final Consumer<String> onFailed;

  DecisionCall(
      CoordinatedRun run,
      Scheduler scheduler,
      RoleCalls calls,
      Party root,
      Consumer<String> onFailed) {
    this.run = run;
    this.scheduler = new CancellableScheduler(scheduler);
    this.calls = calls;
    this.root = root;
    this.onFailed = onFailed;
  }

  /** {@code uncommittedNanos} is the duration of the search that a new root would repeat. */
  void start(
      RoleTask.Decide task,
      boolean hasRounds,
      long uncommittedNanos,
      Consumer<RoleResult> onResult) {
    if (task.sums().isPresent() || task.baseline().isPresent()) {
      sendTask(
          new RoleTask.Invite(), run.lease.getProbeTerm(hasRounds, uncommittedNanos), result -> {});
    }
    sendTask(
        task,
        run.lease.getDecisionTerm(
            hasRounds && task.sums().isPresent(), uncommittedNanos, run.zones.getZoneCount()),
        result -> {
          scheduler.cancel();
          onResult.accept(result);
        });
  }

  /** The answer may wait for a decision, so it gets the relaxed term. */
  void startRelaxed(RoleTask task, Consumer<RoleResult> onResult) {
    sendTask(task, run.lease.getDecisionTerm(false, 0, run.zones.getZoneCount()), onResult);
  }

  private void sendTask(RoleTask task, RootLease.Term term, Consumer<RoleResult> onResult) {
    CancellableScheduler resends = new CancellableScheduler(scheduler);
    long sentNanos = scheduler.getNanoTime();
    Call.RoleRequest request =
        calls.createRequest(
            root,
            task,
            result -> {
              resends.cancel();
              term.timeout().recordDuration(scheduler.getNanoTime() - sentNanos);
              onResult.accept(result);
            });
    if (!scheduler.isCancelled()) {
      int hostCount = run.routes.getHostCount(run.getGateway(root.agent()));
      sendUntilAnswered(request, term.withQueueing(hostCount), resends, SENDS_PER_TERM);
    }
  }

  private void sendUntilAnswered(
      Call.RoleRequest request, RootLease.Term term, Scheduler resends, int remainingSends) {
    if (remainingSends == 0) {
      term.timeout().recordExpiry();
      failCall("its lease has expired");
    } else if (run.sendRequest(request)) {
      int nextSends = calls.isPolling() ? SENDS_PER_TERM : remainingSends - 1;
      resends.schedule(
          term.getNanos() / SENDS_PER_TERM,
          () -> sendUntilAnswered(request, term, resends, nextSends));
    } else {
      failCall("it is disconnected");
    }
  }

  private void failCall(String cause) {
    scheduler.cancel();
    onFailed.accept(cause);
  }
}
