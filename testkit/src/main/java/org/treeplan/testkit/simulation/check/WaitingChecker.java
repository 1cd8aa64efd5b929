package org.treeplan.testkit.simulation.check;

import static org.treeplan.testkit.simulation.EventQueue.SECOND;
import static org.treeplan.testkit.simulation.Violation.require;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.treeplan.core.cost.Cost;
import org.treeplan.core.plan.Freeze;
import org.treeplan.protocol.attendance.AgentStatus;
import org.treeplan.protocol.attendance.RunAttendance;
import org.treeplan.protocol.message.Call;
import org.treeplan.protocol.message.CohortPoll;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.RoleResult;
import org.treeplan.protocol.message.RoundNotice;
import org.treeplan.protocol.message.Scope;
import org.treeplan.protocol.privacy.Part;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.runtime.Peers;
import org.treeplan.protocol.token.Token;
import org.treeplan.testkit.simulation.ClusterShape;
import org.treeplan.testkit.simulation.EventQueue;
import org.treeplan.testkit.simulation.Observer;
import org.treeplan.testkit.simulation.Simulation;
import org.treeplan.testkit.simulation.Violation.Invariant;

/**
 * Checks that a final run reports exactly the homes that do not follow their counted plan, and that
 * it has left out no update that could be opened and would fit. No root may open one twice.
 */
final class WaitingChecker implements Observer {
  /** A residual that is novel beyond doubt, in watts per slot. */
  private static final double NOVEL_WATTS = 100;

  /** A random split leaves out at least this many homes, whatever k is. */
  static final int MIN_SPLIT_SIZE = 8;

  /** Fewer repetitions cannot have used up the budget of a slot. */
  private static final int MIN_EXHAUSTED_REPEAT_COUNT = 2;

  private static final long RESULT_TIMEOUT_NANOS = 60 * SECOND;

  /** An agent's latest reply to an update. It is opened once a poll has its token. */
  private record Update(int attempt, Token token, CountedPlan plan, int announcementId) {}

  /** The updates of a run's latest epoch, by agent. */
  private static final class Updates {
    final Map<Integer, Update> sent = new HashMap<>();
    final Map<Integer, Update> opened = new HashMap<>();
    int epoch;

    /** The round from which this epoch's root has continued. */
    int baseRoundNumber;

    /** The updates between two rounds with new tokens, or reversions, fit or fail together. */
    int attempt;

    /** By attempt, the committed round to which the root has returned from it. */
    final Map<Integer, TotalTruth> revertedTo = new HashMap<>();
  }

  private final Simulation simulation;
  private final RoundChecker rounds;
  private final Map<RunTruth, Updates> updatesByRun = new HashMap<>();

  /** By a home's first plan, the slots that were frozen then, and still count its profile. */
  private final Map<CountedPlan, Integer> profileSlotCounts = new HashMap<>();

  WaitingChecker(Simulation simulation, RoundChecker rounds) {
    this.simulation = simulation;
    this.rounds = rounds;
  }

