package org.treeplan.node.plans;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.node.storage.DurableFiles;
import org.treeplan.protocol.runtime.RefusedException;
import org.treeplan.protocol.schema.Codec;

/**
 * The {@link ServedPlan}s of a host's agents, in one directory per date. Each {@link MessageFile}
 * there has a shard of consecutive agents, which bounds the size of a write. Thread-safe. A method
 * that cannot read a file throws a {@link RefusedException}.
 */
public final class ServedFiles {
  private static final Logger LOG = LoggerFactory.getLogger(ServedFiles.class);
  private static final Codec<ServedPlans> CODEC = Codec.of(ServedPlans.class);

  private static final int AGENTS_PER_SHARD = 32;

  private static final class Shard {
    /** The file's path in the directory: the ISO date, a slash, and the shard's index. */
    final String key;

    final Map<Integer, ServedPlan> plans = new ConcurrentHashMap<>();

    Shard(String key, List<ServedPlan> stored) {
      this.key = key;
      stored.forEach(plan -> plans.put(plan.agent(), plan));
    }
  }

  private final Path directory;
  private final DamagedFiles damagedFiles;
  private final FileReserve<ServedPlans> reserve;
  private final Map<String, Map<Integer, Shard>> shardsByDate = new ConcurrentHashMap<>();
  private final Set<Shard> changedShards = ConcurrentHashMap.newKeySet();

  /** The content of each shard's key from the start of its write until that has succeeded. */
  private final Map<String, ServedPlans> unwrittenShards = new ConcurrentHashMap<>();

  private final Object[] agentLocks = Stream.generate(Object::new).limit(16).toArray();
  private final BoundedSync sync = new BoundedSync(this::writeChanges);

  ServedFiles(Path directory, Path reserveFile, DamagedFiles damagedFiles) {
    this.damagedFiles = damagedFiles;
    this.directory = directory;
    reserve = new FileReserve<>(reserveFile, CODEC);
    unwrittenShards.putAll(reserve.getMessages());
  }

  void reserveSpace(int agentCount) throws IOException {
    reserve.allocateSpace(agentCount);
  }

  /** Hold it from reading an agent's plan until its successor is put. */
  public Object getLock(int agent) {
    return agentLocks[Math.floorMod(agent, agentLocks.length)];
  }

  public Optional<ServedPlan> findPlan(int agent, String date) {
    return Optional.ofNullable(
        getShard(agent, date, shardsByDate.size() < RoundFiles.MAX_CACHED_DATE_COUNT)
            .plans
            .get(agent));
  }

  private Shard getShard(int agent, String date, boolean cachesDate) {
    Map<Integer, Shard> shards =
        cachesDate
            ? shardsByDate.computeIfAbsent(date, unused -> new ConcurrentHashMap<>())
            : shardsByDate.getOrDefault(date, new HashMap<>());
    return shards.computeIfAbsent(agent / AGENTS_PER_SHARD, index -> readShard(date + "/" + index));
  }

  private Shard readShard(String key) {
    return new Shard(
        key,
        Optional.ofNullable(unwrittenShards.get(key))
            .or(() -> MessageFile.FORMAT_6.readMessage(directory.resolve(key), CODEC, damagedFiles))
            .map(ServedPlans::plans)
            .orElse(List.of()));
  }

  /** A plan whose values have changed must not be served before {@link #syncChanges} returns. */
  public void putPlan(String date, ServedPlan plan) {
    Shard shard = getShard(plan.agent(), date, true);
    ServedPlan earlier = shard.plans.put(plan.agent(), plan);
    if (earlier == null || !earlier.withElapsedSecond(plan.elapsedSecond()).equals(plan)) {
      changedShards.add(shard);
    }
  }

  /** Starts to write the changed dates, without waiting. */
  public void requestSync() {
    if (needsFlush()) {
      sync.requestFlush();
    }
  }

  /**
   * Writes the changed dates; concurrent callers share a write. After a failure the plans stay in
   * memory and in the reserve, and the next call writes them.
   */
  public void syncChanges() {
    requestSync();
    sync.awaitFlush();
  }

  private boolean needsFlush() {
    return !changedShards.isEmpty() || !unwrittenShards.isEmpty();
  }

  /**
   * Like {@link #syncChanges}, but writes {@code date} even if only its elapsed seconds have
   * changed.
   */
  public void syncDate(String date) {
    shardsByDate.getOrDefault(date, Map.of()).values().stream()
        .filter(shard -> !shard.plans.isEmpty())
        .forEach(changedShards::add);
    syncChanges();
  }

  private boolean writeChanges() {
    for (Shard shard : List.copyOf(changedShards)) {
      changedShards.remove(shard);
      unwrittenShards.put(shard.key, new ServedPlans(List.copyOf(shard.plans.values())));
    }
    return reserve.writeChanges(Map.copyOf(unwrittenShards), this::writeFile);
  }

  private boolean writeFile(String key, ServedPlans plans) {
    Path file = directory.resolve(key);
    try {
      MessageFile.FORMAT_6.writeMessage(file, CODEC.encode(plans));
    } catch (UncheckedIOException e) {
      if (!sync.isBehind()) {
        LOG.error(
            "Cannot record the instructions in {}; check the data directory's disk: {}",
            file,
            e.getMessage());
      }
      return false;
    }
    damagedFiles.removeFile(file);
    unwrittenShards.remove(key);
    return true;
  }

  /** Frees the memory of the written dates before {@code firstRetained}. */
  public void unloadDatesBefore(LocalDate firstRetained) {
    if (!needsFlush() && !sync.isBehind()) {
      shardsByDate.keySet().removeIf(date -> LocalDate.parse(date).isBefore(firstRetained));
    }
  }

  boolean hasFailedWrite() {
    return sync.isBehind();
  }

  void pruneDates(Instant now) throws IOException {
    for (String date : MessageFile.listDates(directory)) {
      if (PlanStore.isExpired(directory.resolve(date), now)) {
        DurableFiles.deleteRecursively(directory.resolve(date));
        shardsByDate.remove(date);
      }
    }
  }
}
