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
    final Path file;
    final Map<Integer, ServedPlan> plans = new ConcurrentHashMap<>();

    Shard(Path file, DamagedFiles damagedFiles) {
      this.file = file;
      MessageFile.FORMAT_6
          .readMessage(file, CODEC, damagedFiles)
          .ifPresent(stored -> stored.plans().forEach(plan -> plans.put(plan.agent(), plan)));
    }
  }

  private final Path directory;
  private final DamagedFiles damagedFiles;
  private final Map<String, Map<Integer, Shard>> shardsByDate = new ConcurrentHashMap<>();
  private final Set<Shard> changedShards = ConcurrentHashMap.newKeySet();
  private final Object[] agentLocks = Stream.generate(Object::new).limit(16).toArray();
  private final BoundedSync sync = new BoundedSync(this::writeChanges);

  ServedFiles(Path directory, DamagedFiles damagedFiles) {
    this.damagedFiles = damagedFiles;
    this.directory = directory;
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
    return shards.computeIfAbsent(
        agent / AGENTS_PER_SHARD,
        index -> new Shard(directory.resolve(date).resolve(index.toString()), damagedFiles));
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
    if (!changedShards.isEmpty()) {
      sync.requestFlush();
    }
  }

  /**
   * Writes the changed dates; concurrent callers share a write. After a failure the plans stay in
   * memory, and the next call writes them.
   */
  public void syncChanges() {
    if (changedShards.isEmpty()) {
      sync.awaitFlush();
    } else {
      sync.syncChanges();
    }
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
    boolean hasFailed = false;
    for (Shard shard : List.copyOf(changedShards)) {
      changedShards.remove(shard);
      try {
        MessageFile.FORMAT_6.writeMessage(
            shard.file, CODEC.encode(new ServedPlans(List.copyOf(shard.plans.values()))));
        damagedFiles.removeFile(shard.file);
      } catch (UncheckedIOException e) {
        changedShards.add(shard);
        hasFailed = true;
        if (!sync.isBehind()) {
          LOG.error(
              "Cannot record the instructions in {}; check the data directory's disk: {}",
              shard.file,
              e.getMessage());
        }
      }
    }
    return !hasFailed;
  }

  /** Frees the memory of the written dates before {@code firstRetained}. */
  public void unloadDatesBefore(LocalDate firstRetained) {
    if (changedShards.isEmpty() && !sync.isBehind()) {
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
