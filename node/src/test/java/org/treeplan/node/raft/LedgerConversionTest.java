package org.treeplan.node.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;
import org.treeplan.migration.MigratingStateMachine;
import org.treeplan.node.config.InitialRegistry;
import org.treeplan.node.http.Json;
import org.treeplan.node.ledgerapi.DailySchedule;
import org.treeplan.node.storage.FileBuffer;
import org.treeplan.protocol.ledger.LedgerFormat;
import org.treeplan.protocol.ledger.LedgerState;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.registry.Registry;
import org.treeplan.protocol.run.RunPhase;
import org.treeplan.protocol.run.RunStatus;
import org.treeplan.protocol.schema.Codec;

/** Converts the logs and snapshots of {@link StoredFormatTest}, whose last run is open. */
@ParameterizedClass
@MethodSource("org.treeplan.node.raft.StoredFormatTest#listDirectories")
class LedgerConversionTest {
  @Parameter private Path fixture;
  @TempDir private Path directory;
  private List<byte[]> entries;

  private final class Replica {
    final LedgerState state;
    final MigratingStateMachine machine;

    Replica() throws IOException {
      Registry registry = InitialRegistry.read(fixture).createRegistry();
      state = new LedgerState(registry, registry.getHostCount());
      machine = new MigratingStateMachine(state, () -> new FileBuffer(directory));
    }

    Replica applyEntries(List<byte[]> applied) {
      applied.forEach(entry -> machine.apply(entry, 0));
      return this;
    }

    Replica readSnapshot(byte[] snapshot) throws IOException {
      machine.readSnapshot(new ByteArrayInputStream(snapshot));
      return this;
    }

    Replica convertState() {
      machine.apply(MigratingStateMachine.createConversionEntry(), 1000);
      return this;
    }

    byte[] writeSnapshot() throws IOException {
      var output = new ByteArrayOutputStream();
      machine.captureSnapshot().writeTo(output);
      return output.toByteArray();
    }
  }

  @BeforeEach
  void readLog() throws IOException {
    entries = StoredFormatTest.readLog(fixture);
  }

  @Test
  void firstEntryOfTheCurrentFormatEndsTheOpenRunAtItsLastRound() throws IOException {
    Replica replica = new Replica().applyEntries(entries);
    assertThat(replica.machine.awaitsConversion()).isTrue();

    LedgerState state = replica.convertState().state;

    assertThat(replica.machine.awaitsConversion()).isFalse();
    assertThat(state.listRuns())
        .extracting(RunStatus::phase)
        .containsExactly(RunPhase.FINAL, RunPhase.ABANDONED, RunPhase.FINAL);
    assertThat(state.listRuns().get(2).latestRound().orElseThrow().number()).isEqualTo(1);
    byte[] schedule =
        state.findSetting("schedule.v1").orElseThrow().getBytes(StandardCharsets.UTF_8);
    assertThat(Json.parse(schedule, DailySchedule.class).cutoff()).isEqualTo("15:00");
  }

  @Test
  void restoreAbandonsTheOpenRun() throws IOException {
    Replica replica = new Replica().applyEntries(entries);

    replica.applyEntries(List.of(LedgerFormat.encodeCommand(new Command.MarkRestored(7))));

    assertThat(replica.state.listRuns())
        .extracting(RunStatus::phase)
        .containsExactly(RunPhase.FINAL, RunPhase.ABANDONED, RunPhase.ABANDONED);
  }

  @Test
  void everySnapshotYieldsTheStateOfTheWholeLog() throws IOException {
    byte[] expected = new Replica().applyEntries(entries).convertState().writeSnapshot();

    assertThat(expected).startsWith(LedgerFormat.VERSION);

    for (int count = 1; count <= entries.size(); count++) {
      byte[] snapshot = new Replica().applyEntries(entries.subList(0, count)).writeSnapshot();
      Replica restarted =
          new Replica().readSnapshot(snapshot).applyEntries(entries.subList(count, entries.size()));
      assertThat(restarted.convertState().writeSnapshot())
          .as("snapshot after %s entries", count)
          .isEqualTo(expected);
    }
  }

  @Test
  void storedSnapshotYieldsTheRunsAndTheRegistryOfTheLog() throws IOException {
    LedgerState expected = new Replica().applyEntries(entries).convertState().state;

    LedgerState actual =
        new Replica()
            .readSnapshot(Files.readAllBytes(fixture.resolve("ledger.snapshot")))
            .convertState()
            .state;

    assertThat(actual.listRuns()).usingRecursiveComparison().isEqualTo(expected.listRuns());
    for (RunStatus run : expected.listRuns()) {
      assertThat(actual.getRounds(run.id()))
          .usingRecursiveComparison()
          .isEqualTo(expected.getRounds(run.id()));
      assertThat(actual.findConversion(run.id()))
          .usingRecursiveComparison()
          .isEqualTo(expected.findConversion(run.id()));
    }
    assertThat(actual.readRegistry(Registry::createSnapshot))
        .usingRecursiveComparison()
        .isEqualTo(expected.readRegistry(Registry::createSnapshot));
  }

  @Test
  void laggingReplicaTakesTheConvertedSnapshotOfItsLeader() throws IOException {
    byte[] expected = new Replica().applyEntries(entries).convertState().writeSnapshot();

    Replica lagging = new Replica().applyEntries(entries.subList(0, 3)).readSnapshot(expected);

    assertThat(lagging.machine.awaitsConversion()).isFalse();
    assertThat(lagging.convertState().writeSnapshot()).isEqualTo(expected);
  }

  @Test
  void entryOfAnEarlierReleaseIsRefusedAfterTheConversion() throws IOException {
    Replica replica = new Replica().applyEntries(entries.subList(0, 1)).convertState();
    byte[] expected = replica.writeSnapshot();

    for (byte[] entry : entries) {
      assertThat(Codec.of(Reply.class).decode(replica.machine.apply(entry, 0)))
          .isInstanceOf(Reply.Refused.class);
    }

    assertThat(replica.writeSnapshot()).isEqualTo(expected);
  }
}
