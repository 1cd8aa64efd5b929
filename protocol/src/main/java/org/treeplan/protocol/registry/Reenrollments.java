package org.treeplan.protocol.registry;

import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.Predicate;

/**
 * Lets a removed home enroll again under its agent number, to which its backups, tokens and stored
 * data are bound. Its billed energy may differ then. Totals include standard profiles, so a date
 * that has a run keeps the earlier energy. Not thread-safe.
 */
public final class Reenrollments {
  /**
   * An agent's earlier energy, which applies before {@code firstDate} and on {@code runDates}. All
   * dates are ISO dates.
   */
  public record EnergyChange(
      int agent, long earlierWattHours, String firstDate, List<String> runDates) {}

  /** The time at which the operator has removed {@code agent}. */
  public record Removal(int agent, long timeMillis) {}

  /** The time that the operator has to invite a removed home again, even if no run lists it. */
  private static final long MIN_RETENTION_MILLIS = Duration.ofDays(7).toMillis();

  /** The agents that the operator has removed, until their id is enrolled again or erased. */
  private final Map<String, Integer> removedNumbersById = new HashMap<>();

  /** For those of {@link #removedNumbersById} whose time is known. */
  private final Map<Integer, Removal> removalsByAgent = new TreeMap<>();

  /** By agent number, oldest first. */
  private final Map<Integer, List<EnergyChange>> changesByAgent = new TreeMap<>();

  Reenrollments(
      BitSet removedAgents,
      IntFunction<String> getId,
      List<EnergyChange> changes,
      List<Removal> removals) {
    removedAgents.stream().forEach(number -> removedNumbersById.put(getId.apply(number), number));
    changes.forEach(this::addChange);
    removals.forEach(removal -> removalsByAgent.put(removal.agent(), removal));
  }

  void addRemovedAgent(String agentId, int number, long nowMillis) {
    removedNumbersById.put(agentId, number);
    removalsByAgent.put(number, new Removal(number, nowMillis));
  }

  /** Returns the agents that were removed recently, or whose id {@code isInvited} again. */
  BitSet findReturningAgents(long nowMillis, Predicate<String> isInvited) {
    BitSet numbers = new BitSet();
    removedNumbersById.forEach(
        (id, number) -> {
          Removal removal = removalsByAgent.get(number);
          numbers.set(
              number,
              isInvited.test(id)
                  || (removal != null && nowMillis < removal.timeMillis() + MIN_RETENTION_MILLIS));
        });
    return numbers;
  }

  Optional<Integer> findRemovedNumber(String agentId) {
    return Optional.ofNullable(removedNumbersById.get(agentId));
  }

  void recordEnrollment(String agentId) {
    findRemovedNumber(agentId).ifPresent(removalsByAgent::remove);
    removedNumbersById.remove(agentId);
  }

  void eraseAgent(AgentRecord agent) {
    removedNumbersById.remove(agent.id(), agent.number());
    removalsByAgent.remove(agent.number());
    changesByAgent.remove(agent.number());
  }

  /** Retains the energy of {@code agent} for the past and for the ISO {@code runDates}. */
  void retainEnergy(AgentRecord agent, long nowMillis, Collection<String> runDates) {
    String today = LocalDate.ofInstant(Instant.ofEpochMilli(nowMillis), ZoneOffset.UTC).toString();
    addChange(
        new EnergyChange(
            agent.number(),
            agent.dailyWattHours(),
            today,
            runDates.stream().filter(date -> date.compareTo(today) >= 0).sorted().toList()));
  }

  long getDailyWattHours(int agent, String date, long currentWattHours) {
    for (EnergyChange change : changesByAgent.getOrDefault(agent, List.of())) {
      if (date.compareTo(change.firstDate()) < 0 || change.runDates().contains(date)) {
        return change.earlierWattHours();
      }
    }
    return currentWattHours;
  }

  BitSet getRemovedAgents() {
    BitSet numbers = new BitSet();
    removedNumbersById.values().forEach(numbers::set);
    return numbers;
  }

  List<EnergyChange> listChanges() {
    return changesByAgent.values().stream().flatMap(List::stream).toList();
  }

  List<Removal> listRemovals() {
    return List.copyOf(removalsByAgent.values());
  }

  private void addChange(EnergyChange change) {
    changesByAgent.computeIfAbsent(change.agent(), unused -> new ArrayList<>()).add(change);
  }
}
