package org.treeplan.protocol.coordinator;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Party;
import org.treeplan.protocol.timing.FailureDetector;
import org.treeplan.protocol.timing.Timeouts;
import org.treeplan.protocol.topology.CohortTree;
import org.treeplan.protocol.topology.Role;
import org.treeplan.protocol.topology.RoleDraw;
import org.treeplan.protocol.topology.Topology;
import org.treeplan.protocol.topology.ZoneCohorts;

/** One draw of the cohorts, and the agents that currently have its roles. */
final class Layout {
  private static final int VACANT = -1;
  private static final int UNFIT = Integer.MAX_VALUE;
  private static final int UNSTABLE_RANK = 2;

  /** After this many replacements, a cohort waits for a holder that is only slow in its role. */
  private static final int MAX_OPTIONAL_REPLACEMENTS = 2;

  /** One holder of one cohort. */
  static final class Seat {
    private int agent = VACANT;
    private int keyId;
    private boolean isNew;
    private boolean isDisputed;

    /** Whether the holder has had no prompt answer since it was chosen, as in an outage. */
    private boolean isProvisional;

    /** By member index, the key that the holder is known to have. */
    private int[] deliveredKeyIds = {};

    /** Gives the seat to any other candidate before the next poll. */
    void markDisputed() {
      isDisputed = true;
    }

    /** Returns true once for each holder and key of this seat. */
    boolean claimKeyDelivery() {
      boolean wasNew = isNew;
      isNew = false;
      return wasNew;
    }

    int[] getDeliveredKeyIds() {
      return deliveredKeyIds;
    }
  }

  private final CoordinatedRun run;
  private final int number;
  private final long createdNanos;
  private final Topology topology;
  private final int[][] members;
  private final int[] memberIndexes;
  private final List<List<Seat>> seats;
  private final int[] seatCountsByAgent;
  private final int[] replacementCounts;

  /** The members whose reply to a dry run their present holders have verified. */
  private final BitSet verifiedAgents = new BitSet();

  private int openingCount;

  /** When {@link #lacksCandidates} was last false. */
  private long sufficientNanos;

  /** Those that could take a role before the latest iteration, if the layout is unrestricted. */
  private int[] availableAgents = {};

  Layout(CoordinatedRun run, RoleDraw placement, Message.LayoutState state) {
    this.run = run;
    number = state.number();
    openingCount = state.openingCount();
    createdNanos = run.scheduler.getNanoTime();
    sufficientNanos = createdNanos;
    topology = new Topology(placement, run.zones, run.spec.request().tree(), number);
    members =
        IntStream.range(0, getTree().getCohortCount())
            .mapToObj(topology::getMembers)
            .toArray(int[][]::new);

    memberIndexes = new int[placement.roster().getSize()];
    for (int[] agents : members) {
      IntStream.range(0, agents.length)
          .forEach(memberIndex -> memberIndexes[agents[memberIndex]] = memberIndex);
    }
    seatCountsByAgent = new int[memberIndexes.length];
    replacementCounts = new int[members.length];
    int holderCount = run.rosterPolicy.getHolderCount();
    seats =
        Stream.generate(() -> Stream.generate(Seat::new).limit(holderCount).toList())
            .limit(members.length)
            .toList();
    for (int index = 0; index < state.holders().length; index++) {
      assignSeat(seats.get(index / holderCount).get(index % holderCount), state.holders()[index]);
    }
  }

  Message.LayoutState getState() {
    return new Message.LayoutState(
        number,
        openingCount,
        seats.stream().flatMap(List::stream).mapToInt(seat -> seat.agent).toArray());
  }

  int getNumber() {
    return number;
  }

  CohortTree getTree() {
    return topology.getTree();
  }

  ZoneCohorts getZoneCohorts() {
    return topology.getZoneCohorts();
  }

  int[] getMembers(int cohort) {
    return members[cohort];
  }

  /** Returns a new set of the members of the distinct {@code cohorts}. */
  BitSet selectMembers(int[] cohorts) {
    BitSet agents = new BitSet(memberIndexes.length);
    if (cohorts.length == members.length) {
      agents.set(0, memberIndexes.length);
      return agents;
    }
    for (int cohort : cohorts) {
      for (int agent : members[cohort]) {
        agents.set(agent);
      }
    }
    return agents;
  }

  /** Returns the agents that may be a holder or a collector of any cohort. */
  BitSet selectRoleCandidates() {
    BitSet agents = new BitSet(memberIndexes.length);
    for (int cohort = 0; cohort < members.length; cohort++) {
      streamCandidates(Role.HOLDER, cohort).forEach(agents::set);
      streamCandidates(Role.COLLECTOR, cohort).forEach(agents::set);
    }
    return agents;
  }

