package org.treeplan.node.ledgerapi;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.cost.Weights;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.TreeSettings;

/** The optional settings of a run, as JSON. A null field takes its default. */
@JsonInclude(JsonInclude.Include.NON_NULL)
public class RunOptions extends DailyInputs {
  public @Nullable Double alpha;
  public @Nullable Double beta;
  public @Nullable Double costUnitWatts;

  public @Nullable Boolean classic;
  public @Nullable Boolean reshuffle;
  public @Nullable Integer fanout;
  public @Nullable Integer cohortSize;
  public @Nullable Integer minMovers;
  public @Nullable Integer maxIterations;
  public @Nullable Long seed;
  public @Nullable Boolean comfortPhase;
  public @Nullable Double burdenWeight;
  public @Nullable Boolean subtreeFeedback;
  public @Nullable Integer holderCount;

  /** Has no effect, because every gateway is a relay. Stored schedules may still name it. */
  public @Nullable Boolean relays;

  public @Nullable Double closeFraction;

  /** For plans without a calendar: the number of equal slots into which the day is divided. */
  public @Nullable Integer slotCount;

  public @Nullable Integer lookaheadHours;

  /** Completes the objective and the privacy floor from {@code base}, the run that is amended. */
  void inheritSettings(RunRequest base) {
    Objective objective = base.withLookaheadIncluded(true).search().objective();
    applyDefaults(DailyInputs.of(objective));
    alpha = requireNonNullElse(alpha, objective.weights().alpha());
    beta = requireNonNullElse(beta, objective.weights().beta());
    costUnitWatts = requireNonNullElse(costUnitWatts, objective.weights().unitWatts());
    lookaheadHours = requireNonNullElse(lookaheadHours, computeLookaheadHours(base));
    burdenWeight = requireNonNullElse(burdenWeight, base.search().burdenWeight());
    minMovers = requireNonNullElse(minMovers, base.tree().minMovers());
  }

  /** Returns whether the curves of {@code other} cover the horizon that these options ask for. */
  boolean acceptsLookaheadOf(RunRequest other) {
    return lookaheadHours == null || lookaheadHours == computeLookaheadHours(other);
  }

  private static int computeLookaheadHours(RunRequest request) {
    int slotCount = request.withLookaheadIncluded(true).search().objective().lookaheadSlotCount();
    return (int) Math.ceil(slotCount * request.slotSeconds() / 3600.0);
  }

  public TreeSettings createTreeSettings(long defaultSeed) {
    TreeSettings shape =
        Boolean.TRUE.equals(classic)
            ? TreeSettings.createClassic(TreeSettings.DEFAULT_CLASSIC_FANOUT, defaultSeed)
            : TreeSettings.create(
                TreeSettings.DEFAULT_FANOUT,
                TreeSettings.DEFAULT_COHORT_SIZE,
                TreeSettings.DEFAULT_MIN_MOVERS,
                defaultSeed);
    return new TreeSettings(
        requireNonNullElse(fanout, shape.fanout()),
        requireNonNullElse(cohortSize, shape.cohortSize()),
        requireNonNullElse(minMovers, shape.minMovers()),
        requireNonNullElse(seed, shape.seed()),
        requireNonNullElse(subtreeFeedback, shape.subtreeFeedback()),
        requireNonNullElse(holderCount, shape.holderCount()),
        requireNonNullElse(closeFraction, shape.closeFraction()));
  }

  public SearchSettings createSearchSettings() {
    SearchSettings defaults = SearchSettings.create(createObjective(createWeights()));
    return new SearchSettings(
        defaults.objective(),
        requireNonNullElse(maxIterations, defaults.maxIterations()),
        requireNonNullElse(comfortPhase, defaults.comfortPhase()),
        selectMethod(),
        requireNonNullElse(burdenWeight, defaults.burdenWeight()));
  }

  private Weights createWeights() {
    return new Weights(
        requireNonNullElse(alpha, 0.0),
        requireNonNullElse(beta, 0.0),
        requireNonNullElse(costUnitWatts, Weights.NONE.unitWatts()),
        Weights.NONE.agentCount());
  }

  private SearchSettings.Method selectMethod() {
    boolean reshuffles = Boolean.TRUE.equals(reshuffle);
    if (Boolean.TRUE.equals(classic)) {
      return reshuffles ? SearchSettings.Method.CLASSIC_RESHUFFLED : SearchSettings.Method.CLASSIC;
    }
    if (reshuffles) {
      throw new IllegalArgumentException(
          "reshuffle requires classic; a private run redraws its cohorts by itself");
    }
    return SearchSettings.Method.PRIVATE;
  }
}
