package org.treeplan.protocol.coordinator;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.protocol.authority.DropCounter;
import org.treeplan.protocol.authority.DropReason;
import org.treeplan.protocol.authority.SignedGrant;
import org.treeplan.protocol.message.Call;
import org.treeplan.protocol.message.Party;
import org.treeplan.protocol.message.RoleResult;
import org.treeplan.protocol.message.RoleTask;
import org.treeplan.protocol.message.Sealed;
import org.treeplan.protocol.runtime.Scheduler;
import org.treeplan.protocol.timing.FailureDetector;
import org.treeplan.protocol.timing.ReplyWindow;
import org.treeplan.protocol.timing.StepWait;
import org.treeplan.protocol.timing.Timeouts;

/** The coordinator's requests to holders, collectors and the root in one epoch. */
final class RoleCalls {
  private static final Logger LOG = LoggerFactory.getLogger(RoleCalls.class);

  /** A few roles that are always slow delay the whole tree only once in this interval. */
  private static final long SLOW_ROLE_INTERVAL_NANOS = 3 * Timeouts.MAX_LATENCY_NANOS;

  private static final long WAIT_TICK_NANOS = 10_000_000;

  /** What one X25519 agreement may take on a small device, 16 times as long as on a server. */
  private static final long KEY_AGREEMENT_NANOS = 1_000_000;

  /**
   * A task for one agent. {@code onResult} runs even if the result comes after its step is over.
   */
  record Assignment(Party party, RoleTask task, Runnable onResult) {
    Assignment(Party party, RoleTask task) {
      this(party, task, () -> {});
    }
  }

  private record Pending(int agent, int[] senders, long sentNanos, Consumer<RoleResult> onResult) {}

  private final CoordinatedRun run;
  private final Scheduler scheduler;
  private final SignedGrant grant;
  private final Map<Long, Pending> pendingById = new LinkedHashMap<>();

  private long lastSlowWaitNanos;
  private boolean isPolling;

  RoleCalls(CoordinatedRun run, Scheduler scheduler, SignedGrant grant) {
    lastSlowWaitNanos = scheduler.getNanoTime() - SLOW_ROLE_INTERVAL_NANOS;
    this.run = run;
    this.scheduler = scheduler;
    this.grant = grant;
  }

  /** Returns whether a poll is open, behind which a request or its response may be queued. */
  boolean isPolling() {
    return isPolling;
  }

  void setPolling(boolean value) {
    isPolling = value;
  }

  /** Returns a request whose response goes to {@code onResult}. The caller sends it. */
  Call.RoleRequest createRequest(Party party, RoleTask task, Consumer<RoleResult> onResult) {
    long nowNanos = scheduler.getNanoTime();
    for (var oldest = pendingById.values().iterator();
        oldest.hasNext()
            && nowNanos - oldest.next().sentNanos() > 2 * Timeouts.MAX_LATENCY_NANOS; ) {
      oldest.remove();
    }
    long id = run.allocateRequestId();
    int[] senders = task.streamSealed().mapToInt(Sealed::sender).toArray();
    pendingById.put(id, new Pending(party.agent(), senders, nowNanos, onResult));
    return new Call.RoleRequest(
        run.spec.key(),
        id,
        party.agent(),
        Optional.of(grant),
        Party.computeKeyId(party.publicKey()),
        task);
  }

  void receiveResponse(int host, Call.RoleResponse response) {
    Pending pending = pendingById.get(response.id());
    DropCounter drops = run.environment.drops();
    if (pending == null) {
      drops.recordDrop(DropReason.OUT_OF_TURN);
    } else if (drops.check(run.getHost(pending.agent()) == host, DropReason.WRONG_SENDER)) {
      pendingById.remove(response.id());
      recordAccusations(pending, response);
      pending.onResult().accept(response.result());
    }
  }

  private void recordAccusations(Pending pending, Call.RoleResponse response) {
    Set<Integer> accused =
        Arrays.stream(response.faultyAgents()).boxed().collect(Collectors.toSet());
    if (accused.contains(pending.agent())) {
      run.attendance.excludeFaulty(
          pending.agent(), "it reports a damaged private key, or a round of unrecorded tokens");
    } else if (!accused.isEmpty()) {
      run.attendance.recordAccusations(
          pending.agent(),
          Arrays.stream(pending.senders()).boxed().collect(Collectors.toSet()),
          accused,
          response.result() instanceof RoleResult.Declined
              || response.result() instanceof RoleResult.Decision);
    }
  }