  /**
   * Returns whom a dry run polls. Of the members that an earlier one has verified, it needs only
   * the role candidates, and enough of each cohort to test its holders.
   */
  IntPredicate selectDryRunMembers() {
    BitSet candidates = selectRoleCandidates();
    return agent ->
        !verifiedAgents.get(agent)
            || !run.attendance.isSettled(agent)
            || candidates.get(agent)
            || memberIndexes[agent] < 2 * run.spec.getMinMovers(run.zones.getZone(agent));
  }

  void recordVerifiedMembers(int[] agents) {
    Arrays.stream(agents).forEach(verifiedAgents::set);
  }

  int getMemberIndex(int agent) {
    return memberIndexes[agent];
  }

  Seat getSeat(int cohort, int side) {
    return seats.get(cohort).get(side);
  }

  void recordOpening() {
    openingCount++;
  }

  /**
   * Returns the layout of the next iteration: this one, a new draw, or one with enough candidates
   * if most have been offline for longer than a change of gateways takes.
   */
  Layout selectNext(RoleDraw placement, boolean redraws) {
    long nowNanos = run.scheduler.getNanoTime();
    sufficientNanos = lacksCandidates() ? sufficientNanos : nowNanos;
    boolean widens = nowNanos - sufficientNanos >= Timeouts.MAX_LATENCY_NANOS;
    Layout next = this;
    while (widens && next.lacksCandidates()) {
      next = next.draw(placement, Topology.WIDENING_STEP);
    }
    next = !widens && (redraws || needsRedraw()) ? draw(placement, 1) : next;
    if (next.topology.isUnrestricted()) {
      next.availableAgents =
          run.getConnectedAgents().stream().filter(run.attendance::canTakeRole).toArray();
    }
    return next;
  }

  private IntStream streamCandidates(Role role, int cohort) {
    return topology.isUnrestricted()
        ? topology.streamCandidates(role, cohort, availableAgents)
        : topology.streamCandidates(role, cohort);
  }

  private Layout draw(RoleDraw placement, int numberStep) {
    return new Layout(run, placement, new Message.LayoutState(number + numberStep, 0, new int[0]));
  }

  /** Returns whether more candidates could help a cohort that has too few for its holders. */
  private boolean lacksCandidates() {
    int holderCount = run.rosterPolicy.getHolderCount();
    return topology.canWiden()
        && IntStream.range(0, members.length)
            .anyMatch(
                cohort ->
                    streamCandidates(Role.HOLDER, cohort)
                            .filter(run.attendance::canTakeRole)
                            .limit(holderCount)
                            .count()
                        < holderCount)
        && run.getConnectedAgents().stream()
                .filter(run.attendance::canTakeRole)
                .limit(run.spec.request().tree().minMovers())
                .count()
            == run.spec.request().tree().minMovers();
  }

  /** A new draw would give the sole cohort of a zone the same members. */
  private boolean needsRedraw() {
    return IntStream.range(0, run.zones.getZoneCount())
        .filter(zone -> getZoneCohorts().getCohortCount(zone) > 1)
        .anyMatch(
            zone ->
                run.getOpeningPolicy(zone)
                    .needsRedraw(
                        openingCount, members[getZoneCohorts().getCohort(zone, 0)].length));
  }

  /**
   * Replaces a cohort's failed holders one by one. Returns its holder set, or none if that is
   * incomplete.
   */
  List<Party> prepareHolders(int cohort, boolean needsThem) {
    List<Party> holderSet = new ArrayList<>();
    for (Seat seat : seats.get(cohort)) {
      seat.isProvisional = seat.isProvisional && !run.attendance.isPrompt(seat.agent);
      if (needsThem && seat.agent != VACANT) {
        recordAbsence(seat.agent);
      }
      if (seat.agent == VACANT
          || seat.isDisputed
          || needsReplacement(cohort, seat.agent)
          || (needsThem && (seat.isProvisional || isHostSilent(seat.agent)))) {
        fillSeat(
            cohort,
            seat,
            seat.agent == VACANT || seat.isDisputed ? UNFIT : computeRank(seat.agent));
      } else if (run.attendance.isUnstable(seat.agent)) {
        fillSeat(cohort, seat, UNSTABLE_RANK);
      }
      if (seat.agent == VACANT) {
        continue;
      }
      int keyId = run.attendance.getKeyId(seat.agent);
      if (keyId != seat.keyId) {
        seat.keyId = keyId;
        seat.isNew = true;
        seat.deliveredKeyIds = new int[members[cohort].length];
        Arrays.stream(members[cohort]).forEach(verifiedAgents::clear);
      }
      if (keyId != 0) {
        holderSet.add(run.attendance.getParty(seat.agent));
      }
    }
    return holderSet.size() == seats.get(cohort).size() ? holderSet : List.of();
  }

