package org.treeplan.migration.frozen.format7;

import static org.treeplan.protocol.runtime.RefusedException.Reason.CONFLICT;

import java.io.IOException;
import java.io.InputStream;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.treeplan.protocol.ledger.AppendBuffer;
import org.treeplan.protocol.runtime.RefusedException;
import org.treeplan.protocol.runtime.ReplicatedLog;

/**
 * The state that every replica builds from the log. Thread-safe. Its reads are local; {@link
 * Ledger#read} makes them linearizable.
 */
public final class LedgerState implements ReplicatedLog.StateMachine {

  private static final String REVISION_KEY = "revision.v1";

  private final Map<String, String> settings = new TreeMap<>();

  private final Supplier<AppendBuffer> bufferFactory;

  /** The initial registry holds the stand-in hosts, and every later host has enrolled itself. */
  private final int firstEnrolledHost;

  private Registry registry;
  private RunCatalog runs;
  private GridDefinition grid = GridDefinition.NONE;

  private ClockReadings clocks = ClockReadings.NONE;
  private WriteOutcomes writeOutcomes = new WriteOutcomes();

  /** Creates the state before the first command. All replicas start from equal registries. */
  public LedgerState(
      Registry initialRegistry, int firstEnrolledHost, Supplier<AppendBuffer> bufferFactory) {
    this.firstEnrolledHost = firstEnrolledHost;
    this.bufferFactory = bufferFactory;
    registry = initialRegistry;
    runs = new RunCatalog(bufferFactory, createBackupTable(), false, 0);
  }

  @Override
  public byte[] apply(byte[] command, long leaderTimeMillis) {
    Command decoded = LedgerFormat.decodeCommand(command);
    try {
      applyCommand(decoded, leaderTimeMillis);
    } catch (RefusedException e) {
      // The client has had this refusal.
    }
    return new byte[0];
  }

  @Override
  public synchronized ReplicatedLog.Snapshot captureSnapshot() {
    return LedgerFormat.captureSnapshot(createHead(), runs.getExpiredBackupTable(), runs.getAll());
  }

  private LedgerFormat.Head createHead() {
    List<Command.PutSetting> entries =
        settings.entrySet().stream()
            .map(entry -> new Command.PutSetting(entry.getKey(), entry.getValue()))
            .toList();
    return new LedgerFormat.Head(
        registry.createSnapshot(),
        entries,
        runs.isRestored(),
        grid,
        writeOutcomes.createSnapshot(),
        clocks,
        runs.listHistories(),
        runs.getRestoredAtMillis());
  }

  @Override
  public synchronized void readSnapshot(InputStream input) throws IOException {
    // The heap need not hold two states. A replica that cannot read its snapshot stops.
    runs.streamBackupTables().forEach(BackupTable::clear);
    runs = new RunCatalog(bufferFactory, createBackupTable(), false, 0);
    registry = new Registry();
    replaceContent(LedgerFormat.readSnapshot(input, bufferFactory));
  }

  @Override
  public synchronized long getBulkBytes() {
    return runs.streamBackupTables().mapToLong(BackupTable::getLiveByteCount).sum();
  }

  BackupTable createBackupTable() {
    return new BackupTable(bufferFactory);
  }

  synchronized void replaceContent(LedgerFormat.Loaded snapshot) {
    registry = snapshot.registry();
    settings.clear();
    snapshot.head().settings().forEach(setting -> settings.put(setting.key(), setting.value()));
    runs.streamBackupTables().forEach(BackupTable::clear);
    runs =
        new RunCatalog(
            bufferFactory,
            snapshot.expiredBackups(),
            snapshot.head().isRestored(),
            snapshot.head().restoredAtMillis());
    clocks = snapshot.head().clocks();

    writeOutcomes = new WriteOutcomes(snapshot.head().writeOutcomes());
    grid = snapshot.head().grid();
    snapshot.runs().forEach(runs::add);
    snapshot.head().histories().forEach(stored -> runs.putHistory(stored.key(), stored.history()));
  }

  /** Returns the content, and leaves this state without runs. */
  synchronized LedgerFormat.Loaded takeContent() {
    var content =
        new LedgerFormat.Loaded(
            createHead(), registry, runs.getExpiredBackupTable(), List.copyOf(runs.getAll()));
    runs = new RunCatalog(bufferFactory, createBackupTable(), false, 0);
    return content;
  }

  /** Returns the totals of the retained rounds of each planning run. */
  public synchronized Map<String, long[][]> listTotalsByRunId() {
    Map<String, long[][]> totals = new TreeMap<>();
    runs.streamByKind(RunKind.PLANNING)
        .forEach(
            run ->
                totals.put(
                    run.getSpec().id(),
                    run.getRoundLog().listRounds().stream()
                        .map(Round::total)
                        .toArray(long[][]::new)));
    return totals;
  }

