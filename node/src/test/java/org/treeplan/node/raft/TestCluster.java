package org.treeplan.node.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.ratis.server.RaftServer;
import org.treeplan.node.storage.DurableFiles;
import org.treeplan.node.tls.CertificateAuthority;
import org.treeplan.node.tls.Certificates;
import org.treeplan.protocol.ledger.LedgerFormat;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.registry.RegistryCommand;
import org.treeplan.protocol.registry.ReplicaRecord;

/** Replicas in this JVM, with real files and TLS, and a {@link TcpProxy} on every link. */
final class TestCluster implements Closeable {
  private static final String LOOPBACK = "127.0.0.1";
  private static final Set<TestCluster> OPEN_CLUSTERS = ConcurrentHashMap.newKeySet();

  final CertificateAuthority authority = CertificateAuthority.create();
  private final List<RaftConfig> configs = new ArrayList<>();
  private final List<TcpProxy> proxies = new ArrayList<>();
  private final Map<Integer, RatisLog> logs = new ConcurrentHashMap<>();
  private final Map<Integer, CommandSet> states = new ConcurrentHashMap<>();
  private final List<Integer> confirmedIds = new ArrayList<>();
  private volatile Set<Integer> isolated = Set.of();
  private volatile Set<Integer> cutLink = Set.of();
  private final Path directory;
  private volatile Duration silenceTimeout = VoterManager.SILENCE_TIMEOUT;
  private volatile Set<Integer> slowDisks = Set.of();
  private volatile int slowReplica = -1;
  private volatile Set<Integer> stalled = Set.of();

  TestCluster(Path directory, int replicaCount) throws IOException {
    this(directory, replicaCount, true);
  }

  /** Without proxies, which accept every connection, a stopped replica refuses connections. */
  TestCluster(Path directory, int replicaCount, boolean usesProxies) throws IOException {
    this.directory = directory;
    int[] ports = IntStream.generate(TestPorts::allocatePort).limit(replicaCount).toArray();
    for (int index = 0; index < replicaCount; index++) {
      List<String> addresses = new ArrayList<>();
      for (int target = 0; target < replicaCount; target++) {
        addresses.add(
            LOOPBACK
                + ":"
                + (usesProxies ? openLink(index, target, ports[target]) : ports[target]));
      }
      Path credentials = directory.resolve("config-" + index);
      authority.issueCredentials(Certificates.getReplicaPeer(index), List.of()).write(credentials);
      BootstrapMarker.create(credentials);
      configs.add(
          new RaftConfig(
              index, addresses, LOOPBACK, directory.resolve("data-" + index), credentials));
    }
    OPEN_CLUSTERS.add(this);
  }

  /** Returns three running replicas that have applied some commands. */
  static TestCluster startWithCommands(Path directory) throws Exception {
    var cluster = new TestCluster(directory, 3);
    cluster.startReplicas();
    cluster.commitCommands(0);
    cluster.assertConfirmedCommands();
    return cluster;
  }

  private int openLink(int source, int target, int port) throws IOException {
    if (source == target) {
      return port;
    }
    var proxy =
        new TcpProxy(
            port,
            () ->
                isolated.contains(source) != isolated.contains(target)
                    || cutLink.equals(Set.of(source, target)),
            () -> slowReplica == target);
    proxies.add(proxy);
    return proxy.getPort();
  }

  /**
   * Polls until the test's own timeout interrupts it. The error then has the state of every open
   * cluster, and the test's output has the threads.
   */
  static void waitUntil(Callable<Boolean> condition) throws Exception {
    try {
      while (!condition.call()) {
        Thread.sleep(20);
      }
    } catch (InterruptedException e) {
      Thread.getAllStackTraces()
          .forEach((thread, stack) -> System.err.println(thread.getName() + " " + List.of(stack)));
      throw new AssertionError(
          OPEN_CLUSTERS.stream().map(TestCluster::describeState).collect(Collectors.joining()), e);
    }
  }

  private String describeState() {
    var text = new StringBuilder("\ncluster " + directory + ", isolated " + isolated);
    for (RatisLog log : logs.values()) {
      text.append("\n  ").append(log.getHealth());
      try {
        RaftServer.Division division = log.getControl().division();
        text.append("\n    ").append(division);
        text.append("\n    flush index ").append(division.getRaftLog().getFlushIndex());
        text.append(", followers' match indexes ")
            .append(Arrays.toString(division.getInfo().getFollowerMatchIndices()));
        text.append(", next indexes ")
            .append(Arrays.toString(division.getInfo().getFollowerNextIndices()));
      } catch (IllegalStateException notRunning) {
        text.append("\n    ").append(notRunning.getMessage());
      }
    }
    return text.toString();
  }

