package org.treeplan.protocol.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.treeplan.protocol.ledger.TestRounds.createContent;
import static org.treeplan.protocol.ledger.TestRounds.createTotal;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.core.calendar.StandardProfile;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.protocol.authority.DropCounter;
import org.treeplan.protocol.member.AgentIdentity;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.Query;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.message.Request;
import org.treeplan.protocol.registry.AgentTable;
import org.treeplan.protocol.registry.Registry;
import org.treeplan.protocol.registry.RegistryCommand;
import org.treeplan.protocol.run.Amendment;
import org.treeplan.protocol.run.Round;
import org.treeplan.protocol.run.RunPhase;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.protocol.runtime.ManualScheduler;
import org.treeplan.protocol.runtime.ReplicatedLog;
import org.treeplan.protocol.token.Token;
import org.treeplan.protocol.token.TokenTable;
import org.treeplan.protocol.token.TokenUpdate;

class LedgerStateTest {
  private static final int AGENT_COUNT = 90;
  private static final long OPENED_MILLIS = 1_000;
  private static final long CUTOFF_MILLIS = 1_000_000;
  private static final long LIMIT_WATTS = 4_000;
  private static final String RUN_ID = "2027-01-12-1";
  private static final Reply DONE = new Reply.Done();

  private final TokenTable tokens = TokenTable.create(AGENT_COUNT);
  private LedgerState state;
  private long run;
  private final ManualScheduler scheduler = new ManualScheduler();
  private long nowMillis = OPENED_MILLIS;

  @BeforeEach
  void commitRoundZero() {
    state = new LedgerState(TestRegistries.createRegistry(0), 3);
    assertThat(apply(createOpenCommand(1))).isEqualTo(new Reply.Opened(RUN_ID));
    run = state.readRuns(runs -> runs.getById(RUN_ID).getSpec().key());
    assertThat(apply(new Command.ClaimEpoch(run, 0, 5, 11))).isEqualTo(DONE);
    Command joins = createJoins(run);
    assertThat(Stream.of(joins, joins).map(this::apply)).containsOnly(DONE);
  }

  @Test
  void failsOnAnEntryWithAFieldOfANewerRelease() {
    // The version, then a PutSetting whose field 9 is 1.
    byte[] entry = {LedgerFormat.VERSION, 0x1a, 2, 0x48, 1};
    assertThatThrownBy(() -> state.apply(entry, nowMillis))
        .hasMessageContainingAll("unknown field 9", "newer release");
  }

  @Test
  void countsRepeatedJoinsOnce() {
    assertThat(getLatestRound().total()).isEqualTo(createTotal(100, 20));
    assertThat(getLatestRound().standardProfileCount()).isEqualTo(50);
  }

  @Test
  void admitsLateJoinersWithARound() {
    joinAgents(2, 40, 80);
    assertThat(apply(createCommit(1, 10, 1, createTotal(95, 29)))).isEqualTo(DONE);
    assertThat(getLatestRound().standardProfileCount()).isEqualTo(10);
  }

  @Test
  void appliesRepeatedCommandsOnce() {
    Command commit = createCommit(1, 10, 1, createTotal(90, 30));
    assertThat(List.of(apply(commit), apply(commit), apply(new Command.ClaimEpoch(run, 0, 5, 11))))
        .containsOnly(DONE);
    assertThat(apply(createOpenCommand(1))).isEqualTo(new Reply.Opened(RUN_ID));
    assertThat(getLatestRound().number()).isEqualTo(1);
    assertThat(state.getRun(RUN_ID).epoch()).isEqualTo(1);
  }

  @Test
  void refusesWorseCost() {
    assertRefused(createCommit(1, 10, 1, createTotal(101, 0)), "cost is worse");
  }