  @Override
  public void onSend(int from, int to, Message message, byte[] bytes) {
    if (message instanceof Message.MemberAnswer answer) {
      rounds
          .getReplies()
          .findCurrentReply()
          .filter(
              reply ->
                  !reply.previous().isJoined()
                      && reply.next().isJoined()
                      && reply.poll().hasRounds())
          .ifPresent(
              reply ->
                  profileSlotCounts.put(
                      reply.next(), rounds.getRun(answer.run()).getRequest().getFrozenSlotCount()));
      rounds
          .getReplies()
          .findCurrentReply()
          .filter(reply -> reply.isUpdate() && reply.poll().hasRounds())
          .map(
              reply ->
                  new Update(
                      0,
                      answer.reply().orElseThrow().token(),
                      reply.next(),
                      answer.member().computeId()))
          .ifPresent(
              update ->
                  getUpdates(rounds.getRun(answer.run()))
                      .sent
                      .put(answer.member().agent(), update));
    } else if (message instanceof Message.RelayPoll poll) {
      Updates updates = getUpdates(rounds.getRun(poll.poll().getRun()));
      int epoch = Scope.getEpoch(poll.poll().iteration());
      if (epoch > updates.epoch) {
        // A new root must open the updates again, if they are still novel.
        updates.epoch = epoch;
        updates.baseRoundNumber =
            Math.max(0, rounds.getRun(poll.poll().getRun()).getRounds().size() - 1);
        updates.opened.clear();
      }
      // A leader that resumes from a pause still polls with the tokens of its own epoch.
      if (epoch == updates.epoch) {
        poll.cohorts().forEach(cohort -> recordOpenedUpdates(updates, cohort));
      }
    } else if (Peers.isHost(from)
        && message instanceof Message.Forwarded forwarded
        && forwarded.call() instanceof Call.RoleResponse response
        && response.result() instanceof RoleResult.Decision decision
        && (decision.revertedZones().length > 0
            || decision
                .round()
                .filter(round -> round.source() != RoundNotice.Source.LAST_ROUND)
                .isPresent())) {
      RunTruth run = rounds.getRun(response.run());
      Updates updates = getUpdates(run);
      if (decision.revertedZones().length > 0
          && !updates.opened.isEmpty()
          && !run.getRounds().isEmpty()) {
        updates.revertedTo.put(updates.attempt, run.createTotal("the last round", run.getTokens()));
      }
      updates.attempt++;
    }
  }

  private Updates getUpdates(RunTruth run) {
    return updatesByRun.computeIfAbsent(run, unused -> new Updates());
  }

  private void recordOpenedUpdates(Updates updates, CohortPoll cohort) {
    for (int row = 0; row < cohort.agents().length && !updates.sent.isEmpty(); row++) {
      int agent = cohort.agents()[row];
      Update sent = updates.sent.get(agent);
      if (sent != null && namesSamePlan(sent.token(), cohort.tokens().get(row))) {
        updates.sent.remove(agent);
        Update earlier =
            updates.opened.put(
                agent,
                new Update(updates.attempt, sent.token(), sent.plan(), sent.announcementId()));
        // The difference of two such sums could leave the root with another home's change.
        // A faulty device's damaged announcement looks like its revision, and reopens only its own.
        require(
            earlier == null
                || earlier.announcementId() != sent.announcementId()
                || simulation.getDeviceFaults().isFaulty(agent),
            Invariant.PRIVATE,
            () ->
                "the root of epoch %s opens the same plans of agent %s in two updates"
                    .formatted(updates.epoch, agent));
      }
    }
  }

  /** The coordinator adds the frozen slots of a standard profile to the tag. */
  private static boolean namesSamePlan(Token sent, Token polled) {
    return sent.nonce() == polled.nonce() && sent.ciphertext() == polled.ciphertext();
  }

  /** Checks the agents that {@code isAvailable} selects. Each of them has plans. */
  void checkFinal(RunTruth run, IntPredicate isAvailable) {
    if (run.findSpec().isEmpty()) {
      return;
    }
    RunAttendance attendance = simulation.getLog().getCommittedState().getAttendance(run.getId());
    int[] agents = IntStream.range(0, run.getAgentCount()).filter(isAvailable).toArray();
    Arrays.stream(agents).forEach(agent -> checkStatus(run, agent, attendance.getStatus(agent)));
    if (run.getRequest().terms().isConditional()) {
      // It opens no update, which ConditionChecker verifies.
      return;
    }
    Set<Integer> waiting =
        Arrays.stream(agents)
            .filter(run::isWaiting)
            .boxed()
            .collect(Collectors.toCollection(TreeSet::new));
    waiting.stream()
        .filter(
            agent -> countsTowardMinMovers(run, agent) && findOpenedUpdate(run, agent).isEmpty())
        .collect(Collectors.groupingBy(run.getGrid()::getZone))
        .forEach((zone, unopened) -> checkUnopened(run, zone, unopened));
    checkLastUpdate(run, waiting);
  }

