package org.treeplan.node.plans;

import java.util.List;

/** The content of one of the {@link ServedFiles}. */
record ServedPlans(List<ServedPlan> plans) {}
