package org.treeplan.protocol.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.Poll;
import org.treeplan.protocol.message.SeenTokens;
import org.treeplan.protocol.token.Token;
import org.treeplan.protocol.token.TokenTable;

/** What the later polls and runs of a date know about the totals that the operator has seen. */
class SeenHistoryTest {
  private static final String DATE = TestLedger.DATE;

  private static final long RESTART_NONCE = Token.STANDARD_PROFILE.nonce();

  private final TestLedger ledger = new TestLedger();

  @Test
  void selectsTheTokensThatEachAgentLacks() {
    SplittableRandom random = new SplittableRandom(1);
    int agentCount = 700;
    SeenHistory history = SeenHistory.createEmpty(1);
    List<TokenTable> totals = new ArrayList<>();
    for (int total = 0; total < 6; total++) {
      TokenTable tokens = TokenTable.create(agentCount);
      // Some totals have more nonces than one block can hold.
      random
          .ints(200L * total, 0, agentCount)
          .forEach(
              index -> tokens.set(index, new Token(random.nextInt(1, 600), random.nextLong(), 0)));
      totals.add(tokens);
      history =
          history.addTotal(
              TokenTable.create(agentCount),
              tokens.computeUpdates(TokenTable.create(agentCount)),
              index -> 3 * index + 1);
    }
    int[] firstIndexes = random.ints(agentCount, 0, totals.size() + 1).toArray();

    SeenTokens seen =
        history.selectTokens(
            IntStream.range(0, agentCount).map(index -> 3 * index + 1).toArray(), firstIndexes);

    int row = 0;
    for (int index = 0; index < agentCount; index++) {
      int agent = index;
      List<Token> expected =
          IntStream.range(firstIndexes[agent], totals.size())
              .boxed()
              // The first total is empty, and each later one than the second is a restart.
              .flatMap(
                  total ->
                      Stream.of(
                          total > 1 ? new Token(0, total + 1, 0) : Token.STANDARD_PROFILE,
                          totals.get(total).get(agent)))
              .filter(token -> !token.equals(Token.STANDARD_PROFILE))
              .toList();
      assertThat(IntStream.range(row, row + seen.tokenCounts()[agent]).mapToObj(seen.tokens()::get))
          .containsExactlyElementsOf(expected);
      row += expected.size();
    }
    assertThat(seen.tokens().getSize()).isEqualTo(row).isGreaterThan(agentCount);
    // Agents without tokens get only the markers of the four restarts.
    SeenTokens markers = history.selectTokens(new int[] {0, 5000}, new int[2]);
    assertThat(markers.tokenCounts()).containsOnly(4);
    assertThat(markers.tokens().countJoined()).isZero();
  }

  @Test
  void recordsARepeatedCommandOnceAndKeepsATotalThatWasNeverCommitted() {
    RunRecord first = ledger.startFirstRun(ledger.createRequest(DATE), 9, 9, 9, 9);
    long key = first.getSpec().key();
    TokenTable tokens = TokenTable.create(TestLedger.HOME_COUNT);
    tokens.set(3, new Token(5, 7, 0).withBlindedChecksum(1));
    Command record = TestRounds.createRecord(key, 0, 6, 1, tokens);
    ledger.execute(record);
    ledger.execute(record);
    ledger.execute(new Command.ClaimEpoch(key, 0, 5, 11));
    ledger.assertRefused(record, "fenced");
    ledger.finalizeRun(first);

    RunRecord amendment = ledger.openRun(ledger.createRequest(DATE));

    assertThat(ledger.getHistory(amendment).getCount()).isEqualTo(2);
    assertThat(listNonces(amendment, 3)).containsExactly(key, 5);
    assertThat(amendment.getTokens().get(3).nonce()).isEqualTo(key);
  }

  @Test
  void followsAgentNumbersAcrossRostersAndZones() {
    long key = ledger.completeFirstRun(ledger.createRequest(DATE), 9, 9, 9, 9).getSpec().key();
    ledger.removeAgent(0);
    ledger.setFeeders(0, 1);

    RunRecord fresh = ledger.openRun(ledger.createFreshRequest(DATE, TestLedger.MIN_MOVERS));
    long nonce = ledger.recordToken(fresh, 0);

    assertThat(listNonces(fresh, 0)).containsExactly(key, RESTART_NONCE);
    assertThat(listNonces(fresh, 1)).containsExactly(key, RESTART_NONCE, nonce);
  }

