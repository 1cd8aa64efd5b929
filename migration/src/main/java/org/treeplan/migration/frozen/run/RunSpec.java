package org.treeplan.migration.frozen.run;

import java.util.BitSet;
import java.util.List;

/**
 * The immutable definition of a run.
 *
 * @param key identifies the run in messages and key derivation; unlike {@code id}, it is not reused
 *     after the ledger is restored from a backup
 * @param repeat whether an earlier run exists for the same date, or a restore may have lost one
 * @param openedAtMillis rises with each run of a date, like {@code key}, whatever the clock says. A
 *     reopened run keeps it
 * @param windowStartMillis the leader's time when this was created; 0 stands for {@code
 *     openedAtMillis}
 * @param omittedHomeCount the enrolled agents that the roster lacks
 */
public record RunSpec(
    long key,
    int number,
    String id,
    boolean repeat,
    long openedAtMillis,
    RunRequest request,
    Roster roster,
    RunGrid runGrid,
    long windowStartMillis,
    int omittedHomeCount) {

  private static final long MAX_BACKUP_TIMEOUT_MILLIS = 8_000;
  private static final long MAX_MARGIN_MILLIS = 60_000;

  /** The longest time by which {@link #getCloseAtMillis} precedes the cutoff. */
  public static final long MAX_CLOSING_MILLIS = MAX_MARGIN_MILLIS + MAX_BACKUP_TIMEOUT_MILLIS;

  /** Returns the enforced nodes and their zones. */
  public Grid getGrid() {
    return runGrid.grid();
  }

  public int getZone(int rosterIndex) {
    return runGrid.getZone(rosterIndex);
  }

  /** Returns an index that does not tell enrolled homes from stand-ins. */
  public RosterIndex createRosterIndex() {
    return new RosterIndex(roster, Integer.MAX_VALUE);
  }

  /** Returns this without the parts that grow with the roster. */
  public RunSpec withoutAgents() {
    return copyWith(request, new Roster(List.of(), new BitSet()), runGrid.withoutAgents());
  }

  /** Returns when the ledger finalizes the run: early enough to survive a leader election. */
  public long getFinalizeAtMillis() {
    return request.cutoffMillis() - getMarginMillis();
  }

  /** Returns how long the final entry waits for the hosts' backups of the last round, at most. */
  public long getBackupTimeoutMillis() {
    return Math.min(getMarginMillis() / 4, MAX_BACKUP_TIMEOUT_MILLIS);
  }

  /** Returns when the ledger stops accepting rounds after round 0. */
  public long getCloseAtMillis() {
    return getFinalizeAtMillis() - getBackupTimeoutMillis();
  }

  /** Returns whether an entry of ledger format 6 or later opened the run. */
  public boolean wasOpenedInFormat6() {
    return windowStartMillis != 0;
  }

  public long getWindowStartMillis() {
    return wasOpenedInFormat6() ? windowStartMillis : openedAtMillis;
  }

  private long getMarginMillis() {
    long window = request.cutoffMillis() - getWindowStartMillis();
    return Math.max(Math.min(window / 3, 5_000), Math.min(window / 10, MAX_MARGIN_MILLIS));
  }

  public long getStartAtMillis() {
    return Math.min(request.startAtMillis(), getFinalizeAtMillis());
  }

  public RunSpec withRequest(RunRequest other) {
    return copyWith(other, roster, runGrid);
  }

  private RunSpec copyWith(RunRequest newRequest, Roster newRoster, RunGrid newGrid) {
    return new RunSpec(
        key,
        number,
        id,
        repeat,
        openedAtMillis,
        newRequest,
        newRoster,
        newGrid,
        windowStartMillis,
        omittedHomeCount);
  }

  public RunSpec withLookaheadIncluded(boolean isIncluded) {
    return withRequest(request.withLookaheadIncluded(isIncluded));
  }
}
