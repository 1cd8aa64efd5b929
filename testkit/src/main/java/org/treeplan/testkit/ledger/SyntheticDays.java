package org.treeplan.testkit.ledger;

import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.treeplan.core.calendar.StandardProfile;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.grid.Grid;
import org.treeplan.core.grid.SlotLimits;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.protocol.grid.GridDefinition;
import org.treeplan.protocol.grid.NodeInput;
import org.treeplan.protocol.ledger.LedgerFormat;
import org.treeplan.protocol.ledger.LedgerState;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.registry.RegistryCommand;
import org.treeplan.protocol.run.Amendment;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.RunSpec;
import org.treeplan.protocol.run.RunTerms;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.protocol.schema.Codec;

/**
 * Applies the commands of consecutive dates to a ledger state, under a simulated clock. Each date
 * has three curves per node, a run, rolling amendments and a delivery run.
 */
final class SyntheticDays {
  /** The size of a deployment, and what happens in it per day. */
  record Workload(int homeCount, int nodeCount, int backupBytes, int removalCount) {}

  /** As many as a day of 15-minute slots has with the default lookahead. */
  private static final int SLOT_COUNT = 144;

  private static final int SLOT_SECONDS = 600;
  private static final int BACKUPS_PER_COMMAND = 500;

  /** The share of the homes that a rolling amendment counts at new plans. */
  private static final double REVISED_SHARE = 0.02;

  private static final Codec<Reply> REPLY = Codec.of(Reply.class);

  private final LedgerState state;
  private final Workload workload;
  private final SplittableRandom random = new SplittableRandom(1);
  private final Map<String, Long> slowestMillisByCommand = new TreeMap<>();
  private LocalDate date = LocalDate.of(2027, 1, 1);
  private long nowMillis = getStartMillis(date);

  SyntheticDays(LedgerState state, Workload workload) {
    this.state = state;
    this.workload = workload;
    SyntheticEnrollment.createCommands(workload.homeCount, nowMillis).forEach(this::execute);
    List<GridDefinition.Entry> nodes =
        IntStream.range(0, workload.nodeCount)
            .mapToObj(
                node ->
                    new GridDefinition.Entry(
                        new Grid.Node("t" + node, Grid.NO_NODE, 9_000_000, 9_000_000),
                        IntStream.iterate(
                                node,
                                home -> home < workload.homeCount,
                                home -> home + workload.nodeCount)
                            .mapToObj(SyntheticRun::getAgentId)
                            .toList()))
            .toList();
    if (!nodes.isEmpty()) {
      var grid =
          new GridDefinition(nodes, GridDefinition.MIN_HOME_COUNT, GridDefinition.MIN_NODE_MOVERS);
      reconfigure(Optional.of(grid), List.of());
    }
  }

  Map<String, Long> getSlowestMillisByCommand() {
    return slowestMillisByCommand;
  }

  /** Applies the next date, and passes each run to {@code onClosed} before its final entry. */
  void applyDate(boolean storesBackups, int amendmentCount, Consumer<RunSpec> onClosed) {
    date = date.plusDays(1);
    nowMillis = getStartMillis(date) - Duration.ofHours(1).toMillis();
    List<NodeInput> inputs = new ArrayList<>();
    for (int node = 0; node < workload.nodeCount; node++) {
      var curves = new SlotLimits(drawCurve(8_000_000), drawCurve(8_000_000), drawCurve(0));
      inputs.add(new NodeInput(date.toString(), "t" + node, SLOT_SECONDS, curves));
      inputs.add(
          new NodeInput(date.minusDays(1).toString(), "t" + node, SLOT_SECONDS, SlotLimits.NONE));
    }
    reconfigure(Optional.empty(), inputs);
    execute(new Command.OpenRun(createRequest()));
    finishRun(new double[] {0.6, 0.2, 0.05}, storesBackups, onClosed);
    for (int index = 0; index < amendmentCount; index++) {
      nowMillis += Duration.ofMinutes(10).toMillis();
      execute(
          new Command.OpenRun(
              createRequest()
                  .withAmendment(Amendment.REQUESTED)
                  .withTerms(RunTerms.createRolling())));
      finishRun(new double[] {REVISED_SHARE}, false, onClosed);
    }
    String previousDate = date.minusDays(1).toString();
    nowMillis = Math.max(nowMillis, getStartMillis(date)) + 1;
    if (!state.listResults(List.of(previousDate)).isEmpty()) {
      execute(
          new Command.OpenDelivery(
              nowMillis, previousDate, nowMillis + Duration.ofHours(1).toMillis()));
      finishRun(new double[] {1}, false, onClosed);
    }
    random
        .ints(workload.removalCount, 0, workload.homeCount)
        .forEach(agent -> execute(new Command.Administer(new RegistryCommand.RemoveAgent(agent))));
    execute(new Command.EraseRemovedAgents());
  }

  /** Commits one round for each of the {@code shares} of the homes that change their plans. */
  private void finishRun(double[] shares, boolean storesBackups, Consumer<RunSpec> onClosed) {
    RunSpec spec = state.listUnfinishedSpecs().get(0);
    var run = new SyntheticRun(spec);
    execute(run.createAttendance());
    if (spec.request().findBase().isEmpty()) {
      execute(run.createTokens(1));
      execute(run.createJoins());
    }
    for (double share : shares) {
      execute(run.createTokens(share));
      execute(run.createRound(state.getHead(spec.key()).baseline().round(), share));
    }
    execute(new Command.CloseRun(spec.key(), 0));
    if (storesBackups) {
      storeBackups(date.toString(), spec.key(), workload.backupBytes);
    }
    onClosed.accept(spec);
    execute(new Command.FinalizeRun(spec.key(), 0));
  }

  private void storeBackups(String backupDate, long run, int byteCount) {
    for (int first = 0; first < workload.homeCount; first += BACKUPS_PER_COMMAND) {
      execute(
          new Command.StoreBackups(
              backupDate,
              run,
              IntStream.range(first, Math.min(workload.homeCount, first + BACKUPS_PER_COMMAND))
                  .mapToObj(agent -> new Command.Backup(agent, nowMillis, new byte[byteCount]))
                  .toList()));
    }
  }

  private RunRequest createRequest() {
    return new RunRequest(
        nowMillis,
        date.toString(),
        "UTC",
        getStartMillis(date),
        SLOT_SECONDS,
        StandardProfile.createShape(SLOT_COUNT),
        nowMillis,
        nowMillis + Duration.ofMinutes(9).toMillis(),
        true,
        TreeSettings.create(
            TreeSettings.DEFAULT_FANOUT,
            TreeSettings.DEFAULT_COHORT_SIZE,
            TreeSettings.DEFAULT_MIN_MOVERS,
            1),
        SearchSettings.create(Objective.of("peak")));
  }

  private long[] drawCurve(long minWatts) {
    return random.longs(SLOT_COUNT, minWatts, minWatts + 200_000).toArray();
  }

  private void reconfigure(Optional<GridDefinition> grid, List<NodeInput> inputs) {
    execute(new Command.Reconfigure(state.getRevision(), List.of(), List.of(), grid, inputs, 0));
  }

  private void execute(Command command) {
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

  private static long getStartMillis(LocalDate day) {
    return day.atStartOfDay(ZoneOffset.UTC).toInstant().toEpochMilli();
  }
}
