package org.treeplan.protocol.coordinator;

import java.nio.IntBuffer;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.protocol.authority.DropReason;
import org.treeplan.protocol.message.CohortPoll;
import org.treeplan.protocol.message.CohortSum;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Party;
import org.treeplan.protocol.message.Poll;
import org.treeplan.protocol.timing.Timeouts;
import org.treeplan.protocol.token.TokenTable;

/** Polls some cohorts through all gateways, and adds up each cohort's partial sums. */
final class PollStep {
  private static final long TICK_NANOS = 50_000_000;
  private static final long FIRST_RESEND_NANOS = 500_000_000;

  /** The masked sum of a whole cohort, and the holders that its members were told. */
  record Result(CohortSum sum, List<Party> holders) {}

  private final IterationContext context;
  private final CoordinatedRun run;
  private final int wave;
  private final Consumer<List<Result>> onFinished;
  private final long startNanos;
  private final Map<Integer, List<Party>> holdersByCohort = new HashMap<>();
  private final Map<Integer, Message.RelayPoll> pendingByGateway = new TreeMap<>();
  private final Map<Integer, List<CohortSum>> partsByCohort = new TreeMap<>();
  private long resendAfterNanos = FIRST_RESEND_NANOS;
  private boolean isFinished;

  PollStep(IterationContext context, int wave, Consumer<List<Result>> onFinished) {
    this.context = context;
    this.wave = wave;
    this.onFinished = onFinished;
    run = context.run();
    startNanos = context.scheduler().getNanoTime();
  }

  /** Sends the polls. Each member is in that of one gateway, so no reply can count twice. */
  void start(int[] cohorts, Map<Integer, long[]> feedbackByCohort) {
    int[] gateways = run.routes.listGateways();
    List<List<CohortPoll>> polls =
        Stream.<List<CohortPoll>>generate(ArrayList::new).limit(gateways.length).toList();
    // A poll resets its members' promptness, by which the holders of all cohorts are chosen.
    for (int cohort : cohorts) {
      holdersByCohort.put(cohort, prepareHolders(cohort));
    }
    for (int cohort : cohorts) {
      addPolls(cohort, feedbackByCohort.getOrDefault(cohort, new long[0]), gateways, polls);
    }
    for (int index = 0; index < gateways.length; index++) {
      int[] agents = concatenateAgents(polls.get(index).stream().map(CohortPoll::agents).toList());
      pendingByGateway.put(
          gateways[index],
          new Message.RelayPoll(
              context.poll(),
              wave,
              polls.get(index),
              mapAgents(agents, run::getHost),
              mapAgents(agents, run.attendance::getKeyId),
              context.rules().withWaitNanos(context.getWaitNanos())));
    }
    pendingByGateway.forEach(run.environment.network()::send);
    context.scheduler().schedule(TICK_NANOS, this::checkGateways);
  }

  void receiveReply(int gateway, Message.RelayReply reply) {
    if (run.environment
        .drops()
        .check(
            reply.iteration() == context.poll().iteration()
                && reply.wave() == wave
                && pendingByGateway.remove(gateway) != null,
            DropReason.OUT_OF_TURN)) {
      run.attendance.recordReply(gateway, reply);
      run.lookaheadPolicy.recordReply(reply);
      reply
          .sums()
          .forEach(
              sum ->
                  partsByCohort
                      .computeIfAbsent(sum.cohort(), unused -> new ArrayList<>())
                      .add(sum));
      finishIfComplete();
    }
  }

  private List<Party> prepareHolders(int cohort) {
    boolean isRollCall = context.poll().kind() == IterationKind.ROLL_CALL;
    return isRollCall && !context.poll().hasRounds()
        ? List.of()
        : context.layout().prepareHolders(cohort, !isRollCall);
  }

  private void addPolls(int cohort, long[] feedback, int[] gateways, List<List<CohortPoll>> polls) {
    Poll poll = context.poll();
    List<Party> holders = Objects.requireNonNull(holdersByCohort.get(cohort));
    List<IntStream.Builder> agentsByGateway =
        Stream.generate(IntStream::builder).limit(gateways.length).toList();
    LateJoiners joiners = new LateJoiners(run, context.tokens());
    for (int agent : context.layout().getMembers(cohort)) {
      int gateway = run.getGateway(agent);
      if (gateway != Routes.NONE
          && !joiners.lacksCover(poll, agent)
          && run.attendance.beginPoll(agent, gateway, poll.kind(), startNanos)) {
        agentsByGateway.get(Arrays.binarySearch(gateways, gateway)).add(agent);
      }
    }
    for (int index = 0; index < gateways.length; index++) {
      int[] agents = agentsByGateway.get(index).build().toArray();
      if (agents.length > 0) {
        polls
            .get(index)
            .add(
                new CohortPoll(
                    cohort,
                    holders,
                    feedback,
                    agents,
                    context.tokens().select(agents),
                    context.getZoneSignal(cohort)));
      }
    }
  }

  /** A relay bounds its own wait, so it is awaited for as long as it is up. */
  private void checkGateways() {
    pendingByGateway.keySet().removeIf(gateway -> !run.routes.hasHosts(gateway));
    finishIfComplete();
    if (!isFinished) {
      if (context.scheduler().getNanoTime() - startNanos >= resendAfterNanos) {
        resendAfterNanos += Math.min(resendAfterNanos, Timeouts.MAX_LATENCY_NANOS / 4);
        pendingByGateway.forEach(run.environment.network()::send);
      }
      context.scheduler().schedule(TICK_NANOS, this::checkGateways);
    }
  }

  private void finishIfComplete() {
    if (pendingByGateway.isEmpty() && !isFinished) {
      isFinished = true;
      onFinished.accept(partsByCohort.values().stream().map(this::mergeParts).toList());
    }
  }

  private static int[] concatenateAgents(List<int[]> parts) {
    IntBuffer agents = IntBuffer.allocate(parts.stream().mapToInt(part -> part.length).sum());
    parts.forEach(agents::put);
    return agents.array();
  }

  private static int[] mapAgents(int[] agents, IntUnaryOperator function) {
    int[] values = new int[agents.length];
    for (int row = 0; row < agents.length; row++) {
      values[row] = function.applyAsInt(agents[row]);
    }
    return values;
  }

  private Result mergeParts(List<CohortSum> parts) {
    LongBuffer residuals =
        LongBuffer.allocate(parts.stream().mapToInt(part -> part.residuals().length).sum());
    parts.forEach(part -> residuals.put(part.residuals()));
    CohortSum merged =
        new CohortSum(
            parts.get(0).cohort(),
            concatenateAgents(parts.stream().map(CohortSum::agents).toList()),
            TokenTable.concatenate(parts.stream().map(CohortSum::tokens).toList()),
            residuals.array(),
            Aggregate.sum(parts.stream().map(CohortSum::words).toList()));
    return new Result(merged, Objects.requireNonNull(holdersByCohort.get(merged.cohort())));
  }
}