  @Test
  void refusesWrongBase() {
    assertRefused(createCommit(1, 10, 7, createTotal(90, 30)), "not the latest round");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void refusesATotalOrTokenWithAFlippedBit(int damagedIndex) {
    joinAgents(9, 2, 3);
    Command.RoundContent content = createContent(createTotal(90, 30), tokens, 0);
    Command.RecordTokens record = TestRounds.createRecord(run, 1, 10, 1, tokens);
    TokenUpdate update = record.updates().get(0);
    List.of(content.total(), update.ciphertexts(), update.tags()).get(damagedIndex)[1] ^= 4;
    apply(record);

    assertRefused(TestRounds.createCommit(run, 1, 10, 1, content), "does not match the checksums");
  }

  @Test
  void refusesAnotherTotalWithoutRecordedTokens() {
    Command.RoundContent content = createContent(createTotal(90, 30), tokens, 0);

    assertRefused(TestRounds.createCommit(run, 1, 10, 1, content), "no tokens are recorded");
  }

  @Test
  void refusesATotalBeyondThePowerLimits() {
    assertRefused(createCommit(1, 10, 1, createTotal(90, -LIMIT_WATTS - 1)), "power limits");
  }

  @Test
  void refusesToFinalizeEarlyUnlessTheRunAsksForIt() {
    apply(createOpenCommand(2, false));
    long other = state.readRuns(runs -> runs.getById("2027-01-12-2").getSpec().key());
    apply(new Command.ClaimEpoch(other, 0, 5, 1));
    apply(createJoins(other));

    assertRefused(new Command.FinalizeRun(other, 1), "only at its cutoff");
  }

  @Test
  void fencesEarlierEpochAndSecondClaimant() {
    assertThat(apply(new Command.ClaimEpoch(run, 1, 6, 12))).isEqualTo(DONE);
    assertRefused(new Command.ClaimEpoch(run, 1, 7, 13), "fenced");
    assertRefused(createCommit(1, 10, 1, createTotal(90, 30)), "fenced");
  }

  @Test
  void finalizesInsteadOfCommittingNearCutoff() {
    nowMillis = CUTOFF_MILLIS - 1;
    assertRefused(createCommit(1, 10, 1, createTotal(90, 30)), "it is final");
    assertThat(getLatestRound().isFinal()).isTrue();
  }

  @Test
  void replacesResultOnlyOnceRepeatRunIsFinal() {
    apply(new Command.FinalizeRun(run, 1));
    apply(createOpenCommand(2));
    long repeat = state.readRuns(runs -> runs.getById("2027-01-12-2").getSpec().key());
    apply(new Command.ClaimEpoch(repeat, 0, 5, 1));
    apply(createJoins(repeat));
    assertThat(getRunInForce()).isEqualTo(run);
    apply(new Command.FinalizeRun(repeat, 1));
    assertThat(getRunInForce()).isEqualTo(repeat);
  }

  @Test
  void restoresEveryRoundsTokensFromSnapshot() throws IOException {
    apply(createCommit(1, 10, 1, createTotal(90, 30)));
    apply(createCommit(1, 20, 10, createTotal(80, 40)));
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    state.captureSnapshot().writeTo(output);
    LedgerState restored = new LedgerState(new Registry(), 3);
    restored.readSnapshot(new ByteArrayInputStream(output.toByteArray()));
    RunRecord restoredRun = restored.readRuns(runs -> runs.getByKey(run));
    assertThat(
            restored.getRounds(RUN_ID).stream()
                .map(round -> restoredRun.getTokens(round, new int[] {2}).get(0).nonce()))
        .containsExactly(1L, 9L, 19L);
    assertThat(restored.listRuns()).usingRecursiveComparison().isEqualTo(state.listRuns());
  }

  @Test
  void neverResumesOrPublishesARunThatWasUnfinishedInABackup() {
    apply(new Command.MarkRestored(1));
    assertThat(
            Stream.of(
                    createCommit(1, 10, 1, createTotal(90, 30)),
                    new Command.ClaimEpoch(run, 1, 6, 12),
                    createJoins(run),
                    new Command.FinalizeRun(run, 1))
                .map(this::apply))
        .hasOnlyElementsOfType(Reply.Refused.class);
    assertThat(apply(createOpenCommand(1))).isEqualTo(new Reply.Opened("2027-01-12-2"));
    nowMillis = CUTOFF_MILLIS;
    apply(new Command.FinalizeIfDue(run));
    assertThat(state.getRun(RUN_ID).phase()).isEqualTo(RunPhase.ABANDONED);
    assertThat(state.getRounds(RUN_ID)).isEmpty();
  }

  @Test
  void withholdsAResultThatAnAbandonedRunMayHaveReplaced() {
    apply(new Command.FinalizeRun(run, 1));
    apply(createOpenCommand(2));
    apply(new Command.MarkRestored(1));
    assertThat(getLatestRound().isFinal()).isTrue();
    assertThatThrownBy(
            () ->
                state.readRuns(
                    runs -> runs.getByDate("2027-01-12").getRoundWithTokens(Optional.empty())))
        .hasMessageContaining("2027-01-12-2 was abandoned");
  }

  @Test
  void refusesUnknownFormatVersion() {
    assertThatThrownBy(() -> state.readSnapshot(new ByteArrayInputStream(new byte[] {9})))
        .hasMessageContaining("version is 9");
  }

  @Test
  void servesAHostOnlyForItsOwnAgents() {
    HostRequests requests = createHostRequests();
    for (Request request :
        List.of(
            new Command.StoreBackups(
                "2027-01-12", run, List.of(new Command.Backup(5, 1, new byte[1]))),
            new Query.GetBackups("2027-01-12", new int[] {5}),
            new Query.GetBackupDates(new int[] {5}),
            new Query.GetJoin("2027-01-12", 5))) {
      assertThatThrownBy(() -> serveRequest(requests, 1, request))
          .hasMessageContaining("agent 5 is not on host 1");
      assertThat(serveRequest(requests, 0, request)).isNotNull();
    }
    for (Command command :
        List.of(
            createOpenCommand(2),
            createCommit(1, 10, 1, createTotal(90, 30)),
            new Command.ClaimEpoch(run, 1, 5, 12),
            new Command.FinalizeRun(run, 1))) {
      assertThat(requests.serveRequest(0, command).join())
          .isInstanceOfSatisfying(
              Reply.Refused.class,
              refused -> assertThat(refused.message()).contains("a host may not send"));
    }
  }

  @Test
  void returnsOnlyTheTokensOfTheQueryingHost() {
    HostRequests requests = createHostRequests();
    Query query =
        new Query.GetTokens(
            new Query.RoundSelector(RUN_ID, false, Optional.empty()), Optional.empty());
    assertThat(((Reply.Tokens) serveRequest(requests, 1, query)).agents())
        .isEqualTo(IntStream.range(30, 60).toArray());
  }

  @Test
  void amendsOnAChangedRosterAndAfterASnapshot() throws IOException {
    apply(new Command.FinalizeRun(run, 1));
    apply(new Command.Administer(new RegistryCommand.RemoveAgent(3)));
    apply(new Command.Administer(new RegistryCommand.RemoveAgent(45)));
    apply(
        new Command.Administer(
            new RegistryCommand.AddHost(
                "new",
                Optional.empty(),
                "newKey",
                AgentTable.of(
                    List.of(
                        new AgentTable.Row(
                            "newHome", AgentIdentity.derivePublicKey(new byte[] {100}), 0))))));
    RunRequest request =
        ((Command.OpenRun) createOpenCommand(2)).request().withAmendment(Amendment.REQUESTED);
    // Each change of a date's inputs replaces its joining run.
    for (int revision = 0; revision < 3; revision++) {
      assertThat(apply(new Command.Reconfigure(revision, List.of(), List.of(request))))
          .isEqualTo(DONE);
    }
    var snapshot = new ByteArrayOutputStream();
    state.captureSnapshot().writeTo(snapshot);
    state.readSnapshot(new ByteArrayInputStream(snapshot.toByteArray()));
    long amendment = state.readRuns(runs -> runs.getById("2027-01-12-2").getSpec().key());
    apply(new Command.ClaimEpoch(amendment, 0, 5, 12));
    long[] worse = createTotal(101, 20);

    TokenTable moved = TokenTable.create(AGENT_COUNT);
    moved.set(2, new Token(5, 7, 0).withBlindedChecksum(3));
    apply(TestRounds.createRecord(amendment, 1, 6, 0, moved));
    assertRefused(
        TestRounds.createCommit(amendment, 1, 6, 0, createContent(worse, moved, 0)),
        "cost is worse");
    assertThat(getRunInForce()).isEqualTo(run);
    assertThat(apply(new Command.FinalizeRun(amendment, 1))).isEqualTo(DONE);

    Round result = state.getRun("2027-01-12-2").latestRound().orElseThrow();
    assertThat(result.total()).isEqualTo(createTotal(100, 20));
    assertThat(result.agentCount()).isEqualTo(AGENT_COUNT);
    assertThat(result.standardProfileCount()).isEqualTo(AGENT_COUNT - 40);
  }

  @Test
  void refusesALookupOfMoreNumbersThanTheHostHasAgents() {
    HostRequests requests = createHostRequests();
    int[] numbers = new int[31];
    assertThat(
            Stream.of(
                    new Query.GetAgents(numbers),
                    new Query.GetHosts(numbers),
                    new Query.GetBackups("2027-01-12", numbers),
                    new Query.GetBackupDates(numbers))
                .map(query -> serveRequest(requests, 0, query)))
        .hasOnlyElementsOfType(Reply.Refused.class);
    assertThat(serveRequest(requests, 0, new Query.GetAgents(new int[30])))
        .isInstanceOf(Reply.Agents.class);
  }

  private final class LocalLog implements ReplicatedLog {
    @Override
    public CompletableFuture<byte[]> append(byte[] command) {
      return CompletableFuture.completedFuture(state.apply(command, nowMillis));
    }

    @Override
    public CompletableFuture<@Nullable Void> awaitReadBarrier() {
      return CompletableFuture.completedFuture(null);
    }

    @Override
    public boolean isLeader() {
      return true;
    }
  }

  private void assertRefused(Command command, String cause) {
    assertThat(apply(command))
        .isInstanceOfSatisfying(
            Reply.Refused.class, refused -> assertThat(refused.message()).contains(cause));
    assertThat(getLatestRound().number()).isZero();
  }

  private Reply apply(Command command) {
    return LedgerFormat.REPLY.decode(state.apply(LedgerFormat.encodeCommand(command), nowMillis));
  }

  private Round getLatestRound() {
    return state.getRun(RUN_ID).latestRound().orElseThrow();
  }

  private long getRunInForce() {
    return state.readRuns(runs -> runs.getByDate("2027-01-12").getSpec().key());
  }

  /** Records the tokens of a round in which agent 2 has a new token. */
  private Command.CommitRound createCommit(int epoch, long id, long baseId, long[] total) {
    joinAgents(id - 1, 2, 3);
    apply(TestRounds.createRecord(run, epoch, id, baseId, tokens));

    return TestRounds.createCommit(run, epoch, id, baseId, createContent(total, tokens, 0));
  }

  private Command createJoins(long key) {
    joinAgents(1, 0, 40);
    apply(TestRounds.createRecord(key, 1, 1, 0, tokens));
    return new Command.CommitJoins(
        key, 1, 1, createContent(createTotal(100, 20), tokens, LIMIT_WATTS));
  }

  private Reply serveRequest(HostRequests requests, int host, Request request) {
    CompletableFuture<Reply> reply = requests.serveRequest(host, request);
    scheduler.runFor(Duration.ofSeconds(1));
    assertThat(reply).isDone();
    return reply.join();
  }

  private HostRequests createHostRequests() {
    return new HostRequests(
        new ReplicaEnvironment(
            new Ledger(new LocalLog(), state),
            null,
            scheduler,
            null,
            () -> nowMillis,
            new DropCounter()));
  }

  private static Command createOpenCommand(long nonce) {
    return createOpenCommand(nonce, true);
  }

  private static Command createOpenCommand(long nonce, boolean finalizeWhenConverged) {
    return new Command.OpenRun(
        new RunRequest(
            nonce,
            "2027-01-12",
            "UTC",
            0,
            900,
            StandardProfile.createShape(2),
            CUTOFF_MILLIS / 2,
            CUTOFF_MILLIS,
            finalizeWhenConverged,
            TreeSettings.create(4, 512, 32, 1),
            createSearchSettings()));
  }

  private static SearchSettings createSearchSettings() {
    return SearchSettings.create(Objective.of("peak"));
  }

  private void joinAgents(long iteration, int from, int to) {
    IntStream.range(from, to)
        .forEach(agent -> tokens.set(agent, new Token(iteration, 7, 0).withBlindedChecksum(agent)));
  }
}
