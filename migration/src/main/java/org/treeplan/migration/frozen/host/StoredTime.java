package org.treeplan.migration.frozen.host;

/** The content of a {@link HostClock}'s file. */
record StoredTime(long ledgerMillis) {}
