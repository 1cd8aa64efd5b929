package org.treeplan.protocol.run;

import java.util.List;
import org.treeplan.core.calendar.StandardProfile;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.protocol.topology.Roster;

/** Run definitions for unit tests. */
public final class TestSpecs {
  public static final int SLOT_COUNT = 2;
  public static final int AGENTS_PER_HOST = 10;
  public static final int AGENT_COUNT = 10 * AGENTS_PER_HOST;

  private TestSpecs() {}

  public static RunSpec createSpec(boolean finalizeWhenConverged) {
    RunRequest request =
        new RunRequest(
            1,
            "2027-01-12",
            "UTC",
            0,
            900,
            StandardProfile.createShape(SLOT_COUNT),
            60_000,
            600_000,
            finalizeWhenConverged,
            TreeSettings.create(4, 512, 32, 1),
            SearchSettings.create(Objective.of("peak")));
    Roster roster = new Roster(List.of(new Roster.Range(0, AGENT_COUNT, 0, AGENTS_PER_HOST)));
    return new RunSpec(1, 1, "2027-01-12-1", 0, request, roster, RunGrid.NONE);
  }
}
