package org.treeplan.node.plans;

/** The content of a {@link HostClock}'s file. */
record StoredTime(long ledgerMillis) {}
