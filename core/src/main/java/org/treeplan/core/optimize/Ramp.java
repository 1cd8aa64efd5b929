package org.treeplan.core.optimize;

/** Geometric interpolation, from the start value at position 0 to the end value at 1. */
record Ramp(double position) {
  double interpolate(double start, double end) {
    return start * StrictMath.pow(end / start, position);
  }
}
