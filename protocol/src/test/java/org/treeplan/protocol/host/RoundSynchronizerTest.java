package org.treeplan.protocol.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.protocol.member.TestPlans.BASE_WATTS;
import static org.treeplan.protocol.member.TestPlans.DAY;
import static org.treeplan.protocol.member.TestPlans.createIdentity;
import static org.treeplan.protocol.member.TestPlans.createPlans;
import static org.treeplan.protocol.member.TestPlans.createRequest;
import static org.treeplan.protocol.member.TestPlans.createWatts;
import static org.treeplan.protocol.message.Command.StoreBackups.DEVICES;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.agent.LedgerClient;
import org.treeplan.protocol.member.AgentIdentity;
import org.treeplan.protocol.member.BackupCipher;
import org.treeplan.protocol.member.BackupContent;
import org.treeplan.protocol.member.Selection;
import org.treeplan.protocol.member.TestHome;
import org.treeplan.protocol.message.Call;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Query;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.message.Request;
import org.treeplan.protocol.run.RunPhase;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.runtime.ManualScheduler;
import org.treeplan.protocol.runtime.RefusedException;
import org.treeplan.protocol.token.Token;

/** One home's exchange of backups with a scripted ledger, which may have a final run. */
class RoundSynchronizerTest {
  private static final int AGENT = TestHome.AGENT;
  private static final RunRequest REQUEST = createRequest(32);
  private static final PlanSet PLANS = createPlans(DAY, BASE_WATTS, 18, 3);

  private final ManualScheduler scheduler = new ManualScheduler();
  private AgentIdentity identity = createIdentity(AGENT);
  private final List<Request> requests = new ArrayList<>();
  private LedgerClient ledger;
  private MemoryStore store = new MemoryStore();
  private List<PlanSet> versions = List.of(PLANS);
  private Map<String, Command.Backup> backupsByDate = new HashMap<>();
  private final List<Command.StoreBackups> sentCommands = new ArrayList<>();
  private Predicate<Request> isRefused = request -> false;
  private boolean hasRun = true;
  private boolean hasRunBackup;
  private boolean hasEnrolledSecret = true;
  private long clockErrorMillis;
  private Token token = createMovedToken();
  private boolean isLedgerUp = true;
  private int agentCount = 1;
  private int processCount;
  private RoundSynchronizer synchronizer;

  @Test
  void aNewDiskGetsTheHomeStateOfAnExpiredBackupOfAnEarlierRelease() {
    store.homeState = new byte[] {7};
    startHost();
    backupsByDate.put(DEVICES, backupsByDate.remove(REQUEST.date()));
    hasRunBackup = false;

    store = new MemoryStore();
    store.homeState = new byte[0];
    startHost();

    assertThat(readBackup().homeState()).containsExactly(7);
  }

  @Test
  void aNewDiskGetsItsDevicesAndInstructionWithoutAnyRun() {
    hasRun = false;
    store.homeState = new byte[0];
    startHost();
    store.homeState = new byte[] {7};
    store.devices = new byte[] {8};
    notifyPlans();

    store = new MemoryStore();
    store.homeState = new byte[0];
    sentCommands.clear();
    startHost();

    assertThat(store.homeState).containsExactly(7);
    assertThat(store.devices).containsExactly(8);
    assertThat(sentCommands).noneMatch(command -> command.date().equals(DEVICES));
  }

  @ParameterizedTest
  @ValueSource(
      classes = {Query.GetTokens.class, Query.GetBackupDates.class, Query.GetBackups.class})
  void aRefusedReadDoesNotCountAndIsRepeated(Class<?> type) {
    store.homeState = new byte[] {7};
    startHost();
    store.homeState = new byte[] {3};
    isRefused = type::isInstance;

    startHost();
    notifyPlans();
    assertThat(synchronizer.hasReadBackups()).isFalse();
    assertThat(readBackup().homeState()).containsExactly(7);

    isRefused = request -> false;
    scheduler.runFor(Duration.ofMinutes(1));
    assertThat(synchronizer.hasReadBackups()).isTrue();
    assertThat(store.homeState).containsExactly(7);
  }

