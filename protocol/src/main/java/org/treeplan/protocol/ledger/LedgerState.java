package org.treeplan.protocol.ledger;

import java.io.IOException;
import java.io.InputStream;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.treeplan.protocol.admission.ReleasedOffers;
import org.treeplan.protocol.attendance.AttendanceTable;
import org.treeplan.protocol.attendance.RunAttendance;
import org.treeplan.protocol.grid.GridDefinition;
import org.treeplan.protocol.grid.GridPlanner;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.CommittedTokens;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.privacy.RosterPolicy;
import org.treeplan.protocol.registry.Registry;
import org.treeplan.protocol.run.Round;
import org.treeplan.protocol.run.RunGrid;
import org.treeplan.protocol.run.RunPhase;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.RunSpec;
import org.treeplan.protocol.run.RunStatus;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.protocol.runtime.RefusedException;
import org.treeplan.protocol.runtime.ReplicatedLog;
import org.treeplan.protocol.token.TokenTable;
import org.treeplan.protocol.topology.Roster;
import org.treeplan.protocol.topology.RosterIndex;

/**
 * The state that every replica builds from the log. Thread-safe. Its reads are local; {@link
 * Ledger#read} makes them linearizable.
 */
public final class LedgerState implements ReplicatedLog.StateMachine {

  private static final String REVISION_KEY = "revision.v1";

  private final Map<String, String> settings = new TreeMap<>();

  /** The latest heartbeat of each run. Advisory and not replicated. */
  private final Map<Long, Message.Heartbeat> heartbeats = new HashMap<>();

  private final Supplier<AppendBuffer> bufferFactory;

  /** The initial registry holds the stand-in hosts, and every later host has enrolled itself. */
  private final int firstEnrolledHost;

  private Registry registry;
  private RunCatalog runs;
  private GridDefinition grid = GridDefinition.NONE;
  private volatile int revocationCount;

  /** Creates the state before the first command. All replicas start from equal registries. */
  public LedgerState(Registry initialRegistry, Supplier<AppendBuffer> bufferFactory) {
    this(initialRegistry, initialRegistry.getHostCount(), bufferFactory);
  }

  /**
   * Creates a state on the heap whose hosts from {@code firstEnrolledHost} count as enrolled homes.
   */
  public LedgerState(Registry initialRegistry, int firstEnrolledHost) {
    this(initialRegistry, firstEnrolledHost, HeapBuffer::new);
  }

  private LedgerState(
      Registry initialRegistry, int firstEnrolledHost, Supplier<AppendBuffer> bufferFactory) {
    this.firstEnrolledHost = firstEnrolledHost;
    this.bufferFactory = bufferFactory;
    registry = initialRegistry;
    runs = new RunCatalog(bufferFactory, this::planGrid, this::includesEnrolledHomes, false);
  }

  /** Creates a state that keeps encrypted backups on the heap. */
  public LedgerState(Registry initialRegistry) {
    this(initialRegistry, HeapBuffer::new);
  }

  @Override
  public byte[] apply(byte[] command, long leaderTimeMillis) {
    Command decoded = LedgerFormat.decodeCommand(command);
    Reply reply;
    try {
      reply = applyCommand(decoded, command[0] >= LedgerFormat.ANCHOR_VERSION, leaderTimeMillis);
    } catch (RefusedException e) {
      reply = new Reply.Refused(e.getReason(), e.getMessage());
    }
    return LedgerFormat.REPLY.encode(reply);
  }

  @Override
  public synchronized ReplicatedLog.Snapshot captureSnapshot() {
    List<Command.PutSetting> entries =
        settings.entrySet().stream()
            .map(entry -> new Command.PutSetting(entry.getKey(), entry.getValue()))
            .toList();
    return LedgerFormat.captureSnapshot(
        new LedgerFormat.Content(
            new LedgerFormat.Head(registry.createSnapshot(), entries, runs.isRestored(), grid),
            List.copyOf(runs.getAll())));
  }

