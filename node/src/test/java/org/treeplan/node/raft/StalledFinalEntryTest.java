package org.treeplan.node.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.treeplan.core.calendar.StandardProfile;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.protocol.crypto.Keys;
import org.treeplan.protocol.ledger.Ledger;
import org.treeplan.protocol.ledger.LedgerFormat;
import org.treeplan.protocol.ledger.LedgerState;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.registry.AgentTable;
import org.treeplan.protocol.registry.Registry;
import org.treeplan.protocol.registry.RegistryCommand;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.TreeSettings;

/** The only replica's disk, and so a majority, stalls while it syncs a run's final entry. */
@Timeout(60)
class StalledFinalEntryTest {
  /** The key of a first run that opens at the time 0. */
  private static final long RUN_KEY = 1;

  private static final int HOST_COUNT = 3;
  private static final long STALL_MILLIS = 200;

  private final LedgerState state = new LedgerState(new Registry(), HOST_COUNT);
  private volatile boolean stallsSyncs;
  private volatile long stallEndMillis;

  @Test
  void finalizedAtDoesNotPrecedeTheCommit(@TempDir Path directory) throws Exception {
    String id = openOverdueRun();
    try (var cluster = new TestCluster(directory, 1);
        RatisLog log =
            RatisLog.start(
                cluster.getConfig(0),
                state,
                List::of,
                this::stallIfRequested,
                VoterManager.SILENCE_TIMEOUT)) {
      byte[] finalEntry = LedgerFormat.encodeCommand(new Command.FinalizeIfDue(RUN_KEY));
      byte[] otherEntry = LedgerFormat.encodeCommand(new Command.EraseRemovedAgents());
      TestCluster.waitUntil(() -> TestCluster.awaitSuccess(log.append(otherEntry)));

      stallsSyncs = true;
      TestCluster.waitUntil(() -> TestCluster.awaitSuccess(log.append(finalEntry)));

      stallsSyncs = false;
      long commitMillis = stallEndMillis;
      var ledger = new Ledger(log, state);
      ledger.confirmFinalRun().get();
      long finalAtMillis = state.getFinalAtMillis(id);
      assertThat(finalAtMillis).isGreaterThanOrEqualTo(commitMillis);

      ledger.execute(new Command.ConfirmFinal(RUN_KEY)).get();
      assertThat(state.getFinalAtMillis(id)).isEqualTo(finalAtMillis);
    }
  }

  private void stallIfRequested() {
    if (stallsSyncs) {
      long endMillis = System.currentTimeMillis() + STALL_MILLIS;
      while (System.currentTimeMillis() < endMillis) {
        LockSupport.parkUntil(endMillis);
      }
      stallEndMillis = endMillis;
    }
  }

  /** Returns the id of a run that was opened at the time 0. */
  private String openOverdueRun() {
    for (int host = 0; host < HOST_COUNT; host++) {
      String name = "host-" + host;
      List<AgentTable.Row> agents =
          IntStream.range(0, 50)
              .mapToObj(
                  agent -> new AgentTable.Row(name + "-" + agent, new byte[Keys.KEY_BYTES], 10_000))
              .toList();
      applyCommand(
          new Command.Administer(
              new RegistryCommand.AddHost(name, Optional.empty(), name, AgentTable.of(agents))));
    }
    applyCommand(
        new Command.OpenRun(
            new RunRequest(
                1,
                "1970-01-02",
                "UTC",
                86_400_000,
                21_600,
                StandardProfile.createShape(4),
                60_000,
                600_000,
                false,
                TreeSettings.create(4, 512, 32, 1),
                SearchSettings.create(Objective.of("peak")))));
    return state.getRunId(RUN_KEY);
  }

  private void applyCommand(Command command) {
    state.apply(LedgerFormat.encodeCommand(command), 0);
  }
}
