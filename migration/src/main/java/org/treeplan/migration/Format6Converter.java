package org.treeplan.migration;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.migration.frozen.format7.LedgerImport;
import org.treeplan.migration.frozen.format7.LedgerState;
import org.treeplan.migration.frozen.format7.Registry;
import org.treeplan.migration.frozen.format7.Round;
import org.treeplan.migration.frozen.ledger.StoredRun;

/** Converts a state of ledger format 3 to 6 to format 7. */
final class Format6Converter {
  private Format6Converter() {}

  /** {@code isRestored} says that a restored backup is the source, so that its runs are lost. */
  static void convertState(
      org.treeplan.migration.frozen.ledger.LedgerState source,
      LedgerState target,
      boolean isRestored,
      long nowMillis) {
    // A run in a backup may have continued, so its last stored round must not become final.
    if (isRestored) {
      source.markRestored();
    }
    source.endOpenRuns(nowMillis);
    List<StoredRun> runs = source.listRuns();
    var head = source.getHead();
    Registry.Snapshot registry =
        RecordMapper.mapRecord(
            head.registry(), Registry.Snapshot.class, Map.of("replicas", Optional.empty()));
    LedgerImport.importState(
        target,
        RecordMapper.mapRecord(head, LedgerImport.Head.class, Map.of("registry", registry)),
        runs.stream().map(run -> RunConverter.convertRun(run, nowMillis)));
    runs.stream().filter(run -> !run.listRounds().isEmpty()).forEach(run -> verifyRun(run, target));
    source.clearBackups();
  }

  private static void verifyRun(StoredRun run, LedgerState target) {
    String id = run.getSpec().id();
    long[][] expected =
        run.listRounds().stream().map(round -> round.total()).toArray(long[][]::new);
    List<Round> rounds = target.getRounds(id);
    long[][] actual =
        rounds.stream().map(round -> Aggregate.sum(round.listZoneTotals())).toArray(long[][]::new);
    Round latest = rounds.get(rounds.size() - 1);
    if (!Arrays.deepEquals(actual, expected)
        || latest.agentCount() - latest.standardProfileCount() != run.getStatus().joinedCount()) {
      throw new IllegalStateException("the converted run " + id + " differs from the stored one");
    }
  }
}
