package org.treeplan.testkit.simulation;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.host.EnrolledKeys;
import org.treeplan.protocol.host.KnownRounds;
import org.treeplan.protocol.host.RoundStore;
import org.treeplan.protocol.member.PlanSource;
import org.treeplan.protocol.member.ServedPlan;

/** Plan sets by agent and date, and the known rounds of each date. */
public final class PlanDisk implements PlanSource, RoundStore {
  private record Key(int agent, String date) {}

  private final Map<Key, List<PlanSet>> versions = new HashMap<>();
  private final Map<String, KnownRounds> roundsByDate = new HashMap<>();
  private final Map<PlanSet, int[]> carriedWattsByPlans = new HashMap<>();
  private EnrolledKeys enrolledKeys = EnrolledKeys.NONE;
  private final Map<Key, ServedPlan> servedPlans = new HashMap<>();
  private CompletableFuture<?> pendingUpdate = CompletableFuture.completedFuture(true);
  private boolean damaged;
  private long requestMillis;

  @Override
  public Optional<PlanSet> findLatestVersion(int agent, String date, long openedAtMillis) {
    return getVersions(agent, date).stream().findFirst();
  }

  @Override
  public long getRequestMillis(int agent, String date, long openedAtMillis) {
    return requestMillis;
  }

  @Override
  public int[] getCarriedWatts(int agent, String date, PlanSet plans) {
    return carriedWattsByPlans.getOrDefault(plans, new int[0]);
  }

  /** Declares that {@code plans} include a carry-over of {@code watts}. */
  public void setCarriedWatts(PlanSet plans, int[] watts) {
    carriedWattsByPlans.put(plans, watts);
  }

  /** Sets the time at which all stored plans were submitted, which is 0 by default. */
  public void setRequestMillis(long millis) {
    requestMillis = millis;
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
  public ServedPlan getServedPlan(int agent, String date) {
    return servedPlans.getOrDefault(new Key(agent, date), ServedPlan.NONE);
  }

  @Override
  public CompletableFuture<?> runAfterUpdates(Runnable reader) {
    return pendingUpdate.thenRun(reader);
  }

  /** Makes {@link #runAfterUpdates} wait for {@code update}. */
  void setPendingUpdate(CompletableFuture<?> update) {
    pendingUpdate = update;
  }

  void storeServedPlan(String date, ServedPlan plan) {
    servedPlans.put(new Key(plan.agent(), date), plan);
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
   * Drops the newest {@code versionCount} plan sets of each agent and date, as an old or empty disk
   * does.
   */
  public void dropVersions(int versionCount) {
    damaged = true;
    roundsByDate.clear();
    servedPlans.clear();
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
}