  @Override
  public synchronized void readSnapshot(InputStream input) throws IOException {

    LedgerFormat.Loaded snapshot = LedgerFormat.readSnapshot(input, bufferFactory);
    registry = snapshot.registry();

    revocationCount = registry.getRevocationCount();

    settings.clear();
    snapshot.head().settings().forEach(setting -> settings.put(setting.key(), setting.value()));
    runs.getAll().forEach(run -> run.getBackupTable().clear());
    runs =
        new RunCatalog(
            bufferFactory,
            this::planGrid,
            this::includesEnrolledHomes,
            snapshot.head().isRestored());
    grid = snapshot.head().grid();
    snapshot.runs().forEach(runs::add);
  }

  /** Returns the newest run of each id, oldest first. */
  public synchronized List<RunStatus> listRuns() {
    return listStatuses(runs.getAll().stream());
  }

  /** Like {@link #listRuns()}, for one ISO {@code date}. */
  public synchronized List<RunStatus> listRuns(String date) {
    return listStatuses(
        runs.getAll().stream().filter(run -> run.getSpec().request().date().equals(date)));
  }

  private List<RunStatus> listStatuses(Stream<RunRecord> records) {
    Map<String, RunRecord> runsById = new HashMap<>();
    records.forEach(run -> runsById.put(run.getSpec().id(), run));
    return runsById.values().stream()
        .map(this::getStatus)
        .sorted(Comparator.comparingInt(RunStatus::number))
        .toList();
  }

  /** Returns a run, or throws {@link RefusedException}. */
  public synchronized RunStatus getRun(String id) {
    return getStatus(runs.getById(id));
  }

  /** Returns the retained rounds in ascending order: all of them, or round 0 and the final one. */
  public synchronized List<Round> getRounds(String id) {
    return runs.getById(id).getRounds();
  }

  public synchronized String getRunId(long run) {
    return runs.getByKey(run).getSpec().id();
  }

  /** Returns the final run that stands for each of the ISO {@code dates} that has one. */
  public synchronized List<RunStatus> listResults(List<String> dates) {
    return dates.stream()
        .map(runs.getResultsByDate()::get)
        .filter(Objects::nonNull)
        .map(this::getStatus)
        .toList();
  }

  /** Returns the id of the later, final run that stands for the date of run {@code id}. */
  public synchronized Optional<String> findReplacement(String id) {
    RunSpec spec = runs.getById(id).getSpec();
    return runs.findByDate(spec.request().date())
        .filter(run -> run.getPhase() == RunPhase.FINAL && run.getSpec().number() > spec.number())
        .map(run -> run.getSpec().id());
  }

  public synchronized RunAttendance getAttendance(String id) {
    return runs.getById(id).getAttendance();
  }

  /** Returns the attendance of run {@code id}, then that of each earlier date, newest first. */
  public synchronized List<RunAttendance> listAttendanceHistory(String id) {
    RunRecord run = runs.getById(id);
    Collection<RunRecord> earlier =
        runs.getResultsByDate()
            .headMap(run.getSpec().request().date(), false)
            .descendingMap()
            .values();
    return Stream.concat(Stream.of(run), earlier.stream())
        .map(RunRecord::getAttendance)
        .takeWhile(attendance -> attendance.getSize() > 0)
        .toList();
  }

  public synchronized AttendanceTable getAttendanceTable(long run) {
    return runs.getByKey(run).getAttendanceTable();
  }

  /** Throws the {@link RefusedException}, if any, that opening {@code request} would get now. */
  public synchronized void validateRun(RunRequest request, long nowMillis) {
    runs.setKeepsAnchors(true);
    runs.validateRequest(request, nowMillis);
    validateRoster(request, registry.createRoster());
  }

  private void validateRoster(RunRequest request, Roster roster) {
    new RosterPolicy(createRosterIndex(roster), request.tree()).validate();
    requireGridSupport(request, grid);
  }

  private static void requireGridSupport(RunRequest request, GridDefinition definition) {
    if (request.search().isClassic() && !definition.nodes().isEmpty()) {
      throw new RefusedException(
          RefusedException.Reason.INVALID,
          "the grid has "
              + definition.nodes().size()
              + " nodes, but classic mode cannot enforce their limits; use the private search");
    }
  }

  public synchronized GridDefinition getGrid() {
    return grid;
  }

  /** Returns the planner of the stored grid for the current roster. */
  public synchronized GridPlanner createGridPlanner(TreeSettings tree) {
    return createGridPlanner(tree, registry.createRoster());
  }

