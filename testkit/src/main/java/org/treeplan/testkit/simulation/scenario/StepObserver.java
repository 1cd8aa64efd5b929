package org.treeplan.testkit.simulation.scenario;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.treeplan.protocol.message.Call;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Party;
import org.treeplan.protocol.message.Poll;
import org.treeplan.protocol.message.RoleTask;
import org.treeplan.protocol.runtime.Peers;
import org.treeplan.testkit.simulation.Observer;
import org.treeplan.testkit.simulation.Simulation;

/**
 * Describes each message of an iteration as {@link ProtocolStep}s, and runs the triggers on them.
 */
public final class StepObserver implements Observer {
  private final List<Predicate<ProtocolStep>> triggers = new ArrayList<>();
  private final Map<Long, Poll> pollsByRun = new HashMap<>();
  private final Map<Long, ProtocolStep> requestsById = new HashMap<>();
  private final Map<Integer, Integer> collectorsByCohort = new HashMap<>();

  /**
   * Runs {@code action} once, in the task that sends match number {@code ordinal}, counted from 1.
   */
  public void addTrigger(
      long ordinal, Predicate<ProtocolStep> filter, Consumer<ProtocolStep> action) {
    long[] remainingCount = {ordinal};
    triggers.add(
        step -> {
          boolean isDue = filter.test(step) && --remainingCount[0] == 0;
          if (isDue) {
            action.accept(step);
          }
          return isDue;
        });
  }

  /** Runs {@code action} once, {@code delayNanos} after the next poll for a move. */
  public static void scheduleAfterMove(Simulation simulation, long delayNanos, Runnable action) {
    StepObserver steps = new StepObserver();
    simulation.addObserver(steps);
    steps.addTrigger(
        1,
        step -> step.poll().kind() == IterationKind.MOVE,
        step -> simulation.getEvents().schedule(delayNanos, action));
  }

  public int getPendingTriggerCount() {
    return triggers.size();
  }

  /** Returns the agent that was last asked to collect for {@code cohort}. */
  public Optional<Integer> findCollector(int cohort) {
    return Optional.ofNullable(collectorsByCohort.get(cohort));
  }

  @Override
  public void onSend(int from, int to, Message message, byte[] bytes) {
    if (triggers.isEmpty()) {
      return;
    }
    if (message instanceof Message.RelayPoll relay) {
      pollsByRun.put(relay.poll().getRun(), relay.poll());
      relay
          .cohorts()
          .forEach(
              cohort ->
                  fireStep(message, relay.poll().getRun(), cohort.cohort(), cohort.agents()[0]));
    } else if (message instanceof Message.HostPoll poll) {
      poll.cohorts()
          .forEach(
              cohort ->
                  fireStep(message, poll.poll().getRun(), cohort.cohort(), cohort.agents()[0]));
    } else if (message instanceof Message.MemberAnswer answer) {
      fireStep(message, answer.run(), -1, answer.member().agent());
    } else if (message instanceof Message.RelayReply reply) {
      reply.sums().forEach(sum -> fireStep(message, reply.run(), sum.cohort(), sum.agents()[0]));
    } else if (message instanceof Message.Forwarded forwarded) {
      observeCall(from, to, forwarded.call());
    }
  }

  private void observeCall(int from, int to, Call call) {
    if (call instanceof Call.RoleRequest request && Peers.isHost(to)) {
      int cohort = getCohort(request.task());
      if (request.task() instanceof RoleTask.Collect) {
        collectorsByCohort.put(cohort, request.agent());
      }
      fireStep(request.task(), request.run(), cohort, request.agent())
          .ifPresent(step -> requestsById.put(request.id(), step));
    } else if (call instanceof Call.RoleResponse response && Peers.isHost(from)) {
      Optional.ofNullable(requestsById.remove(response.id()))
          .ifPresent(
              step -> fireStep(response.result(), response.run(), step.cohort(), step.agent()));
    }
  }

  private static Optional<Party> findRecipient(Object body) {
    if (body instanceof RoleTask.ReleaseMasks release) {
      return Optional.of(release.recipient());
    }
    return body instanceof RoleTask.Collect collect ? collect.parent() : Optional.empty();
  }

  private static int getCohort(RoleTask task) {
    if (task instanceof RoleTask.CheckList list) {
      return list.scope().cohort();
    } else if (task instanceof RoleTask.ReleaseMasks release) {
      return release.scope().cohort();
    }
    return task instanceof RoleTask.Collect collect ? collect.scope().cohort() : 0;
  }

  private Optional<ProtocolStep> fireStep(Object body, long run, int cohort, int agent) {
    Optional<ProtocolStep> step =
        Optional.ofNullable(pollsByRun.get(run))
            .map(
                poll ->
                    new ProtocolStep(
                        body.getClass(),
                        poll,
                        cohort,
                        agent,
                        findRecipient(body)
                            .filter(
                                recipient ->
                                    recipient.agent() == poll.grant().grant().root()
                                        && recipient.agent() != agent)
                            .isPresent()));
    step.ifPresent(fired -> triggers.removeIf(trigger -> trigger.test(fired)));
    return step;
  }
}
