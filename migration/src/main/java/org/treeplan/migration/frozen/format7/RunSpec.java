package org.treeplan.migration.frozen.format7;

import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * The immutable definition of a run.
 *
 * @param key identifies the run in messages and key derivation; unlike {@code id}, it is not reused
 *     after the ledger is restored from a backup
 * @param openedAtMillis rises with each run of a date, like {@code key}, whatever the clock says. A
 *     reopened run keeps it
 * @param windowStartMillis the leader's time when this was created
 * @param omittedHomeCount the enrolled agents that the roster lacks
 * @param lookaheadZones the zones that count load after midnight. Until round 0, this and the
 *     horizon of {@code request} can change
 */
public record RunSpec(
    long key,
    int number,
    String id,
    long openedAtMillis,
    RunRequest request,
    Roster roster,
    RunGrid runGrid,
    long windowStartMillis,
    int omittedHomeCount,
    BitSet lookaheadZones) {

  /** Creates a run whose window starts when it opens, and that has every enrolled home. */
  public RunSpec(
      long key,
      int number,
      String id,
      long openedAtMillis,
      RunRequest request,
      Roster roster,
      RunGrid runGrid) {
    this(
        key,
        number,
        id,
        openedAtMillis,
        request,
        roster,
        runGrid,
        openedAtMillis,
        0,
        selectAllZones(runGrid, request.includesLookahead()));
  }

  private static final long MAX_BACKUP_TIMEOUT_MILLIS = 8_000;
  private static final long MAX_MARGIN_MILLIS = 60_000;

  /** Returns the enforced nodes and their zones. */
  public Grid getGrid() {
    return runGrid.grid();
  }

  public List<Shortfall> listShortfalls(List<long[]> zoneTotals) {
    return Shortfall.listShortfalls(request, getGrid(), zoneTotals);
  }

  public int getZone(int rosterIndex) {
    return runGrid.getZone(rosterIndex);
  }

  /** Returns the fewest changes in a sum of {@code zone} that may be opened. */
  public int getMinMovers(int zone) {
    return runGrid.getMinMovers(zone, request.tree());
  }

  /** Returns an index that does not tell enrolled homes from stand-ins. */
  public RosterIndex createRosterIndex() {
    return new RosterIndex(roster, Integer.MAX_VALUE);
  }

  /** Returns this without the parts that grow with the roster. */
  public RunSpec withoutAgents() {
    return copyWith(request, new Roster(List.of()), runGrid.withoutAgents());
  }

  /** Returns when the ledger finalizes the run: early enough to survive a leader election. */
  public long getFinalizeAtMillis() {
    return request.cutoffMillis() - getMarginMillis();
  }

  /** Returns how long the final entry waits for the hosts' backups of the last round, at most. */
  public long getBackupTimeoutMillis() {
    long windowMillis = request.cutoffMillis() - windowStartMillis;
    long turnsMillis =
        TimeUnit.NANOSECONDS.toMillis(Timeouts.BACKUP_NANOS_PER_HOME * roster.getAgentCount());
    return Math.max(
        Math.min(getMarginMillis() / 4, MAX_BACKUP_TIMEOUT_MILLIS),
        Math.min(windowMillis / 10, turnsMillis * 3 / 2));
  }

  /** Returns when the ledger stops accepting rounds after round 0. */
  public long getCloseAtMillis() {
    return getFinalizeAtMillis() - getBackupTimeoutMillis();
  }

  private long getMarginMillis() {
    long window = request.cutoffMillis() - windowStartMillis;
    return Math.max(Math.min(window / 3, 5_000), Math.min(window / 10, MAX_MARGIN_MILLIS));
  }

  public RunSpec withRequest(RunRequest other) {
    return copyWith(other, roster, runGrid);
  }

  private RunSpec copyWith(RunRequest newRequest, Roster newRoster, RunGrid newGrid) {
    return new RunSpec(
        key,
        number,
        id,
        openedAtMillis,
        newRequest,
        newRoster,
        newGrid,
        windowStartMillis,
        omittedHomeCount,
        lookaheadZones);
  }

  /** Includes the lookahead in all zones, or excludes it. */
  public RunSpec withLookaheadIncluded(boolean isIncluded) {
    return withLookaheadZones(selectAllZones(runGrid, isIncluded));
  }

  /** Includes the lookahead, if the request offers one, unless {@code zones} is empty. */
  public RunSpec withLookaheadZones(BitSet zones) {
    RunRequest fitted = request.withLookaheadIncluded(!zones.isEmpty());
    return new RunSpec(
        key,
        number,
        id,
        openedAtMillis,
        fitted,
        roster,
        runGrid,
        windowStartMillis,
        omittedHomeCount,
        fitted.includesLookahead() ? zones : new BitSet());
  }

  private static BitSet selectAllZones(RunGrid runGrid, boolean isSelected) {
    BitSet zones = new BitSet();
    zones.set(0, runGrid.grid().getZoneCount(), isSelected);
    return zones;
  }
}