  private GridPlanner createGridPlanner(TreeSettings tree, Roster roster) {
    return new GridPlanner(
        grid,
        new RosterPolicy(createRosterIndex(roster), tree),
        number -> registry.getAgent(number).id());
  }

  private boolean includesEnrolledHomes(RunRequest request) {
    return new RosterPolicy(createRosterIndex(registry.createRoster()), request.tree())
        .includesEnrolledHomes();
  }

  private RunGrid planGrid(RunRequest request, Roster roster, Optional<RunSpec> base) {
    if (grid.nodes().isEmpty()) {
      return RunGrid.NONE;
    }
    GridPlanner planner = createGridPlanner(request.tree(), roster);
    return base.map(planner::planAmendment).orElseGet(planner::planRun);
  }

  public RosterIndex createRosterIndex(Roster roster) {
    return new RosterIndex(roster, firstEnrolledHost);
  }

  /** Returns {@link Registry#getRevocationCount} without taking this object's lock. */
  public int getRevocationCount() {
    return revocationCount;
  }

  /** Returns the number of stand-in hosts, which precede all enrolled homes. */
  public int getFirstEnrolledHost() {
    return firstEnrolledHost;
  }

  public synchronized int getEpoch(long run) {
    return runs.getByKey(run).getClaim().epoch();
  }

  /** Returns the tokens of the latest round that this replica has applied. */
  public synchronized Optional<CommittedTokens> findCommittedTokens(long key) {
    RunRecord run = runs.getByKey(key);
    return run.findLatestRound().map(round -> new CommittedTokens(round.number(), run.getTokens()));
  }

  public synchronized ReleasedOffers getReleasedOffers(long run) {
    return runs.getByKey(run).getAnchors().released();
  }

  /** Returns the tokens of the latest round, which must not be modified. */
  public synchronized TokenTable getTokens(long run) {
    return runs.getByKey(run).getTokens();
  }

  /** Returns the head of an unfinished run, or throws {@link RefusedException}. */
  public synchronized RunHead getHead(long run) {
    return runs.getByKey(run).getHead();
  }

  /** Returns the summed standard profiles of the agents at the roster {@code indexes} of a run. */
  public synchronized long[] sumStandardProfiles(long key, IntStream indexes) {
    RunRecord run = runs.getByKey(key);
    return run.getProfiles().sumProfiles(run.getSpec().request(), indexes);
  }

  public synchronized <T> T readRegistry(Function<Registry, T> reader) {
    return reader.apply(registry);
  }

  public synchronized Optional<String> findSetting(String key) {
    return Optional.ofNullable(settings.get(key));
  }

  public synchronized List<String> listSettingKeys() {
    return List.copyOf(settings.keySet());
  }

  /** Returns the number of applied {@link Command.Reconfigure} commands. */
  public synchronized long getRevision() {
    return Long.parseLong(settings.getOrDefault(REVISION_KEY, "0"));
  }

  synchronized <T> T readRuns(Function<RunCatalog, T> reader) {
    return reader.apply(runs);
  }

  public synchronized void recordHeartbeat(Message.Heartbeat heartbeat) {
    heartbeats.merge(
        heartbeat.run(), heartbeat, (known, next) -> next.epoch() >= known.epoch() ? next : known);
  }

  public synchronized Optional<Message.Heartbeat> findHeartbeat(long run) {
    return Optional.ofNullable(heartbeats.get(run));
  }

  synchronized RunStatus getStatus(RunRecord run) {
    return run.getStatus(
        findHeartbeat(run.getSpec().key())
            .filter(heartbeat -> run.getPhase().isActive())
            .map(Message.Heartbeat::health)
            .orElse(run.getAttendanceTable().getHealth()));
  }