  /**
   * Sends all {@code assignments}, and passes on the results that arrive in time, in the same
   * order.
   */
  <T extends RoleResult> void callAll(
      CoordinatedRun.Step step,
      List<Assignment> assignments,
      Class<T> resultType,
      StepWait wait,
      Consumer<List<Optional<T>>> onResults) {
    callAll(step, assignments, resultType, wait, results -> {}, onResults);
  }

  /** If the step goes on to await slow roles, {@code onPrompt} first gets the other results. */
  <T extends RoleResult> void callAll(
      CoordinatedRun.Step step,
      List<Assignment> assignments,
      Class<T> resultType,
      StepWait wait,
      Consumer<List<Optional<T>>> onPrompt,
      Consumer<List<Optional<T>>> onResults) {
    if (assignments.isEmpty()) {
      onResults.accept(List.of());
    } else {
      new StepCall<>(run.getDetector(step), resultType, wait, onResults)
          .start(step, assignments, onPrompt);
    }
  }

  String describeRequest(Call.RoleRequest request) {
    return "agent %d, gateway %d, %d new keys, %d sealed inputs"
        .formatted(
            request.agent(),
            run.getGateway(request.agent()),
            countNewKeys(request.task()),
            request.task().streamSealed().count());
  }

  /** A copy of a large task would only delay the agent that is still receiving or computing it. */
  static long computeResendNanos(RoleTask task) {
    return Timeouts.RESEND_NANOS
        + KEY_AGREEMENT_NANOS * (countNewKeys(task) + task.streamSealed().count());
  }

  private static int countNewKeys(RoleTask task) {
    return task instanceof RoleTask.CheckList list ? list.newKeys().getSize() : 0;
  }

  private final class StepCall<T extends RoleResult> {
    private final FailureDetector detector;
    private final Class<T> resultType;
    private final StepWait wait;
    private final long startNanos = scheduler.getNanoTime();
    private final Map<Integer, Call.RoleRequest> missingByIndex = new TreeMap<>();
    private final BitSet responsiveIndexes = new BitSet();
    private final List<Optional<T>> results = new ArrayList<>();
    private @Nullable Consumer<List<Optional<T>>> onResults;
    private @Nullable ReplyWindow window;
    private Timeline.@Nullable Step times;
    private long checkedNanos = startNanos;

    StepCall(
        FailureDetector detector,
        Class<T> resultType,
        StepWait wait,
        Consumer<List<Optional<T>>> onResults) {
      this.detector = detector;
      this.resultType = resultType;
      this.wait = wait;
      this.onResults = onResults;
    }

    void start(
        CoordinatedRun.Step step,
        List<Assignment> assignments,
        Consumer<List<Optional<T>>> onPrompt) {
      int sentCount = 0;
      int unsuspectedCount = 0;

      for (Assignment assignment : assignments) {
        int index = results.size();
        int agent = assignment.party().agent();
        Runnable onResult = assignment.onResult();
        results.add(Optional.empty());
        Call.RoleRequest request =
            createRequest(
                assignment.party(),
                assignment.task(),
                result -> receiveResult(index, agent, result, onResult));
        missingByIndex.put(index, request);
        if (run.sendRequest(request)) {
          sentCount++;
          unsuspectedCount += detector.isSuspected(agent) ? 0 : 1;
          responsiveIndexes.set(index, !detector.isSilent(agent));
        } else {
          detector.recordMiss(agent, startNanos);
        }
      }
      times = run.timeline.startStep(step.name().toLowerCase(Locale.ROOT), assignments.size());
      window =
          new ReplyWindow(
              scheduler,
              detector.getTimeout(),
              sentCount,
              sentCount,
              Math.max(
                  sentCount / 2.0, run.spec.request().tree().closeFraction() * unsuspectedCount),
              () -> {
                missingByIndex
                    .values()
                    .forEach(request -> detector.recordMiss(request.agent(), startNanos));
                awaitSlowRoles();
                if (onResults != null) {
                  onPrompt.accept(List.copyOf(results));
                }
              });
    }

