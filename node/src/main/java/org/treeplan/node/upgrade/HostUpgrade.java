package org.treeplan.node.upgrade;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.core.calendar.Horizon;
import org.treeplan.migration.RoundConverter;
import org.treeplan.migration.frozen.host.AgentIdentity;
import org.treeplan.migration.frozen.host.StoredHome;
import org.treeplan.migration.frozen.host.StoredHost;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.config.HostConfig;
import org.treeplan.node.plans.PlanStore;
import org.treeplan.node.plans.PlanVersion;
import org.treeplan.node.plans.RoundFiles;
import org.treeplan.node.storage.DurableFiles;
import org.treeplan.protocol.host.KnownRounds;

/**
 * Converts a host's plans, rounds and served instructions from plan store formats 2 to 5. The
 * earlier files stay untouched until their replacement is on disk and has been read back.
 *
 * <pre>
 * converting/  an incomplete replacement, which the next start discards
 * converted/   a verified replacement, which the next start finishes installing
 * </pre>
 */
public final class HostUpgrade {
  private static final Logger LOG = LoggerFactory.getLogger(HostUpgrade.class);
  private static final List<String> STORE_NAMES = List.of("plans", "rounds");
  private static final List<String> DATE_DIRECTORIES = List.of("plans", "rounds", "rounds/served");
  private static final List<String> KEPT_FILES =
      List.of("rounds/enrolled-keys", "rounds/revoked", "rounds/ledger-time");
  private static final String DATE_GLOB = "[0-9][0-9][0-9][0-9]-[01][0-9]-[0-3][0-9]";

  /** Segments and round files have their format version in this byte, after "TP" and a letter. */
  private static final int VERSION_OFFSET = 3;

  private static final int LAST_FROZEN_VERSION = 5;

  /** A sync of all served records of a large host would be taken for a stalled disk. */
  private static final int AGENTS_PER_SYNC = 256;

  private final HostConfig config;
  private final Path dataDirectory;
  private final Path staging;
  private final Instant now;
  private final StoredHost stored;

  /** By agent number, for the date after {@link #lastDate}. */
  private Map<Integer, HomeConverter.StoredNight> nights = Map.of();

  private LocalDate lastDate = LocalDate.MIN;

  private HostUpgrade(HostConfig config, Path dataDirectory, Instant now) {
    this.config = config;
    this.dataDirectory = dataDirectory;
    this.now = now;
    staging = dataDirectory.resolve("converting");
    stored =
        new StoredHost(
            dataDirectory, config.cluster().timeZone(), config.cluster().slotSeconds(), now);
  }

  /** Must precede the opening of the stores, with {@code dataDirectory} locked. */
  public static void convertIfNeeded(HostConfig config, Path dataDirectory, Instant now)
      throws IOException {
    Path verified = dataDirectory.resolve("converted");
    if (Files.notExists(verified) && hasEarlierFormat(dataDirectory)) {
      var upgrade = new HostUpgrade(config, dataDirectory, now);
      try {
        upgrade.convertDates();
      } catch (IOException | RuntimeException e) {
        throw new IOException(
            "Cannot convert the data of an earlier release in %s, which is unchanged: %s"
                .formatted(dataDirectory, e.getMessage()),
            e);
      }
      DurableFiles.moveAtomically(upgrade.staging, verified);
    }
    for (String name : STORE_NAMES) {
      if (Files.exists(verified.resolve(name))) {
        DurableFiles.deleteRecursively(dataDirectory.resolve(name));
        DurableFiles.moveAtomically(verified.resolve(name), dataDirectory.resolve(name));
      }
    }
    Files.deleteIfExists(verified);
  }

  /** Reads one file of each date. The stores report those that cannot be read. */
  private static boolean hasEarlierFormat(Path dataDirectory) {
    return DATE_DIRECTORIES.stream()
        .flatMap(name -> listDatePaths(dataDirectory.resolve(name)).stream())
        .anyMatch(HostUpgrade::isEarlierDate);
  }

  private static boolean isEarlierDate(Path date) {
    try (Stream<Path> paths = Files.walk(date)) {
      Optional<Path> file =
          paths.filter(path -> path.toFile().isFile() && path.toFile().length() > 0).findFirst();
      if (file.isEmpty()) {
        return false;
      }
      try (InputStream input = Files.newInputStream(file.get())) {
        byte[] header = input.readNBytes(VERSION_OFFSET + 1);
        return header.length > VERSION_OFFSET
            && header[0] == 'T'
            && header[1] == 'P'
            && header[VERSION_OFFSET] > 0
            && header[VERSION_OFFSET] <= LAST_FROZEN_VERSION;
      }
    } catch (IOException | UncheckedIOException e) {
      LOG.debug("Cannot read the format of {}", date, e);
      return false;
    }
  }