  private synchronized Reply applyCommand(Command command, boolean hasAnchors, long nowMillis) {
    runs.setKeepsAnchors(hasAnchors);

    if (command instanceof Command.Fenced fenced) {
      applyFenced(fenced, nowMillis);
      if (!hasAnchors) {
        runs.getByKey(fenced.run()).discardAnchorTotals();
      }
    } else if (command instanceof Command.OpenRun open) {
      return openRun(open.request(), roster -> validateRoster(open.request(), roster), nowMillis);
    } else if (command instanceof Command.Format3Open open) {
      return openRun(
          open.request(),
          roster -> Format3Roster.validate(roster, open.request().tree()),
          nowMillis);
    } else if (command instanceof Command.Administer administer) {
      registry.apply(administer.command(), nowMillis);
      revocationCount = registry.getRevocationCount();
    } else if (command instanceof Command.PutSetting setting) {
      putSetting(setting);
    } else if (command instanceof Command.Reconfigure change) {
      applyReconfigure(change, nowMillis);
    } else if (command instanceof Command.FinalizeIfDue due) {
      finalizeIfDue(runs.getByKey(due.run()), nowMillis);
    } else if (command instanceof Command.Format3 legacy) {
      Format3Replay.apply(runs.getByKey(legacy.run()), legacy, nowMillis);
    } else if (command instanceof Command.ClaimEpoch claim) {
      runs.getByKey(claim.run()).claimEpoch(claim);
    } else if (command instanceof Command.RecordAttendance report) {
      runs.getByKey(report.run()).recordAttendance(report.update(), nowMillis);
    } else if (command instanceof Command.EraseRemovedAgents) {
      runs.applyRetention(nowMillis);
      grid = grid.withoutAgents(registry.eraseRemovedAgents(runs.findListedAgents()));
    } else if (command instanceof Command.MarkRestored) {
      runs.markRestored();
    } else if (command instanceof Command.StoreBackups store) {
      RunRecord run = runs.getByKey(store.run());
      if (runs.acceptsBackups(run, nowMillis)) {
        run.getBackupTable().addBackups(store.backups());
      }
    }
    return new Reply.Done();
  }

  private Reply openRun(RunRequest request, Consumer<Roster> validateRoster, long nowMillis) {
    RunRecord run = runs.openRun(request, registry, validateRoster, nowMillis);
    runs.applyRetention(nowMillis);
    return new Reply.Opened(run.getSpec().id());
  }

  private void applyReconfigure(Command.Reconfigure change, long nowMillis) {
    if (change.revision() != getRevision()) {
      throw new RefusedException(
          RefusedException.Reason.CONFLICT,
          "revision is " + change.revision() + ", expected " + getRevision());
    }
    change.requests().forEach(request -> requireGridSupport(request, change.grid().orElse(grid)));
    runs.validateReplacements(change.requests(), registry, this::validateRoster, nowMillis);
    grid = change.grid().orElse(grid);
    runs.replaceRuns(change.requests(), registry, nowMillis);
    runs.applyRetention(nowMillis);
    change.settings().forEach(this::putSetting);
    settings.put(REVISION_KEY, Long.toString(change.revision() + 1));
  }

  private void putSetting(Command.PutSetting setting) {
    settings.compute(
        setting.key(), (key, previous) -> setting.value().isEmpty() ? null : setting.value());
  }

  private void finalizeIfDue(RunRecord run, long nowMillis) {
    runs.applyFinalization(run, () -> run.finalizeIfDue(nowMillis), registry, nowMillis);
  }

  private void applyFenced(Command.Fenced command, long nowMillis) {
    RunRecord run = runs.getByKey(command.run());
    finalizeIfDue(run, nowMillis);
    run.requireEpoch(command.epoch());
    if (command instanceof Command.CommitRound commit) {
      run.commitRound(commit, nowMillis);
    } else if (command instanceof Command.SetHorizon horizon) {
      run.setHorizon(horizon.includesLookahead());
    } else if (command instanceof Command.ReleaseBatches release) {
      run.releaseBatches(release.batches());
    } else if (command instanceof Command.OpenJoins) {
      run.recordJoinOpening();
    } else if (command instanceof Command.CommitJoins commit) {
      run.commitJoins(commit.joins(), nowMillis);
    } else if (command instanceof Command.CloseRun) {
      run.closeRun(nowMillis);
    } else if (command instanceof Command.FinalizeRun) {
      run.require(run.getSpec().request().finalizeWhenConverged(), "it ends only at its cutoff");
      runs.applyFinalization(run, () -> run.finalizeRun(nowMillis), registry, nowMillis);
    }
  }
}
