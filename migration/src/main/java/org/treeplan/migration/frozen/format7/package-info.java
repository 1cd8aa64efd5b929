/**
 * The state machine of ledger format 7, reduced to what applies entries and reads and writes
 * snapshots. Its rules must never change: an entry that was refused must be refused again.
 */
package org.treeplan.migration.frozen.format7;