  private void checkStatus(RunTruth run, int agent, AgentStatus status) {
    boolean isWaiting =
        run.isWaiting(agent)
            || (mayHaveMovedInFrozenSlots(run, agent)
                ? status == AgentStatus.WAITING
                : deviatesInFrozenSlots(run, agent));
    require(
        status == (isWaiting ? AgentStatus.WAITING : AgentStatus.SELECTED),
        Invariant.REPORTED,
        () ->
            "run %s lists agent %s as %s, and its latest plans %s its counted plan"
                .formatted(run.getId(), agent, status, isWaiting ? "lack" : "have"));
  }

  /**
   * Returns whether the run has changed the plan of a home of whose candidates only some have the
   * counted values in the upcoming frozen slots. A real host offers none such, but a simulated disk
   * does if it has no record of what it has served.
   */
  private static boolean mayHaveMovedInFrozenSlots(RunTruth run, int agent) {
    int[] counted = run.getCountedPlan(agent).getWatts();
    return run.findBase()
            .filter(
                base ->
                    agent < base.getAgentCount()
                        && base.getCountedPlan(agent).equals(run.getCountedPlan(agent)))
            .isEmpty()
        && run.listCandidates(agent).stream()
                .map(CountedPlan.Candidate::getWatts)
                .map(
                    watts ->
                        streamUpcomingFrozenSlots(run)
                            .anyMatch(slot -> watts[slot] != counted[slot]))
                .distinct()
                .count()
            > 1;
  }

  /**
   * Returns whether the frozen slots that had not elapsed at the opening count the standard
   * profile, or differ in the candidate that is nearest to the counted plan in all frozen slots.
   */
  private boolean deviatesInFrozenSlots(RunTruth run, int agent) {
    RunRequest request = run.getRequest();
    CountedPlan counted = run.getCountedPlan(agent);
    int profileSlotCount = profileSlotCounts.getOrDefault(counted.findFirstPlan(), 0);
    int[] nearest =
        run.listCandidates(agent).stream()
            .filter(
                candidate ->
                    candidate.getLocalCost()
                        == counted.findCandidate().orElseThrow().getLocalCost())
            .map(CountedPlan.Candidate::getWatts)
            .filter(watts -> run.isCounted(agent, watts))
            .min(
                Comparator.comparingDouble(
                    watts ->
                        computeNorm(
                            IntStream.range(profileSlotCount, request.getFrozenSlotCount())
                                .mapToDouble(
                                    slot -> (double) watts[slot] - counted.getWatts()[slot])
                                .toArray())))
            .orElse(counted.getWatts());
    return streamUpcomingFrozenSlots(run)
        .anyMatch(slot -> slot < profileSlotCount || nearest[slot] != counted.getWatts()[slot]);
  }

  /** Returns the frozen slots that had not elapsed at the opening. */
  private static IntStream streamUpcomingFrozenSlots(RunTruth run) {
    RunRequest request = run.getRequest();
    return IntStream.range(0, request.getFrozenSlotCount())
        .filter(slot -> request.getSlotStartMillis(slot + 1) > run.getSpec().openedAtMillis());
  }

  /**
   * Requires that each agent that {@code isAvailable} follows a candidate: the counted one, if it
   * has it.
   */
  void checkInstructions(RunTruth run, IntPredicate isAvailable) {
    int[] agents = IntStream.range(0, run.getAgentCount()).filter(isAvailable).toArray();
    EventQueue events = simulation.getEvents();
    long deadlineNanos = events.getNanos() + RESULT_TIMEOUT_NANOS;
    for (int agent : agents) {
      events.runUntil(() -> knowsResult(run, agent), deadlineNanos);
      require(
          knowsResult(run, agent),
          Invariant.LIVE,
          () -> "agent %s does not follow the result of run %s".formatted(agent, run.getId()));
      int[] followed = simulation.getHost(agent).getFollowedWatts(agent, run.getRequest().date());
      require(
          run.isWaiting(agent)
              ? run.listCandidates(agent).stream()
                  .anyMatch(candidate -> Arrays.equals(candidate.getWatts(), followed))
              : run.isCounted(agent, followed),
          Invariant.REPORTED,
          () ->
              "agent %s follows %s, but run %s counts %s"
                  .formatted(
                      agent,
                      Arrays.toString(followed),
                      run.getId(),
                      Arrays.toString(run.getCountedPlan(agent).getWatts())));
    }
  }

