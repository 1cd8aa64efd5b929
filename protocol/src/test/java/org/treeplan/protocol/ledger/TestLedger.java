package org.treeplan.protocol.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.treeplan.core.calendar.StandardProfile;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.grid.Grid;
import org.treeplan.core.optimize.Certificate;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.protocol.grid.GridDefinition;
import org.treeplan.protocol.member.AgentIdentity;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.Deposit;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.message.RoundProposal;
import org.treeplan.protocol.registry.AgentTable;
import org.treeplan.protocol.registry.Registry;
import org.treeplan.protocol.registry.RegistryCommand;
import org.treeplan.protocol.run.Amendment;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.RunSpec;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.protocol.run.ZoneTotals;
import org.treeplan.protocol.token.LinearChecksum;
import org.treeplan.protocol.token.Token;
import org.treeplan.protocol.token.TokenTable;

/**
 * The state of a ledger with enrolled homes from {@code home0} on, runs of four slots and a manual
 * clock. It is loaded from a snapshot after each command.
 */
public final class TestLedger {
  static final int HOME_COUNT = 16;
  static final int MIN_MOVERS = 2;
  static final String DATE = "2027-01-12";

  public final LedgerState state;
  long nowMillis = Instant.parse("2027-01-11T12:00:00Z").toEpochMilli();

  long windowMillis = 60_000;
  boolean endsAtConvergence = true;
  private long nonce;
  private boolean isDepositing;

  public TestLedger() {
    this(0);
  }

  /** The first {@code standInCount} homes are stand-ins. */
  TestLedger(int standInCount) {
    state = new LedgerState(new Registry(), standInCount);
    IntStream.range(0, HOME_COUNT).forEach(home -> enrollHome("home" + home, 10_000));
  }

  void enrollHome(String id, long dailyWattHours, int... fallbackWatts) {
    execute(
        new Command.Administer(
            new RegistryCommand.AddHost(
                id,
                Optional.empty(),
                "key" + nonce++,
                new AgentTable(
                    List.of(id),
                    AgentIdentity.derivePublicKey(new byte[1]),
                    new long[] {dailyWattHours},
                    fallbackWatts,
                    AgentTable.UNKNOWN_FLOOR))));
  }

  void removeAgent(int number) {
    execute(new Command.Administer(new RegistryCommand.RemoveAgent(number)));
  }

  /** Home {@code h} is on feeder {@code h % 2}. */
  void setFeeders(int... feeders) {
    List<GridDefinition.Entry> entries =
        Arrays.stream(feeders)
            .mapToObj(
                feeder ->
                    new GridDefinition.Entry(
                        new Grid.Node("feeder" + feeder, Grid.NO_NODE, 1_000_000, 0),
                        IntStream.range(0, TestLedger.HOME_COUNT)
                            .filter(home -> home % 2 == feeder)
                            .mapToObj(home -> "home" + home)
                            .toList()))
            .toList();
    execute(
        new Command.Reconfigure(
            state.getRevision(),
            List.of(),
            List.of(),
            Optional.of(new GridDefinition(entries, 0))));
  }

  void advanceClock(Duration duration) {
    nowMillis += duration.toMillis();
  }

  /** Returns a request that amends the result of {@code date}, if there is one. */
  RunRequest createRequest(String date) {
    return createFreshRequest(date, MIN_MOVERS).withAmendment(Amendment.REQUESTED);
  }

  RunRequest createFreshRequest(String date, int minMovers) {
    return new RunRequest(
        nonce++,
        date,
        "UTC",
        Duration.ofDays(LocalDate.parse(date).toEpochDay()).toMillis(),
        21_600,
        StandardProfile.createShape(4),
        nowMillis + 10_000,
        nowMillis + windowMillis,
        endsAtConvergence,
        TreeSettings.create(4, 512, minMovers, 1),
        SearchSettings.create(Objective.of("peak")));
  }

  public RunSpec openAmendment() {
    completeFirstRun(createRequest(DATE), 9, 9, 9, 9);
    return openRun(createRequest(DATE)).getSpec();
  }

  RunRecord openRun(RunRequest request) {
    return getRun(((Reply.Opened) execute(new Command.OpenRun(request))).id());
  }

  /** Returns a final first run in which all homes but the last have joined. */
  RunRecord completeFirstRun(RunRequest request, long... joinedWatts) {
    return finalizeRun(startFirstRun(request, joinedWatts));
  }

