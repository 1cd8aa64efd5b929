package org.treeplan.migration.frozen.ledger;

import static org.treeplan.protocol.runtime.RefusedException.Reason.CONFLICT;

import java.io.IOException;
import java.io.InputStream;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.migration.frozen.run.RunPhase;
import org.treeplan.migration.frozen.run.RunRequest;
import org.treeplan.protocol.ledger.AppendBuffer;
import org.treeplan.protocol.runtime.RefusedException;
import org.treeplan.protocol.runtime.ReplicatedLog;

/** The state that ledger formats 3 to 6 build from their log. Not thread-safe. */
public final class LedgerState {

  private static final Logger LOG = LoggerFactory.getLogger(LedgerState.class);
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

  /** Creates the state before the first entry. */
  public LedgerState(
      Registry.Snapshot initialRegistry,
      int firstEnrolledHost,
      Supplier<AppendBuffer> bufferFactory) {
    this.firstEnrolledHost = firstEnrolledHost;
    this.bufferFactory = bufferFactory;
    registry = new Registry(initialRegistry);
    runs = new RunCatalog(bufferFactory, false);
  }

  /** Applies a log entry. A refused command changes nothing. */
  public void apply(byte[] entry, long leaderTimeMillis) {
    try {
      applyCommand(LedgerFormat.decodeCommand(entry), entry[0], leaderTimeMillis);
    } catch (RefusedException e) {
      LOG.debug("A stored command is refused again", e);
    }
  }

  public ReplicatedLog.Snapshot captureSnapshot() {
    return LedgerFormat.captureSnapshot(getHead(), runs.getAll());
  }

  /** Abandons the unfinished runs, as the entry that follows a restored backup does. */
  public void markRestored() {
    applyCommand(new Command.MarkRestored(0), LedgerFormat.VERSION, 0);
  }

  /**
   * Ends each unfinished run at its last round, and cancels each that continues a result without
   * one.
   */
  public void endOpenRuns(long nowMillis) {
    RunLifecycle lifecycle = createLifecycle(LedgerFormat.VERSION, nowMillis);
    runs.listUnfinished().stream()
        .filter(
            run -> run.getPhase() == RunPhase.JOINING && run.getRequest().findParent().isPresent())
        .forEach(RunRecord::cancelRun);
    // A later date would end the run of the date before it as a conflict.
    runs.listUnfinished().stream()
        .sorted(Comparator.comparing(run -> run.getRequest().date()))
        .filter(run -> run.getPhase() == RunPhase.OPTIMIZING)
        .forEach(lifecycle::finalizeRun);
  }

  /** Returns the runs in the order of opening. */
  public List<StoredRun> listRuns() {
    return runs.getAll().stream().map(run -> new StoredRun(runs, run)).toList();
  }

  /** Releases the buffers of the encrypted backups. */
  public void clearBackups() {
    runs.getAll().forEach(run -> run.getBackupTable().clear());
  }