    private void receiveResult(int index, int agent, RoleResult result, Runnable onResult) {
      ReplyWindow replies = Objects.requireNonNull(window);
      boolean isExpected = resultType.isInstance(result);
      if (!isExpected) {
        detector.recordMiss(agent, startNanos);
      } else if (replies.isOpen() || (missingByIndex.containsKey(index) && isInGracePeriod())) {
        detector.recordPromptAnswer(agent);
      } else {
        detector.recordLateAnswer(agent, startNanos);
      }
      if (isExpected) {
        onResult.run();
      }
      Call.RoleRequest request = missingByIndex.remove(index);
      if (request != null) {
        Objects.requireNonNull(times).recordAnswer(() -> describeRequest(request));
        results.set(index, isExpected ? Optional.of(resultType.cast(result)) : Optional.empty());
        replies.recordAnswer();
        if (missingByIndex.isEmpty()) {
          finish();
        }
      }
    }

    private void awaitSlowRoles() {
      long nowNanos = scheduler.getNanoTime();
      long silenceNanos = Objects.requireNonNull(window).getSilenceNanos();
      if (!isInGracePeriod()
          && missingByIndex.values().stream()
              .noneMatch(
                  request -> isAwaited(request.agent(), nowNanos - startNanos, silenceNanos))) {
        if (silenceNanos >= Timeouts.MAX_STALL_NANOS) {
          missingByIndex
              .values()
              .forEach(request -> detector.recordMiss(request.agent(), checkedNanos));
        }
        finish();
        return;
      }
      if (Math.min(nowNanos - checkedNanos, silenceNanos) >= Timeouts.RESEND_NANOS) {
        for (Call.RoleRequest request : missingByIndex.values()) {
          long intervalNanos = computeResendNanos(request.task());
          if ((nowNanos - startNanos) / intervalNanos
              > (checkedNanos - startNanos) / intervalNanos) {
            run.sendRequest(request);
          }
          // An agent that has just answered its poll is probably busy with key agreement.
          if (!run.attendance.isPrompt(request.agent())) {
            detector.recordMiss(request.agent(), nowNanos);
          }
        }
        checkedNanos = nowNanos;
      }
      scheduler.schedule(WAIT_TICK_NANOS, this::awaitSlowRoles);
    }

    /**
     * A missing answer voids those of its holder set. An agent that was already silent is no new
     * loss.
     */
    private boolean isInGracePeriod() {
      long missingCount = missingByIndex.keySet().stream().filter(responsiveIndexes::get).count();
      double lostShare =
          (double) missingCount * run.rosterPolicy.getHolderCount() / Math.max(1, results.size());
      return Objects.requireNonNull(window).getSilenceNanos() < wait.computeGraceNanos(lostShare);
    }

    /** A disconnected agent is awaited like a stalled one, since it may be changing its gateway. */
    private boolean isAwaited(int agent, long elapsedNanos, long silenceNanos) {
      if (!detector.hasFailed(agent)) {
        return wait.shouldContinue(
            (double) missingByIndex.size() / results.size(), elapsedNanos, silenceNanos);
      }
      return run.getGateway(agent) != Routes.NONE
          && elapsedNanos < detector.getWaitNanos(agent)
          && claimSlowWait();
    }

    private boolean claimSlowWait() {
      long slowCount =
          missingByIndex.values().stream()
              .filter(request -> detector.getWaitNanos(request.agent()) > 0)
              .count();
      // Negative if this iteration has waited already.
      long pauseNanos = startNanos - wait.investedNanos() - lastSlowWaitNanos;
      if (wait.canSkip((double) slowCount / results.size())
          && pauseNanos > 0
          && pauseNanos < SLOW_ROLE_INTERVAL_NANOS) {
        return false;
      }
      lastSlowWaitNanos = scheduler.getNanoTime();
      return true;
    }

    /** Releases the step's data, because its unanswered requests stay pending. */
    private void finish() {
      Consumer<List<Optional<T>>> callback = onResults;
      List<Optional<T>> finished = List.copyOf(results);
      onResults = null;
      Objects.requireNonNull(times).close();
      if (LOG.isDebugEnabled() && results.contains(Optional.empty())) {
        LOG.debug(
            "After {} ms, {} of {} results of type {} are missing; silent agents: {}",
            (scheduler.getNanoTime() - startNanos) / 1_000_000,
            results.stream().filter(Optional::isEmpty).count(),
            results.size(),
            resultType.getSimpleName(),
            missingByIndex.values().stream().map(Call.RoleRequest::agent).toList());
      }
      results.clear();
      missingByIndex.clear();
      if (callback != null) {
        callback.accept(finished);
      }
    }
  }
}