  @Test
  void aDateThatCannotBeRestoredIsNeitherReplacedNorOfferedToARun() {
    store.homeState = new byte[] {7};
    startHost();
    store.homeState = new byte[] {3};
    store.devices = new byte[] {8};
    store.unwritableDates = Set.of(REQUEST.date());

    startHost();
    assertThat(synchronizer.loadBase(REQUEST)).isCompletedExceptionally();
    assertThat(readBackup().homeState()).containsExactly(7);
    assertThat(backupsByDate).containsKey(DEVICES);

    store.unwritableDates = Set.of();
    scheduler.runFor(Duration.ofMinutes(1));
    assertThat(synchronizer.loadBase(REQUEST)).isCompleted();
    assertThat(store.homeState).containsExactly(7);
  }

  @Test
  void theDevicesAreBackedUpAgainAfterADateThatHasChangedThem() {
    store.homeState = new byte[] {7};
    store.devices = new byte[] {8};
    store.changesDevicesOnExport = true;
    startHost();

    notifyPlans();

    assertThat(
            BackupCipher.decryptContent(identity, DEVICES, backupsByDate.get(DEVICES).ciphertext())
                .orElseThrow()
                .homeState())
        .isEqualTo(store.devices);
  }

  @Test
  void aWrongSecretReplacesNoBackup() {
    store.homeState = new byte[] {7};
    hasEnrolledSecret = false;

    startHost();

    assertThat(sentCommands).isEmpty();
  }

  /** The states rise with each request, so the ledger's must never fall. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void noHistoryLosesARequestThatHasReachedTheLedger(int seed) {
    var random = new SplittableRandom(seed);
    hasRun = seed % 2 == 0;
    store.homeState = new byte[] {0};
    store.homeStateDates = List.of(REQUEST.date());
    startHost();
    byte requestCount = 0;
    byte storedState = 0;
    while (requestCount < 100) {
      switch (random.nextInt(8)) {
        case 0 -> isLedgerUp = !isLedgerUp;
        case 1 -> storeBackups(sentCommands.get(random.nextInt(sentCommands.size())));
        case 2 -> {
          store.homeState = new byte[] {(byte) random.nextInt(store.homeState[0] + 1)};
          startHost();
        }
        case 3 -> clockErrorMillis = -random.nextInt(3_600_000);
        case 4 -> scheduler.runFor(Duration.ofSeconds(random.nextInt(20)));
        default -> {
          store.homeState = new byte[] {++requestCount};
          notifyPlans();
        }
      }
      assertThat(readBackup().homeState()[0]).isGreaterThanOrEqualTo(storedState);
      storedState = readBackup().homeState()[0];
    }

    isLedgerUp = true;
    scheduler.runFor(Duration.ofMinutes(1));
    assertThat(readBackup().homeState()).containsExactly(100);
  }

  @Test
  void aNewDiskGetsTheCountedPlanAndTheHomeState() {
    store.homeState = new byte[] {7};
    startHost();

    store = new MemoryStore();
    store.homeState = new byte[0];
    versions = List.of();
    startHost();

    assertThat(store.homeState).containsExactly(7);
    Instruction instruction = findInstruction();
    assertThat(instruction.source()).isEqualTo(Instruction.Source.SELECTION);
    assertThat(instruction.plan().planIndex()).isOne();
    assertThat(instruction.plan().watts()).isEqualTo(PLANS.getWatts(1));
    assertThat(readBackup().plan()).isPresent();
  }

  @Test
  void anOldDiskReadsTheBackupBeforeItReplacesThat() {
    store.homeState = new byte[] {7};
    startHost();

    store.homeState = new byte[] {3};
    startHost();

    assertThat(readBackup().homeState()).containsExactly(7);
  }

  @Test
  void aLaterRequestReplacesTheBackupEvenAfterAnOutageOrARestart() {
    store.homeState = new byte[] {1};
    startHost();

    isLedgerUp = false;
    store.homeState = new byte[] {2};
    synchronizer.notifyPlans(AGENT, REQUEST.date());
    scheduler.runFor(Duration.ofSeconds(30));
    isLedgerUp = true;
    scheduler.runFor(Duration.ofSeconds(30));
    assertThat(readBackup().homeState()).containsExactly(2);

    store.homeState = new byte[] {3};
    startHost();
    assertThat(readBackup().homeState()).containsExactly(3);
  }

  @Test
  void aRestoreOfTheLedgerMakesTheHostStoreItsBackupAgainOnce() {
    store.homeState = new byte[] {1};
    startHost();
    Map<String, Command.Backup> archivedBackups = new HashMap<>(backupsByDate);
    store.homeState = new byte[] {2};
    synchronizer.notifyPlans(AGENT, REQUEST.date());
    scheduler.runFor(Duration.ofSeconds(1));

    backupsByDate = archivedBackups;
    sendRunList(1000);

    assertThat(readBackup().homeState()).containsExactly(2);
    requests.clear();
    sendRunList(1000);
    assertThat(requests).isEmpty();
  }

  /** The turn of agent 500,000 is 10 s after the close, however late its selection arrives. */
  @Test
  void aHomeOfALargeRosterStoresItsBackupInItsTurn() {
    agentCount = 1_000_000;
    identity = createIdentity(500_000);
    token = Token.STANDARD_PROFILE;
    store.homeState = new byte[] {1};
    isLedgerUp = false;
    startHost();
    scheduler.runFor(Duration.ofSeconds(3));
    isLedgerUp = true;

    scheduler.runFor(Duration.ofMillis(5900));
    assertThat(store.getRounds(REQUEST.date()).findInForce(0)).isPresent();
    assertThat(backupsByDate).isEmpty();
    scheduler.runFor(Duration.ofMillis(200));
    assertThat(readBackup().homeState()).containsExactly(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"settled round", "previous gateway", "prefetched reply"})
  void theFinalRoundDoesNotWaitForTheRetryOfALostQuery(String scenario) {
    hasRun = false;
    startHost();
    ledger.setQueueingNanos(Duration.ofSeconds(8).toNanos(), () -> true);
    isLedgerUp = false;
    boolean isClosed = !scenario.equals("settled round");
    synchronizer.receiveRunList(createRunList(RunPhase.OPTIMIZING, isClosed, 0));
    scheduler.runFor(Duration.ofSeconds(1));
    isLedgerUp = true;

    Message.RunList list = createRunList(RunPhase.FINAL, true, 0);
    Query query = list.runs().get(0).createTokenQuery();
    if (scenario.equals("previous gateway")) {
      synchronizer.onDetached();
    }
    if (scenario.equals("prefetched reply")) {
      ledger.runWithPrefetchedReply(
          query, createReply(query), () -> synchronizer.receiveRunList(list));
    } else {
      synchronizer.receiveRunList(list);
    }
    scheduler.runFor(Duration.ofMillis(100));
    assertThat(store.getRounds(REQUEST.date()).findInForce(0).filter(KnownRound::isFinal))
        .isPresent();
  }

