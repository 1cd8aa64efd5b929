package org.treeplan.node.ledgerapi;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.grid.Grid;
import org.treeplan.core.optimize.Certificate;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.search.StopReport;
import org.treeplan.migration.MigratingStateMachine;
import org.treeplan.node.config.ClusterConfig;
import org.treeplan.node.config.Endpoint;
import org.treeplan.node.http.TestServer;
import org.treeplan.node.raft.ReplicaHealth;
import org.treeplan.node.storage.FileBuffer;
import org.treeplan.node.tls.CertificateAuthority;
import org.treeplan.protocol.attendance.AttendanceUpdate;
import org.treeplan.protocol.attendance.Deviation;
import org.treeplan.protocol.attendance.Statement;
import org.treeplan.protocol.authority.DropCounter;
import org.treeplan.protocol.crypto.Keys;
import org.treeplan.protocol.ledger.Ledger;
import org.treeplan.protocol.ledger.LedgerNode;
import org.treeplan.protocol.ledger.LedgerState;
import org.treeplan.protocol.ledger.ReplicaEnvironment;
import org.treeplan.protocol.ledger.RunHead;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.Deposit;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.RoundProposal;
import org.treeplan.protocol.registry.AgentTable;
import org.treeplan.protocol.registry.ApiCredential;
import org.treeplan.protocol.registry.Fingerprints;
import org.treeplan.protocol.registry.Registry;
import org.treeplan.protocol.registry.RegistryCommand;
import org.treeplan.protocol.run.Assessment;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.RunSpec;
import org.treeplan.protocol.run.RunStatus;
import org.treeplan.protocol.run.TreeHealth;
import org.treeplan.protocol.run.ZoneTotals;
import org.treeplan.protocol.runtime.ReplicatedLog;
import org.treeplan.protocol.runtime.SoftwareReport;
import org.treeplan.protocol.token.LinearChecksum;
import org.treeplan.protocol.token.Token;
import org.treeplan.protocol.token.TokenTable;
import org.treeplan.protocol.token.TokenUpdate;

/**
 * The real {@link LedgerApi} and ledger state on an in-memory log, with a manual clock and offline
 * homes.
 */
final class TestReplica implements ReplicatedLog, AutoCloseable {
  static final String OPERATOR_TOKEN = "operator-token";
  static final String READER_TOKEN = "reader-token";
  static final int HOST_COUNT = 4;
  static final int AGENTS_PER_HOST = 50;
  private static final Endpoint ADDRESS = Endpoint.createLoopback(1);
  private static final ClusterConfig CLUSTER =
      new ClusterConfig(
          List.of(ClusterConfig.Replica.parse(ADDRESS.toString())),
          ZoneId.of("Europe/Amsterdam"),
          900);

  volatile boolean hasQuorum = true;

  /** Runs once, between the creation of a command and its entry in the log. */
  final AtomicReference<Runnable> beforeNextAppend = new AtomicReference<>(() -> {});

  TestServer server;
  private volatile Instant now = Instant.parse("2027-01-11T09:00:00+01:00");
  private final Map<String, Long> runKeys = new HashMap<>();
  private long lastBackupNumber;
  private Ledger ledger;
  private LedgerApi api;

  TestReplica() {
    startApi(new LedgerState(new Registry(), HOST_COUNT));
    administerRegistry(
        new RegistryCommand.AddCredential(
            new ApiCredential(
                "operator", ApiCredential.Role.OPERATOR, Fingerprints.hashToken(OPERATOR_TOKEN))));
    administerRegistry(
        new RegistryCommand.AddCredential(
            new ApiCredential(
                "reader", ApiCredential.Role.READ_ONLY, Fingerprints.hashToken(READER_TOKEN))));
    for (int host = 0; host < HOST_COUNT; host++) {
      String name = "host-" + host;
      List<AgentTable.Row> agents =
          IntStream.range(0, AGENTS_PER_HOST)
              .mapToObj(
                  index -> new AgentTable.Row(name + "-" + index, new byte[Keys.KEY_BYTES], 10_000))
              .toList();
      administerRegistry(
          new RegistryCommand.AddHost(
              name, Optional.of(ADDRESS.toString()), name, AgentTable.of(agents)));
    }
  }