  private boolean knowsResult(RunTruth run, int agent) {
    return simulation
        .getHost(agent)
        .findRoundInForce(run.getRequest().date())
        .filter(
            round ->
                round.isFinal()
                    && round.runId().equals(run.getId())
                    && run.findSpec().filter(spec -> spec.key() != round.run()).isEmpty())
        .isPresent();
  }

  /** Returns the update of this run that had one of the agent's present candidates. */
  private Optional<Update> findOpenedUpdate(RunTruth run, int agent) {
    return Optional.ofNullable(getUpdates(run).opened.get(agent))
        .filter(
            update ->
                run.listCandidates(agent).stream()
                    .anyMatch(
                        candidate ->
                            RunTruth.agreeInUnfrozenSlots(
                                candidate.getWatts(),
                                update.plan().getWatts(),
                                run.getRequest().getFreeze())));
  }

  /**
   * An update needs k homes that are novel in their load and their energy. Without novelty, each of
   * the two parts leaves out a random split, and k must remain.
   */
  private void checkUnopened(RunTruth run, int zone, List<Integer> agents) {
    PlanParts parts = new PlanParts(run.getRequest());
    List<Integer> changing =
        agents.stream()
            .filter(agent -> !mayChangeLookahead(run, agent) || canKeepLookahead(run, agent))
            .filter(agent -> hasOtherEnergy(run, parts, agent, run.getCountedPlan(agent), 0))
            .toList();
    long novelCount = changing.stream().filter(agent -> isNovel(run, parts, agent)).count();
    int minMovers = run.getSpec().getMinMovers(zone);
    List<Integer> novelAtNight =
        agents.stream()
            .filter(agent -> hasNovelLookahead(run, agent) && isNovel(run, parts, agent))
            .toList();
    require(
        novelAtNight.size() < minMovers,
        Invariant.LIVE,
        () ->
            "run %s never opened the novel lookaheads of agents %s in zone %s"
                .formatted(run.getId(), novelAtNight, zone));
    require(
        novelCount < minMovers
            && countLargestGroup(
                    run, changing.stream().filter(agent -> hasBudget(run, agent)).toList())
                < minMovers + 2 * Math.max(minMovers, MIN_SPLIT_SIZE),
        Invariant.LIVE,
        () ->
            "run %s never opened the new plans of agents %s in zone %s, of which %s are novel"
                .formatted(run.getId(), changing, zone, novelCount));
  }

  /**
   * A split is among the homes that take four slots back to a seen plan, either from a plan or from
   * their profiles, or among the others.
   */
  private long countLargestGroup(RunTruth run, List<Integer> agents) {
    int[] counts = new int[3];
    for (int agent : agents) {
      Set<Boolean> outcomes =
          run.listCandidates(agent).stream()
              .map(candidate -> repeatsSlots(run, agent, candidate.getWatts()))
              .collect(Collectors.toSet());
      if (outcomes.size() == 1) {
        int repeatingGroup = run.getCountedPlan(agent).isJoined() ? 1 : 2;
        counts[outcomes.contains(true) ? repeatingGroup : 0]++;
      }
    }
    return Arrays.stream(counts).max().orElseThrow();
  }

  private boolean repeatsSlots(RunTruth run, int agent, int[] watts) {
    CountedPlan counted = run.getCountedPlan(agent);
    return listSeenPlans(run, agent).stream()
        .filter(CountedPlan::isJoined)
        .map(CountedPlan::getWatts)
        .anyMatch(
            seen ->
                IntStream.range(
                            run.getRequest().getFrozenSlotCount(),
                            Math.min(
                                counted.getWatts().length, Math.min(seen.length, watts.length)))
                        .filter(
                            slot ->
                                watts[slot] == seen[slot]
                                    && Math.abs(
                                            watts[slot]
                                                - (counted.isJoined()
                                                    ? counted.getWatts()[slot]
                                                    : 0))
                                        >= 50)
                        .count()
                    >= 4);
  }

