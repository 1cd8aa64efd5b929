package org.treeplan.node.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.CRC32;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.treeplan.migration.MigratingStateMachine;
import org.treeplan.node.storage.FileBuffer;
import org.treeplan.protocol.ledger.LedgerFormat;
import org.treeplan.protocol.ledger.LedgerState;
import org.treeplan.protocol.registry.Registry;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.RunTerms;
import org.treeplan.protocol.runtime.ReplicatedLog;

/**
 * Replays logs that the simulator and the route tests of d1a85489 have written.
 *
 * <pre>
 * log:   | first enrolled host (4) | length (4), snapshot | entry | ...
 * entry: | time (8) | length (4), command | CRC-32 of that release's next snapshot (4) |
 * </pre>
 */
class Format7ReplayTest {
  private static final String LOGS =
      System.getProperty("treeplan.format7Logs", "src/test/fixtures-ledger-7-logs.zip");

  @TempDir private Path directory;

  static List<String> listLogs() throws IOException {
    try (var zip = new ZipFile(LOGS)) {
      return zip.stream().map(ZipEntry::getName).toList();
    }
  }

  @ParameterizedTest
  @MethodSource("listLogs")
  void everyEntryHasItsOriginalEffectAndTheResultConverts(String name) throws IOException {
    var log = new DataInputStream(new ByteArrayInputStream(readLog(name)));
    int firstEnrolledHost = log.readInt();
    var state = new LedgerState(new Registry(), firstEnrolledHost);
    var machine = new MigratingStateMachine(state, () -> new FileBuffer(directory));
    machine.readSnapshot(new ByteArrayInputStream(log.readNBytes(log.readInt())));

    long timeMillis = 0;
    for (int index = 0; log.available() > 0; index++) {
      timeMillis = log.readLong();
      machine.apply(log.readNBytes(log.readInt()), timeMillis);
      var checksum = new CRC32();
      checksum.update(writeSnapshot(machine));
      assertThat((int) checksum.getValue()).as("entry %s", index).isEqualTo(log.readInt());
    }
    machine.apply(MigratingStateMachine.createConversionEntry(), timeMillis);

    assertThat(machine.hasConverted()).isTrue();
    state.listRuns().forEach(run -> assertReductionIsACap(run.request()));
    byte[] converted = writeSnapshot(machine);
    var restarted = new LedgerState(new Registry(), firstEnrolledHost);
    restarted.readSnapshot(new ByteArrayInputStream(converted));
    assertThat(converted).startsWith(LedgerFormat.VERSION).isEqualTo(writeSnapshot(restarted));
  }

  private static void assertReductionIsACap(RunRequest request) {
    request
        .terms()
        .reduction()
        .filter(reduction -> reduction.nodeId().isEmpty())
        .map(RunTerms.Reduction::firstSlot)
        .ifPresent(
            slot ->
                assertThat(request.terms().getTotalCapWatts(slot))
                    .as("the cap")
                    .isEqualTo(request.search().objective().limits().getUpperWatts(slot)));
  }

  private static byte[] readLog(String name) throws IOException {
    try (var zip = new ZipFile(LOGS)) {
      return zip.getInputStream(zip.getEntry(name)).readAllBytes();
    }
  }

  private static byte[] writeSnapshot(ReplicatedLog.StateMachine machine) throws IOException {
    var output = new ByteArrayOutputStream();
    machine.captureSnapshot().writeTo(output);
    return output.toByteArray();
  }
}
