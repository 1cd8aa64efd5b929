package org.treeplan.migration.frozen.host;

/** The content of {@code rounds/ledger-time}. */
record StoredTime(long ledgerMillis) {}