  private boolean hasBudget(RunTruth run, int agent) {
    List<int[]> candidates =
        run.listCandidates(agent).stream().map(CountedPlan.Candidate::getWatts).toList();
    return hasBudget(simulation, listSeenTotals(run, agent), run, agent, candidates, false)
        && (run.getCountedPlan(agent).isJoined() || mayJoin(run, agent));
  }

  /**
   * Returns whether the agent's plans are novel, or the seen totals have at most k/2 of its joins.
   */
  boolean mayJoin(RunTruth run, int agent) {
    long joinCount =
        listSeenPlans(run, agent).stream()
            .filter(CountedPlan::isJoined)
            .map(CountedPlan::findFirstPlan)
            .distinct()
            .count();
    return joinCount
            <= run.getGrid().getMinMovers(run.getGrid().getZone(agent), run.getRequest().tree()) / 2
        || isNovel(run, new PlanParts(run.getRequest()), agent);
  }

  /**
   * Returns whether the agent may make its change: its candidates repeat nothing, or it has
   * repeated fewer than k/2 changes. Each change of a home that has lost data may be a repetition,
   * and so may each run that a restore has lost.
   *
   * @param totals the seen ones of the date that have the agent
   * @param areFirstReadings whether no exhausted slot keeps back new {@code candidates}
   */
  static boolean hasBudget(
      Simulation simulation,
      List<TotalTruth> totals,
      RunTruth run,
      int agent,
      List<int[]> candidates,
      boolean areFirstReadings) {
    int minMovers = run.getSpec().getMinMovers(run.getGrid().getZone(agent));
    boolean isRestored = simulation.getLog().isRestored();
    long runCount = totals.stream().map(TotalTruth::run).distinct().count();
    if (isRestored && runCount >= Math.max(minMovers, MIN_SPLIT_SIZE)) {
      return false;
    }
    List<int[]> earlier = new ArrayList<>();
    int repeatCount = 0;
    for (int index = 0; index < totals.size(); index++) {
      CountedPlan plan = totals.get(index).plans()[agent];
      if (plan.isJoined() && (index == 0 || !plan.equals(totals.get(index - 1).plans()[agent]))) {
        repeatCount +=
            isNewPlan(run, earlier, plan.getWatts())
                    && !simulation.getHost(agent).getDisk().isDamaged()
                ? 0
                : 1;
        earlier.add(plan.getWatts());
      }
    }
    return repeatCount + (isRestored ? runCount : 0) < minMovers / 2
        || (isRestored
            ? totals.size() + runCount < Math.max(minMovers, MIN_SPLIT_SIZE)
            : earlier.size() <= minMovers / 2)
        || ((areFirstReadings || repeatCount < MIN_EXHAUSTED_REPEAT_COUNT)
            && candidates.stream().allMatch(watts -> isNewPlan(run, earlier, watts)));
  }

  /**
   * Returns whether {@code watts} is independent of the {@code earlier} plans in the load and in
   * the morning that a lookahead repeats, has another energy, and returns to them in no slot.
   */
  private static boolean isNewPlan(RunTruth run, List<int[]> earlier, int[] watts) {
    RunRequest request = run.getRequest();
    PlanParts parts = new PlanParts(request);
    int firstSlot = request.getFreeze().firstSlot();
    int morningSlotCount = request.getSlotCount() - request.getDaySlotCount();
    return earlier.stream()
            .allMatch(known -> parts.computeEnergy(known) != parts.computeEnergy(watts))
        && IntStream.of(request.getDaySlotCount(), morningSlotCount)
            .filter(endSlot -> endSlot > firstSlot)
            .allMatch(
                endSlot ->
                    isIndependent(
                        earlier,
                        List.of(watts),
                        values ->
                            Arrays.stream(values, firstSlot, endSlot).asDoubleStream().toArray()))
        && IntStream.range(firstSlot, request.getDaySlotCount())
            .noneMatch(
                slot ->
                    earlier.stream().anyMatch(known -> known[slot] == watts[slot])
                        && earlier.get(earlier.size() - 1)[slot] != watts[slot]);
  }

