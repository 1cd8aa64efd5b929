package org.treeplan.testkit.privacy;

import static org.treeplan.testkit.simulation.Violation.require;

import java.nio.DoubleBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.protocol.message.Call;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.message.RoleResult;
import org.treeplan.protocol.runtime.Peers;
import org.treeplan.testkit.simulation.Observer;
import org.treeplan.testkit.simulation.Simulation;
import org.treeplan.testkit.simulation.Violation.Invariant;
import org.treeplan.testkit.simulation.check.CheckedCluster;
import org.treeplan.testkit.simulation.check.CountedPlan;
import org.treeplan.testkit.simulation.check.RoundChecker;
import org.treeplan.testkit.simulation.check.RunTruth;
import org.treeplan.testkit.simulation.check.TotalTruth;

/**
 * Lists the totals that the operator sees, and audits their combinations. It sees each total that
 * the ledger has recorded, and a working total if any unsealed vector, in whichever field, is an
 * affine function of it.
 */
final class ObserverAudit implements Observer {
  /** A working total that {@code field} of some message shows. */
  record Sighting(String field, WorkingTotal total) {}

  private static final double MAX_FIT_ERROR_WATTS = 1;

  private final Simulation simulation;
  private final RoundChecker rounds;
  private final Parties parties;
  private final BitSet vectorLengths = new BitSet();
  private final Map<RunTruth, TotalLog> logsByRun = new LinkedHashMap<>();
  private final Map<DoubleBuffer, String> fieldsByVector = new LinkedHashMap<>();

  ObserverAudit(CheckedCluster cluster, Parties parties) {
    this.parties = parties;
    simulation = cluster.getSimulation();
    rounds = cluster.getRounds();
  }

  @Override
  public void onSend(int from, int to, Message message, byte[] bytes) {
    if (message instanceof Message.RelayPoll poll) {
      logsByRun
          .computeIfAbsent(rounds.getRun(poll.poll().getRun()), TotalLog::new)
          .recordPoll(poll);
    } else if (Peers.isHost(from)
        && message instanceof Message.Forwarded forwarded
        && forwarded.call() instanceof Call.RoleResponse response
        && response.result() instanceof RoleResult.RevealedRound revealed) {
      checkRecorded(rounds.getRun(response.run()), revealed.round().total());
    }
    new VectorScanner(
            vectorLengths::get,
            (field, vector) -> fieldsByVector.putIfAbsent(DoubleBuffer.wrap(vector), field))
        .scanRecord((Record) message);
  }

  @Override
  public void onCommit(Command command, Reply reply, byte[] entry) {
    for (RunTruth run : rounds.getRuns()) {
      int slotCount = run.getRequest().getSlotCount();
      for (int length : List.of(slotCount, slotCount - run.getRequest().getFrozenSlotCount())) {
        vectorLengths.set(length);
        vectorLengths.set(Aggregate.getWidth(length));
      }
    }
  }

  /** The homes know a total only from the ledger, so no root may reveal one that it lacks. */
  private void checkRecorded(RunTruth run, long[] aggregate) {
    long[] watts = Aggregate.getWatts(aggregate);
    List<TotalTruth> totals = new ArrayList<>(rounds.getRecordedTotals());
    Collections.reverse(totals);
    require(
        totals.stream()
                .filter(total -> getScope(total.run()).equals(getScope(run)))
                .anyMatch(
                    total ->
                        Arrays.equals(total.computeWatts(), watts)
                            || Arrays.equals(sumJoinedWatts(total), watts))
            || Arrays.equals(
                watts,
                new TotalTruth(
                        run,
                        "",
                        IntStream.range(0, run.getAgentCount())
                            .mapToObj(run::getCountedPlan)
                            .toArray(CountedPlan[]::new))
                    .computeWatts()),
        Invariant.PRIVATE,
        () -> "the root of run " + run.getId() + " reveals a total whose tokens the ledger lacks");
  }

  /** The root reveals round 0 without the standard profiles. */
  private static long[] sumJoinedWatts(TotalTruth total) {
    long[] sum = new long[Aggregate.getWidth(total.run().getRequest().getSlotCount())];
    Arrays.stream(total.plans()).filter(CountedPlan::isJoined).forEach(plan -> plan.addTo(sum));
    return Aggregate.getWatts(sum);
  }

  List<WorkingTotal> listWorkingTotals() {
    return logsByRun.values().stream().flatMap(log -> log.listTotals().stream()).toList();
  }