  static boolean awaitSuccess(CompletableFuture<?> future) {
    return future.handle((result, failure) -> failure == null).join();
  }

  RaftConfig getConfig(int index) {
    return configs.get(index);
  }

  RatisLog getLog(int index) {
    return logs.get(index);
  }

  CommandSet getState(int index) {
    return states.get(index);
  }

  /** Changes the address of {@code index} in every configuration, for the next start. */
  void assignNewAddress(int index) {
    int port = TestPorts.allocatePort();
    configs.replaceAll(
        config -> {
          List<String> addresses = new ArrayList<>(config.addresses());
          addresses.set(index, LOOPBACK + ":" + port);
          return new RaftConfig(
              config.replicaIndex(),
              addresses,
              LOOPBACK,
              config.dataDirectory(),
              config.credentialsDirectory());
        });
  }

  /** Like the ledger's process, starts the replica again once it has archived its log. */
  void startReplica(int index) throws IOException {
    var state = new CommandSet();
    states.put(index, state);
    RatisLog log =
        RatisLog.start(
            getConfig(index), state, state::listReplicas, () -> awaitDisk(index), silenceTimeout);
    logs.put(index, log);
    var unused =
        log.awaitFailure()
            .thenAccept(
                failure -> {
                  if (failure instanceof SupersededLogException) {
                    restartReplica(index, log);
                  }
                });
  }