  /** Such a home also needs k others that change the lookahead. */
  private static boolean mayChangeLookahead(RunTruth run, int agent) {
    int daySlotCount = run.getRequest().getDaySlotCount();
    return run.getRequest().includesLookahead()
        && !run.isDayOnly(agent)
        && (run.getCountedPlan(agent).isLong(daySlotCount)
            || run.listCandidates(agent).stream()
                .anyMatch(candidate -> candidate.plans().getSlotCount() > daySlotCount));
  }

  /** Returns whether the lookaheads of {@code agent} can be compared without a splice. */
  private static boolean hasPlainLookaheads(RunTruth run, int agent) {
    RunRequest request = run.getRequest();
    return mayChangeLookahead(run, agent)
        && request.getFreeze().equals(new Freeze(0, request.getSlotCount()))
        && run.listCandidates(agent).stream()
            .map(CountedPlan.Candidate::plans)
            .allMatch(
                plans ->
                    plans.getSlotCount() == request.getSlotCount()
                        && !plans.refusesHigherLocalCost());
  }

  private static boolean canKeepLookahead(RunTruth run, int agent) {
    CountedPlan counted = run.getCountedPlan(agent);
    return hasPlainLookaheads(run, agent)
        && counted.isJoined()
        && run.listCandidates(agent).stream()
            .anyMatch(
                candidate ->
                    Arrays.equals(
                        selectLookahead(run, candidate.getWatts()),
                        selectLookahead(run, counted.getWatts())));
  }

  private boolean hasNovelLookahead(RunTruth run, int agent) {
    return hasPlainLookaheads(run, agent)
        && listSeenPlans(run, agent).stream()
            .allMatch(plan -> plan.getWatts().length == run.getRequest().getSlotCount())
        && isIndependent(run, agent, watts -> selectLookahead(run, watts))
        && isIndependent(
            run,
            agent,
            watts ->
                Arrays.stream(watts, run.getRequest().getDaySlotCount(), watts.length)
                    .asDoubleStream()
                    .toArray());
  }

  /** Returns the slots after midnight, less those of the morning. */
  private static double[] selectLookahead(RunTruth run, int[] watts) {
    int daySlotCount = run.getRequest().getDaySlotCount();
    return IntStream.range(daySlotCount, run.getRequest().getSlotCount())
        .mapToDouble(slot -> watts[slot] - watts[slot - daySlotCount])
        .toArray();
  }

  /** Returns whether every candidate of {@code agent} is novel in its load and its energy. */
  private boolean isNovel(RunTruth run, PlanParts parts, int agent) {
    if (simulation.getLog().isRestored() || simulation.getHost(agent).getDisk().isDamaged()) {
      return false;
    }
    int firstSlot = run.getRequest().getFreeze().firstSlot();
    int endSlot = run.getRequest().getDaySlotCount();
    return listSeenPlans(run, agent).stream()
            .allMatch(
                plan ->
                    hasOtherEnergy(run, parts, agent, plan, NOVEL_WATTS * (endSlot - firstSlot)))
        && isIndependent(
            run,
            agent,
            watts -> Arrays.stream(watts, firstSlot, endSlot).asDoubleStream().toArray());
  }

  private List<CountedPlan> listSeenPlans(RunTruth run, int agent) {
    return listSeenTotals(run, agent).stream()
        .map(total -> total.plans()[agent])
        .distinct()
        .toList();
  }

  private List<TotalTruth> listSeenTotals(RunTruth run, int agent) {
    return listSeenTotals(rounds, run, agent);
  }

  static List<TotalTruth> listSeenTotals(RoundChecker rounds, RunTruth run, int agent) {
    return rounds.getRecordedTotals().stream()
        .filter(total -> total.run().getRequest().date().equals(run.getRequest().date()))
        .filter(total -> agent < total.plans().length)
        .toList();
  }

