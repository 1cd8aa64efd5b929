package org.treeplan.migration.frozen.ledger;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.treeplan.migration.frozen.run.EarlierTokens;
import org.treeplan.migration.frozen.run.Round;
import org.treeplan.migration.frozen.run.RunSpec;
import org.treeplan.migration.frozen.run.RunStatus;
import org.treeplan.migration.frozen.run.TokenTable;

/** What a conversion reads of one run. Token tables are by roster index. */
public final class StoredRun {
  private static final int BACKUPS_PER_BLOCK = 256;

  private final RunCatalog runs;
  private final RunRecord run;

  StoredRun(RunCatalog runs, RunRecord run) {
    this.runs = runs;
    this.run = run;
  }

  public RunSpec getSpec() {
    return run.getSpec();
  }

  public RunStatus getStatus() {
    return run.getStatus(run.getAttendanceTable().getHealth());
  }

  public boolean isCancelled() {
    return run.isCancelled();
  }

  /** Returns each zone's sum of shifts in the latest total, if the sum of its anchors is known. */
  public List<long[]> sumLatestShifts() {
    return run.sumLatestShifts();
  }

  public boolean hasOnlyLongPlans() {
    return run.getPlanLengths().hasOnlyLongPlans();
  }

  public long getHomeSeedShare() {
    return run.createSnapshot().homeSeedShare();
  }

  public List<Round> listRounds() {
    return run.getRoundLog().listRounds();
  }

  public boolean hasSelections() {
    return run.hasSelections();
  }

  /**
   * Passes the tokens of each round, with its number, or only the latest if the others are past
   * retention.
   */
  public void replayTokens(ObjIntConsumer<TokenTable> consumer) {
    if (run.hasSelections() && run.getRoundLog().canReplay()) {
      run.getRoundLog().replayTokens(run.getTokens().getSize(), consumer);
    }
    consumer.accept(run.getTokens(), run.findLatestRound().map(Round::number).orElse(0));
  }

  public List<EarlierTokens> listEarlierTokens() {
    return Inheritance.listEarlierTokens(runs, run, getAgentNumbers());
  }

  /** Returns the attendance, in which the conditions alone tell which homes wait. */
  public AttendanceTable getAttendance() {
    TokenTable tokens = run.getTokens();
    BitSet shiftedProfiles =
        IntStream.range(0, tokens.getSize())
            .filter(index -> tokens.isJoined(index) && !tokens.get(index).isAnchored())
            .collect(BitSet::new, BitSet::set, BitSet::or);
    return run.getAttendanceTable().addRevisions(shiftedProfiles, tokens.getSize());
  }

  /** Returns whether no sum of plans has been opened for the date, also by a run that was lost. */
  public boolean isDateUnopened() {
    return runs.streamByDate(run.getRequest().date())
        .noneMatch(
            other ->
                other.hasUnrecordedRelease() || other.hasReleasedBatches() || other.countsPlans());
  }

  /** Returns the encrypted backups, in blocks that are read on demand. */
  public Stream<List<Command.Backup>> streamBackups() {
    int[] agents = getAgentNumbers();
    return IntStream.iterate(0, first -> first < agents.length, first -> first + BACKUPS_PER_BLOCK)
        .mapToObj(
            first ->
                Arrays.copyOfRange(
                    agents, first, Math.min(first + BACKUPS_PER_BLOCK, agents.length)))
        .map(run.getBackupTable()::getBackups);
  }

  private int[] getAgentNumbers() {
    return run.getSpec().roster().streamAgents().toArray();
  }
}
