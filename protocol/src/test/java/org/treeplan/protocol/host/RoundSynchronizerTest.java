package org.treeplan.protocol.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.protocol.member.TestPlans.BASE_WATTS;
import static org.treeplan.protocol.member.TestPlans.DAY;
import static org.treeplan.protocol.member.TestPlans.createIdentity;
import static org.treeplan.protocol.member.TestPlans.createPlans;
import static org.treeplan.protocol.member.TestPlans.createRequest;
import static org.treeplan.protocol.member.TestPlans.createWatts;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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
import org.treeplan.protocol.token.Token;

/** One home's exchange of backups with a scripted ledger, which has a final run. */
class RoundSynchronizerTest {
  private static final int AGENT = TestHome.AGENT;
  private static final RunRequest REQUEST = createRequest(32);
  private static final PlanSet PLANS = createPlans(DAY, BASE_WATTS, 18, 3);

  private final ManualScheduler scheduler = new ManualScheduler();
  private AgentIdentity identity = createIdentity(AGENT);
  private final List<Request> requests = new ArrayList<>();
  private final LedgerClient ledger =
      new LedgerClient(
          scheduler, () -> List.of(-1), () -> -1, this::answerRequest, new SplittableRandom(1));
  private MemoryStore store = new MemoryStore();
  private List<PlanSet> versions = List.of(PLANS);
  private List<Command.Backup> backups = List.of();
  private Token token = createMovedToken();
  private boolean isLedgerUp = true;
  private int agentCount = 1;
  private RoundSynchronizer synchronizer;

  private List<Command.Backup> expiredBackups = List.of();

  @Test
  void aNewDiskGetsTheHomeStateOfAnExpiredBackupBeforeItStoresItsOwn() {
    store.homeState = new byte[] {7};
    startHost();
    expiredBackups = backups;
    backups = List.of();

    store = new MemoryStore();
    store.homeState = new byte[0];
    startHost();

    assertThat(readBackup().homeState()).containsExactly(7);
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
    List<Command.Backup> archivedBackups = backups;
    store.homeState = new byte[] {2};
    synchronizer.notifyPlans(AGENT, REQUEST.date());
    scheduler.runFor(Duration.ofSeconds(1));

    backups = archivedBackups;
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
    assertThat(backups).isEmpty();
    scheduler.runFor(Duration.ofMillis(200));
    assertThat(readBackup().homeState()).containsExactly(1);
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

    assertThat(requests).singleElement().isInstanceOf(Query.GetTokens.class);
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

  private void startHost() {
    HostEnvironment environment = store.createEnvironment(scheduler, (agent, date) -> versions);
    var service =
        new BackupService(
            environment, ledger, Map.of(identity.getNumber(), identity), (date, agent) -> {});
    synchronizer = new RoundSynchronizer(environment, ledger, service, () -> 0);
    sendRunList(0);
  }

  private void sendRunList(long restoredAtMillis) {
    synchronizer.receiveRunList(
        List.of(
            new Message.RunSummary(
                1, "run", RunPhase.FINAL, agentCount, false, true, Optional.of(1))),
        restoredAtMillis);
    scheduler.runFor(Duration.ofSeconds(1));
  }

  private void answerRequest(int replica, Call.LedgerRequest call, boolean isRetry) {
    if (isLedgerUp) {
      requests.add(call.request());
      Reply reply = createReply(call.request());
      scheduler.execute(() -> ledger.receive(replica, new Call.LedgerResponse(call.id(), reply)));
    }
  }

  private Reply createReply(Request request) {
    if (request instanceof Command.StoreBackups command) {
      backups = command.backups();
      return new Reply.Done();
    } else if (request instanceof Query.GetBackups query) {
      return new Reply.Backups(query.run() == Query.GetBackups.EXPIRED ? expiredBackups : backups);
    }
    BitSet backedUpRows = new BitSet();
    backedUpRows.set(0, backups.size());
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
        .decryptContent(backups.get(0).ciphertext())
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