  @Test
  void marksATotalThatDoesNotContinueThePreviousOne() {
    TokenTable first = TokenTable.create(1);
    first.set(0, new Token(1, 11, 0));
    TokenTable second = TokenTable.create(1);
    second.set(0, new Token(2, 22, 0));
    TokenTable profiles = TokenTable.create(1);

    SeenHistory history =
        SeenHistory.createEmpty(1)
            .addTotal(profiles, first.computeUpdates(profiles), index -> index)
            .addTotal(first, second.computeUpdates(first), index -> index)
            .addTotal(first, second.computeUpdates(first), index -> index);

    assertThat(history.selectTokens(new int[1], new int[1]).tokens().nonces())
        .containsExactly(1, 2, 0, 0, 1, 2);
    assertThat(history.selectTokens(new int[1], new int[] {2}).tokens().ciphertexts())
        .containsExactly(3, -3, 11, 22);
  }

  @Test
  void passesToAReopenedRun() {
    RunRecord run = ledger.openRun(ledger.createRequest(DATE));
    long nonce = ledger.recordToken(run, 2);

    ledger.execute(new Command.Reconfigure(0, List.of(), List.of(run.getRequest())));

    assertThat(listNonces(ledger.getRun(run.getSpec().id()), 2)).containsExactly(nonce);
  }

  @Test
  void beginsAgainOnlyForAFreshRunOfStandIns() {
    TestLedger standIns = new TestLedger(TestLedger.HOME_COUNT);
    RunRecord first = standIns.completeFirstRun(standIns.createRequest(DATE), 9, 9, 9, 9);
    RunRecord amendment = standIns.finalizeRun(standIns.openRun(standIns.createRequest(DATE)));
    RunRecord fresh = standIns.openRun(standIns.createFreshRequest(DATE, TestLedger.MIN_MOVERS));

    assertThat(Stream.of(first, amendment, fresh).map(standIns::getHistory))
        .extracting(SeenHistory::getId, SeenHistory::getCount)
        .containsExactly(
            tuple(first.getSpec().key(), 1),
            tuple(first.getSpec().key(), 1),
            tuple(fresh.getSpec().key(), 0));
  }

  @Test
  void isIncompleteAfterARestoreButKeepsItsTokens() {
    long key = ledger.completeFirstRun(ledger.createRequest(DATE), 9, 9, 9, 9).getSpec().key();
    ledger.execute(new Command.MarkRestored(1));

    RunRecord maybeLost = ledger.openRun(ledger.createRequest("2027-01-20"));
    RunRecord amendment = ledger.openRun(ledger.createRequest(DATE));
    RunRecord later = ledger.openRun(ledger.createRequest("2027-01-22"));
    long nonce = ledger.recordToken(amendment, 0);

    assertThat(Stream.of(maybeLost, amendment, later).map(run -> ledger.getHistory(run).getId()))
        .containsExactly(Poll.INCOMPLETE_HISTORY, Poll.INCOMPLETE_HISTORY, later.getSpec().key());
    assertThat(ledger.getHistory(amendment).getCount()).isEqualTo(2);
    assertThat(listNonces(amendment, 0)).containsExactly(key, nonce);
  }

  @Test
  void isIncompleteForEachDateThatADailyRunCouldHaveHadBeforeARestore() {
    ledger.execute(new Command.MarkRestored(1));
    ledger.openRun(ledger.createRequest("2027-01-20"));

    assertThat(Stream.of("2027-01-11", DATE, "2027-01-13"))
        .map(
            date ->
                ledger.getHistory(ledger.openRun(ledger.createRequest(date))).getId()
                    == Poll.INCOMPLETE_HISTORY)
        .containsExactly(true, true, false);
  }

  @ParameterizedTest
  @CsvSource({"3,true", "9,false"})
  void isIncompleteOnceRetentionHasDroppedIt(int dayCount, boolean isComplete) {
    long key = ledger.completeFirstRun(ledger.createRequest(DATE), 9, 9, 9, 9).getSpec().key();
    ledger.advanceClock(Duration.ofDays(dayCount));
    ledger.execute(new Command.EraseRemovedAgents());

    RunRecord fresh = ledger.openRun(ledger.createFreshRequest(DATE, TestLedger.MIN_MOVERS));

    assertThat(ledger.getHistory(fresh).getId())
        .isEqualTo(isComplete ? key : Poll.INCOMPLETE_HISTORY);
  }

  private long[] listNonces(RunRecord run, int agentNumber) {
    return ledger
        .getHistory(run)
        .selectTokens(new int[] {agentNumber}, new int[1])
        .tokens()
        .nonces();
  }
}
