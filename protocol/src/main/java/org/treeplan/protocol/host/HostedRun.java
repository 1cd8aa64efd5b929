package org.treeplan.protocol.host;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.agent.RunContext;
import org.treeplan.protocol.authority.DropReason;
import org.treeplan.protocol.member.AgentIdentity;
import org.treeplan.protocol.member.MemberPoll;
import org.treeplan.protocol.member.PlanSource;
import org.treeplan.protocol.member.RunHistory;
import org.treeplan.protocol.member.RunSlots;
import org.treeplan.protocol.message.Call;
import org.treeplan.protocol.message.CohortPoll;
import org.treeplan.protocol.message.CommittedTokens;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Poll;
import org.treeplan.protocol.run.RunSpec;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.protocol.runtime.CancellableScheduler;
import org.treeplan.protocol.timing.Timeouts;
import org.treeplan.protocol.topology.RosterIndex;

/** A host's agents in one unfinished run. */
final class HostedRun {
  private static final Logger LOG = LoggerFactory.getLogger(HostedRun.class);
  private static final long FIRST_REQUEST_NANOS = 20_000_000;
  private static final long FIRST_RETRY_NANOS = 3 * Timeouts.IDLE_INTERVAL_NANOS;
  private static final long MAX_REQUEST_NANOS = 60_000_000_000L;

  private final RunContext run;
  private final Uplink uplink;
  private final int firstIndex;
  private final PolledTokens polledTokens;

  /** By roster index minus {@link #firstIndex}. A host's agents are consecutive on the roster. */
  private final List<HostedAgent> agents = new ArrayList<>();

  /** The agents, indexed alike, that have not answered a poll since their start or new plans. */
  private final BitSet unpolledAgents = new BitSet();

  private CancellableScheduler pollRequests;
  private boolean isRequestImminent;
  private boolean hasStarted;
  private RunSlots slots;

  HostedRun(
      RunContext run,
      RunHistory history,
      Uplink uplink,
      PlanSource plans,
      List<AgentIdentity> identities,
      IntPredicate hasEnrolledSecret,
      boolean hasSeenOpening) {
    this.run = run;
    this.uplink = uplink;
    slots = new RunSlots(run.spec().request());
    pollRequests = new CancellableScheduler(run.scheduler());
    RosterIndex roster = run.rosterPolicy().roster();
    List<AgentIdentity> listed =
        identities.stream()
            .filter(identity -> roster.findIndex(identity.getNumber()) >= 0)
            .sorted(Comparator.comparingInt(AgentIdentity::getNumber))
            .toList();
    firstIndex = listed.isEmpty() ? 0 : roster.findIndex(listed.get(0).getNumber());
    for (AgentIdentity identity : listed) {
      agents.add(
          new HostedAgent(
              run,
              firstIndex + agents.size(),
              identity,
              hasEnrolledSecret.test(identity.getNumber()),
              plans,
              history));
    }
    polledTokens =
        new PolledTokens(run.spec(), listed.stream().mapToInt(AgentIdentity::getNumber).toArray());
    warnOfRefusals(listed);
    unpolledAgents.set(0, agents.size());
    // Roll calls reach every member that has never answered, so only a restart needs a request.
    pollRequests.schedule(
        hasSeenOpening ? MAX_REQUEST_NANOS : FIRST_REQUEST_NANOS,
        () -> requestPolls(FIRST_RETRY_NANOS));
  }

  PolledTokens getPolledTokens() {
    return polledTokens;
  }

  RunSpec getSpec() {
    return run.spec();
  }

  /** Returns the slots of the newest granted epoch. */
  RunSlots getSlots() {
    if (slots.getRequest().getSlotCount() != run.spec().request().getSlotCount()) {
      slots = new RunSlots(run.spec().request());
    }
    return slots;
  }

  /** Returns whether this host has been polled for round 0, or after it. */
  boolean hasStarted() {
    return hasStarted;
  }