  @Test
  void aHomeAtItsProfileBacksUpItsState() {
    token = Token.STANDARD_PROFILE;
    store.homeState = new byte[] {7};

    startHost();

    assertThat(readBackup().plan()).isEmpty();
    assertThat(readBackup().homeState()).containsExactly(7);
    assertThat(findInstruction().isWaiting()).isTrue();
    assertThat(findInstruction().countedAs()).isEqualTo(Selection.Kind.STANDARD_PROFILE);
  }

  @Test
  void aRestartWithImportedPlansExchangesNoBackup() {
    startHost();
    requests.clear();

    startHost();

    assertThat(requests)
        .hasExactlyElementsOfTypes(Query.GetTokens.class, Query.GetBackupDates.class);
    assertThat(synchronizer.hasReadBackups()).isTrue();
  }

  @Test
  void backupsAreNotReadWhileTheLedgerIsUnreachable() {
    isLedgerUp = false;
    startHost();
    assertThat(synchronizer.hasReadBackups()).isFalse();

    isLedgerUp = true;
    scheduler.runFor(Duration.ofSeconds(30));

    assertThat(synchronizer.hasReadBackups()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"300, 2, SELECTION", "320, 2, NEAREST", "320, 1, DEFAULT"})
  void aRevisionAfterTheResultIsFollowedAtOnce(
      int baseWatts, int planCount, Instruction.Source expected) {
    startHost();

    versions =
        List.of(createPlans(DAY, baseWatts, Arrays.copyOf(new int[] {3, 20}, planCount)), PLANS);

    assertThat(findInstruction().source()).isEqualTo(expected);
    assertThat(findInstruction().plan().watts()).isEqualTo(createWatts(DAY, baseWatts, 3));
    assertThat(findInstruction().countedAs()).isEqualTo(Selection.Kind.PLAN);
  }