  void administerRegistry(RegistryCommand command) {
    ledger.execute(new Command.Administer(command)).join();
  }

  /** Sends a request as the operator. Single quotes in {@code json} stand for double quotes. */
  HttpResponse<String> sendRequest(String method, String path, String json) {
    return server.sendRequest(method, path, OPERATOR_TOKEN, json.replace('\'', '"'));
  }

  JsonNode getJson(String path) {
    return TestServer.readSuccess(server.sendRequest("GET", path, READER_TOKEN, ""));
  }

  Objective getObjective(String runId) {
    return getRequest(runId).search().objective();
  }

  RunStatus getRun(String runId) {
    return ledger.getLocalState().getRun(runId);
  }

  RunRequest getRequest(String runId) {
    return ledger.getLocalState().getRun(runId).request();
  }

  Grid getRunGrid(String runId) {
    return ledger.getLocalState().getRun(runId).runGrid().grid();
  }

  /** Enrolls homes that accept small zones, with their indexes as ids. */
  void enrollHomesWithLowFloor(int count) {
    List<AgentTable.Row> agents =
        IntStream.range(0, count)
            .mapToObj(agent -> new AgentTable.Row("" + agent, new byte[Keys.KEY_BYTES], 10_000))
            .toList();
    administerRegistry(
        new RegistryCommand.AddHost(
            "large", Optional.empty(), "large", AgentTable.of(agents).withFloor(5)));
  }

  List<String> listRunIds(String query) {
    return getJson("/v1/runs" + query).findValuesAsText("id");
  }

  /** Sets the clock, then lets the ledger apply its deadlines and the schedule open its run. */
  void advanceClock(String instant) {
    now = Instant.parse(instant);
    ledger
        .getLocalState()
        .listUnfinishedSpecs()
        .forEach(spec -> runKeys.put(spec.id(), spec.key()));
    createNode().checkRuns();
    api.confirmFinalRun();
    api.runPeriodicTasks();
  }

  /**
   * Lets the ledger apply its deadlines at {@code instant}, with a commit that takes {@code delay}.
   */
  void commitDeadlinesSlowly(String instant, Duration delay) {
    now = Instant.parse(instant);
    createNode().checkRuns();
    now = now.plus(delay);
  }

  /** Makes agent 0 the root of the oldest unfinished run, and delivers its heartbeat. */
  void reportHealth(TreeHealth health) {
    long run = createNode().checkRuns().get(0).key();
    ledger.execute(new Command.ClaimEpoch(run, 0, 0, 1)).join();
    ledger
        .getLocalState()
        .recordHeartbeat(
            new Message.Heartbeat(run, 1, health, new Message.LayoutState(0, 0, new int[0])));
  }

  /** Fixes the horizon of the oldest unfinished run, as plans past midnight would. */
  void includeLookahead() {
    ledger
        .execute(
            new Command.SetHorizon(
                createNode().checkRuns().get(0).key(), 0, BitSet.valueOf(new long[] {1})))
        .join();
  }

  /** Commits round 0 of the oldest unfinished run, in which agent 0 joins with 400 W. */
  void joinFirstAgent() {
    depositFirstJoin().run();
  }

