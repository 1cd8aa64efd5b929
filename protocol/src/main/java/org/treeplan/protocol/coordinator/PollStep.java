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
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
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
  private static final Logger LOG = LoggerFactory.getLogger(PollStep.class);
  private static final long TICK_NANOS = 50_000_000;
  private static final long[] NO_FEEDBACK = {};
  private static final long FIRST_RESEND_NANOS = 500_000_000;

  /** A relay that is still working on a large poll would only be slowed by a copy of it. */
  private static final long RESEND_NANOS_PER_AGENT = 5_000;

  /** The masked sum of a whole cohort, and the holders that its members were told. */
  record Result(CohortSum sum, List<Party> holders) {}

  /** The polled members of one gateway, cohort by cohort. */
  private record GatewayMembers(IntBuffer agents, int[] cohortSizes) {}

  private final IterationContext context;
  private final CoordinatedRun run;
  private final int wave;
  private final Consumer<List<Result>> onFinished;
  private final long startNanos;
  private final CommittedTokens committed;
  private final Map<Integer, List<Party>> holdersByCohort = new HashMap<>();
  private final Map<Integer, Message.RelayPoll> pendingByGateway = new TreeMap<>();
  private final Map<Integer, List<CohortSum>> partsByCohort = new TreeMap<>();

  /** How long each reply has taken, in ascending order. */
  private final List<Long> replyNanos = new ArrayList<>();

  private int gatewayCount;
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
    gatewayCount = gateways.length;
    if (context.poll().kind().isRollCall() && committed.hasTotal(run.spec.request())) {
      run.waitingMembers.unsettleStaleReports(committed.tokens());
    }
    // A poll resets its members' promptness, by which the holders of all cohorts are chosen.
    for (int cohort : cohorts) {
      holdersByCohort.put(cohort, prepareHolders(cohort));
    }
    List<GatewayMembers> members = groupMembers(cohorts, gateways);
    for (int index = 0; index < gateways.length; index++) {
      Message.RelayPoll poll = createPoll(members.get(index), cohorts, feedbackByCohort);
      resendAfterNanos += RESEND_NANOS_PER_AGENT * poll.hosts().length;
      pendingByGateway.put(gateways[index], poll);
      run.environment.network().send(gateways[index], poll);
    }
    context.calls().setPolling(true);
    times = run.timeline.startStep("poll", gateways.length);
    context.scheduler().schedule(TICK_NANOS, this::checkGateways);
    if (!context.poll().kind().isRollCall()) {
      holdersByCohort.forEach((cohort, holders) -> KeyDelivery.sendKeys(context, cohort, holders));
    }
  }

  void receiveReply(int gateway, Message.RelayReply reply) {
    if (run.environment
        .drops()
        .check(
            reply.iteration() == context.poll().iteration()
                && reply.wave() == wave
                && pendingByGateway.remove(gateway) != null,
            DropReason.OUT_OF_TURN)) {
      replyNanos.add(context.scheduler().getNanoTime() - startNanos);
      int answerCount = reply.answers().stream().mapToInt(group -> group.agents().length).sum();
      Objects.requireNonNull(times)
          .recordAnswer(() -> "gateway %d, %d homes".formatted(gateway, answerCount));
      run.attendance.recordReply(gateway, reply);
      reply.answers().forEach(this::recordReports);
      run.waitingMembers.recordPending(reply);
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

  /** Begins the poll of the members of {@code cohorts}, and returns them per gateway. */
  private List<GatewayMembers> groupMembers(int[] cohorts, int[] gateways) {
    BitSet members = context.layout().selectMembers(cohorts);
    members.and(run.getConnectedAgents());
    // Per agent, 1 plus its index in gateways, or 0 if it is not polled.
    short[] gatewayNumbers = new short[context.tokens().getSize()];
    int[] counts = new int[gateways.length];
    // Roster order saves several cache misses per agent.
    for (int agent = members.nextSetBit(0); agent >= 0; agent = members.nextSetBit(agent + 1)) {
      int gateway = run.getGateway(agent);
      if (context.isPolled().test(agent)
          && run.attendance.beginPoll(agent, gateway, context.poll().kind(), startNanos)) {
        int index = Arrays.binarySearch(gateways, gateway);
        gatewayNumbers[agent] = (short) (index + 1);
        counts[index]++;
      }
    }
    List<GatewayMembers> groups =
        Arrays.stream(counts)
            .mapToObj(
                count -> new GatewayMembers(IntBuffer.allocate(count), new int[cohorts.length]))
            .toList();
    for (int cohortIndex = 0; cohortIndex < cohorts.length; cohortIndex++) {
      for (int agent : context.layout().getMembers(cohorts[cohortIndex])) {
        if (gatewayNumbers[agent] > 0) {
          GatewayMembers group = groups.get(gatewayNumbers[agent] - 1);
          group.agents().put(agent);
          group.cohortSizes()[cohortIndex]++;
        }
      }
    }
    return groups;
  }

  private Message.RelayPoll createPoll(
      GatewayMembers members, int[] cohorts, Map<Integer, long[]> feedbackByCohort) {
    List<CohortPoll> polls = new ArrayList<>();
    int[] agents = members.agents().array();
    for (int cohortIndex = 0, end = 0; cohortIndex < cohorts.length; cohortIndex++) {
      int start = end;
      end += members.cohortSizes()[cohortIndex];
      if (end > start) {
        int cohort = cohorts[cohortIndex];
        polls.add(
            createCohortPoll(
                cohort,
                Arrays.copyOfRange(agents, start, end),
                feedbackByCohort.getOrDefault(cohort, NO_FEEDBACK)));
      }
    }
    int[] hosts = new int[agents.length];
    int[] announcementIds = new int[agents.length];
    for (int row = 0; row < agents.length; row++) {
      hosts[row] = run.getHost(agents[row]);
      announcementIds[row] = run.attendance.getAnnouncementId(agents[row]);
    }
    return new Message.RelayPoll(
        context.poll(),
        wave,
        polls,
        hosts,
        announcementIds,
        context.rules().withWait(context.getWaitNanos(), computeTimeoutNanos()));
  }

  /** The last move gives the run's bound, so its later steps must fit before the close. */
  private long computeTimeoutNanos() {
    return context.poll().kind() == IterationKind.MOVE
        ? TimeUnit.MILLISECONDS.toNanos(Math.max(1, run.getMillisUntilClose())) / 2
        : context.rules().timeoutNanos();
  }

  private CohortPoll createCohortPoll(int cohort, int[] agents, long[] feedback) {
    return new CohortPoll(
        cohort,
        Objects.requireNonNull(holdersByCohort.get(cohort)),
        feedback,
        agents,
        context.tokens().select(agents),
        context.getZoneSignal(cohort),
        committed.hasTotal(run.spec.request())
            ? Optional.of(committed.select(agents))
            : Optional.empty(),
        context.getLookaheadMode(cohort),
        run.seenTotals.selectTokens(agents));
  }

  /**
   * A relay bounds its own wait, so it is awaited for as long as it is up. A silent one may only be
   * overloaded, and gets twice the time that most others have needed.
   */
  private void checkGateways() {
    int medianIndex = (gatewayCount - 1) / 2;
    boolean isOverdue =
        replyNanos.size() > medianIndex
            && context.scheduler().getNanoTime() - startNanos > 2 * replyNanos.get(medianIndex);
    for (int gateway : List.copyOf(pendingByGateway.keySet())) {
      if (!run.routes.hasHosts(gateway) || (isOverdue && run.routes.isSilent(gateway))) {
        Objects.requireNonNull(pendingByGateway.remove(gateway)).cohorts().stream()
            .flatMapToInt(cohort -> Arrays.stream(cohort.agents()))
            .forEach(agent -> run.attendance.cancelPoll(agent, startNanos));
        LOG.info(
            "Run {} polls on without gateway {}, which is silent or has no hosts",
            run.spec.id(),
            gateway);
      }
    }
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
      run.hasPolled = true;
      context.calls().setPolling(false);
      Objects.requireNonNull(times).close();
      onFinished.accept(partsByCohort.values().stream().map(this::mergeParts).toList());
    }
  }

  private static int[] concatenateAgents(List<int[]> parts) {
    IntBuffer agents = IntBuffer.allocate(parts.stream().mapToInt(part -> part.length).sum());
    parts.forEach(agents::put);
    return agents.array();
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
