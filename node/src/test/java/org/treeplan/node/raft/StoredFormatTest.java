package org.treeplan.node.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogFormat;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.node.config.ClientConfig;
import org.treeplan.node.config.HostConfig;
import org.treeplan.node.config.InitialRegistry;
import org.treeplan.node.config.LedgerConfig;
import org.treeplan.node.http.Json;
import org.treeplan.node.ledgerapi.DailySchedule;
import org.treeplan.node.plans.PlanStore;
import org.treeplan.protocol.ledger.LedgerFormat;
import org.treeplan.protocol.ledger.LedgerState;
import org.treeplan.protocol.member.Selection;
import org.treeplan.protocol.member.SelectionReader;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.registry.Registry;
import org.treeplan.protocol.run.RunPhase;
import org.treeplan.protocol.run.RunStatus;
import org.treeplan.protocol.token.TokenTable;

/**
 * Opens the committed files of each stored format and requires every field in {@code expected.txt};
 * fields that were added later are ignored. A failure means that existing data would be misread;
 * see docs/testing.md.
 */
class StoredFormatTest {
  private static final Path RELEASED = Path.of("src/test/fixtures");
  private static final Path CURRENT = Path.of("src/test/fixtures-ledger-4");
  private static final boolean REGENERATES = Boolean.getBoolean("treeplan.regenerateFixtures");

  private final List<String> lines = new ArrayList<>();

  @BeforeAll
  static void regenerateFixtures() throws IOException {
    if (REGENERATES) {
      new FormatFixtures().writeFixtures(CURRENT);
    }
  }

  static Stream<Path> listDirectories() {
    return Stream.of(RELEASED, CURRENT);
  }

  @ParameterizedTest
  @MethodSource("listDirectories")
  void decodesEveryField(Path directory) throws Exception {
    HostConfig host = HostConfig.read(directory);
    addFields("host", host);
    addFields("ledger", LedgerConfig.read(directory));
    addFields("client", ClientConfig.read(directory));
    addFields("registry", InitialRegistry.read(directory));
    List<Command> commands = readLog(directory).stream().map(LedgerFormat::decodeCommand).toList();
    addFields("log", commands);

    // Tokens, digests and backups also depend on the key derivation.
    var store = new PlanStore(directory.resolve("plans"));
    var reader =
        new SelectionReader(
            host.agents().get(0).toIdentity(),
            store,
            1,
            directory.equals(RELEASED)
                ? findCommand(commands, Command.Format3Open.class).request()
                : findCommand(commands, Command.OpenRun.class).request());
    TokenTable tokens = TokenTable.create(1);
    tokens.apply(
        directory.equals(RELEASED)
            ? findCommand(commands, Command.Format3Joins.class).batch().tokens()
            : findCommand(commands, Command.CommitJoins.class).joins().updates().get(0));
    Selection selection = reader.resolve(tokens.get(0), 0);
    PlanSet plans = selection.plans().orElseThrow();
    addFields("selection.watts", selection.watts());
    addFields("selection.beta", plans.getBeta());
    addFields(
        "selection.annotation",
        store
            .findVersion(0, FormatFixtures.DATE, plans)
            .orElseThrow()
            .getAnnotation(selection.planIndex()));
    addFields(
        "backup",
        reader.decryptBackup(
            findCommand(commands, Command.StoreBackups.class).backups().get(0).ciphertext()));

    Path expectedFile = directory.resolve("expected.txt");
    if (REGENERATES && directory.equals(CURRENT)) {
      Files.write(expectedFile, lines);
    }
    assertThat(lines).containsAll(Files.readAllLines(expectedFile));
  }

  @ParameterizedTest
  @MethodSource("listDirectories")
  void theLogAndTheSnapshotYieldTheSameState(Path directory) throws Exception {
    byte[] snapshot = Files.readAllBytes(directory.resolve("ledger.snapshot"));
    var loaded = new LedgerState(new Registry(), FormatFixtures.HOST_COUNT);
    loaded.readSnapshot(new ByteArrayInputStream(snapshot));
    var replayed =
        new LedgerState(
            InitialRegistry.read(directory).createRegistry(), FormatFixtures.HOST_COUNT);
    readLog(directory).forEach(entry -> replayed.apply(entry, 0));

    for (LedgerState state : List.of(loaded, replayed)) {
      var output = new ByteArrayOutputStream();
      state.captureSnapshot().writeTo(output);
      assertThat(output.toByteArray()).startsWith(6);
      assertThat(SnapshotBlocks.parseBlocks(output.toByteArray()))
          .isEqualTo(SnapshotBlocks.parseBlocks(snapshot));
      assertThat(state.listRuns())
          .extracting(RunStatus::phase)
          .containsExactly(RunPhase.FINAL, RunPhase.ABANDONED, RunPhase.OPTIMIZING);
      byte[] schedule =
          state.findSetting("schedule.v1").orElseThrow().getBytes(StandardCharsets.UTF_8);
      assertThat(Json.parse(schedule, DailySchedule.class).cutoff()).isEqualTo("15:00");
    }
  }

  private static List<byte[]> readLog(Path directory) throws IOException {
    List<byte[]> entries = new ArrayList<>();
    var input =
        new ByteArrayInputStream(Files.readAllBytes(directory.resolve(FormatFixtures.SEGMENT)));
    input.skipNBytes(SegmentedRaftLogFormat.getHeaderLength());
    while (input.available() > 0) {
      entries.add(Envelope.decode(LogEntryProto.parseDelimitedFrom(input)).chunk());
      input.skipNBytes(Integer.BYTES);
    }
    return entries;
  }

  private static <T> T findCommand(List<Command> commands, Class<T> type) {
    return commands.stream().filter(type::isInstance).map(type::cast).findFirst().orElseThrow();
  }

  /** Adds one line per leaf of {@code value}. */
  private void addFields(String path, Object value) throws ReflectiveOperationException {
    if (value instanceof Record) {
      lines.add(path + ": " + value.getClass().getSimpleName());
      for (RecordComponent component : value.getClass().getRecordComponents()) {
        Method accessor = component.getAccessor();
        accessor.setAccessible(true);
        addFields(path + "." + component.getName(), accessor.invoke(value));
      }

    } else if (value instanceof Optional<?> optional) {
      addFields(path, optional.stream().toList());
    } else if (value instanceof List<?> list && list.stream().anyMatch(Record.class::isInstance)) {
      for (int index = 0; index < list.size(); index++) {
        addFields(path + "[" + index + "]", list.get(index));
      }
    } else {
      lines.add(path + " = " + Json.format(value instanceof BitSet ? value.toString() : value));
    }
  }
}
