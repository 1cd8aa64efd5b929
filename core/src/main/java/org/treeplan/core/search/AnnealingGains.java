package org.treeplan.core.search;

/**
 * The gains of a stage of the {@link Annealer}.
 *
 * @param stepGain multiplies the Newton step
 * @param keptShare see {@link HessianEstimator#addSamples}
 * @param redrawRate the share of the homes that redraw their noise, per length of the step. Their
 *     moves show the Hessian in all directions, and not only along the step
 * @param freezeFactor changes of this many times the step's change of a slot are frozen
 */
record AnnealingGains(double stepGain, double keptShare, double redrawRate, double freezeFactor) {
  static AnnealingGains select(Annealer.Stage stage) {
    return switch (stage) {
      case COOLING -> new AnnealingGains(1.1, 0.25, 2.5, 40);
      case SETTLING -> new AnnealingGains(0.8, 0.9, 0.5, 20);
      case SWEEPING -> new AnnealingGains(0.8, 0.7, 0.7, 2);
      case CORRECTING -> new AnnealingGains(0.8, 0.8, 0.4, 1.8);
    };
  }
}