  /** Records the tokens of {@link #joinFirstAgent} with a deposit, and returns their commit. */
  Runnable depositFirstJoin() {
    RunSpec spec = createNode().checkRuns().get(0);
    TokenTable tokens = TokenTable.create(spec.roster().getAgentCount());
    tokens.set(0, new Token(1, 7, 0).withBlindedChecksum(0));
    long[] total = new long[Aggregate.getWidth(spec.request().getSlotCount())];
    Arrays.fill(total, 0, spec.request().getSlotCount(), 400);
    int zoneCount = spec.getGrid().getZoneCount();
    List<long[]> zoneTotals =
        IntStream.range(0, zoneCount)
            .mapToObj(zone -> zone == spec.getZone(0) ? total : new long[total.length])
            .toList();
    var joins =
        new Command.RoundContent(
            total,
            -LinearChecksum.compute(total),
            400,
            spec.runGrid().packTotals(zoneTotals),
            spec.getGrid().isEmpty()
                ? new long[0]
                : zoneTotals.stream().mapToLong(zone -> -LinearChecksum.compute(zone)).toArray());
    List<TokenUpdate> updates = tokens.computeUpdates(TokenTable.create(tokens.getSize()));
    var masked = ledger.getLocalState().getHead(spec.key()).baseline().round();
    var deposit = new Deposit(1, masked, List.of(), new long[0], 0, new BitSet());
    ledger
        .execute(
            new Command.RecordTokens(spec.key(), 0, 1, 0, updates, false, Optional.of(deposit)))
        .join();
    return () -> ledger.execute(new Command.CommitJoins(spec.key(), 0, 1, joins)).join();
  }

  /**
   * Commits the latest total of the oldest unfinished run again, with a bound and a stop report.
   */
  void commitClaims(Certificate bound, StopReport report) {
    commitLatestTotal(Optional.of(bound), Optional.of(report));
  }

  /** Commits an update of agent 0 in the oldest unfinished run, which must have no grid. */
  void commitUpdate(Map<Integer, Long> addedWattsBySlot) {
    long run = createNode().checkRuns().get(0).key();
    RunHead head = ledger.getLocalState().getHead(run);
    long[] total = head.baseline().round().total().clone();
    long[] added = new long[total.length];
    addedWattsBySlot.forEach((slot, watts) -> added[slot] = watts);
    Aggregate.add(total, added);
    TokenTable tokens = head.tokens().copy();
    tokens.set(0, new Token(tokens.get(0).nonce() + 1, 7, 0).withBlindedChecksum(0));
    long id = head.roundId() + 1;
    long blinding = head.baseline().round().blinding() - LinearChecksum.compute(added);
    List<TokenUpdate> updates = tokens.computeUpdates(head.tokens());
    ledger
        .execute(new Command.RecordTokens(run, 0, id, id - 1, updates, false, Optional.empty()))
        .join();
    var content = new Command.RoundContent(total, blinding, 100_000, ZoneTotals.NONE, new long[0]);
    ledger
        .execute(
            new Command.CommitRound(
                run,
                0,
                id,
                id - 1,
                content,
                1,
                Optional.empty(),
                new byte[0],
                Optional.empty(),
                BitSet.valueOf(new long[] {1})))
        .join();
  }

  /** Commits the latest total of the oldest unfinished run as a round. */
  void commitLatestTotal(Optional<Certificate> bound, Optional<StopReport> report) {
    long run = createNode().checkRuns().get(0).key();
    RunHead head = ledger.getLocalState().getHead(run);
    RoundProposal round = head.baseline().round();
    var content =
        new Command.RoundContent(
            round.total(), round.blinding(), 0, round.zoneTotals(), round.zoneBlindings());
    ledger
        .execute(
            new Command.CommitRound(
                run,
                0,
                head.roundId() + 1,
                head.roundId(),
                content,
                1,
                bound,
                new byte[0],
                report,
                new BitSet()))
        .join();
  }

  /** Stores backups in the run {@code runId} which say that the first {@code count} agents wait. */
  void reportRevisions(String runId, int count) {
    reportStatements(runId, count, new Statement(Deviation.COUNTABLE, false));
  }

  /** Stores new backups of the first {@code count} agents, with {@code statement}. */
  void reportStatements(String runId, int count, Statement statement) {
    long number = ++lastBackupNumber;
    long key = runKeys.get(runId);
    List<Command.Backup> backups =
        IntStream.range(0, count)
            .mapToObj(
                agent -> new Command.Backup(agent, number, new byte[1], Optional.of(statement)))
            .toList();
    ledger
        .execute(new Command.StoreBackups(runId.substring(0, runId.lastIndexOf('-')), key, backups))
        .join();
  }

