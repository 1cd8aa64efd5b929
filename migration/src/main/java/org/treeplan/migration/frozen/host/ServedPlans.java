package org.treeplan.migration.frozen.host;

import java.util.List;

/** The content of a file in {@code rounds/served}. */
record ServedPlans(List<ServedPlan> plans) {}
