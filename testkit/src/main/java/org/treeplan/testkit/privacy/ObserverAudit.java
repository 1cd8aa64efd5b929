package org.treeplan.testkit.privacy;

import java.nio.DoubleBuffer;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Reply;
import org.treeplan.testkit.simulation.Observer;
import org.treeplan.testkit.simulation.check.CheckedCluster;
import org.treeplan.testkit.simulation.check.RoundChecker;
import org.treeplan.testkit.simulation.check.RunTruth;

/**
 * Subtracts every pair of totals that a party sees on one date, and compares the difference with
 * the homes' true plans. A party sees a working total if any vector that it can read, in whichever
 * field, is an affine function of that total.
 */
final class ObserverAudit implements Observer {
  /** Each reads all that the previous one reads, because every message passes a gateway. */
  enum Viewer {
    API_CLIENT,
    HOME,
    ROLE,
    OPERATOR
  }

  /** An isolation, and the least informed viewer that sees both of its totals. */
  record Leak(Viewer viewer, String sources, TotalPair.Isolation isolation) {
    String describe() {
      return "%s reads %s: %s".formatted(viewer, sources, isolation.describe());
    }
  }

  private record Source(Viewer viewer, String field) {}

  private record Sighting(Source source, TotalTruth total) {}

  private static final double MAX_FIT_ERROR_WATTS = 1;

  private final RoundChecker rounds;
  private final Parties parties;
  private final int agentCount;
  private final boolean hasEnrolledHomes;
  private final BitSet vectorLengths = new BitSet();
  private final Map<RunTruth, TotalLog> logsByRun = new LinkedHashMap<>();
  private final Map<DoubleBuffer, Source> sourcesByVector = new LinkedHashMap<>();

  ObserverAudit(CheckedCluster cluster, Parties parties) {
    this.parties = parties;
    rounds = cluster.getRounds();
    agentCount = cluster.getSimulation().getShape().agentCount();
    hasEnrolledHomes = cluster.getSimulation().getShape().enrolledCount() > 0;
  }

  @Override
  public void onSend(int from, int to, Message message, byte[] bytes) {
    if (message instanceof Message.RelayPoll poll) {
      getLog(rounds.getRun(poll.poll().getRun())).recordPoll(poll);
    }
    Viewer viewer =
        parties.getParty(to) == Parties.OPERATOR
            ? Viewer.OPERATOR
            : message instanceof Message.HostPoll ? Viewer.HOME : Viewer.ROLE;
    new VectorScanner(
            vectorLengths::get,
            (field, vector) ->
                sourcesByVector.merge(
                    DoubleBuffer.wrap(vector),
                    new Source(viewer, field),
                    ObserverAudit::selectFirst))
        .scanRecord((Record) message);
  }

  @Override
  public void onCommit(Command command, Reply reply, byte[] entry) {
    for (RunTruth run : rounds.getRuns()) {
      getLog(run).recordLatestRound();
      int slotCount = run.getRequest().getSlotCount();
      for (int length : List.of(slotCount, slotCount - run.getRequest().getFrozenSlotCount())) {
        vectorLengths.set(length);
        vectorLengths.set(Aggregate.getWidth(length));
      }
    }
  }

  List<TotalTruth> listTotals() {
    return logsByRun.values().stream().flatMap(log -> log.listTotals().stream()).toList();
  }

  /** Returns the leaks of the least informed viewer first. */
  List<Leak> findLeaks() {
    List<Sighting> sightings = listSightings();
    List<Leak> leaks = new ArrayList<>();
    for (int index = 1; index < sightings.size(); index++) {
      Sighting later = sightings.get(index);
      for (Sighting earlier : sightings.subList(0, index)) {
        if (getScope(earlier.total().run()).equals(getScope(later.total().run()))) {
          Viewer viewer =
              Collections.max(List.of(earlier.source().viewer(), later.source().viewer()));
          String sources = earlier.source().field() + " and " + later.source().field();
          createPair(earlier.total(), later.total())
              .findIsolations(agent -> !parties.isKnownToOperator(agent))
              .forEach(isolation -> leaks.add(new Leak(viewer, sources, isolation)));
        }
      }
    }
    leaks.sort(Comparator.comparing(Leak::viewer));
    return leaks;
  }

  /** Returns the isolations of a root that has seen every working total. */
  List<TotalPair.Isolation> findRootIsolations() {
    List<TotalPair.Isolation> isolations = new ArrayList<>();
    for (TotalLog log : logsByRun.values()) {
      Set<LongBuffer> distinctWatts = new HashSet<>();
      List<TotalTruth> totals =
          log.listTotals().stream()
              .filter(total -> distinctWatts.add(LongBuffer.wrap(total.watts())))
              .toList();
      for (int later = 1; later < totals.size(); later++) {
        for (TotalTruth earlier : totals.subList(0, later)) {
          isolations.addAll(createPair(earlier, totals.get(later)).findIsolations(agent -> true));
        }
      }
    }
    return isolations;
  }

  /** Returns the fields from which some party reads a total. */
  List<String> listTotalFields() {
    return listSightings().stream().map(sighting -> sighting.source().field()).distinct().toList();
  }

  private List<Sighting> listSightings() {
    List<TotalTruth> totals = listTotals();
    Map<TotalTruth, Source> sourcesByTotal = new HashMap<>();
    totals.stream()
        .filter(TotalTruth::isPublished)
        .forEach(total -> sourcesByTotal.put(total, new Source(Viewer.API_CLIENT, "Round.total")));
    sourcesByVector.forEach(
        (vector, source) ->
            findTotal(totals, vector.array())
                .ifPresent(
                    total -> sourcesByTotal.merge(total, source, ObserverAudit::selectFirst)));
    return totals.stream()
        .filter(sourcesByTotal::containsKey)
        .map(total -> new Sighting(Objects.requireNonNull(sourcesByTotal.get(total)), total))
        .toList();
  }

  /** Returns the total that {@code vector} determines, and a published one if there is a choice. */
  private static Optional<TotalTruth> findTotal(List<TotalTruth> totals, double[] vector) {
    return totals.stream()
        .filter(total -> total.computeFitError(vector) <= MAX_FIT_ERROR_WATTS)
        .min(Comparator.comparing(total -> !total.isPublished()));
  }

  private TotalLog getLog(RunTruth run) {
    return logsByRun.computeIfAbsent(run, unused -> new TotalLog(run, agentCount));
  }

  private static TotalPair createPair(TotalTruth earlier, TotalTruth later) {
    int minMovers =
        Math.min(
            earlier.run().getRequest().tree().minMovers(),
            later.run().getRequest().tree().minMovers());
    return new TotalPair(earlier, later, minMovers);
  }

  private static Source selectFirst(Source left, Source right) {
    return right.viewer().compareTo(left.viewer()) < 0 ? right : left;
  }

  /**
   * Totals are paired within a scope. Without enrolled homes, a fresh run opens all plans again.
   */
  String getScope(RunTruth run) {
    return hasEnrolledHomes
        ? run.getRequest().date()
        : run.findBase().map(this::getScope).orElse(run.getId());
  }
}
