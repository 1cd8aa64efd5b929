package org.treeplan.node.ocpp;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.node.devices.TimeRange;
import org.treeplan.node.http.Json;
import org.treeplan.node.storage.DurableFiles;
import org.treeplan.protocol.runtime.RefusedException;

/** Keeps a {@link ChargerRecord} across restarts, and bounds its size. */
final class ChargerFile {
  private static final Logger LOG = LoggerFactory.getLogger(ChargerFile.class);

  /** Exceeds the longest session. */
  static final Duration RETENTION = Duration.ofDays(8);

  private static final int MAX_ENTRY_COUNT = 512;

  /** Spares the disk a write for each poll. */
  private static final Duration MAX_CONTACT_LAG = Duration.ofMinutes(15);

  private final Path file;
  private @Nullable ObjectNode storedFields;
  private Instant storedContactTime = Instant.EPOCH;

  ChargerFile(Path file) {
    this.file = file;
  }

  /** Without a readable file, returns a record of a charger last seen at {@code contactTime}. */
  ChargerRecord readRecord(Instant contactTime) {
    try {
      if (Files.exists(file)) {
        return Json.parse(Files.readAllBytes(file), ChargerRecord.class);
      }
    } catch (IOException | RefusedException e) {
      LOG.warn("Cannot read {}, so the charger's earlier state is unknown: {}", file, e.toString());
    }
    var empty = new ChargerRecord();
    empty.contactTime = contactTime;
    return empty;
  }

  /** Writes {@code state} if it has changed. A failed write is repeated by the next call. */
  void storeRecord(ChargerRecord state) throws IOException {
    Instant cutoff = state.contactTime.minus(RETENTION);
    pruneSteps(state.limits, cutoff);
    pruneSteps(state.transactions, cutoff);
    state.reportedRanges.removeIf(range -> range.end().isBefore(cutoff));
    ObjectNode fields = Json.MAPPER.valueToTree(state);
    fields.remove("contact_time");
    if (!fields.equals(storedFields)
        || !TimeRange.of(storedContactTime, MAX_CONTACT_LAG).contains(state.contactTime)) {
      DurableFiles.writeAtomically(file, Json.format(state).getBytes(UTF_8));
      storedFields = fields;
      storedContactTime = state.contactTime;
    }
  }

  private static void pruneSteps(NavigableMap<Instant, ?> steps, Instant cutoff) {
    while (steps.size() > MAX_ENTRY_COUNT || steps.headMap(cutoff).size() > 1) {
      steps.pollFirstEntry();
    }
  }
}