  private void restartReplica(int index, RatisLog failed) {
    try {
      if (failed.equals(logs.get(index))) {
        failed.closeAtOnce();
        startReplica(index);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Starts the replicas that are not running. */
  void startReplicas() throws IOException {
    for (int index = 0; index < configs.size(); index++) {
      if (!logs.containsKey(index)) {
        startReplica(index);
      }
    }
  }

  /** Stops a replica as SIGTERM does. */
  void terminateReplica(int index) throws IOException {
    logs.remove(index).close();
  }

  /** Stops a replica without a message to the others. */
  void stopReplica(int index) {
    try {
      logs.remove(index).closeAtOnce();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void stopReplicas() {
    List.copyOf(logs.keySet()).parallelStream().forEach(this::stopReplica);
  }

  /**
   * Silently partitions {@code indexes} from the other replicas; no arguments end the partition.
   */
  void isolateReplicas(Integer... indexes) {
    isolated = Set.of(indexes);
  }

  /** Silently partitions two replicas from each other only. */
  void cutLink(int first, int second) {
    cutLink = Set.of(first, second);
  }

  /** Limits the rate of the other replicas' connections to {@code index}. */
  void throttleLinks(int index) {
    slowReplica = index;
  }

  /** Blocks the log syncs of {@code indexes}; no arguments let all of them continue. */
  void stallDisks(Integer... indexes) {
    stalled = Set.of(indexes);
  }

  /** Adds one second to each log sync of {@code indexes}, and of no other replica. */
  void slowDownDisk(Integer... indexes) {
    slowDisks = Set.of(indexes);
  }

  private void awaitDisk(int index) {
    if (slowDisks.contains(index)) {
      LockSupport.parkNanos(1_000_000_000);
    }
    while (stalled.contains(index)) {
      LockSupport.parkNanos(10_000_000);
    }
  }

  LogBackup.Summary createBackup(Path archive, boolean allowStale) throws IOException {
    return LogBackup.createBackup(getConfig(0), archive, allowStale);
  }

  /** Applies to the replicas that start later. */
  void setSilenceTimeout(Duration timeout) {
    silenceTimeout = timeout;
  }

  /** Lists and configures another replica, whose links have no proxy. Returns its number. */
  int addReplica() throws Exception {
    int number = configs.size();
    List<ReplicaRecord> replicas = new ArrayList<>(listReplicas());
    replicas.add(new ReplicaRecord(number, "", "", LOOPBACK + ":" + TestPorts.allocatePort()));
    Path credentials = directory.resolve("config-" + number);
    authority.issueCredentials(Certificates.getReplicaPeer(number), List.of()).write(credentials);
    configs.add(
        new RaftConfig(
            number,
            getConfig(0).initialReplicaCount(),
            replicas,
            LOOPBACK,
            directory.resolve("data-" + number),
            credentials));
    changeReplicas(replicas);
    return number;
  }

  void removeReplica(int number) throws Exception {
    changeReplicas(listReplicas().stream().filter(replica -> replica.number() != number).toList());
  }

  private List<ReplicaRecord> listReplicas() throws Exception {
    int leader = awaitLeader();
    waitUntil(() -> awaitSuccess(getLog(leader).awaitReadBarrier()));
    List<ReplicaRecord> listed = getState(leader).listReplicas();
    return listed.isEmpty() ? configs.stream().map(RaftConfig::getLocalRecord).toList() : listed;
  }

  private void changeReplicas(List<ReplicaRecord> next) throws Exception {
    byte[] command =
        LedgerFormat.encodeCommand(
            new Command.Administer(new RegistryCommand.ChangeReplicas(List.of(), next)));
    waitUntil(() -> awaitSuccess(getLog(awaitLeader()).append(command)));
  }

  /** Waits until the leader reports exactly {@code numbers} as voters, and has committed that. */
  void awaitVoters(Integer... numbers) throws Exception {
    waitUntil(
        () -> {
          RatisLog leader = getLog(awaitLeader());
          Voters voters = leader.getVoters();
          return !voters.isChanging()
              && voters.listNumbers().equals(Set.of(numbers))
              && awaitSuccess(leader.awaitWriteBarrier());
        });
  }

  /** Copies the data directory of a stopped replica. */
  void copyDisk(int index) throws IOException {
    Path data = getConfig(index).dataDirectory();
    try (Stream<Path> files = Files.walk(data)) {
      for (Path file : files.toList()) {
        Files.copy(file, directory.resolve("copy-" + index).resolve(data.relativize(file)));
      }
    }
  }

  /** Replaces the data directory of a stopped replica by that of {@link #copyDisk}. */
  void rollBackDisk(int index) throws IOException {
    deleteDisk(index);
    Files.move(directory.resolve("copy-" + index), getConfig(index).dataDirectory());
  }

  /** Deletes what a stopped replica has stored in its configuration directory. */
  void resetConfiguration(int index) throws IOException {
    Files.deleteIfExists(getConfig(index).credentialsDirectory().resolve(VotersFile.FILE_NAME));
  }

  void deleteDisk(int index) throws IOException {
    DurableFiles.deleteRecursively(getConfig(index).dataDirectory());
  }

  void assertRecoveryBlocks(int index, String expectedDetail) throws Exception {
    RatisLog log = getLog(index);
    waitUntil(
        () ->
            log.getHealth().role() != ReplicaHealth.Role.RECOVERING
                || log.getHealth().detail().contains(expectedDetail));
    assertThatThrownBy(log.awaitReadBarrier()::get).hasMessageContaining(expectedDetail);
  }

  int awaitLeader() throws Exception {
    var leader = new AtomicInteger();
    waitUntil(
        () -> {
          leader.set(
              logs.keySet().stream()
                  .filter(index -> getLog(index).isLeader())
                  .findAny()
                  .orElse(-1));
          return leader.get() >= 0;
        });
    return leader.get();
  }

  /** Commits new commands through replica {@code index}, retrying while it is unavailable. */
  void commitCommands(int index, int commandCount, int byteCount) throws Exception {
    for (int i = 0; i < commandCount; i++) {
      byte[] command = CommandSet.createCommand(confirmedIds.size(), byteCount);
      waitUntil(() -> awaitSuccess(getLog(index).append(command)));
      confirmedIds.add(confirmedIds.size());
    }
  }

  void commitCommands(int index) throws Exception {
    commitCommands(index, 5, 1000);
  }

  /** Stops expecting the last {@code commandCount} commands, which a restore discards. */
  void forgetCommands(int commandCount) {
    confirmedIds.subList(confirmedIds.size() - commandCount, confirmedIds.size()).clear();
  }

  /** Checks the first successful linearizable read at every running replica. */
  void assertConfirmedCommands() throws Exception {
    for (int index : logs.keySet()) {
      assertConfirmedCommands(index);
    }
  }

  void assertConfirmedCommands(int index) throws Exception {
    waitUntil(() -> awaitSuccess(getLog(index).awaitReadBarrier()));
    assertThat(getState(index).getIds()).as("replica %d", index).isEqualTo(confirmedIds);
  }

  int getConfirmedCount() {
    return confirmedIds.size();
  }

  /** Lists the segments and snapshots of a replica whose relative path matches {@code regex}. */
  List<Path> listFiles(int index, String regex) throws IOException {
    try (Stream<Path> groups = Files.list(getConfig(index).dataDirectory().resolve("raft"))) {
      var log = new LogDirectory(groups.findAny().orElseThrow());
      return log.listDataFiles().stream()
          .filter(Pattern.compile(regex).asPredicate())
          .map(log.root()::resolve)
          .toList();
    }
  }

  /** Orders the cluster's first snapshot, and returns the file of replica {@code index}. */
  Path createSnapshot(int index) throws Exception {
    getLog(index).requestSnapshot().get();
    waitUntil(() -> listFiles(index, "snapshot").size() == 2);
    return listFiles(index, "snapshot").get(0);
  }

  @Override
  public void close() throws IOException {
    OPEN_CLUSTERS.remove(this);
    stallDisks();
    slowDownDisk();
    for (TcpProxy proxy : proxies) {
      proxy.close();
    }
    stopReplicas();
  }
}
