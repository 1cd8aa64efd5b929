package org.treeplan.migration;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.treeplan.migration.frozen.format7.LedgerExport;
import org.treeplan.migration.frozen.format7.StoredSchema;
import org.treeplan.protocol.ledger.LedgerImport;
import org.treeplan.protocol.ledger.LedgerState;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.run.Round;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.schema.Codec;

/** Converts a state of ledger format 7 to the current format. Unfinished runs continue. */
final class Format7Converter {
  private static final Codec<RunRequest> REQUEST = Codec.createStrict(RunRequest.class);
  private static final Codec<org.treeplan.migration.frozen.format7.RunRequest> STORED_REQUEST =
      StoredSchema.createCodec(org.treeplan.migration.frozen.format7.RunRequest.class);

  private Format7Converter() {}

  /** {@code source} must not be used afterwards. */
  static void convertState(
      org.treeplan.migration.frozen.format7.LedgerState source, LedgerState target) {
    Map<String, long[][]> expectedTotals = source.listTotalsByRunId();
    var caps = new CapConverter();
    var export = new LedgerExport(source);
    LedgerImport.importState(
        target,
        export.encodeHead(),
        convertBackups(export.takeExpiredBackups()),
        export
            .takeRuns()
            .map(
                run ->
                    new LedgerImport.Run(
                        run.snapshot(),
                        caps.computeTotalCaps(run.request(), run.isFinal()),
                        convertBackups(run.backups()))));
    expectedTotals.forEach((id, expected) -> verifyTotals(id, expected, target));
  }

  static RunRequest convertRequest(org.treeplan.migration.frozen.format7.RunRequest request) {
    return REQUEST.decode(STORED_REQUEST.encode(request));
  }

  private static Stream<List<Command.Backup>> convertBackups(
      Stream<List<org.treeplan.migration.frozen.format7.Command.Backup>> blocks) {
    return blocks.map(
        block ->
            block.stream()
                .map(backup -> new Command.Backup(backup.agent(), 0, backup.ciphertext()))
                .toList());
  }

  private static void verifyTotals(String id, long[][] expected, LedgerState target) {
    long[][] actual = target.getRounds(id).stream().map(Round::total).toArray(long[][]::new);
    if (!Arrays.deepEquals(actual, expected)) {
      throw new IllegalStateException("the converted run " + id + " differs from the stored one");
    }
  }
}
