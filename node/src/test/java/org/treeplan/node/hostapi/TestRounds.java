package org.treeplan.node.hostapi;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.core.calendar.Horizon;
import org.treeplan.core.calendar.StandardProfile;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.plans.PlanStore;
import org.treeplan.protocol.host.KnownRound;
import org.treeplan.protocol.member.AgentIdentity;
import org.treeplan.protocol.member.SelectionReader;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.EarlierTokens;
import org.treeplan.protocol.run.Amendment;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.protocol.token.Token;
import org.treeplan.protocol.token.TokenTable;

/** Plays the ledger for one agent and one date: each run is final, and amends the one before. */
final class TestRounds {
  private final AgentConfig agent;
  private final DeliveryDay day;
  private final List<Amendment.Ancestor> ancestors = new ArrayList<>();
  private final List<RunRequest> lostRequests = new ArrayList<>();
  private RunRequest request;
  private long nonce;
  private long openedAtMillis;
  private Token token = Token.STANDARD_PROFILE;
  private Token inheritedToken;
  private PlanSet plans;
  private byte[] backup;
  private long[] totalWatts = new long[0];

  /** Undoes the latest run; null after that. */
  private Runnable rollback;

  TestRounds(AgentConfig agent, DeliveryDay day) {
    this.agent = agent;
    this.day = day;
  }

  /** Returns the token that names plan {@code planIndex}, with the key of {@code run}. */
  static Token createToken(
      AgentIdentity identity, long run, RunRequest request, PlanSet plans, int planIndex) {
    long iteration = (long) (request.getAncestors().size() + 1) << Integer.SIZE;
    long firstRun = request.getFirstRun(run);
    // With 256 plans, the ciphertext 0 decrypts to the pad.
    var probe = new PlanSet(new int[256][request.getSlotCount()], new long[256], 0);
    int pad =
        new SelectionReader(identity, (agent, date) -> List.of(probe), run, request)
            .resolve(new Token(iteration, (byte) 0, identity.computeDigest(firstRun, probe), 0), 0)
            .planIndex();
    return new Token(
        iteration, (byte) (pad ^ planIndex), identity.computeDigest(firstRun, plans), 0);
  }

  boolean hasResult() {
    return request != null;
  }

  /** Opens a run with the cutoff {@code now}, which inherits the token. */
  TestRounds openRun(Instant now, boolean freezesNextDay) {
    rollback = captureState();
    if (hasResult()) {
      ancestors.add(new Amendment.Ancestor(getRun(), ancestors.size() + 1));
    }
    openedAtMillis = now.toEpochMilli();
    inheritedToken = token;
    Objective objective = Objective.of("peak");
    long seconds = Duration.between(day.getStart(), now).toSeconds();
    request =
        new RunRequest(
                ++nonce,
                day.date().toString(),
                day.timeZone().getId(),
                day.getStart().toEpochMilli(),
                day.slotSeconds(),
                StandardProfile.createShape(day),
                openedAtMillis,
                openedAtMillis,
                false,
                TreeSettings.create(4, 512, 32, 1),
                SearchSettings.create(objective))
            .withLookahead(Horizon.ofHours(day, 12).lookaheadSlotCount(), objective)
            .withLookaheadIncluded(true)
            .withAmendment(new Amendment(List.copyOf(ancestors), false, freezesNextDay))
            .withFrozenSlotCount(seconds < 0 ? 0 : (int) (seconds / day.slotSeconds()) + 1);
    return this;
  }

  private Runnable captureState() {
    var oldAncestors = List.copyOf(ancestors);
    RunRequest oldRequest = request;
    long oldOpenedAtMillis = openedAtMillis;
    Token oldToken = token;
    PlanSet oldPlans = plans;
    byte[] oldBackup = backup;
    return () -> {
      ancestors.retainAll(oldAncestors);
      request = oldRequest;
      openedAtMillis = oldOpenedAtMillis;
      token = oldToken;
      plans = oldPlans;
      backup = oldBackup;
      rollback = null;
    };
  }