  /** Returns all of the state but its runs. */
  public LedgerFormat.Head getHead() {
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
        clocks);
  }

  public void readSnapshot(InputStream input) throws IOException {
    LedgerFormat.Loaded snapshot = LedgerFormat.readSnapshot(input, bufferFactory);
    registry = snapshot.registry();

    settings.clear();
    snapshot.head().settings().forEach(setting -> settings.put(setting.key(), setting.value()));
    clearBackups();
    runs = new RunCatalog(bufferFactory, snapshot.head().isRestored());
    clocks = snapshot.head().clocks();

    writeOutcomes = new WriteOutcomes(snapshot.head().writeOutcomes());
    grid = snapshot.head().grid();
    snapshot.runs().forEach(runs::add);
  }

  private RunLifecycle createLifecycle(int version, long nowMillis) {
    return new RunLifecycle(runs, registry, firstEnrolledHost, grid, version, nowMillis);
  }

  /** Returns the number of applied {@link Command.Reconfigure} commands. */
  public long getRevision() {
    return Long.parseLong(settings.getOrDefault(REVISION_KEY, "0"));
  }

  /** Returns a positive number that rises whenever a run opens or changes its phase. */
  public long getRunRevision() {
    return 1
        + runs.getAll().stream()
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
  public boolean isCurrent(Command.Reconfigure change) {
    return change.revision() == getRevision()
        && (change.runRevision() == 0 || change.runRevision() == getRunRevision());
  }

  /** Returns whether a {@link Command.Write} with {@code id} has been applied. */
  public boolean isWriteApplied(long id) {
    return writeOutcomes.findOutcome(id).orElse(false);
  }

  /** Returns the time by which data may be deleted when one clock reads {@code nowMillis}. */
  public long getConfirmedMillis(long nowMillis) {
    return clocks.computeConfirmedMillis(nowMillis);
  }

  private void applyCommand(Command command, int version, long nowMillis) {
    RunLifecycle lifecycle = createLifecycle(version, nowMillis);
    if (command instanceof Command.Fenced fenced) {
      applyFenced(fenced, lifecycle);
      if (version < LedgerFormat.ANCHOR_VERSION) {
        runs.getByKey(fenced.run()).discardAnchorTotals();
      }
    } else if (command instanceof Command.OpenRun open) {
      openRun(open.request(), lifecycle);
    } else if (command instanceof Command.Format3Open open) {
      openRun(open.request(), lifecycle);
    } else if (command instanceof Command.Write write) {
      applyWrite(write, version, nowMillis);
    } else if (command instanceof Command.Administer administer) {
      // An invitation deletes the expired ones.
      boolean deletesByTime = administer.command() instanceof RegistryCommand.Invite;
      registry.apply(
          administer.command(), deletesByTime ? getConfirmedMillis(nowMillis) : nowMillis);

    } else if (command instanceof Command.PutSetting setting) {
      putSetting(setting);
    } else if (command instanceof Command.Reconfigure change) {
      applyReconfigure(change, lifecycle);
    } else if (command instanceof Command.FinalizeIfDue due) {
      finalizeIfDue(runs.getByKey(due.run()), lifecycle);
    } else if (command instanceof Command.Format3 legacy) {
      Format3Replay.apply(runs.getByKey(legacy.run()), legacy, nowMillis);
    } else if (command instanceof Command.ClaimEpoch claim) {
      runs.getByKey(claim.run()).claimEpoch(claim);
    } else if (command instanceof Command.RecordAttendance report) {
      runs.getByKey(report.run()).recordAttendance(report.update(), nowMillis);
    } else if (command instanceof Command.ReportClock report) {
      clocks = clocks.addReport(report);
    } else if (command instanceof Command.EraseRemovedAgents) {
      applyRetention(lifecycle);
      BitSet listedAgents = runs.findListedAgents();
      grid =
          grid.withoutAgents(
              lifecycle.usesFormat6()
                  ? registry.eraseRemovedHomes(listedAgents, getConfirmedMillis(nowMillis))
                  : registry.eraseRemovedAgents(listedAgents));
    } else if (command instanceof Command.MarkRestored) {
      writeOutcomes = new WriteOutcomes();
      runs.markRestored();
    } else if (command instanceof Command.StoreBackups store) {
      RunRecord run = runs.getByKey(store.run());
      if (runs.acceptsBackups(run, nowMillis)) {
        run.getBackupTable().addBackups(store.backups());
      }
    }
  }

  private void applyWrite(Command.Write write, int version, long nowMillis) {
    if (writeOutcomes.findOutcome(write.id()).isEmpty()) {
      RefusedException.Reason.FORBIDDEN.require(
          registry.getCredentials().isValid(write.tokenHash()), "the bearer token is revoked");
      write.change().ifPresent(change -> applyCommand(change, version, nowMillis));
      writeOutcomes.recordOutcome(write.id(), write.change().isPresent());
    }
    CONFLICT.require(
        isWriteApplied(write.id()),
        "a retry of this request was refused; use a new Idempotency-Key");
  }

  private void openRun(RunRequest request, RunLifecycle lifecycle) {
    if (runs.findByNonce(request.nonce()).isEmpty()) {
      lifecycle.validateRequest(request);
      lifecycle.openRuns(List.of(request));
    }
    applyRetention(lifecycle);
  }

  private void applyReconfigure(Command.Reconfigure change, RunLifecycle lifecycle) {
    CONFLICT.require(
        isCurrent(change),
        "revision is %d and run revision is %d, expected %d and %d",
        change.revision(),
        change.runRevision(),
        getRevision(),
        getRunRevision());
    GridDefinition nextGrid = change.grid().orElse(grid);
    change.requests().forEach(request -> RunLifecycle.requireGridSupport(request, nextGrid));
    RunLifecycle next = lifecycle.withGrid(nextGrid);
    change.requests().forEach((lifecycle.usesFormat6() ? next : lifecycle)::validateRequest);
    grid = nextGrid;
    next.openRuns(change.requests());
    applyRetention(lifecycle);
    change.settings().forEach(this::putSetting);
    settings.put(REVISION_KEY, Long.toString(change.revision() + 1));
  }

  private void applyRetention(RunLifecycle lifecycle) {
    runs.applyRetention(getConfirmedMillis(lifecycle.nowMillis()), lifecycle.usesFormat6());
  }

  private void putSetting(Command.PutSetting setting) {
    settings.compute(
        setting.key(), (key, previous) -> setting.value().isEmpty() ? null : setting.value());
  }

  private void finalizeIfDue(RunRecord run, RunLifecycle lifecycle) {
    if (runs.isDue(run, lifecycle.nowMillis())) {
      lifecycle.finalizeRun(run);
    }
  }

  private void applyFenced(Command.Fenced command, RunLifecycle lifecycle) {
    long nowMillis = lifecycle.nowMillis();
    RunRecord run = runs.getByKey(command.run());
    finalizeIfDue(run, lifecycle);
    run.requireEpoch(command.epoch());
    if (command instanceof Command.CommitRound commit) {
      run.commitRound(commit, nowMillis);
    } else if (command instanceof Command.SetHorizon horizon) {
      lifecycle.setHorizon(run, horizon.includesLookahead());
    } else if (command instanceof Command.ReleaseBatches release) {
      run.releaseBatches(release.batches());
      if (lifecycle.usesFormat6()) {
        run.recordPlanLengths(release.batches());
        runs.findContinuedResult(run).ifPresent(result -> result.releaseBatches(release.batches()));
      }
    } else if (command instanceof Command.RecordSketches sketches) {
      run.recordSketches(sketches.sketches(), lifecycle.usesFormat6());
      if (lifecycle.usesFormat6()) {
        runs.findContinuedResult(run)
            .ifPresent(
                result -> result.recordSuccessorSketches(run.getSpec(), sketches.sketches()));
      }
    } else if (command instanceof Command.StoreBatches store) {
      run.storeBatches(store.batches());

    } else if (command instanceof Command.AddStoredBatch add) {
      run.addStoredBatch(add.batch());
    } else if (command instanceof Command.OpenJoins) {
      run.recordJoinOpening();
    } else if (command instanceof Command.CommitJoins commit) {
      run.commitJoins(commit.joins(), nowMillis);
    } else if (command instanceof Command.CloseRun) {
      run.closeRun(nowMillis);
    } else if (command instanceof Command.FinalizeRun) {
      run.require(run.getRequest().finalizeWhenConverged(), "it ends only at its cutoff");
      lifecycle.finalizeRun(run);
    }
  }
}
