package org.treeplan.node.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogFormat;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.migration.frozen.host.AgentIdentity;
import org.treeplan.migration.frozen.host.PlanStore;
import org.treeplan.migration.frozen.host.Selection;
import org.treeplan.migration.frozen.host.SelectionReader;
import org.treeplan.migration.frozen.ledger.Command;
import org.treeplan.migration.frozen.ledger.LedgerFormat;
import org.treeplan.migration.frozen.run.TokenTable;
import org.treeplan.node.config.ClientConfig;
import org.treeplan.node.config.HostConfig;
import org.treeplan.node.config.InitialRegistry;
import org.treeplan.node.config.LedgerConfig;
import org.treeplan.node.http.Json;

/**
 * Opens the committed files of each stored format and requires every field in {@code expected.txt};
 * fields that were added later are ignored. A failure means that existing data would be misread;
 * see docs/testing.md.
 */
class StoredFormatTest {
  private static final Path RELEASED = Path.of("src/test/fixtures");
  private static final String DATE = "2027-01-12";

  private final List<String> lines = new ArrayList<>();

  static Stream<Path> listDirectories() {
    return Stream.of(RELEASED, Path.of("src/test/fixtures-ledger-4"));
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
            new AgentIdentity(0, host.agents().get(0).secret()),
            store.getVersions(0, DATE),
            1,
            directory.equals(RELEASED)
                ? findCommand(commands, Command.Format3Open.class).request()
                : findCommand(commands, Command.OpenRun.class).request());
    TokenTable tokens = TokenTable.create(1);
    tokens.apply(
        directory.equals(RELEASED)
            ? findCommand(commands, Command.Format3Joins.class).batch().tokens()
            : findCommand(commands, Command.CommitJoins.class).joins().updates().get(0));
    Selection selection = reader.resolve(tokens.get(0), () -> new int[2], List.of());
    PlanSet plans = selection.plans().orElseThrow();
    addFields("selection.watts", selection.watts());
    addFields("selection.beta", plans.getBeta());
    addFields(
        "selection.annotation",
        store
            .findVersion(0, DATE, plans, Long.MAX_VALUE)
            .orElseThrow()
            .getAnnotation(selection.planIndex()));
    addFields(
        "backup",
        reader.decryptBackup(
            findCommand(commands, Command.StoreBackups.class).backups().get(0).ciphertext()));

    // No conversion needs a root's checkpoint.
    assertThat(lines)
        .containsAll(
            Files.readAllLines(directory.resolve("expected.txt")).stream()
                .filter(line -> !line.contains(".checkpoint"))
                .toList());
  }

  static List<byte[]> readLog(Path directory) throws IOException {
    List<byte[]> entries = new ArrayList<>();
    var input =
        new ByteArrayInputStream(
            Files.readAllBytes(directory.resolve("log/current/log_inprogress_0")));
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
