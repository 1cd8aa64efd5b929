package org.treeplan.protocol.coordinator;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.MemberCounts;
import org.treeplan.protocol.message.MemberStatus;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Party;
import org.treeplan.protocol.timing.Timeouts;
import org.treeplan.protocol.token.TokenTable;

/** What the coordinator knows of each member: its key, its status and whether it answers. */
final class Attendance {
  private static final Logger LOG = LoggerFactory.getLogger(Attendance.class);

  /**
   * An excluded device is polled again after a restart or new plans, until it has failed this
   * often.
   */
  private static final int MAX_FAULT_COUNT = 3;

  private final CoordinatedRun run;
  private final MemberStatuses statuses;

  /** The members that have announced a key and a power limit. */
  private final BitSet announcedAgents = new BitSet();

  private final byte[][] publicKeys;
  private final int[] powerLimitsWatts;
  private final int[] keyIds;
  private final int[] announcementIds;

  /** The gateway that has polled each member last. Only that one forwards its poll requests. */
  private final int[] pollingGateways;

  private final Map<Integer, Long> replyNanosByGateway = new TreeMap<>();

  private final long[] silentSinceNanos;
  private final BitSet silentAgents = new BitSet();
  private final BitSet promptAgents = new BitSet();
  private final BitSet requestingAgents = new BitSet();

  /** The members that this coordinator has polled, unless their latest poll was cancelled. */
  private final BitSet measuredAgents = new BitSet();

  /** The members whose status is current, so that a roll call can skip them. */
  private final BitSet settledAgents = new BitSet();

  /** The unsettled members whose only news is their own update, so that they cannot be waiting. */
  private final BitSet updatedAgents = new BitSet();

  /** The members that could not take part in a move, and have not answered since. */
  private final BitSet absentAgents = new BitSet();

  /** The members that the root has been told of as active, and not as absent since. */
  private final BitSet coveredAgents = new BitSet();

  private final Map<Integer, Integer> faultCounts = new TreeMap<>();

  private final Accusations accusations = new Accusations();
  private final FailureHistory failures = new FailureHistory();

  /** The members that have announced other plans or another key since the last count. */
  private final BitSet changedAgents = new BitSet();

  /**
   * Rises with each count that has returns or changes. It starts ahead of {@link
   * #committedRevision}, because the changes before this coordinator are unknown.
   */
  private int revision = 1;

  /** The {@link #revision} on which the root has decided the latest committed round. */
  private int committedRevision;

  /** By {@link #revision}, the changes that the latest committed round does not allow for. */
  private final NavigableMap<Integer, Integer> uncommittedChangeCounts = new TreeMap<>();

  private MemberCounts lastCounts = MemberCounts.EMPTY;

  Attendance(CoordinatedRun run, int agentCount) {
    this.run = run;

    statuses = new MemberStatuses(agentCount);
    publicKeys = new byte[agentCount][];
    powerLimitsWatts = new int[agentCount];
    keyIds = new int[agentCount];
    announcementIds = new int[agentCount];
    pollingGateways = new int[agentCount];
    silentSinceNanos = new long[agentCount];
    uncommittedChangeCounts.put(revision, agentCount);
  }

  /** Returns whether an iteration of {@code kind} polls {@code agent}, and records it if so. */
  boolean beginPoll(int agent, int gateway, IterationKind kind, long nowNanos) {

    boolean isSettled =
        (settledAgents.get(agent)
                || (kind == IterationKind.UPDATE_ROLL_CALL && updatedAgents.get(agent)))
            && pollingGateways[agent] == gateway;
    boolean isAsked =
        !kind.isRollCall() || (kind.asksForUpdate() && run.waitingMembers.isUnopened(agent));
    if (isSettled && (!isAsked || isFaulty(agent))) {
      return false;
    }
    pollingGateways[agent] = gateway;
    unsettleAgent(agent);
    promptAgents.clear(agent);
    measuredAgents.set(agent);
    requestingAgents.clear(agent);
    if (!silentAgents.get(agent)) {
      silentAgents.set(agent);
      silentSinceNanos[agent] = nowNanos;
    }
    return !isFaulty(agent) || readmit(agent);
  }

  /** A poll that began at {@code startNanos} and lost its gateway says nothing about a member. */
  void cancelPoll(int agent, long startNanos) {
    measuredAgents.clear(agent);
    if (silentSinceNanos[agent] == startNanos) {
      silentAgents.clear(agent);
    }
  }

