package org.treeplan.protocol.host;

import static org.treeplan.protocol.message.Command.StoreBackups.DEVICES;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.protocol.agent.LedgerClient;
import org.treeplan.protocol.attendance.Statement;
import org.treeplan.protocol.member.AgentIdentity;
import org.treeplan.protocol.member.BackupCipher;
import org.treeplan.protocol.member.BackupContent;
import org.treeplan.protocol.member.PlanSource;
import org.treeplan.protocol.member.TokenResolver;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.runtime.Scheduler;
import org.treeplan.protocol.timing.Timeouts;

/**
 * Replaces the agents' backups at the ledger. A backup is due after a start, after a change of its
 * home state, and when a run of its date closes. It is sent once the stored one has been merged.
 * One command is in flight, so changes in quick succession share an upload. Runs on the host's
 * scheduler.
 */
final class BackupUploader {
  private static final Logger LOG = LoggerFactory.getLogger(BackupUploader.class);
  private static final int BACKUP_BYTES_PER_COMMAND = 128 << 10;
  private static final int HOMES_PER_TURN = 2000;
  private static final long RETRY_NANOS = 1_000_000_000;
  private static final long ERROR_RETRY_NANOS = 30 * RETRY_NANOS;

  /**
   * The last round of a date's newest closed run.
   *
   * @param backedUpRows see {@link Reply.Tokens}
   * @param closedNanos when this host first asked for the round
   * @param rosterSize the agents that back up this run at the same time
   */
  record Result(KnownRound round, BitSet backedUpRows, long closedNanos, int rosterSize) {
    /** Only the backup of the earlier release has the counted plan of a converted run. */
    boolean hasArchivedBackup(int agent) {
      return round.archive().isPresent()
          && round.findToken(agent).isPresent()
          && backedUpRows.get(round.findRow(agent));
    }
  }

  private static final class Queue {
    final Set<Integer> agents = new TreeSet<>();
    long startNanos;

    /** The id of the run whose close has filled the queue. */
    Optional<String> runId = Optional.empty();
  }

  private final Scheduler scheduler;
  private final PlanSource plans;
  private final RoundStore store;
  private final LedgerClient ledger;
  private final BackupService backups;
  private final HomeStateReader reader;
  private final LongSupplier ledgerTimeMillis;
  private final Map<String, Queue> queuesByDate = new TreeMap<>();

  /** By agent number: the nonce of the ledger's backup of devices; an empty array if unknown. */
  private final Map<Integer, byte[]> deviceNonces = new HashMap<>();

  private Map<String, Result> resultsByDate = Map.of();
  private Set<String> unreadRunIds = Set.of();
  private Optional<IntPredicate> hasEnrolledSecret = Optional.empty();
  private Optional<Long> timerNanos = Optional.empty();
  private int hostCount = 1;
  private long lastNumber;
  private boolean isUploading;

  BackupUploader(
      HostEnvironment environment,
      LedgerClient ledger,
      BackupService backups,
      HomeStateReader reader,
      LongSupplier ledgerTimeMillis) {
    scheduler = environment.scheduler();
    plans = environment.plans();
    store = environment.rounds();
    this.ledger = ledger;
    this.backups = backups;
    this.reader = reader;
    this.ledgerTimeMillis = ledgerTimeMillis;
  }

  /** An agent with a wrong secret must not replace the backups that the right one has encrypted. */
  void start(IntPredicate hasEnrolledSecret) {
    this.hasEnrolledSecret = Optional.of(hasEnrolledSecret);
    uploadDueBackups();
  }

  void setHostCount(int hostCount) {
    this.hostCount = hostCount;
  }

  /**
   * Makes the backups of each new result due. A backup has only the newest result's plan, so all
   * are due if that run is lost.
   *
   * @param unreadIds of the closed runs whose last round this host has yet to read
   */
  void setResults(Map<String, Result> results, Set<String> unreadIds) {
    results.forEach(
        (date, result) -> {
          Result previous = resultsByDate.get(date);
          if (previous == null || previous.round().run() != result.round().run()) {
            boolean isLost = previous != null && previous.round().run() > result.round().run();
            int[] agents = result.round().agents();
            Queue queue =
                addAgents(
                    date,
                    IntStream.range(0, agents.length)
                        .filter(
                            row ->
                                isLost
                                    || !result.backedUpRows().get(row)
                                    || store.hasHomeState(agents[row], date))
                        .map(row -> agents[row]),
                    0);
            queue.runId = Optional.of(result.round().runId());
            queue.startNanos =
                result.closedNanos()
                    + (result.backedUpRows().isEmpty() ? computeTurnNanos(result.rosterSize()) : 0);
          }
        });
    resultsByDate = results;
    unreadRunIds = unreadIds;
    uploadDueBackups();
  }