  boolean isRefusedBy(AgentIdentity identity, PlanSet plans) {
    return !identity.accepts(run.spec(), run.rosterPolicy())
        || identity.withholdsPlans(plans, run.rosterPolicy().roster());
  }

  void receivePoll(Message.HostPoll message) {
    Poll poll = message.poll();
    if (!run.drops()
        .check(
            run.authority().acceptGrant(poll.grant())
                && run.authority().isInCurrentEpoch(poll.iteration()),
            DropReason.NOT_GRANTED)) {
      return;
    }
    hasStarted |= poll.hasRounds() || poll.kind() == IterationKind.UPDATE;

    Consumer<Message.MemberAnswer> send = this::sendAnswer;
    for (CohortPoll cohort : message.cohorts()) {
      MemberPoll memberPoll = MemberPoll.create(getSlots(), poll, cohort);
      for (int row = 0; row < cohort.agents().length; row++) {
        if (isHosted(cohort.agents()[row])) {
          int agentRow = cohort.agents()[row] - firstIndex;
          if (cohort.committed().isPresent()) {
            CommittedTokens committed = cohort.committed().get();
            polledTokens.recordToken(
                memberPoll, committed.round(), agentRow, committed.tokens().get(row));
          }
          agents.get(agentRow).receivePoll(memberPoll, row, send);
        }
      }
    }
  }

  void receiveRequest(int coordinator, Call.RoleRequest request) {
    if (isHosted(request.agent())) {
      agents
          .get(request.agent() - firstIndex)
          .receiveRequest(
              request, response -> uplink.send(new Message.Forwarded(coordinator, response)));
    }
  }

  void notifyPlans(int agentNumber) {
    int agentRow = run.rosterPolicy().roster().findIndex(agentNumber) - firstIndex;
    if (agentRow >= 0 && agentRow < agents.size()) {
      agents.get(agentRow).invalidatePlans();
      unpolledAgents.set(agentRow);
      schedulePollRequest();
    }
  }

  void stop() {
    pollRequests.cancel();
    agents.forEach(HostedAgent::stop);
  }

  private void sendAnswer(Message.MemberAnswer answer) {
    unpolledAgents.clear(answer.member().agent() - firstIndex);
    uplink.send(answer);
  }

  private void schedulePollRequest() {
    if (!isRequestImminent) {
      isRequestImminent = true;
      pollRequests.cancel();
      pollRequests = new CancellableScheduler(run.scheduler());
      pollRequests.schedule(FIRST_REQUEST_NANOS, () -> requestPolls(FIRST_RETRY_NANOS));
    }
  }

  private void requestPolls(long retryNanos) {
    isRequestImminent = false;
    if (!unpolledAgents.isEmpty()) {
      uplink.send(
          new Message.PollRequest(
              run.spec().key(),
              unpolledAgents.stream().map(agentRow -> firstIndex + agentRow).toArray()));
      pollRequests.schedule(
          retryNanos, () -> requestPolls(Math.min(MAX_REQUEST_NANOS, retryNanos * 3 / 2)));
    }
  }

  private boolean isHosted(int agent) {
    return run.drops()
        .check(agent >= firstIndex && agent - firstIndex < agents.size(), DropReason.OUT_OF_ROLE);
  }

  private void warnOfRefusals(List<AgentIdentity> identities) {
    TreeSettings settings = run.spec().request().tree();
    long refusalCount =
        identities.stream()
            .filter(identity -> !identity.acceptsMinMovers(run.spec(), run.rosterPolicy().roster()))
            .count();
    if (refusalCount > 0) {
      LOG.warn(
          "{} agents refuse run {}: the min_movers of their zone is below their floor",
          refusalCount,
          run.spec().id());
    } else if (!identities.isEmpty() && !run.rosterPolicy().protectsAgent(firstIndex)) {
      LOG.warn(
          "This home refuses run {}: its {} enrolled homes are fewer than twice min_movers, {}, so the operator could read their plans",
          run.spec().id(),
          run.rosterPolicy().roster().getEnrolledCount(),
          settings.minMovers());
    }
  }
}