  void recordReply(int gateway, Message.RelayReply reply) {
    replyNanosByGateway.put(gateway, run.scheduler.getNanoTime());
    if (reply.isFirst()) {
      unsettleGateway(gateway);
    }
    for (Message.Announcement announcement : reply.announcements()) {
      int agent = announcement.agent();
      int keyId = Party.computeKeyId(announcement.publicKey());
      if (announcedAgents.get(agent)) {
        // No bound covers the plans of a member that still waits.
        if (getStatus(agent) != MemberStatus.WAITING) {
          changedAgents.set(agent);
        }
        boolean isRestart = keyId != keyIds[agent];
        run.waitingMembers.recordRevision(agent, isRestart);
        if (isRestart) {
          failures.recordFailure(agent);
        }
      }
      announcedAgents.set(agent);
      publicKeys[agent] = announcement.publicKey();
      powerLimitsWatts[agent] = announcement.powerLimitWatts();
      if (announcement.hasLostRun()) {
        run.seenTotals.recordLostRun(agent);
      }
      announcementIds[agent] = announcement.computeId();
      keyIds[agent] = keyId;
    }
    for (Message.AnswerGroup group : reply.answers()) {
      for (int agent : group.agents()) {
        recordAnswer(agent, group.report().status(), group.isPrompt());
      }
    }
    for (int agent : reply.lateAgents()) {
      unsettleAgent(agent);
      // Its answer is reported with its cohort's next poll, which a sample may put off.
      silentAgents.clear(agent);
    }
    Arrays.stream(reply.requestingAgents()).forEach(this::unsettleAgent);
    Arrays.stream(reply.requestingAgents()).forEach(requestingAgents::set);
  }

  /** Returns how many members that do not wait have asked for a poll since their last one began. */
  int countRequesting() {
    return subtract(requestingAgents, selectAgents(MemberStatus::canUpdate)).cardinality();
  }

  private void unsettleAgent(int agent) {
    settledAgents.clear(agent);
    updatedAgents.clear(agent);
  }

  /** Sets the status that follows from a change of the working token, until the next answer. */
  void assumeStatus(int agent, MemberStatus status) {
    if (!isFaulty(agent)) {
      statuses.setStatus(agent, status);
      updatedAgents.set(agent, status == MemberStatus.ACTIVE && settledAgents.get(agent));
      settledAgents.clear(agent);
      absentAgents.clear(agent);
    }
  }

  boolean isSettled(int agent) {
    return settledAgents.get(agent);
  }

  /** Makes the next roll call poll {@code agents}. */
  void unsettleAgents(BitSet agents) {
    settledAgents.andNot(subtract(agents, selectAgents(MemberStatus.FAULTY::equals)));
  }

  /** Makes the next roll call poll everyone, since another horizon may have changed any report. */
  void unsettleAll() {
    unsettleAgents(settledAgents);
    updatedAgents.clear();
  }

  private void unsettleGateway(int gateway) {
    BitSet agents = new BitSet();
    for (int agent = 0; agent < pollingGateways.length; agent++) {
      if (pollingGateways[agent] == gateway) {
        agents.set(agent);
      }
    }
    unsettleAgents(agents);
    updatedAgents.andNot(agents);
  }

  /** Returns a new set of the members whose status passes {@code filter}. */
  BitSet selectAgents(Predicate<MemberStatus> filter) {
    return statuses.selectAgents(filter);
  }

  /** Returns a new set of those {@code agents} that are {@link #isReachable} now. */
  BitSet selectReachable(BitSet agents) {
    long nowNanos = run.scheduler.getNanoTime();
    BitSet reachable = intersect(agents, run.getConnectedAgents());
    intersect(reachable, silentAgents).stream()
        .filter(agent -> !isReachable(agent, nowNanos))
        .forEach(reachable::clear);
    return reachable;
  }

  /** Stops polling {@code agent} and giving it roles. It stays counted at its working token. */
  void excludeFaulty(int agent, String cause) {
    if (!isFaulty(agent)) {
      statuses.setStatus(agent, MemberStatus.FAULTY);
      faultCounts.merge(agent, 1, Integer::sum);
      accusations.discardEvidence(agent);
      LOG.warn("Run {} excludes the device of {}: {}", run.spec.id(), run.getAgentId(agent), cause);
    }
    settledAgents.set(agent);
    pollingGateways[agent] = run.getGateway(agent);
  }