  /**
   * Makes all home states due, after {@code attempt} has merged the ledger's. An earlier process or
   * a restored ledger may lack a request.
   */
  void addHomeStates(HomeStateReader.Attempt attempt) {
    lastNumber = Math.max(lastNumber, attempt.maxNumber);
    deviceNonces.replaceAll((agent, nonce) -> new byte[0]);
    attempt.deviceNonces.forEach(deviceNonces::putIfAbsent);
    addAgents(DEVICES, backups.streamAgents(), computeTurnNanos(hostCount));
    for (String date : store.listHomeStateDates()) {
      if (!Command.StoreBackups.hasExpired(date, ledgerTimeMillis.getAsLong())) {
        var unused =
            plans
                .loadDate(date, scheduler)
                .thenRun(
                    () -> {
                      addAgents(
                          date,
                          backups.streamAgents().filter(agent -> store.hasHomeState(agent, date)),
                          computeTurnNanos(hostCount));
                      uploadDueBackups();
                    });
      }
    }
    uploadDueBackups();
  }

  /** Makes the results' backups due again, which a restore of the ledger may have lost. */
  void addCountedPlans() {
    resultsByDate.forEach(
        (date, result) ->
            addAgents(
                date,
                Arrays.stream(result.round().agents()),
                computeTurnNanos(result.rosterSize())));
  }

  /** All hosts generate the plans of a new date at once, and that date has no result. */
  void notifyPlans(int agent, String date) {
    addAgents(DEVICES, IntStream.of(agent), 0);
    if (store.hasHomeState(agent, date)) {
      addAgents(
          date,
          IntStream.of(agent),
          resultsByDate.containsKey(date) ? 0 : computeTurnNanos(hostCount));
    }
    uploadDueBackups();
  }

  private Queue addAgents(String date, IntStream agents, long delayNanos) {
    Queue queue = queuesByDate.computeIfAbsent(date, unused -> new Queue());
    if (queue.agents.isEmpty()) {
      queue.startNanos = scheduler.getNanoTime() + delayNanos;
    }
    agents.filter(backups::hasAgent).forEach(queue.agents::add);
    return queue;
  }

  /** Spreads the uploads of {@code homeCount} homes. A host of several agents paces its own. */
  private long computeTurnNanos(int homeCount) {
    int[] agents = backups.streamAgents().limit(2).toArray();
    int turn = agents.length == 1 ? agents[0] % Math.max(1, homeCount) / HOMES_PER_TURN : 0;
    return Timeouts.BACKUP_NANOS_PER_HOME * HOMES_PER_TURN * turn;
  }

  private void uploadDueBackups() {
    HomeStateReader.Attempt attempt = reader.getLatestAttempt().getNow(null);
    if (isUploading || attempt == null || hasEnrolledSecret.isEmpty()) {
      return;
    }
    long nowMillis = ledgerTimeMillis.getAsLong();
    long nowNanos = scheduler.getNanoTime();
    removeFinishedQueues(nowMillis);
    queuesByDate.entrySet().stream()
        .filter(entry -> canUpload(entry.getKey(), nowMillis))
        .filter(
            entry ->
                entry.getValue().agents.stream()
                    .anyMatch(agent -> attempt.hasRestored(agent, entry.getKey())))
        .min(Comparator.comparingLong(entry -> entry.getValue().startNanos - nowNanos))
        .ifPresent(
            entry -> {
              if (entry.getValue().startNanos - nowNanos > 0) {
                setTimer(entry.getValue().startNanos);
              } else {
                uploadBackups(entry.getKey(), attempt);
              }
            });
  }

  private void removeFinishedQueues(long nowMillis) {
    queuesByDate.values().stream()
        .filter(queue -> queue.agents.isEmpty())
        .flatMap(queue -> queue.runId.stream())
        .forEach(id -> LOG.info("Backed up the selections of run {}", id));
    queuesByDate
        .entrySet()
        .removeIf(
            entry ->
                entry.getValue().agents.isEmpty()
                    || (Command.StoreBackups.hasExpired(entry.getKey(), nowMillis)
                        && !resultsByDate.containsKey(entry.getKey())));
  }

  private boolean canUpload(String date, long nowMillis) {
    return unreadRunIds.stream().noneMatch(id -> id.startsWith(date))
        && (resultsByDate.containsKey(date) || Command.StoreBackups.isAccepted(date, nowMillis));
  }

  private void setTimer(long startNanos) {
    if (timerNanos.filter(pending -> pending - startNanos <= 0).isEmpty()) {
      timerNanos = Optional.of(startNanos);
      scheduler.schedule(
          startNanos - scheduler.getNanoTime(),
          () -> {
            timerNanos = timerNanos.filter(pending -> pending != startNanos);
            uploadDueBackups();
          });
    }
  }