  RunRecord startFirstRun(RunRequest request, long... joinedWatts) {
    RunRecord run = openRun(request);
    TokenTable tokens = TokenTable.create(HOME_COUNT);
    IntStream.range(0, HOME_COUNT - 1)
        .forEach(
            home ->
                tokens.set(
                    home, new Token(run.getSpec().key(), home, 0).withBlindedChecksum(home)));
    execute(new Command.FreezePreviousDate(run.getSpec().key(), 0));
    execute(TestRounds.createRecord(run.getSpec().key(), 0, 1, 0, tokens));
    execute(
        new Command.CommitJoins(
            run.getSpec().key(),
            0,
            1,
            TestRounds.splitByZone(
                run.getSpec(),
                tokens,
                TestRounds.createContent(
                    TestRounds.createTotal(joinedWatts), tokens, Integer.MAX_VALUE))));
    return getRun(run.getSpec().id());
  }

  /** Records a new token of {@code home}, and returns the id of its round. */
  long recordToken(RunRecord run, int home) {
    long key = run.getSpec().key();
    RunHead head = state.getHead(key);
    long id = 2 + nonce++;
    TokenTable tokens = head.tokens().copy();
    tokens.set(
        home, new Token(id, 7, 0).withBlindedChecksum(tokens.get(home).getBlindedChecksum()));
    execute(
        new Command.RecordTokens(
            key,
            0,
            id,
            head.roundId(),
            tokens.computeUpdates(head.tokens()),
            false,
            Optional.of(
                    new Deposit(
                        id, head.baseline().round(), List.of(), new long[0], 0, new BitSet()))
                .filter(unused -> isDepositing)));
    return id;
  }

  /** Like {@link #prepareMove}, for an update whose tokens are recorded with a deposit. */
  Command.CommitRound prepareDeposit(RunRecord run, long... deltaWatts) {
    isDepositing = true;
    Command.CommitRound round = prepareRound(run, true, Optional.empty(), deltaWatts);
    isDepositing = false;
    return round;
  }

  /** Records a change of the joined home 0 by {@code deltaWatts}, and returns its round. */
  Command.CommitRound prepareRound(
      RunRecord run, boolean isUpdate, Optional<Certificate> bound, long... deltaWatts) {
    RunHead head = state.getHead(run.getSpec().key());
    RoundProposal start = head.baseline().round();
    long[] delta = TestRounds.createTotal(deltaWatts);
    var content =
        new Command.RoundContent(
            Aggregate.sum(List.of(start.total(), delta)),
            start.blinding() - LinearChecksum.compute(delta),
            0,
            ZoneTotals.NONE,
            new long[0]);
    BitSet updatedAgents = new BitSet();
    updatedAgents.set(0, isUpdate);
    return new Command.CommitRound(
        run.getSpec().key(),
        0,
        recordToken(run, 0),
        head.roundId(),
        content,
        1,
        bound,
        new byte[0],
        Optional.empty(),
        updatedAgents);
  }

  Command.CommitRound prepareMove(RunRecord run, long... deltaWatts) {
    return prepareRound(run, false, Optional.empty(), deltaWatts);
  }

  /** Returns {@link #createRequest} with a lookahead of one slot, which is included. */
  RunRequest createLongRequest(String date) {
    return createRequest(date).withLookahead(1, Objective.of("peak")).withLookaheadIncluded(true);
  }

  SeenHistory getHistory(RunRecord run) {
    return state.getSeenHistory(run.getSpec().key());
  }

  RunRecord finalizeRun(RunRecord run) {
    nowMillis = run.getRequest().cutoffMillis() - 1;
    execute(new Command.FinalizeIfDue(run.getSpec().key()));
    return getRun(run.getSpec().id());
  }

  RunRecord getRun(String id) {
    return state.readRuns(runs -> runs.getById(id));
  }

  /** Applies {@code command}, which must not be refused. */
  public Reply execute(Command command) {
    Reply reply = apply(command);
    if (reply instanceof Reply.Refused refused) {
      throw refused.toException();
    }
    return reply;
  }

  void assertRefused(Command command, String expectedCause) {
    assertThat(apply(command))
        .isInstanceOfSatisfying(
            Reply.Refused.class, refused -> assertThat(refused.message()).contains(expectedCause));
  }

  private Reply apply(Command command) {
    byte[] reply = state.apply(LedgerFormat.encodeCommand(command), nowMillis);
    var snapshot = new ByteArrayOutputStream();
    try {
      state.captureSnapshot().writeTo(snapshot);
      state.readSnapshot(new ByteArrayInputStream(snapshot.toByteArray()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return LedgerFormat.REPLY.decode(reply);
  }
}
