package org.treeplan.node.plans;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.ObjIntConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.node.storage.DurableFiles;
import org.treeplan.protocol.member.MeterReadings;
import org.treeplan.protocol.member.MeterSource;
import org.treeplan.protocol.runtime.RefusedException;
import org.treeplan.protocol.schema.Codec;

/**
 * Keeps each {@link MeterDay} in the {@link MessageFile} {@code <date>/<agent number>}. A host
 * without readings has no directory. A change is synced to disk before it is visible. Thread-safe.
 */
public final class MeterStore implements MeterSource {
  /** A member can download the statements of a whole year. */
  private static final Duration RETENTION = Duration.ofDays(400);

  private static final int MAX_DATE_COUNT = 512;
  private static final Codec<MeterDay> CODEC = Codec.of(MeterDay.class);

  private record Key(int agent, String date) {}

  private final Path directory;
  private final PlanStore plans;
  private final DamagedFiles damagedFiles = new DamagedFiles();

  /** Keeps disk reads off the host's scheduler during a delivery run. */
  private final Map<Key, Optional<MeterReadings>> cache = new ConcurrentHashMap<>();

  private volatile ObjIntConsumer<String> listener = (date, agent) -> {};

  /** Shares the locks and the loader thread of {@code plans}. */
  public MeterStore(Path directory, PlanStore plans) {
    this.directory = directory;
    this.plans = plans;
  }

  /** Makes each change of an agent's readings call {@code onChanged} with the ISO date. */
  public void setListener(ObjIntConsumer<String> onChanged) {
    listener = onChanged;
  }

  @Override
  public Optional<MeterReadings> findReadings(int agent, String date) {
    return cache.computeIfAbsent(
        new Key(agent, date),
        key ->
            findDay(agent, date)
                .or(() -> MessageFile.FORMAT_6.readMessage(getTombstone(agent, date), CODEC))
                .map(MeterDay::readings));
  }

  @Override
  public CompletableFuture<?> loadDate(String date, int[] agents, Executor scheduler) {
    return plans.runOnLoader(
        () -> Arrays.stream(agents).forEach(agent -> findReadings(agent, date)), scheduler);
  }

  /** Empty also if the file is damaged. Throws a {@link RefusedException} if it is unreadable. */
  public Optional<MeterDay> findDay(int agent, String date) {
    return MessageFile.FORMAT_6.readMessage(getFile(agent, date), CODEC, damagedFiles);
  }

  /** Counts a replaced file until its day has all of its readings again, or they are withdrawn. */
  public int countDamagedFiles() {
    return damagedFiles.countFiles();
  }

  public boolean hasDay(int agent, String date) {
    return Files.exists(getFile(agent, date));
  }

  /** Returns the ISO dates on which any agent has had readings. */
  public List<String> listDates() {
    return MessageFile.listDates(directory);
  }

  /** Stores and returns the result of {@code update}. A day without readings has no file. */
  public MeterDay updateDay(int agent, DeliveryDay day, UnaryOperator<MeterDay> update)
      throws IOException {
    String date = day.date().toString();
    Path file = getFile(agent, date);
    synchronized (plans.getLock(agent)) {
      MeterDay stored =
          findDay(agent, date)
              .filter(found -> found.readings().watts().length == day.getSlotCount())
              .orElse(MeterDay.createEmpty(day.getSlotCount()));
      MeterDay updated = update.apply(stored);
      if (updated.readings().isEmpty() && Files.notExists(file)) {
        return updated;
      } else if (updated.readings().isEmpty()) {
        writeDay(getTombstone(agent, date), MeterDay.createEmpty(day.getSlotCount()));
        DurableFiles.deleteRecursively(file);
      } else {
        // A repetition is written too, since the sync of the earlier request may have failed.
        RefusedException.Reason.CONFLICT.require(
            Files.isDirectory(directory.resolve(date)) || listDates().size() < MAX_DATE_COUNT,
            "the host has reached the limit of %s dates with stored readings",
            MAX_DATE_COUNT);
        writeDay(file, updated);
      }
      if (IntStream.range(0, day.getSlotCount()).allMatch(updated.readings()::hasReading)) {
        damagedFiles.removeFile(file);
      }
      cache.put(new Key(agent, date), Optional.of(updated.readings()));
      listener.accept(date, agent);
      return updated;
    }
  }

  /** Deletes the expired dates, and frees the memory of the others. */
  public void pruneDates(Instant now) throws IOException {
    cache.clear();
    for (String date : listDates()) {
      if (PlanStore.isExpired(
          directory.resolve(date), now.plus(PlanStore.RETENTION).minus(RETENTION))) {
        DurableFiles.deleteRecursively(directory.resolve(date));
      }
    }
  }

  private static void writeDay(Path file, MeterDay day) throws IOException {
    try {
      MessageFile.FORMAT_6.writeMessage(file, CODEC.encode(day));
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  /** Tells withdrawn readings from those that a new disk lacks, which must stay counted. */
  private Path getTombstone(int agent, String date) {
    return getFile(agent, date).resolveSibling(agent + ".withdrawn");
  }

  private Path getFile(int agent, String date) {
    return directory.resolve(LocalDate.parse(date).toString()).resolve(Integer.toString(agent));
  }
}