  /** Restores the ledger to before its latest run, at most once, and returns the lost keys. */
  Set<Long> loseLatestRun() {
    if (rollback == null) {
      return Set.of();
    }
    long run = getRun();
    lostRequests.add(request);
    rollback.run();
    return Set.of(run);
  }

  /** Unlike the ledger, this class gives the key of a lost run to the next one. */
  boolean hasRun(KnownRound round) {
    return lostRequests.stream().noneMatch(lost -> lost.nonce() == round.request().nonce());
  }

  TestRounds setTotalWatts(long[] watts) {
    totalWatts = watts;
    return this;
  }

  int getFrozenSlotCount() {
    return request.getFrozenSlotCount();
  }

  /** Commits a plan of the latest version in {@code store}. */
  TestRounds commitPlan(PlanStore store, int planIndex) {
    return commitPlan(
        store,
        store.findLatestVersion(agent.number(), request.date(), Long.MAX_VALUE).orElseThrow(),
        planIndex);
  }

  TestRounds commitPlan(PlanStore store, PlanSet committed, int planIndex) {
    plans = committed;
    assertThat(store.pinVersion(agent.number(), request.date(), plans)).isTrue();
    token = createToken(agent.toIdentity(), getRun(), request, plans, planIndex);
    var reader = new SelectionReader(agent.toIdentity(), store, getRun(), request);
    backup = reader.encryptBackup(reader.resolve(token, 0));
    return this;
  }

  /** Backs up the committed plan for a home that was told {@code watts}. */
  void backUpInstruction(PlanStore store, int[] watts) {
    var reader = new SelectionReader(agent.toIdentity(), store, getRun(), request);
    backup = reader.encryptBackup(reader.resolve(token, 0), watts);
  }

  /** Backs up the committed plan as the ledger counts it, with the frozen slots of the base. */
  TestRounds keepFrozenSlots(PlanStore store) {
    TokenTable inherited = TokenTable.create(1);
    inherited.set(0, inheritedToken);
    var reader = new SelectionReader(agent.toIdentity(), store, getRun(), request);
    backup =
        reader.encryptBackup(
            reader.resolve(
                token,
                0,
                new int[0],
                List.of(new EarlierTokens(inherited, getFrozenSlotCount())),
                0));
    return this;
  }

  PlanSet getCommittedPlans() {
    return plans;
  }

  /** Returns the final round, as a host that learns it at {@code now} stores it. */
  KnownRound createRound(Instant now, List<KnownRound.RestoredPlan> restoredPlans) {
    return createRound(
        token, new KnownRound.Confirmation(9, true, now.toEpochMilli()), restoredPlans);
  }

  /** Returns round 0, which has the token of the previous run. */
  KnownRound createInheritedRound() {
    return createRound(
        inheritedToken, new KnownRound.Confirmation(0, false, openedAtMillis), List.of());
  }

  /** Returns the last round, as a host stores it before the run is final. */
  KnownRound createOpenRound() {
    return createRound(
        token, new KnownRound.Confirmation(9, false, openedAtMillis, new int[0], true), List.of());
  }

  private KnownRound createRound(
      Token committed,
      KnownRound.Confirmation confirmation,
      List<KnownRound.RestoredPlan> restoredPlans) {
    TokenTable tokens = TokenTable.create(1);
    tokens.set(0, committed);
    return new KnownRound(
        getRun(),
        "run-" + getRun(),
        openedAtMillis,
        request,
        Optional.of(confirmation),
        totalWatts,
        new int[] {agent.number()},
        tokens,
        restoredPlans,
        new long[0]);
  }

  /** Returns the backup for a host whose disk has only {@code store}. */
  KnownRound.RestoredPlan restorePlan(PlanStore store) {
    return new KnownRound.RestoredPlan(
        new Command.Backup(agent.number(), backup),
        store
            .findLatestVersion(agent.number(), request.date(), Long.MAX_VALUE)
            .map(latest -> agent.toIdentity().computeDigest(request.getFirstRun(getRun()), latest)),
        store.getRequestMillis(agent.number(), request.date(), Long.MAX_VALUE));
  }

  private long getRun() {
    return ancestors.size() + 1L;
  }
}
