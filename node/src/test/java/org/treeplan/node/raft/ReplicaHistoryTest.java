package org.treeplan.node.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.node.raft.TestCluster.waitUntil;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.treeplan.node.storage.DurableFiles;

/**
 * Seeded histories of a ledger that grows from one replica. After each step, every listed replica
 * must vote and have exactly the confirmed commands. Seeds do not fix the timing.
 */
class ReplicaHistoryTest {
  private static final int STEP_COUNT = Integer.getInteger("treeplan.stepCount", 5);

  /** Lets a sole voter start to serve before the next replica starts. */
  private static final long LONG_START_DELAY_MILLIS = 3000;

  private record Backup(Path archive, int commandCount) {}

  private final List<Integer> members = new ArrayList<>(List.of(0));
  private final Map<Integer, List<Path>> diskCopies = new HashMap<>();
  private final List<Backup> backups = new ArrayList<>();
  @TempDir Path directory;
  private TestCluster cluster;
  private Random random;
  private long seed;
  private int fileCount;

  static IntStream listSeeds() {
    int first = Integer.getInteger("treeplan.firstHistory", 3);
    return IntStream.range(first, first + Integer.getInteger("treeplan.historyCount", 2));
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  @Execution(ExecutionMode.CONCURRENT)
  @Timeout(300)
  void noCommandIsLostAndEveryReplicaVotes(int seed) throws Exception {
    this.seed = seed;
    random = new Random(seed * 0x9E3779B97F4A7C15L);
    cluster = new TestCluster(directory, 1);
    cluster.setSilenceTimeout(Duration.ofSeconds(2));
    cluster.startReplicas();
    cluster.commitCommands(0);
    growFromOneReplica();
    for (int step = 0; step < STEP_COUNT; step++) {
      switch (random.nextInt(8)) {
        case 0, 1, 2 -> restartAll();
        case 3 -> restartOne();
        case 4 -> demoteAcrossSnapshot();
        case 5 -> replaceReplica();
        case 6 -> restoreAll();
        default -> restoreOneAndGrow();
      }
      checkLedger();
    }
  }

  private void growFromOneReplica() throws Exception {
    createBackup();
    stopAndCopyDisk(members.get(0));
    cluster.startReplica(members.get(0));
    for (int count = random.nextInt(4) == 0 ? 4 : 2; count > 0; count--) {
      addReplica();
    }
    checkLedger();
  }

  private void addReplica() throws Exception {
    members.add(cluster.addReplica());
    cluster.startReplica(members.get(members.size() - 1));
  }

  private void restartAll() throws Exception {
    members.forEach(this::stopAndCopyDisk);
    List<Integer> order = shuffleMembers();
    // The first replica has the oldest disks and backups.
    if (random.nextBoolean()) {
      Collections.swap(order, 0, order.indexOf(members.get(0)));
    }
    List<Integer> damaged = List.copyOf(order.subList(0, (members.size() - 1) / 2));
    for (int number : damaged) {
      damageDisk(number);
    }
    if (random.nextBoolean()) {
      order = shuffleMembers();
    }
    logStep("starting " + order);
    for (int number : order) {
      cluster.startReplica(number);
      Thread.sleep(damaged.contains(number) && random.nextInt(4) > 0 ? LONG_START_DELAY_MILLIS : 0);
    }
    checkIntactReplicas(damaged);
  }

  private void restartOne() throws Exception {
    int number = random.nextBoolean() ? members.get(0) : pickElement(members);
    stopAndCopyDisk(number);
    damageDisk(number);
    if (random.nextBoolean()) {
      awaitDemotion(number);
    }
    cluster.startReplica(number);
    cluster.assertConfirmedCommands();
  }

  private void demoteAcrossSnapshot() throws Exception {
    int number = pickElement(members);
    logStep("stopping " + number + " across a snapshot");
    stopAndCopyDisk(number);
    awaitDemotion(number);
    int leader = cluster.awaitLeader();
    cluster.commitCommands(leader, 300, 30_000);
    waitUntil(() -> TestCluster.awaitSuccess(cluster.getLog(leader).requestSnapshot()));
    createBackup();
    cluster.startReplica(number);
  }

  private void awaitDemotion(int number) throws Exception {
    cluster.awaitVoters(members.stream().filter(other -> other != number).toArray(Integer[]::new));
  }

  private void replaceReplica() throws Exception {
    int number = pickElement(members);
    logStep("replacing " + number);
    addReplica();
    awaitMembers();
    cluster.removeReplica(number);
    members.remove(Integer.valueOf(number));
    awaitMembers();
    cluster.stopReplica(number);
  }

  private void restoreAll() throws Exception {
    Backup backup = loseLedger();
    for (int number : members) {
      cluster.deleteDisk(number);
      LogBackup.restoreBackup(cluster.getConfig(number), backup.archive(), Set.copyOf(members));
    }
    for (int number : shuffleMembers()) {
      cluster.startReplica(number);
    }
  }

  private void restoreOneAndGrow() throws Exception {
    Backup backup = loseLedger();
    int number = pickElement(members);
    members.retainAll(List.of(number));
    cluster.deleteDisk(number);
    LogBackup.restoreBackup(cluster.getConfig(number), backup.archive(), Set.of(number));
    cluster.startReplica(number);
    cluster.assertConfirmedCommands();
    growFromOneReplica();
  }

  /** Returns a backup, and forgets the later ones and their commands. */
  private Backup loseLedger() {
    members.forEach(this::stopAndCopyDisk);
    Backup backup = pickElement(backups);
    logStep("restoring " + backup);
    backups.subList(backups.indexOf(backup) + 1, backups.size()).clear();
    cluster.forgetCommands(cluster.getConfirmedCount() - backup.commandCount());
    return backup;
  }

  private void damageDisk(int number) throws IOException {
    RaftConfig config = cluster.getConfig(number);
    cluster.deleteDisk(number);
    if (fileCount % 2 == 0) {
      cluster.resetConfiguration(number);
    }
    int kind = random.nextInt(6);
    if (kind < 3) {
      List<Path> copies = diskCopies.get(number);
      Path copy = kind == 0 ? pickElement(copies) : copies.get(0);
      logStep("replica " + number + " gets " + copy.getFileName());
      DurableFiles.copyRecursively(copy, config.dataDirectory());
    } else if (kind == 3) {
      Backup backup = pickElement(backups);
      logStep("replica " + number + " alone gets " + backup);
      LogBackup.restoreBackup(config, backup.archive(), Set.of());
    } else if (kind == 4 && number == 0) {
      logStep("replica 0 gets an empty disk and its first configuration");
      BootstrapMarker.create(config.credentialsDirectory());
    } else {
      logStep("replica " + number + " gets an empty disk");
    }
  }

  private void stopAndCopyDisk(int number) {
    cluster.stopReplica(number);
    Path copy = directory.resolve("disk-" + fileCount++);
    try {
      DurableFiles.copyRecursively(cluster.getConfig(number).dataDirectory(), copy);
    } catch (IOException e) {
      throw new AssertionError(e);
    }
    diskCopies.computeIfAbsent(number, unused -> new ArrayList<>()).add(copy);
  }

  private void createBackup() throws Exception {
    Path archive = directory.resolve("backup-" + fileCount++ + ".zip");
    LogBackup.createBackup(cluster.getConfig(cluster.awaitLeader()), archive, false);
    backups.add(new Backup(archive, cluster.getConfirmedCount()));
  }

  /** A sole voter with an outdated log serves it until another replica has called. */
  private void checkIntactReplicas(List<Integer> damaged) throws Exception {
    for (int number : members) {
      if (!damaged.contains(number)) {
        Path archive = cluster.getConfig(number).dataDirectory().resolve("superseded");
        long modifiedMillis = archive.toFile().lastModified();
        cluster.assertConfirmedCommands(number);
        assertThat(archive.toFile().lastModified()).isEqualTo(modifiedMillis);
      }
    }
  }

  private void checkLedger() throws Exception {
    cluster.assertConfirmedCommands();
    awaitMembers();
    cluster.commitCommands(pickElement(members));
    cluster.assertConfirmedCommands();
    if (random.nextInt(3) == 0) {
      createBackup();
    }
  }

  private void awaitMembers() throws Exception {
    cluster.awaitVoters(members.toArray(Integer[]::new));
  }

  private List<Integer> shuffleMembers() {
    List<Integer> order = new ArrayList<>(members);
    Collections.shuffle(order, random);
    return order;
  }

  private <T> T pickElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  private void logStep(String description) {
    System.out.println("Seed " + seed + " with replicas " + members + ": " + description);
  }
}
