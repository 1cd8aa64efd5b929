package org.treeplan.protocol.member;

import java.util.List;
import org.treeplan.core.plan.PlanSet;

/** The durable plan sets of a host's agents. Called on the host's scheduler, so it must be fast. */
@FunctionalInterface
public interface PlanSource {
  /**
   * Returns every plan set that {@code agent} has synced to disk for the ISO {@code date}, newest
   * first. An agent joins a run with the newest one, and later finds it again by its digest.
   */
  List<PlanSet> getVersions(int agent, String date);
}
