package org.treeplan.node.plans;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.protocol.member.ServedPlan;
import org.treeplan.protocol.runtime.RefusedException;
import org.treeplan.protocol.schema.Codec;

/**
 * The {@link ServedPlan}s of a host's agents, in one {@link MessageFile} per date. Thread-safe. A
 * method that cannot read a file throws a {@link RefusedException}.
 */
public final class ServedFiles {
  private static final Logger LOG = LoggerFactory.getLogger(ServedFiles.class);
  private static final Codec<ServedPlans> CODEC = Codec.of(ServedPlans.class);

  private final Path directory;
  private final Map<String, Map<Integer, ServedPlan>> plansByDate = new ConcurrentHashMap<>();
  private final Map<String, Integer> firstSlotsByDate = new ConcurrentHashMap<>();
  private final Set<String> changedDates = ConcurrentHashMap.newKeySet();
  private final Object[] agentLocks = Stream.generate(Object::new).limit(16).toArray();
  private final BoundedSync sync = new BoundedSync(this::writeChanges);

  ServedFiles(Path directory) {
    this.directory = directory;
  }

  /** Hold it from reading an agent's plan until its successor is put. */
  public Object getLock(int agent) {
    return agentLocks[Math.floorMod(agent, agentLocks.length)];
  }

  public ServedPlan getPlan(int agent, String date) {
    Map<Integer, ServedPlan> plans = plansByDate.computeIfAbsent(date, this::readPlans);
    return plans == null ? ServedPlan.NONE : plans.getOrDefault(agent, ServedPlan.NONE);
  }

  /** A plan whose values have changed must not be served before {@link #syncChanges} returns. */
  public void putPlan(String date, ServedPlan plan) {
    ServedPlan earlier = getPlan(plan.agent(), date);
    plansByDate.computeIfAbsent(date, unused -> new ConcurrentHashMap<>()).put(plan.agent(), plan);
    if (!Arrays.equals(earlier.watts(), plan.watts())
        || !earlier.setpoints().equals(plan.setpoints())
        || earlier.run() != plan.run()
        || earlier.round() != plan.round()) {
      changedDates.add(date);
    }
  }

  /**
   * Records that this process serves {@code date} in {@code slot}, and returns the first such slot.
   */
  public int recordServedSlot(String date, int slot) {
    return firstSlotsByDate.merge(date, slot, Math::min);
  }

  /**
   * Writes the changed dates; concurrent callers share a write. After a failure the plans stay in
   * memory, and the next call writes them.
   */
  public void syncChanges() {
    if (changedDates.isEmpty()) {
      sync.awaitFlush();
    } else {
      sync.syncChanges();
    }
  }

  /** Also stores how many slots have elapsed, which a restart with a slow clock must not lower. */
  public void syncDate(String date) {
    if (plansByDate.containsKey(date)) {
      changedDates.add(date);
    }
    syncChanges();
  }

  private boolean writeChanges() {
    boolean hasFailed = false;
    for (String date : List.copyOf(changedDates)) {
      changedDates.remove(date);
      try {
        MessageFile.writeMessage(
            directory.resolve(date),
            CODEC.encode(
                new ServedPlans(List.copyOf(plansByDate.getOrDefault(date, Map.of()).values()))));
      } catch (UncheckedIOException e) {
        changedDates.add(date);
        hasFailed = true;
        if (!sync.isBehind()) {
          LOG.error(
              "Cannot record the instructions for {}; check the data directory's disk: {}",
              date,
              e.getMessage());
        }
      }
    }
    return !hasFailed;
  }

  boolean hasFailedWrite() {
    return sync.isBehind();
  }

  void pruneDates(Instant now) throws IOException {
    for (String date : MessageFile.listDates(directory)) {
      if (PlanStore.isExpired(directory.resolve(date), now)) {
        Files.delete(directory.resolve(date));
        plansByDate.remove(date);
        firstSlotsByDate.remove(date);
      }
    }
  }

  private @Nullable Map<Integer, ServedPlan> readPlans(String date) {
    return MessageFile.readMessage(directory.resolve(date), CODEC)
        .map(
            stored ->
                stored.plans().stream()
                    .collect(Collectors.toConcurrentMap(ServedPlan::agent, plan -> plan)))
        .orElse(null);
  }
}
