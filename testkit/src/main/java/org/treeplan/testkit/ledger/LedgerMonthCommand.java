package org.treeplan.testkit.ledger;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryMXBean;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.treeplan.cli.local.ExitCleanup;
import org.treeplan.core.calendar.StandardProfile;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.node.storage.FileBuffer;
import org.treeplan.protocol.ledger.LedgerFormat;
import org.treeplan.protocol.ledger.LedgerState;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.registry.Registry;
import org.treeplan.protocol.registry.RegistryCommand;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.RunSpec;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.protocol.schema.Codec;
import picocli.CommandLine;
import picocli.CommandLine.Option;

@CommandLine.Command(
    name = "ledger-month",
    description =
        "Apply daily runs to one ledger state under a simulated clock, and print its size.")
public final class LedgerMonthCommand implements Callable<Integer> {
  private static final Codec<Reply> REPLY = Codec.of(Reply.class);
  private static final int SLOT_COUNT = 96;
  private static final int BACKUPS_PER_COMMAND = 500;

  /** Retention has deleted the backups of the dates before these. */
  private static final int BACKUP_DAY_COUNT = 4;

  @Option(names = "--homes", description = "Enrolled homes (default: ${DEFAULT-VALUE}).")
  private int homeCount = 1_000_000;

  @Option(names = "--days", description = "Daily runs (default: ${DEFAULT-VALUE}).")
  private int dayCount = 40;

  @Option(names = "--backup-bytes", description = "Size of a backup (default: ${DEFAULT-VALUE}).")
  private int backupBytes = 800;

  @Option(
      names = "--removals",
      description = "Homes that leave per day (default: ${DEFAULT-VALUE}).")
  private int removalCount = 100;

  private final SplittableRandom random = new SplittableRandom(1);
  private final Map<String, Long> slowestMillisByCommand = new TreeMap<>();
  private long nowMillis = Instant.parse("2027-01-01T12:00:00Z").toEpochMilli();

  @Override
  public Integer call() throws IOException {
    try (ExitCleanup cleanup = new ExitCleanup()) {
      Path directory = cleanup.createTemporaryDirectory();
      var state = new LedgerState(new Registry(), 0, () -> new FileBuffer(directory));
      SyntheticEnrollment.createCommands(homeCount, nowMillis)
          .forEach(command -> execute(state, command));
      printSize(state, 0);
      for (int day = 1; day <= dayCount; day++) {
        applyDay(state, day > dayCount - BACKUP_DAY_COUNT);
        if (day % 10 == 0 || day == dayCount) {
          printSize(state, day);
        }
      }
      System.out.println("slowest commands in ms: " + slowestMillisByCommand);
    }
    return 0;
  }

  private void applyDay(LedgerState state, boolean storesBackups) {
    LocalDate date =
        LocalDate.ofInstant(Instant.ofEpochMilli(nowMillis), ZoneOffset.UTC).plusDays(1);
    execute(
        state,
        new Command.OpenRun(
            new RunRequest(
                nowMillis,
                date.toString(),
                "UTC",
                date.atStartOfDay(ZoneOffset.UTC).toInstant().toEpochMilli(),
                900,
                StandardProfile.createShape(SLOT_COUNT),
                nowMillis,
                nowMillis + Duration.ofHours(1).toMillis(),
                true,
                TreeSettings.create(
                    TreeSettings.DEFAULT_FANOUT,
                    TreeSettings.DEFAULT_COHORT_SIZE,
                    TreeSettings.DEFAULT_MIN_MOVERS,
                    1),
                SearchSettings.create(Objective.of("peak")))));
    RunSpec spec = state.listUnfinishedSpecs().get(0);
    var run = new SyntheticRun(spec);
    Stream.of(run.createAttendance(), run.createTokens(1), run.createJoins())
        .forEach(command -> execute(state, command));
    for (double share : new double[] {0.6, 0.2, 0.05}) {
      execute(state, run.createTokens(share));
      execute(
          state, run.createRound(Aggregate.getWatts(state.getRounds(spec.id()).get(0).total())));
    }
    execute(state, new Command.CloseRun(spec.key(), 0));
    for (int first = 0; storesBackups && first < homeCount; first += BACKUPS_PER_COMMAND) {
      execute(
          state,
          new Command.StoreBackups(
              date.toString(),
              spec.key(),
              IntStream.range(first, Math.min(homeCount, first + BACKUPS_PER_COMMAND))
                  .mapToObj(agent -> new Command.Backup(agent, nowMillis, new byte[backupBytes]))
                  .toList()));
    }
    execute(state, new Command.FinalizeRun(spec.key(), 0));
    random
        .ints(removalCount, 0, homeCount)
        .forEach(
            agent ->
                execute(state, new Command.Administer(new RegistryCommand.RemoveAgent(agent))));
    execute(state, new Command.EraseRemovedAgents());
    nowMillis += Duration.ofDays(1).toMillis();
  }

  private void execute(LedgerState state, Command command) {
    byte[] entry = LedgerFormat.encodeCommand(command);
    long startNanos = System.nanoTime();
    byte[] reply = state.apply(entry, nowMillis);
    slowestMillisByCommand.merge(
        command.getClass().getSimpleName(),
        (System.nanoTime() - startNanos) / 1_000_000,
        Math::max);
    if (REPLY.decode(reply) instanceof Reply.Refused refused) {
      throw refused.toException();
    }
  }

  private static void printSize(LedgerState state, int day) throws IOException {
    long[] snapshotBytes = {0};
    long startNanos = System.nanoTime();
    state
        .captureSnapshot()
        .writeTo(
            new OutputStream() {
              @Override
              public void write(int value) {
                snapshotBytes[0]++;
              }

              @Override
              public void write(byte[] bytes, int offset, int length) {
                snapshotBytes[0] += length;
              }
            });
    long snapshotMillis = (System.nanoTime() - startNanos) / 1_000_000;
    MemoryMXBean memory = ManagementFactory.getMemoryMXBean();
    memory.gc();
    System.out.printf(
        "day=%d heap_mb=%d snapshot_mb=%d backups_mb=%d encoding_ms=%d runs_with_selections=%d%n",
        day,
        memory.getHeapMemoryUsage().getUsed() / 1_000_000,
        snapshotBytes[0] / 1_000_000,
        state.getBulkBytes() / 1_000_000,
        snapshotMillis,
        state.listRuns().stream()
            .filter(run -> state.getAttendance(run.id()).getSize() > 0)
            .count());
  }
}
