package org.treeplan.node.hostapi;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.core.calendar.StandardProfile;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.plans.RoundFiles;
import org.treeplan.protocol.host.KnownRound;
import org.treeplan.protocol.host.RoundReader;
import org.treeplan.protocol.host.RoundStore;
import org.treeplan.protocol.member.AgentHistory;
import org.treeplan.protocol.member.BackupCipher;
import org.treeplan.protocol.member.BackupContent;
import org.treeplan.protocol.member.Candidates;
import org.treeplan.protocol.member.CountedPlan;
import org.treeplan.protocol.member.ResolvedPlan;
import org.treeplan.protocol.member.TestTokens;
import org.treeplan.protocol.member.TokenResolver;
import org.treeplan.protocol.run.Amendment;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.RunTerms;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.protocol.token.Token;
import org.treeplan.protocol.token.TokenTable;

/**
 * Plays the ledger and the member for one agent and one date, with the calls that they make. Each
 * run amends the one before.
 */
final class TestRounds {
  private static final class Run {
    long key;
    long openedAtMillis;
    RunRequest request;
    Token token = Token.STANDARD_PROFILE;
    Optional<CountedPlan> counted = Optional.empty();
    Optional<ResolvedPlan> backedUpPlan = Optional.empty();

    /** What a restore of the ledger to before this run brings back. */
    byte[] earlierHomeState = {};
  }

  private final AgentConfig agent;
  private final DeliveryDay day;
  private final HomeRoutesFixture home;
  private final Deque<Run> runs = new ArrayDeque<>();
  private final Set<Long> lostRuns = new HashSet<>();
  private long runCount;
  private byte[] homeState = {};
  private int lookaheadSlotCount = 48;
  private long[] totalWatts = new long[0];

  TestRounds(AgentConfig agent, DeliveryDay day, HomeRoutesFixture home) {
    this.agent = agent;
    this.day = day;
    this.home = home;
  }

  boolean hasResult() {
    return !runs.isEmpty();
  }

  RunRequest getRequest() {
    return runs.element().request;
  }

  Optional<CountedPlan> findCountedPlan() {
    return Optional.ofNullable(runs.peek()).flatMap(run -> run.counted);
  }

  TestRounds setLookaheadSlotCount(int count) {
    lookaheadSlotCount = count;
    return this;
  }

  TestRounds setTotalWatts(long[] watts) {
    totalWatts = watts;
    return this;
  }

  /** Opens a run with the cutoff {@code lead} from now, which freezes the slots until then. */
  TestRounds openRun(Duration lead) {
    var run = new Run();
    run.key = ++runCount;
    run.openedAtMillis = Math.max(home.now.toEpochMilli(), home.host.openedAtMillis + 1);
    home.host.openedAtMillis = run.openedAtMillis;
    Instant cutoff = home.now.plus(lead);
    long seconds = Duration.between(day.getStart(), cutoff).toSeconds();
    Objective objective = Objective.of("peak");
    run.request =
        new RunRequest(
                run.key,
                day.date().toString(),
                day.timeZone().getId(),
                day.getStart().toEpochMilli(),
                day.slotSeconds(),
                StandardProfile.createShape(day),
                run.openedAtMillis,
                cutoff.toEpochMilli(),
                false,
                TreeSettings.create(4, 512, 32, 1),
                SearchSettings.create(objective))
            .withLookahead(lookaheadSlotCount, objective)
            .withLookaheadIncluded(true)
            .withFrozenLookahead(home.getLedger(day.date().plusDays(1)).hasResult())
            .withFrozenSlotCount(seconds < 0 ? 0 : (int) (seconds / day.slotSeconds()) + 1);
    if (hasResult()) {
      Run base = runs.element();
      run.request = run.request.withAmendment(new Amendment(base.key, runs.getLast().key));
      run.token = base.token;
      run.counted = base.counted;
    }
    run.earlierHomeState = homeState;
    runs.push(run);
    home.homePlans.prepareRun(run.request, run.openedAtMillis, Runnable::run).join();
    return this;
  }

  /** Prepares the host for a run that ends without a round. */
  void discardRun(RunTerms.Condition condition) {
    RunRequest request = runs.element().request.withTerms(RunTerms.create(condition, "test"));
    home.homePlans.prepareRun(request, home.host.openedAtMillis + 1, Runnable::run).join();
  }

