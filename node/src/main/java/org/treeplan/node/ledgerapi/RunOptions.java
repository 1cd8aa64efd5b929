package org.treeplan.node.ledgerapi;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.protocol.run.TreeSettings;

/** The optional settings of a run, as JSON. A null field takes its default. */
@JsonInclude(JsonInclude.Include.NON_NULL)
public class RunOptions {
  public @Nullable String cost;
  public @Nullable Integer fanout;
  public @Nullable Integer cohortSize;
  public @Nullable Integer minMovers;
  public @Nullable Integer maxIterations;
  public @Nullable Long seed;
  public @Nullable Boolean comfortPhase;
  public @Nullable Boolean subtreeFeedback;
  public @Nullable Boolean relays;
  public @Nullable Double closeFraction;

  /** For plans without a calendar: the number of equal slots into which the day is divided. */
  public @Nullable Integer slotCount;

  public TreeSettings createTreeSettings(long defaultSeed) {
    TreeSettings shape =
        TreeSettings.create(
            requireNonNullElse(fanout, TreeSettings.DEFAULT_FANOUT),
            requireNonNullElse(cohortSize, TreeSettings.DEFAULT_COHORT_SIZE),
            requireNonNullElse(minMovers, TreeSettings.DEFAULT_MIN_MOVERS),
            requireNonNullElse(seed, defaultSeed));
    return new TreeSettings(
        shape.fanout(),
        shape.cohortSize(),
        shape.minMovers(),
        shape.seed(),
        requireNonNullElse(subtreeFeedback, shape.subtreeFeedback()),
        requireNonNullElse(relays, shape.relays()),
        requireNonNullElse(closeFraction, shape.closeFraction()));
  }

  public SearchSettings createSearchSettings() {
    SearchSettings defaults = SearchSettings.create(Objective.of(requireNonNullElse(cost, "peak")));
    return new SearchSettings(
        defaults.objective(),
        requireNonNullElse(maxIterations, defaults.maxIterations()),
        requireNonNullElse(comfortPhase, defaults.comfortPhase()));
  }
}
