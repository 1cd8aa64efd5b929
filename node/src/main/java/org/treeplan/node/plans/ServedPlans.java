package org.treeplan.node.plans;

import java.util.List;
import org.treeplan.protocol.member.ServedPlan;

/** The content of one of the {@link ServedFiles}. */
record ServedPlans(List<ServedPlan> plans) {}
