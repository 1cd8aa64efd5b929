package org.treeplan.protocol.message;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.treeplan.protocol.attendance.Deviation;
import org.treeplan.protocol.crypto.SplitMix;
import org.treeplan.protocol.privacy.Change;
import org.treeplan.protocol.run.RunPhase;
import org.treeplan.protocol.run.RunSpec;
import org.treeplan.protocol.run.TreeHealth;
import org.treeplan.protocol.runtime.SoftwareReport;

/**
 * Everything that one peer sends to another. A host exchanges messages only with its gateway, and a
 * gateway only with its hosts and the replicas. {@code run} is always a {@link RunSpec#key}, and
 * agents are named by roster index.
 */
public sealed interface Message {
  /**
   * Host to gateway: asks for a {@link RunList} now and after each change.
   *
   * @param isFirst whether the host has had no answer since it chose this gateway
   */
  record Watch(boolean isFirst) implements Message {}

  /**
   * The unfinished runs, and the final runs that are in force.
   *
   * @param revocationHash changes when a gateway must check its hosts' keys again, and a host its
   *     agents
   * @param gatewayListHash changes when a host must fetch the list of gateways again
   * @param hostCount the hosts that may all send a request at the same time
   * @param restoredAtMillis of the ledger's latest restore, which may have lost homes' backups; or
   *     0
   */
  record RunList(
      @Multicast List<RunSummary> runs,
      int runCount,
      long ledgerTimeMillis,
      int revocationHash,
      int gatewayListHash,
      int hostCount,
      long restoredAtMillis)
      implements Message {
    /** Creates the list of a ledger that has never been restored. */
    public RunList(
        List<RunSummary> runs,
        int runCount,
        long ledgerTimeMillis,
        int revocationHash,
        int gatewayListHash,
        int hostCount) {
      this(runs, runCount, ledgerTimeMillis, revocationHash, gatewayListHash, hostCount, 0);
    }

    /**
     * Returns the query with which every host would respond to the change since {@code previous}.
     */
    public Optional<Query> findNextQuery(RunList previous) {
      return runs.stream()
          .flatMap(
              run ->
                  run
                      .findNextQuery(
                          previous.runs.stream().filter(old -> old.run == run.run).findAny())
                      .stream())
          .reduce((older, newer) -> newer);
    }
  }

  /** Gateway to host: a changed list, with the reply to the query that the change causes. */
  record RunUpdate(RunList list, Query query, Reply reply) implements Message {}

  /**
   * One run of a {@link RunList}.
   *
   * @param isUrgent whether the run is unfinished, and has started or is about to
   * @param isClosed whether the run has its last round
   * @param settledRound the latest round, while the run is closed or its search is idle
   */
  record RunSummary(
      long run,
      String id,
      RunPhase phase,
      int agentCount,
      boolean isUrgent,
      boolean isClosed,
      Optional<Integer> settledRound) {
    /** Returns the query for a host's tokens in the latest round. */
    public Query.GetTokens createTokenQuery() {
      return new Query.GetTokens(
          new Query.RoundSelector(id, false, Optional.empty()),
          Optional.empty(),
          isClosed ? Optional.of(run) : Optional.empty());
    }

    private Optional<Query> findNextQuery(Optional<RunSummary> previous) {
      if (previous.isEmpty() && !isClosed) {
        return Optional.of(new Query.GetSpec(run));
      }
      boolean isKnown =
          previous
              .filter(old -> old.isClosed == isClosed && old.settledRound.equals(settledRound))
              .isPresent();
      return settledRound.isEmpty() || isKnown ? Optional.empty() : Optional.of(createTokenQuery());
    }

    /** No host acts on the first round, or on the resumption of the search: the polls follow. */
    public boolean hasNewsForHosts(RunSummary previous) {
      return !equals(
          new RunSummary(
              previous.run,
              previous.id,
              phase.isActive() && previous.phase.isActive() ? phase : previous.phase,
              previous.agentCount,
              previous.isUrgent,
              previous.isClosed,
              settledRound.isEmpty() ? settledRound : previous.settledRound));
    }
  }

  /**
   * A call between a host and a replica, through a gateway.
   *
   * @param peer towards the gateway the destination, and from the gateway the origin
   */
  record Forwarded(int peer, Call call) implements Message {}

  /** Gateway to replica: one query that several hosts have sent, in the order of their numbers. */
  record GroupQuery(Query query, List<Caller> callers) implements Message {}

  /** A host, and the id of its {@link Call.LedgerRequest}. */
  record Caller(int host, long id) {}

  /** Replica to gateway. {@code reply} has the rows of all {@code recipients} in turn. */
  record GroupReply(Reply reply, List<Recipient> recipients) implements Message {}

  /** The arguments of {@link Reply#selectRows} for one caller. */
  record Recipient(Caller caller, int rowCount, int[] fallbackWatts) {}

