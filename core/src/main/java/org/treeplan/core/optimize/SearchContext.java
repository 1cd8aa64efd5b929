package org.treeplan.core.optimize;

import org.treeplan.core.grid.Grid;

/** The constants of one run's search at the root. */
record SearchContext(
    SearchSettings settings, Grid grid, Effort effort, int cohortCount, int minMovers) {}
