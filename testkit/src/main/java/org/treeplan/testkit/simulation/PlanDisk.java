package org.treeplan.testkit.simulation;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.host.EnrolledKeys;
import org.treeplan.protocol.host.KnownRound;
import org.treeplan.protocol.host.KnownRounds;
import org.treeplan.protocol.host.RoundStore;
import org.treeplan.protocol.member.Candidates;
import org.treeplan.protocol.member.FollowRule;
import org.treeplan.protocol.member.MeterReadings;
import org.treeplan.protocol.member.PlanSource;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.run.RunRequest;

/** Plan sets and requests by agent and date, and the known rounds of each date. */
public final class PlanDisk implements PlanSource, RoundStore {
  private record Key(int agent, String date) {}

  private final Map<Key, List<PlanSet>> versions = new HashMap<>();
  private final Map<String, KnownRounds> roundsByDate = new HashMap<>();
  private final Map<Key, int[]> servedWatts = new HashMap<>();
  private final Map<Key, int[]> frozenNights = new HashMap<>();
  private final Map<Key, MeterReadings> readings = new HashMap<>();
  private final Set<Key> optOuts = new HashSet<>();
  private EnrolledKeys enrolledKeys = EnrolledKeys.NONE;
  private CompletableFuture<?> pendingUpdate = CompletableFuture.completedFuture(true);
  private boolean damaged;

  /** The number of each agent's latest request; 0 for imported plans, which have no home state. */
  private long requestNumber;

  /** The greater numbers that backups have shown. The stored plans of those keys are outdated. */
  private final Map<Key, Long> restoredNumbers = new HashMap<>();

  /**
   * The candidates that repeat the served slots are eligible. If none does, all are, as after
   * {@code ?elapsed=ignore}.
   */
  @Override
  public Optional<Candidates> findCandidates(int agent, RunRequest request) {
    return findCandidates(agent, request.date());
  }

  Optional<Candidates> findCandidates(int agent, String date) {
    int[] served = getServedWatts(agent, date);
    return getVersions(agent, date).stream()
        .findFirst()
        .filter(plans -> !restoredNumbers.containsKey(new Key(agent, date)))
        .map(
            plans -> {
              int[] indexes =
                  IntStream.range(0, plans.getPlanCount())
                      .filter(
                          index ->
                              Arrays.equals(
                                  plans.getWatts(index),
                                  0,
                                  served.length,
                                  served,
                                  0,
                                  served.length))
                      .filter(index -> sharesNight(new Key(agent, date), plans.getWatts(index)))
                      .toArray();
              Candidates eligible =
                  indexes.length == 0
                      ? Candidates.of(plans)
                      : new Candidates(plans, indexes, false);
              return optOuts.contains(new Key(agent, date))
                  ? new Candidates(plans, new int[] {FollowRule.findStartIndex(eligible)}, true)
                  : eligible;
            });
  }

  /** Returns what the home was told in the elapsed slots. */
  public int[] getServedWatts(int agent, String date) {
    return servedWatts.getOrDefault(new Key(agent, date), new int[0]);
  }

  /** Leaves only the candidates eligible that end with {@code watts}, the load after midnight. */
  public void setFrozenNight(int agent, String date, int[] watts) {
    frozenNights.put(new Key(agent, date), watts);
  }

  private boolean sharesNight(Key key, int[] watts) {
    int[] night = frozenNights.getOrDefault(key, new int[0]);
    return Arrays.equals(watts, watts.length - night.length, watts.length, night, 0, night.length);
  }

  public void setServedWatts(int agent, String date, int[] watts) {
    servedWatts.put(new Key(agent, date), watts);
  }

  public void setRequestNumber(long number) {
    requestNumber = number;
  }

  @Override
  public boolean hasHomeState(int agent, String date) {
    return requestNumber > 0;
  }

  @Override
  public byte[] exportHomeState(int agent, String date, Optional<KnownRound> result) {
    long number = restoredNumbers.getOrDefault(new Key(agent, date), requestNumber);
    return number == 0 || date.equals(Command.StoreBackups.DEVICES)
        ? new byte[0]
        : BigInteger.valueOf(number).toByteArray();
  }

  @Override
  public CompletableFuture<Set<String>> restoreHomeStates(int agent, List<HomeState> states) {
    for (HomeState state : states) {
      long number = new BigInteger(state.content()).longValue();
      if (number > requestNumber) {
        restoredNumbers.merge(new Key(agent, state.date()), number, Math::max);
      }
    }
    return CompletableFuture.completedFuture(Set.of());
  }

  @Override
  public void storeEnrolledKeys(EnrolledKeys keys) {
    enrolledKeys = keys;
  }

  @Override
  public EnrolledKeys readEnrolledKeys() {
    return enrolledKeys;
  }

  @Override
  public void updateRounds(String date, UnaryOperator<KnownRounds> update) {
    roundsByDate.put(date, update.apply(getRounds(date)));
  }

  @Override
  public CompletableFuture<?> runAfterUpdates(Runnable reader) {
    return pendingUpdate.thenRun(reader);
  }

  /** Makes {@link #runAfterUpdates} wait for {@code update}. */
  void setPendingUpdate(CompletableFuture<?> update) {
    pendingUpdate = update;
  }

  @Override
  public List<String> listDates() {
    return roundsByDate.keySet().stream().sorted().toList();
  }

  @Override
  public KnownRounds getRounds(String date) {
    return roundsByDate.getOrDefault(date, KnownRounds.NONE);
  }

  @Override
  public List<PlanSet> getVersions(int agent, String date) {
    return versions.getOrDefault(new Key(agent, date), List.of());
  }

  /**
   * Drops the newest {@code versionCount} plan sets of each agent and date and all other data, as
   * an old or empty disk does.
   */
  public void dropVersions(int versionCount) {
    damaged = true;
    roundsByDate.clear();
    servedWatts.clear();
    readings.clear();
    frozenNights.clear();
    optOuts.clear();
    restoredNumbers.clear();
    enrolledKeys = EnrolledKeys.NONE;
    versions.replaceAll((key, stored) -> stored.stream().skip(versionCount).toList());
  }

  /** Keeps only the newest plan sets, as an empty disk does to which they are submitted again. */
  public void dropEarlierVersions() {
    dropVersions(0);
    versions.replaceAll((key, stored) -> stored.stream().limit(1).toList());
  }

  /** Returns whether this disk has ever lost data. */
  public boolean isDamaged() {
    return damaged;
  }

  void addVersion(int agent, String date, PlanSet plans) {
    versions.put(
        new Key(agent, date),
        Stream.concat(Stream.of(plans), getVersions(agent, date).stream()).distinct().toList());
  }

  public Optional<MeterReadings> findReadings(int agent, String date) {
    return Optional.ofNullable(readings.get(new Key(agent, date)));
  }

  void storeReadings(int agent, String date, MeterReadings stored) {
    readings.put(new Key(agent, date), stored);
  }

  void setOptedOut(int agent, String date, boolean isOptedOut) {
    if (isOptedOut) {
      optOuts.add(new Key(agent, date));
    } else {
      optOuts.remove(new Key(agent, date));
    }
  }
}