  /**
   * Gateway to every replica: the change in the hosts that it serves, since its previous message.
   * The leader answers with a {@link RunList}.
   *
   * @param isComplete whether {@code addedHosts} are all hosts, in answer to a {@link
   *     PresenceRequest}
   * @param activeHosts those that have sent anything since the previous message
   * @param hostsHash the sum of {@link #hashHost} over all hosts, which reveals a lost or reordered
   *     change
   */
  record Presence(
      boolean isComplete, int[] addedHosts, int[] removedHosts, int[] activeHosts, long hostsHash)
      implements Message {
    public static long hashHost(int host) {
      return SplitMix.mix(1, host);
    }

    /** Returns the complete report of {@code hosts}. */
    public static Presence createComplete(int[] hosts, int[] activeHosts) {
      return new Presence(
          true,
          hosts,
          new int[0],
          activeHosts,
          Arrays.stream(hosts).mapToLong(Presence::hashHost).sum());
    }
  }

  /**
   * Replica to gateway: its copy of the gateway's hosts does not match {@link Presence#hostsHash}.
   */
  record PresenceRequest() implements Message {}

  /** Gateway to every replica, before a {@link Presence}. */
  record Software(SoftwareReport report) implements Message {}

  /**
   * Coordinator to gateway.
   *
   * @param wave orders the polls of one iteration
   * @param hosts the host of each agent of {@code cohorts}
   * @param keyIds for each of those agents, the {@link Announcement#computeId} that the coordinator
   *     knows, or 0
   */
  record RelayPoll(
      Poll poll, int wave, List<CohortPoll> cohorts, int[] hosts, int[] keyIds, RelayRules rules)
      implements Message {}

  /**
   * Which replies a relay accepts, and how long it waits for them.
   *
   * @param firstValidIteration replies to earlier polls are void
   * @param waitNanos how long each member is awaited; 0 to close after most have answered
   * @param timeoutNanos ends the wait even while answers keep arriving; 0 for no limit
   * @param awaitsOnlySlowHomes whether the wait ends once nearly all slow members have answered
   */
  record RelayRules(
      int slotCount,
      long firstValidIteration,
      double closeFraction,
      long waitNanos,
      long timeoutNanos,
      boolean awaitsOnlySlowHomes) {
    public RelayRules(
        int slotCount, long firstValidIteration, double closeFraction, long waitNanos) {
      this(slotCount, firstValidIteration, closeFraction, waitNanos, 0, false);
    }

    public RelayRules withWait(long newWaitNanos, long newTimeoutNanos) {
      return new RelayRules(
          slotCount,
          firstValidIteration,
          closeFraction,
          newWaitNanos,
          newTimeoutNanos,
          awaitsOnlySlowHomes);
    }

    public RelayRules withOnlySlowHomes(boolean value) {
      return new RelayRules(
          slotCount, firstValidIteration, closeFraction, waitNanos, timeoutNanos, value);
    }
  }

  /** Gateway to host. */
  record HostPoll(@Multicast Poll poll, List<CohortPoll> cohorts) implements Message {}

  /**
   * Member to its gateway: the answer to the poll of {@code iteration}.
   *
   * @param hasLongPlans whether its plans reach into the lookahead, or a move may change that
   * @param update what an update would change, if {@link MemberStatus#canUpdate}
   * @param seenCount how many totals of {@link Poll#historyId} it knows its plans in
   * @param deviation from the plan of its committed token
   */
  record MemberAnswer(
      long run,
      long iteration,
      Announcement member,
      MemberStatus status,
      Optional<MaskedReply> reply,
      boolean hasLongPlans,
      Change update,
      int seenCount,
      Deviation deviation)
      implements Message {}

  /**
   * A member's key in one run, and the largest magnitude that its plans can have.
   *
   * @param revisionCount how often its latest plans have changed under this key
   * @param hasLostRun whether it has answered in a run of the date that the ledger lacks
   */
  record Announcement(
      int agent, byte[] publicKey, int powerLimitWatts, int revisionCount, boolean hasLostRun) {
    /** Returns an id that changes with the key and with {@code revisionCount}. */
    public int computeId() {
      return Party.computeKeyId(publicKey) + revisionCount;
    }
  }

  /** Host to gateway: these agents have started or have new plans, and ask to be polled. */
  record PollRequest(long run, int[] agents) implements Message {}

  /**
   * Gateway to coordinator.
   *
   * @param announcements those whose ids differ from {@link RelayPoll#keyIds}
   * @param requestingAgents members that have sent a {@link PollRequest}
   * @param isFirst whether the relay knows of no earlier poll, as after a restart
   * @param lateAgents members that have answered between polls
   * @param pendingAgents in an {@link IterationKind#UPDATE_ROLL_CALL}, the polled members that may
   *     be waiting, and whose reply the relay does not hold
   */
  record RelayReply(
      long run,
      long iteration,
      int wave,
      List<CohortSum> sums,
      List<AnswerGroup> answers,
      List<Announcement> announcements,
      int[] requestingAgents,
      boolean isFirst,
      int[] lateAgents,
      int[] pendingAgents)
      implements Message {}

  /**
   * Members that have answered alike.
   *
   * @param isPrompt whether they answered this very poll, about as fast as most members
   */
  record AnswerGroup(MemberReport report, boolean isPrompt, int[] agents) {}

  /** Coordinator to every replica, so that all can report on the run and any can take it over. */
  record Heartbeat(long run, int epoch, TreeHealth health, LayoutState layout) implements Message {}

  /**
   * What spares a new coordinator from drawing new cohorts and holders.
   *
   * @param openingCount the iterations that have opened sums of this layout
   * @param holders the holders of all cohorts in turn; -1 for a vacancy
   */
  record LayoutState(int number, int openingCount, int[] holders) {}
}