  public synchronized void clearBackups() {
    runs.streamBackupTables().forEach(BackupTable::clear);
  }

  /** Returns the retained rounds in ascending order: all of them, or round 0 and the final one. */
  public synchronized List<Round> getRounds(String id) {
    return runs.getById(id).getRoundLog().listRounds();
  }

  private RunAdmission createAdmission(long nowMillis) {
    return new RunAdmission(runs, registry, firstEnrolledHost, grid, nowMillis);
  }

  synchronized DateOrder getDateOrder() {
    return new DateOrder(runs, firstEnrolledHost);
  }

  /** Returns the number of applied {@link Command.Reconfigure} commands. */
  public synchronized long getRevision() {
    return Long.parseLong(settings.getOrDefault(REVISION_KEY, "0"));
  }

  /** Returns a positive number that rises whenever a run opens or changes its phase. */
  public synchronized long getRunRevision() {
    long deletedCount = (long) runs.getOpenedCount() - runs.getAll().size();
    return 1
        + 3 * deletedCount
        + runs.streamByKind(RunKind.PLANNING)
            .mapToLong(
                run ->
                    switch (run.getPhase()) {
                      case JOINING -> 1;
                      case OPTIMIZING -> 2;
                      case FINAL, ABANDONED -> 3;
                    })
            .sum();
  }

  /** Returns whether the settings and runs are those from which {@code change} was derived. */
  public synchronized boolean isCurrent(Command.Reconfigure change) {
    return change.revision() == getRevision()
        && (change.runRevision() == 0 || change.runRevision() == getRunRevision());
  }

  /** Returns whether a {@link Command.Write} with {@code id} has been applied. */
  public synchronized boolean isWriteApplied(long id) {
    return writeOutcomes.findOutcome(id).orElse(false);
  }

  /** Returns the time by which data may be deleted when one clock reads {@code nowMillis}. */
  public synchronized long getConfirmedMillis(long nowMillis) {
    return clocks.computeConfirmedMillis(nowMillis, registry.getReplicaSet().replicas());
  }

  private synchronized void applyCommand(Command command, long nowMillis) {
    if (command instanceof Command.Fenced fenced) {
      applyFenced(fenced, nowMillis);
    } else if (command instanceof Command.OpenRun open) {
      openRun(open.request(), nowMillis);
    } else if (command instanceof Command.OpenDelivery open) {
      new Deliveries(runs).openRun(open, registry, nowMillis);
    } else if (command instanceof Command.Write write) {
      applyWrite(write, nowMillis);
    } else if (command instanceof Command.Administer administer) {
      // An invitation deletes the expired ones.
      boolean deletesByTime = administer.command() instanceof RegistryCommand.Invite;
      registry.apply(
          administer.command(), deletesByTime ? getConfirmedMillis(nowMillis) : nowMillis);
    } else if (command instanceof Command.RedeemInvitations batch) {
      redeemInvitations(batch.redemptions(), nowMillis);
    } else if (command instanceof Command.PutSetting setting) {
      putSetting(setting);
    } else if (command instanceof Command.Reconfigure change) {
      applyReconfigure(change, nowMillis);
    } else if (command instanceof Command.FinalizeIfDue due) {
      finalizeIfDue(runs.getByKey(due.run()), nowMillis);
    } else if (command instanceof Command.ConfirmFinal confirmation) {
      runs.getByKey(confirmation.run()).confirmFinal(nowMillis);
    } else if (command instanceof Command.ClaimEpoch claim) {
      runs.getByKey(claim.run()).claimEpoch(claim);
    } else if (command instanceof Command.RecordAttendance report) {
      runs.getByKey(report.run()).recordAttendance(report.update(), nowMillis);
    } else if (command instanceof Command.ReportClock report) {
      clocks = clocks.addReport(report);
    } else if (command instanceof Command.EraseRemovedAgents) {
      applyRetention(nowMillis);
      BitSet listed = runs.findListedAgents();
      grid = grid.withoutAgents(registry.eraseRemovedHomes(listed, getConfirmedMillis(nowMillis)));
      BackupTable expired = runs.getExpiredBackupTable();
      expired.deleteBackups(expired.streamAgents().filter(agent -> !listed.get(agent)));
    } else if (command instanceof Command.MarkRestored) {
      writeOutcomes = new WriteOutcomes();
      runs.markRestored(nowMillis);
    } else if (command instanceof Command.StoreFloor store) {
      registry.setFloor(store.host(), store.minMovers());
    } else if (command instanceof Command.StoreBackups store) {
      RunRecord run = runs.getByKey(store.run());
      if (runs.acceptsBackups(run, nowMillis)) {
        run.storeBackups(store.backups());
        runs.getExpiredBackupTable()
            .deleteBackups(store.backups().stream().mapToInt(Command.Backup::agent));
      }
    }
  }