  private static List<Path> listDatePaths(Path directory) {
    List<Path> paths = new ArrayList<>();
    try (var entries = Files.newDirectoryStream(directory, DATE_GLOB)) {
      entries.forEach(paths::add);
    } catch (IOException e) {
      LOG.debug("Cannot list {}", directory, e);
    }
    return paths;
  }

  private void convertDates() throws IOException {
    SortedSet<LocalDate> dates = new TreeSet<>();
    for (String name : DATE_DIRECTORIES) {
      listDatePaths(dataDirectory.resolve(name))
          .forEach(path -> dates.add(LocalDate.parse(path.toFile().getName())));
    }
    DurableFiles.deleteRecursively(staging);
    for (String name : STORE_NAMES) {
      DurableFiles.createDirectories(staging.resolve(name));
    }
    for (LocalDate date : dates) {
      verifyDate(date, convertDate(date));
      keepWriteTimes(date);
    }
    for (String name : KEPT_FILES) {
      if (Files.exists(dataDirectory.resolve(name))) {
        DurableFiles.writeAtomically(
            staging.resolve(name), Files.readAllBytes(dataDirectory.resolve(name)));
      }
    }
    LOG.info("Converted {} dates of an earlier release in {}", dates.size(), dataDirectory);
  }

  /** Returns the versions that it has written, by agent number. */
  private List<Map.Entry<Integer, PlanVersion>> convertDate(LocalDate date) throws IOException {
    var day = new DeliveryDay(date, config.cluster().timeZone(), config.cluster().slotSeconds());
    var store = new PlanStore(staging.resolve("plans"));
    KnownRounds known = RoundConverter.convertRounds(stored.getRounds(date));
    int nightSeconds =
        Math.max(
            Horizon.DEFAULT_LOOKAHEAD_HOURS * 3600,
            known
                .findInForce(now.toEpochMilli())
                .flatMap(round -> round.request().lookahead())
                .map(lookahead -> lookahead.slotCount() * day.slotSeconds())
                .orElse(0));
    Map<Integer, HomeConverter.StoredNight> previousNights =
        lastDate.plusDays(1).equals(date) ? nights : Map.of();
    nights = new HashMap<>();
    lastDate = date;
    List<Map.Entry<Integer, PlanVersion>> versions = new ArrayList<>();
    var rounds = new RoundFiles(staging.resolve("rounds"));
    try (rounds) {
      for (AgentConfig agent : config.agents()) {
        int number = agent.number();
        Optional<StoredHome> home =
            stored.findHome(new AgentIdentity(number, agent.secret()), date);
        if (home.isPresent()) {
          var converter =
              new HomeConverter(
                  home.get(),
                  day,
                  Optional.ofNullable(previousNights.get(number)),
                  agent.powerLimitWatts());
          converter.listVersions().forEach(version -> versions.add(Map.entry(number, version)));
          converter
              .findServedPlan(number)
              .ifPresent(plan -> rounds.getServed().putPlan(date.toString(), plan));
          converter.findNight(nightSeconds).ifPresent(night -> nights.put(number, night));
        }
        if (number % AGENTS_PER_SYNC == 0) {
          rounds.getServed().syncChanges();
        }
        if (stored.hasOptOutFile(number, date)) {
          store.storeOptOut(number, date.toString(), true);
        }
      }
      store.importVersions(date.toString(), versions);
      if (!known.rounds().isEmpty() || !known.answeredRuns().isEmpty()) {
        rounds.updateRounds(date.toString(), unused -> known);
      }
      rounds.getServed().syncChanges();
    }
    if (rounds.hasUnwrittenDates()) {
      throw new IOException("a write to " + staging + " has failed or stalled");
    }
    return versions;
  }

  private void verifyDate(LocalDate date, List<Map.Entry<Integer, PlanVersion>> versions)
      throws IOException {
    var store = new PlanStore(staging.resolve("plans"));
    for (Map.Entry<Integer, PlanVersion> version : versions) {
      if (store
          .findVersion(version.getKey(), date.toString(), version.getValue().getPlans())
          .isEmpty()) {
        throw new IOException("the converted plans for " + date + " differ when they are read");
      }
    }
  }

  /** The retention of a date depends on its last write. */
  private void keepWriteTimes(LocalDate date) throws IOException {
    for (String directory : DATE_DIRECTORIES) {
      String name = directory + "/" + date;
      if (Files.exists(dataDirectory.resolve(name)) && Files.exists(staging.resolve(name))) {
        Files.setLastModifiedTime(
            staging.resolve(name), Files.getLastModifiedTime(dataDirectory.resolve(name)));
      }
    }
  }
}