  private void uploadBackups(String date, HomeStateReader.Attempt attempt) {
    isUploading = true;
    List<Integer> sentAgents = new ArrayList<>();
    CompletableFuture<?> loaded =
        date.equals(DEVICES)
            ? CompletableFuture.completedFuture(date)
            : plans.loadDate(date, scheduler);
    var unused =
        loaded
            .thenCompose(ready -> sendCommand(createCommand(date, attempt, sentAgents)))
            .whenComplete(
                (reply, failure) -> {
                  if (failure != null) {
                    repeatUpload(date, sentAgents, failure);
                  } else if (!date.equals(DEVICES)) {
                    // The backup of the devices can have a copy of the date's dispatches.
                    sentAgents.stream()
                        .filter(deviceNonces::containsKey)
                        .forEach(agent -> addAgents(DEVICES, IntStream.of(agent), 0));
                  }
                  scheduler.execute(
                      () -> {
                        isUploading = false;
                        uploadDueBackups();
                      });
                });
  }

  private CompletableFuture<?> sendCommand(Command.StoreBackups command) {
    return command.backups().isEmpty()
        ? CompletableFuture.completedFuture(command)
        : ledger.fetch(command, Reply.Done.class);
  }

  private void repeatUpload(String date, List<Integer> agents, Throwable failure) {
    boolean isUnavailable = BackupService.isUnavailable(failure);
    if (!isUnavailable) {
      LOG.warn("Cannot store a backup at the ledger", failure);
    }
    if (date.equals(DEVICES)) {
      agents.forEach(agent -> deviceNonces.computeIfPresent(agent, (key, nonce) -> new byte[0]));
    }
    addAgents(date, agents.stream().mapToInt(Integer::intValue), 0).startNanos =
        scheduler.getNanoTime() + (isUnavailable ? RETRY_NANOS : ERROR_RETRY_NANOS);
  }

  /** Moves the agents that it has read from the date's queue to {@code sentAgents}. */
  private Command.StoreBackups createCommand(
      String date, HomeStateReader.Attempt attempt, List<Integer> sentAgents) {
    Optional<Result> result = Optional.ofNullable(resultsByDate.get(date));
    Optional<RoundReader> roundReader = result.map(known -> backups.createReader(known.round()));
    lastNumber = Math.max(lastNumber + 1, ledgerTimeMillis.getAsLong());
    List<Command.Backup> created = new ArrayList<>();
    Iterator<Integer> agents = Objects.requireNonNull(queuesByDate.get(date)).agents.iterator();
    int byteCount = 0;
    while (byteCount < BACKUP_BYTES_PER_COMMAND && agents.hasNext()) {
      int agent = agents.next();
      if (!attempt.hasRestored(agent, date)) {
        continue;
      }
      agents.remove();
      sentAgents.add(agent);
      Optional<Command.Backup> backup =
          backups
              .readAgent(agent, identity -> createBackup(identity, date, result, roundReader))
              .flatMap(found -> found);
      backup.ifPresent(created::add);
      byteCount += backup.map(found -> found.ciphertext().length).orElse(0);
    }
    return new Command.StoreBackups(
        date,
        result.map(known -> known.round().run()).orElse(Command.StoreBackups.NO_RUN),
        created);
  }

  /** Only a home with a state of its own can revise its plans after a run. */
  private Optional<Command.Backup> createBackup(
      AgentIdentity identity,
      String date,
      Optional<Result> result,
      Optional<RoundReader> roundReader) {
    int agent = identity.getNumber();
    if (!hasEnrolledSecret.orElseThrow().test(agent)
        || result.filter(known -> known.hasArchivedBackup(agent)).isPresent()) {
      return Optional.empty();
    }
    Optional<KnownRound> round = result.map(Result::round);
    var content =
        new BackupContent(
            roundReader
                .flatMap(found -> found.findCountedPlan(identity))
                .map(TokenResolver.Match::plan),
            store.exportHomeState(agent, date, round));
    boolean hasState = content.homeState().length > 0;
    boolean replacesDevices = date.equals(DEVICES) && deviceNonces.containsKey(agent);
    if (!(hasState || content.plan().isPresent() || replacesDevices)
        || content.homeState().length > BackupContent.MAX_HOME_STATE_BYTES) {
      return Optional.empty();
    }
    byte[] ciphertext =
        round
            .map(known -> new BackupCipher(identity, known.request()).encryptContent(content))
            .orElseGet(() -> BackupCipher.encryptHomeState(identity, date, content.homeState()));
    byte[] nonce = BackupCipher.readNonce(ciphertext);
    if (date.equals(DEVICES) && Arrays.equals(nonce, deviceNonces.put(agent, nonce))) {
      return Optional.empty();
    }
    Optional<Statement> statement =
        roundReader
            .filter(unused -> hasState)
            .flatMap(found -> found.createStatement(identity, ledgerTimeMillis.getAsLong()));
    return Optional.of(new Command.Backup(agent, lastNumber, ciphertext, statement));
  }
}
