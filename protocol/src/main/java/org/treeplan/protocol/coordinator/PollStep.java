package org.treeplan.protocol.coordinator;

import java.nio.IntBuffer;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.protocol.authority.DropReason;
import org.treeplan.protocol.message.CohortPoll;
import org.treeplan.protocol.message.CohortSum;
import org.treeplan.protocol.message.CommittedTokens;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.MemberStatus;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Party;
import org.treeplan.protocol.timing.Timeouts;
import org.treeplan.protocol.token.TokenTable;

/** Polls some cohorts through all gateways, and adds up each cohort's partial sums. */
final class PollStep {
  private static final long TICK_NANOS = 50_000_000;
  private static final long FIRST_RESEND_NANOS = 500_000_000;

  /** A relay that is still working on a large poll would only be slowed by a copy of it. */
  private static final long RESEND_NANOS_PER_AGENT = 5_000;

  /** The masked sum of a whole cohort, and the holders that its members were told. */
  record Result(CohortSum sum, List<Party> holders) {}

  private final IterationContext context;
  private final CoordinatedRun run;
  private final int wave;
  private final Consumer<List<Result>> onFinished;
  private final long startNanos;
  private final CommittedTokens committed;
  private final Map<Integer, List<Party>> holdersByCohort = new HashMap<>();
  private final Map<Integer, Message.RelayPoll> pendingByGateway = new TreeMap<>();
  private final Map<Integer, List<CohortSum>> partsByCohort = new TreeMap<>();
  private long resendAfterNanos = FIRST_RESEND_NANOS;
  private Timeline.@Nullable Step times;
  private boolean isFinished;

  PollStep(IterationContext context, int wave, Consumer<List<Result>> onFinished) {
    this.context = context;
    this.wave = wave;
    this.onFinished = onFinished;
    run = context.run();
    committed = run.getState().getCommittedTokens(run.spec.key());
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
    short[] gatewayIndexes = selectMembers(cohorts, gateways);
    for (int cohort : cohorts) {
      addPolls(cohort, feedbackByCohort.getOrDefault(cohort, new long[0]), gatewayIndexes, polls);
    }
    for (int index = 0; index < gateways.length; index++) {
      int[] agents = concatenateAgents(polls.get(index).stream().map(CohortPoll::agents).toList());
      resendAfterNanos += RESEND_NANOS_PER_AGENT * agents.length;
      pendingByGateway.put(
          gateways[index],
          new Message.RelayPoll(
              context.poll(),
              wave,
              polls.get(index),
              mapAgents(agents, run::getHost),
              mapAgents(agents, run.attendance::getAnnouncementId),
              context.rules().withWaitNanos(context.getWaitNanos())));
    }
    pendingByGateway.forEach(run.environment.network()::send);
    times = run.timeline.startStep("poll", gateways.length);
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
      int answerCount = reply.answers().stream().mapToInt(group -> group.agents().length).sum();
      Objects.requireNonNull(times)
          .recordAnswer(() -> "gateway %d, %d homes".formatted(gateway, answerCount));
      run.attendance.recordReply(gateway, reply);
      reply.answers().forEach(this::recordReports);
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

  private void recordReports(Message.AnswerGroup group) {
    MemberStatus status = group.report().status();
    if (status != MemberStatus.UNKNOWN && status != MemberStatus.FAULTY) {
      run.seenTotals.recordReports(group);
      run.waitingMembers.recordReports(group, context.tokens(), committed.tokens());
      run.lookaheadPolicy.recordReports(group);
    }
  }

  private List<Party> prepareHolders(int cohort) {
    boolean isRollCall = context.poll().kind() == IterationKind.ROLL_CALL;
    return isRollCall && !context.poll().hasRounds()
        ? List.of()
        : context.layout().prepareHolders(cohort, !isRollCall);
  }

  /**
   * Returns for each agent its index in {@code gateways}, or -1 if it is not polled. Roster order
   * saves several cache misses per agent.
   */
  private short[] selectMembers(int[] cohorts, int[] gateways) {
    BitSet members = new BitSet();
    for (int cohort : cohorts) {
      for (int agent : context.layout().getMembers(cohort)) {
        members.set(agent);
      }
    }
    short[] gatewayIndexes = new short[members.length()];

    for (int agent = 0; agent < gatewayIndexes.length; agent++) {
      int gateway = run.getGateway(agent);
      boolean isPolled =
          members.get(agent)
              && gateway != Routes.NONE
              && context.isPolled().test(agent)
              && run.attendance.beginPoll(agent, gateway, context.poll().kind(), startNanos);
      gatewayIndexes[agent] = (short) (isPolled ? Arrays.binarySearch(gateways, gateway) : -1);
    }
    return gatewayIndexes;
  }

  private void addPolls(
      int cohort, long[] feedback, short[] gatewayIndexes, List<List<CohortPoll>> polls) {
    List<Party> holders = Objects.requireNonNull(holdersByCohort.get(cohort));
    List<IntStream.Builder> agentsByGateway =
        Stream.generate(IntStream::builder).limit(polls.size()).toList();
    for (int agent : context.layout().getMembers(cohort)) {
      if (gatewayIndexes[agent] >= 0) {
        agentsByGateway.get(gatewayIndexes[agent]).add(agent);
      }
    }
    for (int index = 0; index < polls.size(); index++) {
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
                    context.getZoneSignal(cohort),
                    committed.round() < 0
                        ? Optional.empty()
                        : Optional.of(committed.select(agents)),
                    context.getLookaheadMode(cohort),
                    run.seenTotals.selectTokens(agents)));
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
      Objects.requireNonNull(times).close();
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
            Aggregate.sum(parts.stream().map(CohortSum::words).toList()),
            Aggregate.sum(parts.stream().map(CohortSum::hiddenCounts).toList()));
    return new Result(merged, Objects.requireNonNull(holdersByCohort.get(merged.cohort())));
  }
}
