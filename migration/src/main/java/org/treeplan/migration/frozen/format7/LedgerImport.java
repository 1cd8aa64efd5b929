package org.treeplan.migration.frozen.format7;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Fills a {@link LedgerState} with the converted data of an earlier format. */
public final class LedgerImport {
  /** All of the state but its runs. */
  public record Head(
      Registry.Snapshot registry,
      List<Command.PutSetting> settings,
      boolean isRestored,
      GridDefinition grid,
      WriteOutcomes.Snapshot writeOutcomes,
      ClockReadings clocks) {}

  /**
   * A run that is final, abandoned or joining.
   *
   * @param tokens those of each of {@code rounds}, or only the latest
   * @param beginsHistory whether it is joining, and no total of its date has been seen
   * @param conversion present unless it is joining
   */
  public record Run(
      RunSpec spec,
      RunState state,
      List<Round> rounds,
      TokenHistory tokens,
      int epoch,
      long homeSeedShare,
      long startedAtMillis,
      long finalizedAtMillis,
      AttendanceTable attendance,
      boolean isCancelled,
      boolean beginsHistory,
      Optional<Conversion> conversion,
      Stream<List<Command.Backup>> backups) {}

  /** The tokens of consecutive rounds, of which it keeps only the differences. */
  public static final class TokenHistory {
    private final List<BitSet> changedAgents = new ArrayList<>();
    private final List<TokenTable> replacedTokens = new ArrayList<>();
    private TokenTable latest = TokenTable.create(0);

    public void addRound(TokenTable tokens) {
      int[] changed =
          IntStream.range(0, latest.getSize())
              .filter(index -> !latest.get(index).equals(tokens.get(index)))
              .toArray();
      changedAgents.add(IntStream.of(changed).collect(BitSet::new, BitSet::set, BitSet::or));
      replacedTokens.add(latest.select(changed).withoutTags());
      latest = tokens;
    }

    private RoundLog createLog(List<Round> rounds) {
      boolean hasEarlierTokens = changedAgents.size() == rounds.size();
      RoundLog log = new RoundLog(new ArrayList<>());
      for (int index = 0; index < rounds.size(); index++) {
        Round round = rounds.get(index);
        log.entries()
            .add(
                hasEarlierTokens
                    ? new RoundLog.Entry(
                        round, index, changedAgents.get(index), replacedTokens.get(index))
                    : RoundLog.Entry.withoutTokens(round, index));
      }
      if (!hasEarlierTokens) {
        log.discardEarlierRounds();
      }
      return log;
    }
  }

  private LedgerImport() {}

  /** Replaces the content of {@code state}. */
  public static void importState(LedgerState state, Head head, Stream<Run> runs) {
    Registry registry = new Registry(head.registry());
    List<RunRecord> records = new ArrayList<>();
    List<RunCatalog.StoredHistory> histories = new ArrayList<>();
    runs.forEachOrdered(
        run -> {
          long key = run.spec().key();
          BackupTable backups = state.createBackupTable();
          run.backups().forEachOrdered(backups::addBackups);
          records.add(new RunRecord(createSnapshot(run), backups, registry));
          if (run.beginsHistory()) {
            histories.add(new RunCatalog.StoredHistory(key, SeenHistory.createEmpty(key)));
          }
        });
    state.replaceContent(
        new LedgerFormat.Loaded(
            new LedgerFormat.Head(
                head.registry(),
                head.settings(),
                head.isRestored(),
                head.grid(),
                head.writeOutcomes(),
                head.clocks(),
                histories,
                0),
            registry,
            state.createBackupTable(),
            records));
  }

  private static RunRecord.Snapshot createSnapshot(Run run) {
    return new RunRecord.Snapshot(
        run.spec(),
        run.state(),
        run.tokens().createLog(run.rounds()),
        run.tokens().latest,
        new RunRecord.Claim(run.epoch(), -1, 0),
        new byte[0],
        run.startedAtMillis(),
        run.finalizedAtMillis(),
        run.finalizedAtMillis(),
        run.homeSeedShare(),
        0,
        run.attendance(),
        ZoneTotals.NONE,
        List.of(),
        run.spec().key(),
        Optional.empty(),
        false,
        run.isCancelled(),
        run.conversion(),
        Optional.empty(),
        new BitSet(),
        new long[0]);
  }
}