  MemberStatus getStatus(int agent) {
    return statuses.getStatus(agent);
  }

  /** Records that {@code accuser} has found the sealed input of some of its senders damaged. */
  void recordAccusations(
      int accuser, Set<Integer> senders, Set<Integer> accused, boolean hasDroppedInput) {
    if (accusations.checkEvidence(accuser, senders, accused, hasDroppedInput)) {
      accused.forEach(agent -> recordAccusation(accuser, agent));
    }
  }

  void recordAccusation(int accuser, int accused) {
    if (!isFaulty(accuser)
        && !isFaulty(accused)
        && accusations.recordAccusation(accuser, accused)) {
      excludeFaulty(accused, "its work in a role failed the checks of three other agents");
    }
  }

  /**
   * Records a disagreement about a mask, and returns whether it takes another holder to settle it.
   */
  boolean recordMaskDispute(int member, int holder) {
    if (isFaulty(member) || isFaulty(holder)) {
      return false;
    }
    Accusations.MaskVerdict verdict = accusations.recordMaskDispute(member, holder);
    if (verdict == Accusations.MaskVerdict.MEMBER_IS_FAULTY) {
      excludeFaulty(member, "its masks differ from those of three holders");
    }
    return verdict == Accusations.MaskVerdict.NEEDS_OTHER_HOLDER;
  }

  boolean isBarredFromRoles(int agent) {
    return isFaulty(agent) || accusations.isAccuser(agent);
  }

  boolean canRemainRoot(int root) {
    return !isFaulty(root) && accusations.permitsRoot(root);
  }

  /** Returns the agents that the root has accused, and that are not excluded yet. */
  Set<Integer> findAccusedByRoot() {
    return accusations.findAccused(run.root).stream()
        .filter(agent -> !isFaulty(agent))
        .collect(Collectors.toSet());
  }

  boolean isFaulty(int agent) {
    return getStatus(agent) == MemberStatus.FAULTY;
  }

  IntStream streamFaulty() {
    return faultCounts.keySet().stream().mapToInt(Integer::intValue).filter(this::isFaulty);
  }

  /** Returns whether {@code agent} has restarted or been unreachable more than once. */
  boolean isUnstable(int agent) {
    return failures.isUnstable(agent);
  }

  boolean isPrompt(int agent) {
    return promptAgents.get(agent) && run.getGateway(agent) != Routes.NONE;
  }

  boolean canTakeRole(int agent) {
    return keyIds[agent] != 0
        && !isBarredFromRoles(agent)
        && getStatus(agent) != MemberStatus.REFUSING
        && isReachable(agent, run.scheduler.getNanoTime());
  }

  int getKeyId(int agent) {
    return keyIds[agent];
  }

  int getAnnouncementId(int agent) {
    return announcementIds[agent];
  }

  /** Requires that {@code agent} has announced a key, like {@link #getPowerLimitWatts}. */
  Party getParty(int agent) {
    return new Party(agent, Objects.requireNonNull(publicKeys[agent]));
  }

  int getPowerLimitWatts(int agent) {
    return powerLimitsWatts[agent];
  }

  /** Sums the power limits of the joined agents. One that has announced none counts at the mean. */
  long estimateLimitWatts(TokenTable tokens) {
    BitSet joined = tokens.selectJoined();
    double meanWatts =
        intersect(joined, announcedAgents).stream()
            .mapToLong(this::getPowerLimitWatts)
            .average()
            .orElse(0);
    return Math.round(meanWatts * joined.cardinality());
  }

