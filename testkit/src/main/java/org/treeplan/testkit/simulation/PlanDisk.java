package org.treeplan.testkit.simulation;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.member.PlanSource;

/** Plan sets by agent and date. */
public final class PlanDisk implements PlanSource {
  private record Key(int agent, String date) {}

  private final Map<Key, List<PlanSet>> versions = new HashMap<>();
  private boolean damaged;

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
    versions.replaceAll((key, stored) -> stored.stream().skip(versionCount).toList());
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