  TestRounds openRun() {
    return openRun(Duration.ZERO);
  }

  Candidates getCandidates() {
    return home.homePlans.findCandidates(agent.number(), getRequest()).orElseThrow();
  }

  /** Counts the agent at a candidate that its host offers. */
  TestRounds countPlan(int planIndex) {
    Run run = runs.element();
    Candidates candidates = getCandidates();
    assertThat(candidates.eligibleIndexes()).contains(planIndex);
    assertThat(home.store.pinVersion(agent.number(), getDate(), candidates.plans())).isTrue();
    TestTokens.Reply reply =
        TestTokens.createReply(
            agent.toIdentity(), run.request, run.counted, candidates.plans(), planIndex);
    run.token = reply.token();
    run.counted = Optional.of(reply.counted());
    storeHistory(new AgentHistory(agent.number(), List.of(reply.splice()), List.of()));
    return this;
  }

  /** Closes the run, lets the host back it up, and makes it final. */
  void finishRun() {
    storeRound(false);
    storeBackup();
    storeRound(true);
  }

  void storeRound(boolean isFinal) {
    KnownRound round = createRound(isFinal);
    home.rounds.updateRounds(getDate(), known -> known.withRound(round));
    home.rounds.close();
  }

  /** Replaces the date's backup, as a connected host does after each request. */
  void storeBackup() {
    Optional<KnownRound> result = hasResult() ? Optional.of(createRound(true)) : Optional.empty();
    result.ifPresent(
        round ->
            runs.element().backedUpPlan =
                createReader(round)
                    .findCountedPlan(agent.toIdentity())
                    .map(TokenResolver.Match::plan));
    homeState = home.rounds.exportHomeState(agent.number(), getDate(), result);
    home.storeDeviceBackup();
    home.rounds.getServed().syncChanges();
  }

  RoundStore.HomeState getHomeState() {
    return new RoundStore.HomeState(getDate(), homeState);
  }

  /** Gives a process that has just connected the result, this date's backup and the devices. */
  void restoreBackup() {
    restoreCountedPlan();
    home.restoreHomeStates(List.of(this));
  }

  /**
   * The first step of {@link #restoreBackup}, after which the host has a plan without setpoints.
   */
  void restoreCountedPlan() {
    reportLostRuns();
    if (!hasResult()) {
      return;
    }
    Run run = runs.element();
    storeRound(true);
    if (createReader(createRound(true)).needsBackup(agent.toIdentity())) {
      byte[] ciphertext =
          new BackupCipher(agent.toIdentity(), run.request)
              .encryptContent(new BackupContent(run.backedUpPlan, homeState));
      storeHistory(new AgentHistory(agent.number(), List.of(), List.of(ciphertext)));
    }
  }

  /**
   * Restores the ledger to before its latest run, and tells the host, which fetches the result if
   * it lacks that.
   */
  void loseLatestRun() {
    homeState = runs.element().earlierHomeState;
    lostRuns.add(runs.pop().key);
    reportLostRuns();
    if (hasResult() && home.rounds.getRounds(getDate()).findRound(runs.element().key).isEmpty()) {
      restoreBackup();
    }
  }

  private void reportLostRuns() {
    if (!lostRuns.isEmpty()) {
      home.rounds.updateRounds(getDate(), known -> known.withLostRuns(lostRuns));
      home.rounds.close();
    }
  }

  KnownRound createRound(boolean isFinal) {
    Run run = runs.element();
    TokenTable tokens = TokenTable.create(1);
    tokens.set(0, run.token);
    return new KnownRound(
        run.key,
        "run-" + run.key,
        run.openedAtMillis,
        run.request,
        new KnownRound.Confirmation(9, isFinal, home.now.toEpochMilli()),
        totalWatts,
        new int[] {agent.number()},
        tokens,
        new long[0],
        new BitSet());
  }

  private void storeHistory(AgentHistory history) {
    RoundFiles rounds = home.rounds;
    rounds.updateRounds(getDate(), known -> known.withHistories(List.of(history)));
    rounds.close();
  }

  private RoundReader createReader(KnownRound round) {
    return new RoundReader(round, home.rounds.getRounds(getDate()), home.store);
  }

  private String getDate() {
    return day.date().toString();
  }
}