  /**
   * A holder gets few tasks if its cohort is rarely polled, so its silence as a member counts too.
   * A holder that has answered neither a poll nor a task has missed since the earlier of them.
   */
  private void recordAbsence(int holder) {
    long nowNanos = run.scheduler.getNanoTime();
    FailureDetector detector = run.getDetector(CoordinatedRun.Step.CHECK);
    if (run.attendance.getKeyId(holder) == 0) {
      // It is an earlier coordinator's choice, and has never answered this one.
      detector.recordSilence(holder, nowNanos - createdNanos);
    } else if (run.hasVerdict(holder, FailureDetector::isSilent)
        && run.attendance.getSilenceNanos(holder, nowNanos) > 0) {
      detector.recordSilence(holder, run.attendance.getSilenceNanos(holder, nowNanos));
    }
    if (run.getGateway(holder) == Routes.NONE
        || (!run.attendance.isPrompt(holder)
            && run.hasVerdict(holder, FailureDetector::isSuspected))) {
      detector.recordMiss(holder, nowNanos);
    }
  }

  /** Returns the best candidate as of the latest poll. A collector is chosen anew each time. */
  Optional<Party> chooseCollector(int cohort) {
    return chooseCollector(cohort, agent -> true);
  }

  Optional<Party> chooseCollector(int cohort, IntPredicate filter) {
    int agent = findFittest(streamCandidates(Role.COLLECTOR, cohort).filter(filter), UNFIT);
    return agent == VACANT ? Optional.empty() : Optional.of(run.attendance.getParty(agent));
  }

  /**
   * Returns 0 for an agent that is prompt, stable and has no role, and more for a worse choice. A
   * holder that also opened sums could misreport the mover count to its own advantage.
   */
  int computeRank(int agent) {
    if (!run.attendance.canTakeRole(agent)) {
      return UNFIT;
    }
    return (run.hasVerdict(agent, FailureDetector::isSuspected) || isHostSilent(agent) ? 8 : 0)
        + (run.attendance.isPrompt(agent) ? 0 : 4)
        + (run.attendance.isUnstable(agent) ? UNSTABLE_RANK : 0)
        + (seatCountsByAgent[agent] > 0 || agent == run.root ? 1 : 0);
  }

  /** A home that has lost power is polled by no idle root, and its connection stays open. */
  private boolean isHostSilent(int agent) {
    return !run.routes.isActiveSince(
        run.getHost(agent), run.scheduler.getNanoTime() - run.getHostSilenceNanos());
  }

  private boolean needsReplacement(int cohort, int holder) {
    return run.attendance.isBarredFromRoles(holder)
        || run.hasVerdict(holder, FailureDetector::isUnresponsive)
        || (run.hasVerdict(holder, FailureDetector::hasFailed)
            && (!run.attendance.isPrompt(holder)
                || replacementCounts[cohort] < MAX_OPTIONAL_REPLACEMENTS));
  }

  private void fillSeat(int cohort, Seat seat, int rankLimit) {
    Set<Integer> occupiedHosts =
        seats.get(cohort).stream()
            .filter(other -> !other.equals(seat) && other.agent != VACANT)
            .map(other -> run.getHost(other.agent))
            .collect(Collectors.toSet());
    int agent =
        findFittest(
            streamCandidates(Role.HOLDER, cohort)
                .filter(
                    candidate ->
                        candidate != seat.agent && !occupiedHosts.contains(run.getHost(candidate))),
            rankLimit);
    if (agent != VACANT) {
      replacementCounts[cohort] += seat.agent == VACANT ? 0 : 1;
      assignSeat(seat, agent);
      seat.isProvisional = !run.attendance.isPrompt(agent);
    }
  }

  private void assignSeat(Seat seat, int agent) {
    if (seat.agent != VACANT) {
      seatCountsByAgent[seat.agent]--;
    }
    if (agent != VACANT) {
      seatCountsByAgent[agent]++;
    }
    seat.agent = agent;
    seat.isDisputed = false;
  }

  /**
   * Returns the first candidate with the lowest rank below {@code rankLimit}, or {@link #VACANT}.
   */
  private int findFittest(IntStream candidates, int rankLimit) {
    int best = VACANT;
    int bestRank = rankLimit;
    for (var iterator = candidates.iterator(); bestRank > 0 && iterator.hasNext(); ) {
      int candidate = iterator.nextInt();
      int rank = computeRank(candidate);
      if (rank < bestRank) {
        best = candidate;
        bestRank = rank;
      }
    }
    return best;
  }
}
