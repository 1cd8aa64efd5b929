package org.treeplan.migration.frozen.host;

import java.util.List;

/** The content of one of the {@link ServedFiles}. */
record ServedPlans(List<ServedPlan> plans) {}
