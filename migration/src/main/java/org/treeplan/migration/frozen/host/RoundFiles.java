package org.treeplan.migration.frozen.host;

import java.nio.file.Path;
import java.util.Optional;
import org.treeplan.migration.frozen.run.StoredSchema;
import org.treeplan.protocol.runtime.LruCache;
import org.treeplan.protocol.schema.Codec;

/** Reads the directory {@code rounds} of an earlier release. */
public record RoundFiles(Path directory, LruCache<Path, Optional<?>> cache) {
  private static final Codec<KnownRounds> ROUNDS = StoredSchema.createCodec(KnownRounds.class);
  private static final Codec<ServedPlans> SERVED = StoredSchema.createCodec(ServedPlans.class);
  private static final Codec<StoredTime> TIME = StoredSchema.createCodec(StoredTime.class);
  private static final int AGENTS_PER_SHARD = 32;

  public RoundFiles(Path directory) {
    this(directory, new LruCache<>(16));
  }

  public KnownRounds getRounds(String date) {
    return readMessage(directory.resolve(date), ROUNDS, KnownRounds.class).orElse(KnownRounds.NONE);
  }

  public ServedPlan getServedPlan(int agent, String date) {
    return readMessage(
            directory.resolve("served/" + date + "/" + agent / AGENTS_PER_SHARD),
            SERVED,
            ServedPlans.class)
        .stream()
        .flatMap(shard -> shard.plans().stream())
        .filter(plan -> plan.agent() == agent)
        .findAny()
        .orElse(ServedPlan.NONE);
  }

  /** Returns the last time that the release stored, at most a slot before it stopped. */
  public Optional<Long> findStoredMillis() {
    return readMessage(directory.resolve("ledger-time"), TIME, StoredTime.class)
        .map(StoredTime::ledgerMillis);
  }

  private <T> Optional<T> readMessage(Path file, Codec<T> codec, Class<T> type) {
    return cache
        .computeIfAbsent(file, unused -> MessageFile.readMessage(file, codec))
        .map(type::cast);
  }
}
