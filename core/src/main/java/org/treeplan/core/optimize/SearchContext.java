package org.treeplan.core.optimize;

/** The constants of one run's search at the root. */
record SearchContext(SearchSettings settings, Effort effort, int cohortCount, int minMovers) {}