  /** Counts the members after an iteration of {@code kind} that started from {@code tokens}. */
  MemberCounts countMembers(
      IterationKind kind, TokenTable tokens, int lateReplyCount, int updateCount) {
    BitSet reachable = selectReachable(run.getConnectedAgents());
    failures.recordReachable(reachable);
    BitSet joined = tokens.selectJoined();
    BitSet waiting =
        selectAgents(
            status -> status == MemberStatus.UNRESOLVED || status == MemberStatus.REFUSING);
    waiting.and(joined);
    waiting.or(selectAgents(MemberStatus::canUpdate));
    waiting.and(reachable);
    BitSet active = selectAgents(status -> status.canMove() || status == MemberStatus.UNKNOWN);
    active.and(joined);
    active.and(reachable);
    BitSet returned = intersect(intersect(absentAgents, settledAgents), active);
    absentAgents.andNot(returned);
    returned.or(intersect(changedAgents, active));
    BitSet newlyCovered = subtract(subtract(active, coveredAgents), absentAgents);
    coveredAgents.or(newlyCovered);
    revision += newlyCovered.isEmpty() ? 0 : 1;
    if (kind == IterationKind.MOVE) {
      BitSet absent = subtract(subtract(joined, active), selectAgents(MemberStatus.FAULTY::equals));
      absentAgents.or(absent);
      coveredAgents.andNot(absent);
      settledAgents.andNot(subtract(absent, reachable));
    }
    int changedCount = changedAgents.cardinality();
    changedAgents.clear();
    if (changedCount > 0) {
      uncommittedChangeCounts.put(++revision, changedCount);
    }
    lastCounts =
        new MemberCounts(
            intersect(reachable, announcedAgents).cardinality(),
            joined.cardinality(),
            active.cardinality(),
            intersect(selectAgents(MemberStatus.OPTED_OUT::equals), active).cardinality(),
            waiting.cardinality(),
            updateCount,
            returned.cardinality(),
            changedCount,
            lateReplyCount,
            estimateSlowCount(active),
            run.routes.hasRecentOutage());
    return lastCounts;
  }

  /** Extrapolates from the measured members, which are a small sample after a change of leader. */
  private int estimateSlowCount(BitSet active) {
    BitSet measured = intersect(active, measuredAgents);
    long slowCount = subtract(measured, promptAgents).cardinality();
    return (int) (slowCount * active.cardinality() / Math.max(1, measured.cardinality()));
  }

  /** Returns {@link MemberCounts#hasSlowHomes} as of the last iteration. */
  boolean hasSlowHomes() {
    return lastCounts.hasSlowHomes();
  }

  int getRevision() {
    return revision;
  }

  void recordCommit(int decidedRevision) {
    committedRevision = decidedRevision;
    uncommittedChangeCounts.headMap(decidedRevision, /* inclusive= */ true).clear();
  }

  /**
   * Returns the changes since the latest committed round; at least the roster if they are unknown.
   */
  int countUncommittedChanges() {
    return uncommittedChangeCounts.values().stream().mapToInt(Integer::intValue).sum();
  }

  /** Also counts the members that have reconnected, but have not been polled yet. */
  boolean hasUncoveredChanges() {
    return revision != committedRevision
        || !changedAgents.isEmpty()
        || !selectReachable(subtract(selectAgents(MemberStatus::canMove), coveredAgents)).isEmpty();
  }

  private void recordAnswer(int agent, MemberStatus status, boolean isPrompt) {
    silentAgents.clear(agent);
    promptAgents.set(agent, isPrompt);
    failures.recordAnswer(agent);
    if (status == MemberStatus.FAULTY) {
      excludeFaulty(agent, "its secret is not the enrolled one, or its answer is damaged");
    } else if (status != MemberStatus.UNKNOWN && !isFaulty(agent)) {
      if (getStatus(agent).canMove()
          ? !status.canMove()
          : getStatus(agent) == MemberStatus.WAITING && status.canMove()) {
        changedAgents.set(agent);
      }
      statuses.setStatus(agent, status);
      settledAgents.set(agent);
    }
  }

  private boolean readmit(int agent) {
    if (faultCounts.getOrDefault(agent, 0) < MAX_FAULT_COUNT) {
      statuses.setStatus(agent, MemberStatus.UNKNOWN);
    }
    return !isFaulty(agent);
  }

  /** A gateway holds later answers until its next reply, so that time is no silence. */
  boolean wasReachableAtLastReply(int agent) {
    return isReachable(
        agent, replyNanosByGateway.getOrDefault(pollingGateways[agent], silentSinceNanos[agent]));
  }

  boolean isReachable(int agent, long nowNanos) {
    return run.getGateway(agent) != Routes.NONE
        && getSilenceNanos(agent, nowNanos) < Timeouts.MAX_LATENCY_NANOS;
  }

  /** Returns the time since the first poll of {@code agent} that followed its last answer, or 0. */
  long getSilenceNanos(int agent, long nowNanos) {
    return silentAgents.get(agent) ? nowNanos - silentSinceNanos[agent] : 0;
  }

  private static BitSet intersect(BitSet first, BitSet second) {
    BitSet result = (BitSet) first.clone();
    result.and(second);
    return result;
  }

  private static BitSet subtract(BitSet first, BitSet second) {
    BitSet result = (BitSet) first.clone();
    result.andNot(second);
    return result;
  }
}