  /** Returns whether no combination of the seen plans is near a candidate, in one part. */
  private boolean isIndependent(RunTruth run, int agent, Function<int[], double[]> selectPart) {
    return isIndependent(
        listSeenPlans(run, agent).stream()
            .filter(CountedPlan::isJoined)
            .map(CountedPlan::getWatts)
            .toList(),
        run.listCandidates(agent).stream().map(CountedPlan.Candidate::getWatts).toList(),
        selectPart);
  }

  private static boolean isIndependent(
      List<int[]> seen, List<int[]> candidates, Function<int[], double[]> selectPart) {
    List<double[]> basis = new ArrayList<>();
    for (int[] watts : seen) {
      double[] residual = computeResidual(selectPart.apply(watts), basis);
      double norm = computeNorm(residual);
      if (norm > 1e-6) {
        basis.add(Arrays.stream(residual).map(value -> value / norm).toArray());
      }
    }
    return candidates.stream()
        .map(watts -> computeResidual(selectPart.apply(watts), basis))
        .allMatch(residual -> computeNorm(residual) > NOVEL_WATTS * Math.sqrt(residual.length));
  }

  private static boolean hasOtherEnergy(
      RunTruth run, PlanParts parts, int agent, CountedPlan plan, double minDifference) {
    long energy = parts.computeValues(Part.ENERGY, plan)[0];
    return run.listCandidates(agent).stream()
        .allMatch(
            candidate ->
                Math.abs(parts.computeEnergy(candidate.getWatts()) - energy) > minDifference);
  }

  private static double[] computeResidual(double[] values, List<double[]> basis) {
    double[] residual = values.clone();
    for (double[] axis : basis) {
      double factor =
          IntStream.range(0, values.length).mapToDouble(slot -> residual[slot] * axis[slot]).sum();
      Arrays.setAll(residual, slot -> residual[slot] - factor * axis[slot]);
    }
    return residual;
  }

  private static double computeNorm(double[] vector) {
    return Math.sqrt(Arrays.stream(vector).map(value -> value * value).sum());
  }

  /**
   * The last update may stay out only if adding it raises the cost, or the worst shortfall above
   * that of the round from which the root has continued, or of an amendment's first round, whose
   * plans set its own. It is added to the round at which the root has reverted it, since no root
   * opens it twice, or else to the final one. One that has lost a member cannot be judged.
   */
  private void checkLastUpdate(RunTruth run, Set<Integer> waiting) {
    int attempt =
        getUpdates(run).opened.values().stream().mapToInt(Update::attempt).max().orElse(-1);

    Map<Integer, Update> members = new HashMap<>(getUpdates(run).opened);
    members.values().removeIf(update -> update.attempt() != attempt);
    if (members.isEmpty()
        || !waiting.containsAll(members.keySet())
        || members.keySet().stream().anyMatch(agent -> findOpenedUpdate(run, agent).isEmpty())) {
      return;
    }
    TotalTruth total =
        getUpdates(run)
            .revertedTo
            .getOrDefault(attempt, run.createTotal("the final round", run.getTokens()));
    Cost cost = RoundChecker.computeCost(run, total.computeZoneTotals());
    members.forEach((agent, update) -> total.plans()[agent] = update.plan());
    List<long[]> zoneTotals = total.computeZoneTotals();
    require(
        RoundChecker.computeCost(run, zoneTotals).compareTo(cost) >= 0
            || LimitChecker.raisesWorstShortfall(run, getUpdates(run).baseRoundNumber, zoneTotals),
        Invariant.LIVE,
        () ->
            "run %s leaves out the update of agents %s, which lowers its cost"
                .formatted(run.getId(), members.keySet()));
  }

  private boolean countsTowardMinMovers(RunTruth run, int agent) {
    ClusterShape shape = simulation.getShape();
    return agent >= shape.getStandInCount()
        || shape.enrolledCount() < 2 * run.getRequest().tree().minMovers();
  }
}