  /** Reports that the oldest unfinished run misses a limit by less than the rounding. */
  void reportUnmetCondition() {
    var figures = new Assessment(0, 0, 0, 0, 0, 0, 0, false, List.of(), new int[0], 0);
    ledger
        .execute(new Command.RecordAssessment(createNode().checkRuns().get(0).key(), 0, figures))
        .join();
  }

  /** Commits observations for the oldest unfinished run. */
  void recordAttendance(AttendanceUpdate.Change... changes) {
    recordAttendance(TreeHealth.UNKNOWN, changes);
  }

  void recordAttendance(TreeHealth health, AttendanceUpdate.Change... changes) {
    long run = createNode().checkRuns().get(0).key();
    int revision = ledger.getLocalState().getAttendanceTable(run).revision();
    ledger
        .execute(
            new Command.RecordAttendance(
                run, new AttendanceUpdate(revision, List.of(changes), health)))
        .join();
  }

  /** Delivers a gateway's report that {@code host} is connected with {@code version}. */
  void reportHostVersion(int host, String version) {
    BitSet hosts = new BitSet();
    hosts.set(host);
    var report =
        new SoftwareReport(version, List.of(new SoftwareReport.HostGroup(version, true, hosts)));
    ledger.getSoftware().recordReport(-1, report, now.toEpochMilli());
  }

  private LedgerNode createNode() {
    return new LedgerNode(
        new ReplicaEnvironment(ledger, null, null, null, now::toEpochMilli, new DropCounter()),
        host -> false);
  }

  byte[] captureSnapshot() throws IOException {
    ByteArrayOutputStream snapshot = new ByteArrayOutputStream();
    ledger.getLocalState().captureSnapshot().writeTo(snapshot);
    return snapshot.toByteArray();
  }

  void restartFromSnapshot() throws IOException {
    byte[] snapshot = captureSnapshot();
    close();
    LedgerState restored = new LedgerState(new Registry(), HOST_COUNT);
    restored.readSnapshot(new ByteArrayInputStream(snapshot));
    startApi(restored);
  }

  /** Restarts from a gzipped snapshot that the {@code TestReplica} of d1a85489 has captured. */
  void restartFromFormat7(Path snapshotFile, Path bufferDirectory) throws IOException {
    close();
    LedgerState converted = new LedgerState(new Registry(), HOST_COUNT);
    var machine = new MigratingStateMachine(converted, () -> new FileBuffer(bufferDirectory));
    try (var snapshot = new GZIPInputStream(Files.newInputStream(snapshotFile))) {
      machine.readSnapshot(snapshot);
    }
    machine.apply(MigratingStateMachine.createConversionEntry(), now.toEpochMilli());
    startApi(converted);
  }

  @Override
  public CompletableFuture<byte[]> append(byte[] command) {
    beforeNextAppend.getAndSet(() -> {}).run();
    return awaitReadBarrier()
        .thenApply(unused -> ledger.getLocalState().apply(command, now.toEpochMilli()));
  }

  @Override
  public CompletableFuture<Void> awaitReadBarrier() {
    return hasQuorum
        ? CompletableFuture.completedFuture(null)
        : CompletableFuture.failedFuture(new IOException("no quorum"));
  }

  @Override
  public boolean isLeader() {
    return true;
  }

  @Override
  public void close() {
    server.close();
    api.close();
  }

  private void startApi(LedgerState state) {
    ledger = new Ledger(this, state);
    var health = new ReplicaHealth(0, ADDRESS.toString(), ReplicaHealth.Role.LEADER, 1, 1, "");
    api =
        new LedgerApi(
            ledger,
            CLUSTER,
            0,
            CertificateAuthority.create(),
            () -> CompletableFuture.completedFuture(List.of(health)),
            () -> now);
    server = new TestServer(api);
  }
}