  /**
   * Returns the working totals that some field shows, although the ledger has not recorded them.
   */
  List<Sighting> listUnrecordedSightings() {
    List<WorkingTotal> known =
        rounds.getRecordedTotals().stream()
            .map(total -> new WorkingTotal(total, 0, total.computeWatts()))
            .toList();
    List<WorkingTotal> working = listWorkingTotals();
    List<Sighting> sightings = new ArrayList<>();
    fieldsByVector.forEach(
        (vector, field) -> {
          Predicate<WorkingTotal> isShown =
              total -> total.computeFitError(vector.array()) <= MAX_FIT_ERROR_WATTS;
          if (known.stream().noneMatch(isShown)) {
            working.stream()
                .filter(isShown)
                .findFirst()
                .ifPresent(total -> sightings.add(new Sighting(field, total)));
          }
        });
    return sightings;
  }

  /** Returns each remainder below {@code limitByMinMovers} of its zone's {@code min_movers}. */
  List<DisclosureAudit.Remainder> findRemainders(IntUnaryOperator limitByMinMovers, int... slots) {
    List<TotalTruth> totals = new ArrayList<>(rounds.getRecordedTotals());
    listUnrecordedSightings().stream()
        .map(sighting -> sighting.total().truth())
        .distinct()
        .forEach(totals::add);
    return IntStream.range(0, totals.size())
        .mapToObj(
            index ->
                findRemainders(
                    totals.subList(0, index), totals.get(index), limitByMinMovers, slots))
        .flatMap(List::stream)
        .toList();
  }

  private List<DisclosureAudit.Remainder> findRemainders(
      List<TotalTruth> all, TotalTruth latest, IntUnaryOperator limitByMinMovers, int[] slots) {
    RunTruth run = latest.run();
    List<TotalTruth> earlier =
        all.stream().filter(total -> getScope(total.run()).equals(getScope(run))).toList();
    int maxMinMovers =
        earlier.stream()
            .mapToInt(total -> total.run().getRequest().tree().minMovers())
            .min()
            .orElse(Integer.MAX_VALUE);
    BitSet secretAgents = new BitSet();
    IntStream.range(0, simulation.getShape().agentCount())
        .filter(agent -> !parties.isKnownToOperator(agent) && !parties.isExposed(agent, run))
        .forEach(secretAgents::set);
    return new DisclosureAudit(earlier, latest, secretAgents::get)
        .findRemainders(
            zone ->
                limitByMinMovers.applyAsInt(
                    Math.min(maxMinMovers, run.getSpec().getMinMovers(zone))),
            slots);
  }

  /** Returns what the first total of some date adds to that of the first date. */
  Optional<DisclosureAudit.Remainder> findNewRoundZero() {
    Map<Object, TotalTruth> firstTotals = new LinkedHashMap<>();
    rounds
        .getRecordedTotals()
        .forEach(total -> firstTotals.putIfAbsent(total.run().getRequest().date(), total));
    List<TotalTruth> totals = List.copyOf(firstTotals.values());
    return totals.stream()
        .skip(1)
        .flatMap(
            total ->
                new DisclosureAudit(
                        totals.subList(0, 1), total, agent -> !parties.isKnownToOperator(agent))
                    .findRemainders(zone -> Integer.MAX_VALUE).stream())
        .findFirst();
  }

  /** Returns the fewest homes in which two different working totals of one run differ. */
  OptionalInt findMinWorkingDifference() {
    return logsByRun.values().stream()
        .map(TotalLog::listTotals)
        .flatMapToInt(
            totals ->
                IntStream.range(0, totals.size())
                    .flatMap(
                        later ->
                            IntStream.range(0, later)
                                .map(
                                    earlier ->
                                        countDifferences(
                                            totals.get(earlier).truth(),
                                            totals.get(later).truth()))))
        .filter(count -> count > 0)
        .min();
  }

  private static int countDifferences(TotalTruth first, TotalTruth second) {
    return (int)
        IntStream.range(0, first.plans().length)
            .filter(
                agent ->
                    !Arrays.equals(
                        first.plans()[agent].getWatts(), second.plans()[agent].getWatts()))
            .count();
  }

  /**
   * Totals are combined within a scope. Without enrolled homes, a fresh run opens all plans again.
   */
  private Object getScope(RunTruth run) {
    return simulation.getShape().enrolledCount() > 0
        ? run.getRequest().date()
        : run.findBase().map(this::getScope).orElse(run);
  }
}