  /** The earlier process gets no further reply. */
  private void startHost() {
    HostEnvironment environment = store.createEnvironment(scheduler, (agent, date) -> versions);
    int process = ++processCount;
    ledger =
        new LedgerClient(
            scheduler,
            () -> List.of(-1),
            () -> -1,
            (replica, call, isRetry) -> answerRequest(call, process),
            new SplittableRandom(process));
    var service =
        new BackupService(
            environment, ledger, Map.of(identity.getNumber(), identity), (date, agent) -> {});
    synchronizer = new RoundSynchronizer(environment, ledger, service, this::getLedgerMillis);
    synchronizer.startBackups(agent -> hasEnrolledSecret, !backupsByDate.isEmpty());
    sendRunList(0);
  }

  private long getLedgerMillis() {
    return Instant.parse(REQUEST.date() + "T00:00:00Z").toEpochMilli()
        + scheduler.getNanoTime() / 1_000_000
        + clockErrorMillis;
  }

  private void notifyPlans() {
    synchronizer.notifyPlans(AGENT, REQUEST.date());
    scheduler.runFor(Duration.ofSeconds(1));
  }

  private void sendRunList(long restoredAtMillis) {
    synchronizer.receiveRunList(
        hasRun
            ? createRunList(RunPhase.FINAL, true, restoredAtMillis)
            : new Message.RunList(List.of(), 1, getLedgerMillis(), 0, 0, 1, restoredAtMillis));
    scheduler.runFor(Duration.ofSeconds(1));
  }

  private Message.RunList createRunList(RunPhase phase, boolean isClosed, long restoredAtMillis) {
    var run =
        new Message.RunSummary(
            1, REQUEST.date() + "-1", phase, agentCount, false, isClosed, Optional.of(1));
    return new Message.RunList(List.of(run), 1, getLedgerMillis(), 0, 0, 1, restoredAtMillis);
  }

  private void answerRequest(Call.LedgerRequest call, int process) {
    if (isLedgerUp && process == processCount) {
      requests.add(call.request());
      Reply reply = createReply(call.request());
      LedgerClient client = ledger;
      scheduler.execute(() -> client.receive(-1, new Call.LedgerResponse(call.id(), reply)));
    }
  }

  private void storeBackups(Command.StoreBackups command) {
    hasRunBackup |= command.run() == 1;
    backupsByDate.merge(
        command.date(),
        command.backups().get(0),
        (stored, added) -> added.number() > stored.number() ? added : stored);
  }

  private Reply createReply(Request request) {
    if (isRefused.test(request)) {
      return new Reply.Refused(RefusedException.Reason.NOT_FOUND, "injected");
    } else if (request instanceof Command.StoreBackups command) {
      sentCommands.add(command);
      storeBackups(command);
      return new Reply.Done();
    } else if (request instanceof Query.GetBackups query) {
      return new Reply.Backups(Stream.ofNullable(backupsByDate.get(query.date())).toList());
    } else if (request instanceof Query.GetBackupDates) {
      return new Reply.BackupDates(
          List.copyOf(backupsByDate.keySet()),
          backupsByDate.values().stream().mapToLong(Command.Backup::number).max().orElse(0));
    }
    BitSet backedUpRows = new BitSet();
    backedUpRows.set(0, hasRunBackup);
    return new Reply.Tokens(
        1,
        "run",
        REQUEST,
        1,
        true,
        new int[] {identity.getNumber()},
        new long[1],
        TestHome.createTable(List.of(token)),
        0,
        new long[DAY],
        true,
        backedUpRows,
        new int[0],
        new long[DAY],
        new BitSet(),
        new int[1],
        false,
        Optional.empty());
  }

  private BackupContent readBackup() {
    return new BackupCipher(identity, REQUEST)
        .decryptContent(backupsByDate.get(REQUEST.date()).ciphertext())
        .orElseThrow();
  }

  private Instruction findInstruction() {
    KnownRounds known = store.getRounds(REQUEST.date());
    return new RoundReader(known.findInForce(0).orElseThrow(), known, (agent, date) -> versions)
        .findInstruction(identity)
        .orElseThrow();
  }

  private static Token createMovedToken() {
    var home = new TestHome(REQUEST, PLANS);
    home.commitUpdate().moveLoad(3);
    return home.getToken();
  }
}
