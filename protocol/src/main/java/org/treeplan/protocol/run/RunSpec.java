package org.treeplan.protocol.run;

import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.treeplan.core.grid.Grid;
import org.treeplan.protocol.timing.Timeouts;
import org.treeplan.protocol.topology.Roster;
import org.treeplan.protocol.topology.RosterIndex;
import org.treeplan.protocol.topology.ZoneIndex;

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
  private static final long MIN_SEARCH_MILLIS = 60_000;

  /** Returns the enforced nodes and their zones. */
  public Grid getGrid() {
    return runGrid.grid();
  }

  public List<Shortfall> listShortfalls(List<long[]> zoneTotals) {
    return Shortfall.listShortfalls(request, getGrid(), zoneTotals);
  }

  /** Returns the grid for the root, which holds every total. Only a reduction's node has its id. */
  public Grid createRootGrid() {
    Optional<String> reducedId = request.terms().reduction().flatMap(RunTerms.Reduction::nodeId);
    return new Grid(
        getGrid().nodes().stream()
            .map(node -> node.withId(reducedId.filter(node.id()::equals).orElse("")))
            .toList(),
        getGrid().zoneNodes());
  }

  public int getZone(int rosterIndex) {
    return runGrid.getZone(rosterIndex);
  }

  /** Returns the fewest changes in a sum of {@code zone} that may be opened. */
  public int getMinMovers(int zone) {
    return runGrid.getMinMovers(zone, request.tree());
  }

  /** Returns the number that ends the id, which counts a date's runs of one kind from 1. */
  public int getOrdinal() {
    return Integer.parseInt(id.substring(id.lastIndexOf('-') + 1));
  }

  /** Returns an index that does not tell enrolled homes from stand-ins. */
  public RosterIndex createRosterIndex() {
    return new RosterIndex(roster, Integer.MAX_VALUE);
  }

  public ZoneIndex createZoneIndex() {
    return runGrid
        .ownZones()
        .map(
            own ->
                new ZoneIndex(
                    runGrid.zoneSizes(), runGrid.zoneMinMovers(), own::getZone, own::getRank))
        .orElseGet(
            () ->
                new ZoneIndex(
                    roster.getAgentCount(),
                    getGrid().getZoneCount(),
                    runGrid.zoneMinMovers(),
                    runGrid::getZone));
  }

  public RunSpec withAgents(Roster otherRoster, RunGrid otherGrid) {
    return copyWith(request, otherRoster, otherGrid);
  }

  /** Returns this without the parts that grow with the roster. */
  public RunSpec withoutAgents() {
    return copyWith(request, new Roster(List.of()), runGrid.withoutAgents());
  }

  /** Replaces each enforced node by the result of {@code mapper}. */
  public RunSpec mapNodes(UnaryOperator<Grid.Node> mapper) {
    var grid = new Grid(getGrid().nodes().stream().map(mapper).toList(), getGrid().zoneNodes());
    return copyWith(request, roster, runGrid.withGrid(grid));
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

  public long getStartAtMillis() {
    return Math.min(request.startAtMillis(), getFinalizeAtMillis());
  }

  /**
   * Returns when the gate closes, unless the root postpones that. It leaves the search a minute, or
   * half of a shorter window.
   */
  public long getGateClosureMillis() {
    long searchMillis = Math.min(MIN_SEARCH_MILLIS, (getCloseAtMillis() - getStartAtMillis()) / 2);
    return Math.max(
        getStartAtMillis(),
        Math.min(request.gateClosureMillis(), getCloseAtMillis() - searchMillis));
  }

  /** Returns whether the joins may be opened, when {@code readyCount} agents have plans. */
  public boolean canStart(long millisUntilStart, int readyCount) {
    return millisUntilStart <= 0
        || (!request.waitsForStart() && readyCount == roster.getAgentCount());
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

  /** Returns whether the run has a lookahead, in which {@code zone} counts no plan's own load. */
  public boolean isDayOnly(int zone) {
    return request.includesLookahead() && !lookaheadZones.get(zone);
  }

  private static BitSet selectAllZones(RunGrid runGrid, boolean isSelected) {
    BitSet zones = new BitSet();
    zones.set(0, runGrid.grid().getZoneCount(), isSelected);
    return zones;
  }
}