  private void redeemInvitations(List<RegistryCommand.Redeem> redemptions, long nowMillis) {
    for (RegistryCommand.Redeem redemption : redemptions) {
      try {
        registry.apply(redemption, nowMillis);
      } catch (RefusedException e) {
        // The other redemptions still apply.
      }
    }
  }

  private void applyWrite(Command.Write write, long nowMillis) {
    if (writeOutcomes.findOutcome(write.id()).isEmpty()) {
      RefusedException.Reason.FORBIDDEN.require(
          registry.getCredentials().isValid(write.tokenHash()), "the bearer token is revoked");
      write.change().ifPresent(change -> applyCommand(change, nowMillis));
      writeOutcomes.recordOutcome(write.id(), write.change().isPresent());
    }
    CONFLICT.require(
        isWriteApplied(write.id()),
        "a retry of this request was refused; use a new Idempotency-Key");
  }

  /** A repeated request returns the run that it opened before. */
  private void openRun(RunRequest request, long nowMillis) {
    if (runs.findByNonce(request.nonce()).isEmpty()) {
      RunAdmission admission = createAdmission(nowMillis);
      admission.validateRequest(request);
      new RunLifecycle(admission).openRun(request);
    }
    applyRetention(nowMillis);
  }

  private void applyReconfigure(Command.Reconfigure change, long nowMillis) {
    CONFLICT.require(
        isCurrent(change),
        "revision is %d and run revision is %d, expected %d and %d",
        change.revision(),
        change.runRevision(),
        getRevision(),
        getRunRevision());
    RunAdmission admission =
        createAdmission(nowMillis)
            .withGrid(
                change
                    .grid()
                    .orElse(grid)
                    .withInputs(grid.inputs().applyChanges(change.nodeInputs())));
    if (change.grid().isPresent()) {
      admission.validateGrid();
    }
    change.requests().forEach(admission::validateRequest);
    grid = admission.grid();
    change.requests().forEach(new RunLifecycle(admission)::openRun);
    applyRetention(nowMillis);
    change.settings().forEach(this::putSetting);
    settings.put(REVISION_KEY, Long.toString(change.revision() + 1));
  }

  private void applyRetention(long nowMillis) {
    runs.applyRetention(getConfirmedMillis(nowMillis), registry.getAgentCount());
  }

  private void putSetting(Command.PutSetting setting) {
    settings.compute(
        setting.key(), (key, previous) -> setting.value().isEmpty() ? null : setting.value());
  }

  private void finalizeIfDue(RunRecord run, long nowMillis) {
    if (run.isDue(nowMillis)) {
      new RunLifecycle(createAdmission(nowMillis)).finalizeRun(run);
    }
  }

  private void applyFenced(Command.Fenced command, long nowMillis) {
    RunRecord run = runs.getByKey(command.run());
    finalizeIfDue(run, nowMillis);
    run.requireEpoch(command.epoch());
    RunLifecycle lifecycle = new RunLifecycle(createAdmission(nowMillis));
    if (command instanceof Command.RecordTokens tokens) {
      recordTokens(run, tokens);
    } else if (command instanceof Command.CommitRound commit) {
      lifecycle.commitRound(run, commit);
    } else if (command instanceof Command.RecordAssessment report) {
      run.recordAssessment(report.assessment());
    } else if (command instanceof Command.FreezePreviousDate) {
      lifecycle.freezePreviousDate(run);
    } else if (command instanceof Command.SetHorizon horizon) {
      run.setHorizon(horizon.lookaheadZones());
    } else if (command instanceof Command.CommitJoins commit) {
      run.commitJoins(commit, nowMillis);
    } else if (command instanceof Command.CloseRun) {
      lifecycle.closeRun(run);
    } else if (command instanceof Command.FinalizeRun) {
      run.require(endsBeforeCutoff(run), "it ends only at its cutoff");
      lifecycle.finalizeRun(run);
    }
  }

  private void recordTokens(RunRecord run, Command.RecordTokens command) {
    if (run.recordTokens(command)) {
      RosterIndex roster = run.getSpec().createRosterIndex();
      SeenHistory history =
          runs.getHistory(run).addTotal(command.updates(), roster::getAgentNumber);
      runs.putHistory(run.getHistoryKey(), command.hasLostRun() ? history.toIncomplete() : history);
    }
  }

  /** Returns whether {@code run} becomes final as soon as it is closed and backed up. */
  synchronized boolean endsBeforeCutoff(RunRecord run) {
    return run.getRequest().finalizeWhenConverged() || getDateOrder().isOvertaken(run);
  }
}
