package org.treeplan.protocol.ledger;

import static org.treeplan.protocol.runtime.RefusedException.Reason.CONFLICT;

import java.io.IOException;
import java.io.InputStream;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.treeplan.protocol.attendance.AttendanceTable;
import org.treeplan.protocol.attendance.DeliveryCounts;
import org.treeplan.protocol.attendance.RunAttendance;
import org.treeplan.protocol.attendance.UpdateDemand;
import org.treeplan.protocol.grid.GridDefinition;
import org.treeplan.protocol.grid.GridPlanner;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.CommittedTokens;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.registry.Registry;
import org.treeplan.protocol.registry.RegistryCommand;
import org.treeplan.protocol.run.Assessment;
import org.treeplan.protocol.run.Assessor;
import org.treeplan.protocol.run.Conversion;
import org.treeplan.protocol.run.NodeCap;
import org.treeplan.protocol.run.Round;
import org.treeplan.protocol.run.RunKind;
import org.treeplan.protocol.run.RunPhase;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.RunSpec;
import org.treeplan.protocol.run.RunStart;
import org.treeplan.protocol.run.RunStatus;
import org.treeplan.protocol.run.TreeHealth;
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

  private static final long MIN_BUDGET_BYTES = 256L << 20;

  /** Holds the selections of one run a day for the retention periods. */
  private static final long BUDGET_BYTES_PER_AGENT = 1280;

  private final Map<String, String> settings = new TreeMap<>();

  /** The latest heartbeat of each run. Advisory and not replicated. */
  private final Map<Long, Message.Heartbeat> heartbeats = new HashMap<>();

  private final Supplier<AppendBuffer> bufferFactory;

  /** Moves finished runs to and from disk. Its tasks may wait for each other. */
  private final Executor diskExecutor;

  /** Gives the heap for finished runs from the number of agents. */
  private final IntToLongFunction computeBudgetBytes;

  /** The initial registry holds the stand-in hosts, and every later host has enrolled itself. */
  private final int firstEnrolledHost;

  private Registry registry;
  private RunCatalog runs;
  private GridDefinition grid = GridDefinition.NONE;

  /** By host number: the latest command that has changed its floor. */
  private final Map<Integer, Command.StoreFloor> floors = new TreeMap<>();

  private ClockReadings clocks = ClockReadings.NONE;
  private WriteOutcomes writeOutcomes = new WriteOutcomes();
  private volatile int revocationHash;

  /** Creates a state without a disk, which pages out every run that is not in use. */
  public LedgerState(Registry initialRegistry, int firstEnrolledHost) {
    this(initialRegistry, firstEnrolledHost, HeapBuffer::new, Runnable::run, agentCount -> 0);
  }

  /** Creates the state before the first command. All replicas start from equal registries. */
  public LedgerState(
      Registry initialRegistry,
      int firstEnrolledHost,
      Supplier<AppendBuffer> bufferFactory,
      Executor diskExecutor) {
    this(
        initialRegistry,
        firstEnrolledHost,
        bufferFactory,
        diskExecutor,
        agentCount -> Math.max(MIN_BUDGET_BYTES, BUDGET_BYTES_PER_AGENT * agentCount));
  }

  public LedgerState(
      Registry initialRegistry,
      int firstEnrolledHost,
      Supplier<AppendBuffer> bufferFactory,
      Executor diskExecutor,
      IntToLongFunction computeBudgetBytes) {
    this.diskExecutor = diskExecutor;
    this.computeBudgetBytes = computeBudgetBytes;
    this.firstEnrolledHost = firstEnrolledHost;
    this.bufferFactory = bufferFactory;
    registry = initialRegistry;
    runs = new RunCatalog(createBackupCatalog(), createPager(), false, 0);
  }

  @Override
  public byte[] apply(byte[] command, long leaderTimeMillis) {
    Command decoded = LedgerFormat.decodeCommand(command);
    readRuns(RunCatalog::getBlocks).awaitCapacity();
    Reply reply;
    try {
      reply = applyCommand(decoded, leaderTimeMillis);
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
        new LedgerFormat.Head(
            registry.createSnapshot(),
            entries,
            runs.isRestored(),
            grid,
            writeOutcomes.createSnapshot(),
            clocks,
            runs.listHistories(),
            runs.getRestoredAtMillis(),
            List.copyOf(floors.values())),
        runs);
  }

  @Override
  public synchronized void readSnapshot(InputStream input) throws IOException {
    // The heap need not hold two states. A replica that cannot read its snapshot stops.
    runs.clear();
    runs = new RunCatalog(createBackupCatalog(), createPager(), false, 0);
    registry = new Registry();
    replaceContent(LedgerFormat.readSnapshot(input, createBackupCatalog(), createPager()));
  }

  @Override
  public synchronized long getBulkBytes() {
    return runs.getBackups().getLiveByteCount() + runs.getBlocks().getLiveByteCount();
  }

  BackupCatalog createBackupCatalog() {
    return new BackupCatalog(bufferFactory);
  }

  RunPager createPager() {
    return new RunPager(new BlockStore(bufferFactory), diskExecutor);
  }

  synchronized void replaceContent(LedgerFormat.Loaded snapshot) {
    registry = snapshot.registry();
    revocationHash = registry.getRevocationHash();
    settings.clear();
    snapshot.head().settings().forEach(setting -> settings.put(setting.key(), setting.value()));
    floors.clear();
    snapshot.head().floors().forEach(floor -> floors.put(floor.host(), floor));
    runs.clear();
    runs =
        new RunCatalog(
            snapshot.backups(),
            snapshot.pager(),
            snapshot.head().isRestored(),
            snapshot.head().restoredAtMillis());
    clocks = snapshot.head().clocks();

    writeOutcomes = new WriteOutcomes(snapshot.head().writeOutcomes());
    grid = snapshot.head().grid();
    snapshot.runs().forEach(runs::add);
    snapshot.head().histories().forEach(runs::addHistory);
  }

  /** Returns the newest run of each id, oldest first. */
  public synchronized List<RunStatus> listRuns() {
    return listStatuses(runs.streamByKind(RunKind.PLANNING));
  }

  /** Like {@link #listRuns()}, for one ISO {@code date}. */
  public synchronized List<RunStatus> listRuns(String date) {
    return listStatuses(runs.streamByDate(date));
  }

  /** Returns the delivery runs of the ISO {@code date}, oldest first. */
  public synchronized List<RunStatus> listDeliveryRuns(String date) {
    return new Deliveries(runs).streamRuns(date).map(this::getStatus).toList();
  }

  /** Returns {@link Deliveries#listUnmeteredAgents} of the final delivery run {@code number}. */
  public synchronized int[] listUnmeteredAgents(int number) {
    return new Deliveries(runs).listUnmeteredAgents(number);
  }

  /** Returns the counts of the delivery run {@code number}. */
  public synchronized DeliveryCounts getDeliveryCounts(int number) {
    return DeliveryCounts.create(new Deliveries(runs).getRun(number).getAttendance());
  }

  /** Returns whether the ledger would accept {@code command} now. */
  public synchronized boolean canOpenDelivery(Command.OpenDelivery command, long nowMillis) {
    try {
      new Deliveries(runs).selectBase(command, nowMillis);
      return true;
    } catch (RefusedException e) {
      return false;
    }
  }

  private List<RunStatus> listStatuses(Stream<RunRecord> records) {
    Map<String, RunRecord> runsById = new HashMap<>();
    records.forEach(run -> runsById.put(run.getResidentSpec().id(), run));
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
    return runs.getById(id).getRoundLog().listRounds();
  }

  public synchronized Optional<Conversion> findConversion(String id) {
    return runs.getById(id).findConversion();
  }

  /** Returns the key of a final run that has no {@link Command.ConfirmFinal} yet. */
  public synchronized Optional<Long> findUnconfirmedRun() {
    return runs.getAll().stream()
        .filter(RunRecord::awaitsConfirmation)
        .map(run -> run.getResidentSpec().key())
        .findAny();
  }

  /**
   * Returns a time at which run {@code id} was final, once it is not {@link #findUnconfirmedRun}.
   */
  public synchronized long getFinalAtMillis(String id) {
    return runs.getById(id).getConfirmedAtMillis();
  }

  /** Returns the result that {@code run} amends, unless retention has deleted it. */
  public synchronized Optional<RunStatus> findBase(RunStatus run) {
    return run.request().findBase().flatMap(runs::findByKey).map(this::getStatus);
  }

  public synchronized String getRunId(long run) {
    return runs.getByKey(run).getResidentSpec().id();
  }

  /** Returns the final run that stands for each of the ISO {@code dates} that has one. */
  public synchronized List<RunStatus> listResults(List<String> dates) {
    return dates.stream()
        .flatMap(date -> runs.findResult(date).stream())
        .map(this::getStatus)
        .toList();
  }

  /** Returns the id of the newest final run of the same date that follows run {@code id}. */
  public synchronized Optional<String> findReplacement(String id) {
    RunSpec spec = runs.getById(id).getResidentSpec();
    return runs.findNewest(spec.request().date(), RunPhase.FINAL::equals)
        .filter(run -> run.getResidentSpec().number() > spec.number())
        .map(run -> run.getResidentSpec().id());
  }

  /** Returns whether run {@code id} is an abandoned run that has left the result in force. */
  public synchronized boolean isCancelled(String id) {
    return runs.getById(id).isCancelled();
  }

  /** Returns {@link RunCatalog#computeRevision} of run {@code id}. */
  public synchronized int computeRunRevision(String id) {
    return runs.computeRevision(runs.getById(id));
  }

  public synchronized RunAttendance getAttendance(String id) {
    return runs.getById(id).getAttendance();
  }

  /** Returns the attendance of run {@code id}, then that of each earlier date, newest first. */
  public synchronized List<RunAttendance> listAttendanceHistory(String id) {
    RunRecord run = runs.getById(id);
    Collection<RunRecord> earlier =
        runs.getResultsByDate().headMap(run.getRequest().date(), false).descendingMap().values();
    return Stream.concat(
            Stream.of(run.getAttendance()), earlier.stream().map(RunRecord::getCachedAttendance))
        .takeWhile(attendance -> attendance.getSize() > 0)
        .toList();
  }

  public synchronized AttendanceTable getAttendanceTable(long run) {
    return runs.getByKey(run).getAttendanceTable();
  }

  /** Throws the {@link RefusedException}, if any, that opening {@code request} would get now. */
  public synchronized void validateRun(RunRequest request, long nowMillis) {
    createAdmission(nowMillis).validateRequest(request);
  }

  /**
   * Returns by how much the result that {@code request} amends exceeds the request's limits, by
   * node id; the total has an empty id.
   */
  public synchronized Map<String, Long> computeInheritedShortfalls(RunRequest request) {
    return new RunLifecycle(createAdmission(0)).computeInheritedShortfalls(request);
  }

  /** Returns the cap for the reduction of a node in {@code request}, which must be an amendment. */
  public synchronized NodeCap createNodeCap(RunRequest request) {
    return ReducedNode.createCap(createAdmission(0), request);
  }

  /** See {@link ReducedNode#findAmendedTotals}. Also empty if the run {@code id} has no base. */
  public synchronized Optional<Assessor.Totals> findAmendedTotals(String id) {
    RunRecord run = runs.getById(id);
    return run.getRequest()
        .findBase()
        .flatMap(runs::findByKey)
        .flatMap(base -> ReducedNode.findAmendedTotals(base, run));
  }

  /** Returns whether a run that opens now for {@code request} continues a result. */
  public synchronized boolean isAmendment(RunRequest request) {
    return createAdmission(0).findBase(request).isPresent();
  }

  private RunAdmission createAdmission(long nowMillis) {
    return new RunAdmission(runs, registry, firstEnrolledHost, grid, nowMillis);
  }

  synchronized DateOrder getDateOrder() {
    return new DateOrder(runs, firstEnrolledHost);
  }

  public synchronized GridDefinition getGrid() {
    return grid;
  }

  /** Returns the planner of the stored grid for the current roster. */
  public synchronized GridPlanner createGridPlanner(TreeSettings tree) {
    return createAdmission(0).createGridPlanner(registry.createRoster(), tree, Optional.empty());
  }

  public RosterIndex createRosterIndex(Roster roster) {
    return new RosterIndex(roster, firstEnrolledHost);
  }

  /** Returns {@link Registry#getRevocationHash} without taking this object's lock. */
  public int getRevocationHash() {
    return revocationHash;
  }

  /** Returns the number of stand-in hosts, which precede all enrolled homes. */
  public int getFirstEnrolledHost() {
    return firstEnrolledHost;
  }

  public synchronized List<RunSpec> listUnfinishedSpecs() {
    return runs.listUnfinished().stream().map(RunRecord::getSpec).toList();
  }

  public synchronized int getEpoch(long run) {
    return runs.getByKey(run).getEpoch();
  }

  /**
   * Returns the tokens of the latest round that this replica has applied; of round -1 before any.
   */
  public synchronized CommittedTokens getCommittedTokens(long key) {
    RunRecord run = runs.getByKey(key);
    return new CommittedTokens(
        run.findLatestRound().map(Round::number).orElse(-1), run.getTokens());
  }

  /** Returns the head of an unfinished run, or throws {@link RefusedException}. */
  public synchronized RunHead getHead(long run) {
    return runs.getByKey(run).getHead(getSeenHistory(run));
  }

  /** Returns {@link RevisedAgents#countByZone} of run {@code id}. */
  public synchronized int[] countRevisedAgents(String id) {
    return runs.getById(id).countRevisedAgents();
  }

  public synchronized UpdateDemand getUpdateDemand(String id) {
    return runs.getById(id).computeUpdateDemand();
  }

  /** Requires that the run {@code id} has a round. */
  public synchronized RunStart getStart(String id) {
    return runs.getById(id).getStart();
  }

  /**
   * Like {@link #getStart}, with the sum of the zones. Reads no disk, like {@link #getFirstTotal}.
   */
  public synchronized RunStart getSummedStart(String id) {
    return runs.getById(id).getSummedStart();
  }

  /** Returns the total of round 0, which must exist. */
  public synchronized long[] getFirstTotal(String id) {
    return runs.getById(id).getFirstTotal();
  }

  public synchronized Optional<Assessment> findAssessment(String id) {
    return runs.getById(id).findAssessment();
  }

  /**
   * Returns for each zone what the checksum of the root's total plus its blinding value must be, in
   * a next round with {@code tokens}.
   */
  public synchronized long[] computeChecksums(long run, TokenTable tokens) {
    return runs.getByKey(run).computeChecksums(tokens);
  }

  public synchronized long getGateClosureMillis(long run) {
    return runs.getByKey(run).getGateClosureMillis();
  }

  public synchronized SeenHistory getSeenHistory(long run) {
    return runs.getHistory(runs.getByKey(run));
  }

  /**
   * Returns whether {@link Command.FreezePreviousDate} of {@code key} is applied, and every run
   * that it has ended is final.
   */
  public synchronized boolean isPreviousDateFrozen(long key) {
    RunRecord run = runs.getByKey(key);
    return run.hasFrozenPreviousDate() && getDateOrder().listUnfrozenRuns(run).isEmpty();
  }

  /** Returns the command that gives up a deposit for which {@link #isPreviousDateFrozen} waits. */
  public synchronized Optional<Command.DiscardDeposit> findPreviousDateDiscard(long key) {
    return getDateOrder().listUnfrozenRuns(runs.getByKey(key)).stream()
        .flatMap(run -> run.findDiscardCommand().stream())
        .findFirst();
  }

  /** Returns the summed standard profiles of the agents at the roster {@code indexes} of a run. */
  public synchronized long[] sumStandardProfiles(long key, IntStream indexes) {
    RunRecord run = runs.getByKey(key);
    return run.getProfiles().sumProfiles(run.getSpec(), indexes);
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

  /** Returns whether {@code change} would open a run again whose deposit is pending. */
  public synchronized boolean isBlockedByDeposit(Command.Reconfigure change) {
    return change.requests().stream()
        .anyMatch(
            request ->
                runs.findByNonce(request.nonce()).flatMap(RunRecord::findDeposit).isPresent());
  }

  /** Returns whether a {@link Command.Write} with {@code id} has been applied. */
  public synchronized boolean isWriteApplied(long id) {
    return writeOutcomes.findOutcome(id).orElse(false);
  }

  /** Returns the time by which data may be deleted when one clock reads {@code nowMillis}. */
  public synchronized long getConfirmedMillis(long nowMillis) {
    return clocks.computeConfirmedMillis(nowMillis, registry.getReplicaSet().replicas());
  }

  /** Returns {@link RunSpec#omittedHomeCount} of run {@code id}. */
  public synchronized int getOmittedHomeCount(String id) {
    return runs.getById(id).getResidentSpec().omittedHomeCount();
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
    return run.getStatus(getHealth(run));
  }

  synchronized TreeHealth getHealth(RunRecord run) {
    return findHeartbeat(run.getResidentSpec().key())
        .filter(heartbeat -> run.getPhase().isActive())
        .map(Message.Heartbeat::health)
        .orElse(run.getHealth());
  }

  private synchronized Reply applyCommand(Command command, long nowMillis) {
    if (command instanceof Command.Fenced fenced) {
      applyFenced(fenced, nowMillis);
    } else if (command instanceof Command.OpenRun open) {
      return openRun(open.request(), nowMillis);
    } else if (command instanceof Command.OpenDelivery open) {
      return new Reply.Opened(
          new Deliveries(runs).openRun(open, registry, nowMillis).getResidentSpec().id());
    } else if (command instanceof Command.Write write) {
      applyWrite(write, nowMillis);
    } else if (command instanceof Command.Administer administer) {
      // An invitation deletes the expired ones.
      boolean deletesByTime = administer.command() instanceof RegistryCommand.Invite;
      registry.apply(
          administer.command(),
          deletesByTime ? getConfirmedMillis(nowMillis) : nowMillis,
          runs.listDates());
      revocationHash = registry.getRevocationHash();
    } else if (command instanceof Command.RedeemInvitations batch) {
      return redeemInvitations(batch.redemptions(), nowMillis);
    } else if (command instanceof Command.PutSetting setting) {
      putSetting(setting);
    } else if (command instanceof Command.Reconfigure change) {
      applyReconfigure(change, nowMillis);
    } else if (command instanceof Command.FinalizeIfDue due) {
      new RunLifecycle(createAdmission(nowMillis)).finalizeIfDue(runs.getByKey(due.run()));
    } else if (command instanceof Command.DiscardDeposit discard) {
      new RunLifecycle(createAdmission(nowMillis))
          .discardDeposit(runs.getByKey(discard.run()), discard.id());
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
      BitSet listed = registry.findReturningAgents(getConfirmedMillis(nowMillis));
      listed.or(runs.findListedAgents());
      grid = grid.withoutAgents(registry.eraseRemovedHomes(listed, getConfirmedMillis(nowMillis)));
      runs.getBackups().deleteAgents(agent -> registry.isRemoved(agent) && !listed.get(agent));
    } else if (command instanceof Command.MarkRestored) {
      writeOutcomes = new WriteOutcomes();
      runs.markRestored(nowMillis);
    } else if (command instanceof Command.StoreFloor store) {
      storeFloor(store);
    } else if (command instanceof Command.StoreBackups store) {
      storeBackups(store, nowMillis);
    }
    return new Reply.Done();
  }

  private void storeFloor(Command.StoreFloor floor) {
    long storedNumber = floors.getOrDefault(floor.host(), floor).number();
    CONFLICT.require(
        floor.number() >= storedNumber,
        "the floor's number is %d, expected at least %d",
        floor.number(),
        storedNumber);
    registry.setFloor(floor.host(), floor.minMovers());
    floors.put(floor.host(), floor);
  }

  /** A removed home's backups are erased once no run lists it, and must not return. */
  private void storeBackups(Command.StoreBackups store, long nowMillis) {
    if (!runs.getBackups().hasDate(store.date())) {
      runs.deleteExpiredBackups(getConfirmedMillis(nowMillis));
    }
    boolean hasRun = store.run() != Command.StoreBackups.NO_RUN;
    runs.storeBackups(
        new Command.StoreBackups(
            store.date(),
            store.run(),
            store.backups().stream()
                .filter(backup -> hasRun || !registry.isRemoved(backup.agent()))
                .toList()),
        nowMillis);
  }

  private Reply redeemInvitations(List<RegistryCommand.Redeem> redemptions, long nowMillis) {
    List<Reply.Outcome> outcomes = new ArrayList<>();
    List<String> runDates = runs.listDates();
    for (RegistryCommand.Redeem redemption : redemptions) {
      try {
        registry.apply(redemption, nowMillis, runDates);
        outcomes.add(new Reply.Outcome(Optional.empty()));
      } catch (RefusedException e) {
        outcomes.add(
            new Reply.Outcome(Optional.of(new Reply.Refused(e.getReason(), e.getMessage()))));
      }
    }
    revocationHash = registry.getRevocationHash();
    return new Reply.Outcomes(outcomes);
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
  private Reply openRun(RunRequest request, long nowMillis) {
    if (runs.findByNonce(request.nonce()).isEmpty()) {
      RunAdmission admission = createAdmission(nowMillis);
      admission.validateRequest(request);
      new RunLifecycle(admission).openRun(request);
    }
    applyRetention(nowMillis);
    return new Reply.Opened(runs.findByNonce(request.nonce()).orElseThrow().getResidentSpec().id());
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
    runs.applyRetention(
        getConfirmedMillis(nowMillis), computeBudgetBytes.applyAsLong(registry.getAgentCount()));
    heartbeats
        .keySet()
        .removeIf(key -> runs.findByKey(key).filter(run -> run.getPhase().isActive()).isEmpty());
  }

  private void putSetting(Command.PutSetting setting) {
    settings.compute(
        setting.key(), (key, previous) -> setting.value().isEmpty() ? null : setting.value());
  }

  private void applyFenced(Command.Fenced command, long nowMillis) {
    RunRecord run = runs.getByKey(command.run());
    RunLifecycle lifecycle = new RunLifecycle(createAdmission(nowMillis));
    lifecycle.finalizeIfDue(run);
    run.requireEpoch(command.epoch());
    boolean hadDeposit = run.findDeposit().isPresent();
    if (command instanceof Command.RecordTokens tokens) {
      recordTokens(run, tokens);
    } else if (command instanceof Command.CommitRound commit) {
      run.commitRound(commit, nowMillis);
    } else if (command instanceof Command.RecordAssessment report) {
      run.recordAssessment(report.assessment());
    } else if (command instanceof Command.FreezePreviousDate) {
      lifecycle.freezePreviousDate(run);
    } else if (command instanceof Command.SetHorizon horizon) {
      run.setHorizon(horizon.lookaheadZones());
    } else if (command instanceof Command.CommitJoins commit) {
      runs.findResult(LocalDate.parse(run.getRequest().date()).minusDays(1).toString())
          .ifPresent(run::recordPreviousNight);
      run.commitJoins(commit, nowMillis);
    } else if (command instanceof Command.CloseRun) {
      lifecycle.closeRun(run);
    } else if (command instanceof Command.FinalizeRun) {
      run.require(endsBeforeCutoff(run), "it ends only at its cutoff");
      lifecycle.finalizeRun(run);
    }
    if (hadDeposit) {
      lifecycle.endIfOvertaken(run);
    }
  }

  private void recordTokens(RunRecord run, Command.RecordTokens command) {
    if (run.recordTokens(command)) {
      RosterIndex roster = run.getSpec().createRosterIndex();
      SeenHistory history =
          runs.getHistory(run).addTotal(run.getTokens(), command.updates(), roster::getAgentNumber);
      runs.putHistory(run.getHistoryKey(), command.hasLostRun() ? history.toIncomplete() : history);
    }
  }

  /** Returns whether {@code run} becomes final as soon as it is closed and backed up. */
  synchronized boolean endsBeforeCutoff(RunRecord run) {
    return run.getRequest().finalizeWhenConverged() || getDateOrder().isOvertaken(run);
  }
}
