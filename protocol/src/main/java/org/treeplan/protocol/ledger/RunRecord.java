package org.treeplan.protocol.ledger;

import static org.treeplan.protocol.runtime.RefusedException.Reason.CONFLICT;
import static org.treeplan.protocol.runtime.RefusedException.Reason.NOT_FOUND;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.treeplan.core.optimize.Certificate;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.admission.OfferTable;
import org.treeplan.protocol.attendance.AttendanceTable;
import org.treeplan.protocol.attendance.AttendanceUpdate;
import org.treeplan.protocol.attendance.RunAttendance;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.RoleTask;
import org.treeplan.protocol.message.RoundProposal;
import org.treeplan.protocol.registry.AgentRecord;
import org.treeplan.protocol.run.JoinBatch;
import org.treeplan.protocol.run.Round;
import org.treeplan.protocol.run.RunPhase;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.RunSpec;
import org.treeplan.protocol.run.RunStatus;
import org.treeplan.protocol.run.TreeHealth;
import org.treeplan.protocol.run.ZoneTotals;
import org.treeplan.protocol.runtime.LruCache;
import org.treeplan.protocol.runtime.RefusedException;
import org.treeplan.protocol.token.Token;
import org.treeplan.protocol.token.TokenTable;
import org.treeplan.protocol.token.TokenUpdate;
import org.treeplan.protocol.topology.RosterIndex;

/**
 * The replicated state of one run. A method that throws {@link RefusedException} changes nothing.
 *
 * <pre>
 * JOINING --commitJoins--> OPTIMIZING --commitRound--> OPTIMIZING --finalizeRun--> FINAL
 * JOINING or OPTIMIZING --abandonRun--> ABANDONED
 * </pre>
 *
 * <p>An amendment leaves JOINING by its first commitRound, which extends the inherited result.
 */
final class RunRecord {
  /** The current root: its epoch, its agent number and the nonce of its claim. */
  record Claim(int epoch, int agent, long nonce) {}

  /** The stored form. The backups follow it in blocks. */
  record Snapshot(
      RunSpec spec,
      RunHistory history,
      TokenTable tokens,
      Claim claim,
      byte[] checkpoint,
      long startedAtMillis,
      long finalizedAtMillis,
      boolean isAbandoned,
      long homeSeedShare,
      boolean hasOpenedJoins,
      long limitWatts,
      AttendanceTable attendance,
      boolean isClosed,
      Optional<Inheritance> inheritance,
      Anchors anchors) {}

  private final RunHistory history;
  private final BackupTable backups;
  private final IntFunction<AgentRecord> agentsByNumber;
  private RunSpec spec;

  /** Replaced, never modified, so that replies and snapshots can share it. */
  private TokenTable tokens;

  private AttendanceTable attendance;
  private Optional<Inheritance> inheritance;
  private Anchors anchors;
  private Claim claim;
  private byte[] checkpoint;
  private long startedAtMillis;
  private long finalizedAtMillis;
  private boolean isAbandoned;
  private long homeSeedShare;
  private boolean hasOpenedJoins;

  /** Set between the last round and the final entry. */
  private boolean isClosed;

  /** The sum of the joined agents' power limits; 0 if they have joined in ledger format 3. */
  private long limitWatts;

  /** Each zone's standard profiles in the latest round, by its count of anchored agents. */
  private final LruCache<Integer, List<long[]>> profileTotals = new LruCache<>(1);

  /** By attendance revision, round count, phase and roster size, on which it depends. */
  private final LruCache<List<?>, RunAttendance> attendanceViews = new LruCache<>(1);

  RunRecord(Snapshot snapshot, BackupTable backups, IntFunction<AgentRecord> agentsByNumber) {
    spec = snapshot.spec();
    history = snapshot.history().copy();
    tokens = snapshot.tokens();
    attendance = snapshot.attendance();
    inheritance = snapshot.inheritance();
    anchors = snapshot.anchors();
    claim = snapshot.claim();
    checkpoint = snapshot.checkpoint();
    startedAtMillis = snapshot.startedAtMillis();
    finalizedAtMillis = snapshot.finalizedAtMillis();
    isAbandoned = snapshot.isAbandoned();
    homeSeedShare = snapshot.homeSeedShare();
    hasOpenedJoins = snapshot.hasOpenedJoins();
    limitWatts = snapshot.limitWatts();
    isClosed = snapshot.isClosed();
    this.backups = backups;
    this.agentsByNumber = agentsByNumber;
  }

  static Snapshot createOpenedSnapshot(RunSpec spec, AttendanceTable attendance) {
    return new Snapshot(
        spec,
        new RunHistory(List.of(), List.of()),
        TokenTable.create(spec.roster().getAgentCount()),
        new Claim(0, -1, 0),
        new byte[0],
        0,
        0,
        false,
        0,
        false,
        0,
        attendance,
        false,
        Optional.empty(),
        Anchors.NONE);
  }

  /** Makes this newly opened run start from the result of {@code base}. */
  void inheritResult(RunRecord base) {
    inheritance = Optional.of(Inheritance.create(base, getProfiles(), spec.runGrid()));
    tokens = inheritance.get().tokens();
    claim = new Claim(base.claim.epoch(), -1, 0);
    limitWatts = base.limitWatts;
    checkpoint = base.checkpoint;
    anchors =
        new Anchors(
            base.anchors.released(), Inheritance.mapAnchorTotals(base, this), Optional.empty());
    if (spec.request().dropsShifts()) {
      List<long[]> totals = anchors.totals().splitTotal(inheritance.get().total());
      tokens = tokens.withoutShifts();
      inheritance =
          Optional.of(
              new Inheritance(Aggregate.sum(totals), tokens, spec.runGrid().packTotals(totals)));
    }
  }

  /** Takes over the releases of an unfinished run that this one replaces. */
  void inheritReleases(Anchors replaced) {
    anchors = new Anchors(replaced.released(), anchors.totals(), anchors.firstTokens());
  }

  Anchors getAnchors() {
    return anchors;
  }

  void releaseBatches(List<OfferTable> batches) {
    anchors = anchors.addBatches(batches);
  }

  /** A round of ledger format 4 has not stated its offsets. */
  void discardAnchorTotals() {
    anchors = new Anchors(anchors.released(), ZoneTotals.NONE, Optional.empty());
  }

  void discardCheckpoint() {
    checkpoint = new byte[0];
  }

  Optional<Inheritance> getInheritance() {
    return inheritance;
  }

  Snapshot createSnapshot() {
    return new Snapshot(
        spec,
        history.copy(),
        limitWatts == 0 ? tokens.withoutTags() : tokens.compactAnchors(),
        claim,
        checkpoint,
        startedAtMillis,
        finalizedAtMillis,
        isAbandoned,
        homeSeedShare,
        hasOpenedJoins,
        limitWatts,
        attendance,
        isClosed,
        inheritance,
        anchors);
  }

  RunHistory getHistory() {
    return history;
  }

  TokenTable getTokens() {
    return tokens;
  }

  RunSpec getSpec() {
    return spec;
  }

  Claim getClaim() {
    return claim;
  }

  RunPhase getPhase() {
    return findLatestRound()
        .map(round -> round.isFinal() ? RunPhase.FINAL : RunPhase.OPTIMIZING)
        .orElse(isAbandoned ? RunPhase.ABANDONED : RunPhase.JOINING);
  }

  void claimEpoch(Command.ClaimEpoch command) {
    replaceClaim(new Claim(command.previousEpoch() + 1, command.agent(), command.nonce()));
    homeSeedShare = homeSeedShare == 0 ? command.nonce() : homeSeedShare;
  }

  void replaceClaim(Claim next) {
    if (!next.equals(claim)) {
      requireEpoch(next.epoch() - 1);
      claim = next;
    }
  }

  void requireUnfinished() {
    require(getPhase().isActive(), isAbandoned ? "it is abandoned" : "it is final");
  }

  void requireEpoch(int epoch) {
    requireUnfinished();
    require(epoch == claim.epoch(), "epoch " + epoch + " is fenced by epoch " + claim.epoch());
  }

  boolean hasStarted(long nowMillis) {
    return hasOpenedJoins
        || !anchors.released().groups().isEmpty()
        || getPhase() != RunPhase.JOINING
        || nowMillis >= spec.getStartAtMillis();
  }

  void setHorizon(boolean includesLookahead) {
    require(getPhase() == RunPhase.JOINING, "round 0 has fixed its horizon");
    spec = spec.withLookaheadIncluded(includesLookahead);
  }

  void recordJoinOpening() {
    hasOpenedJoins = true;
  }

  /** Commits round 0, and gives the missing agents' standard profiles the shape of the joins. */
  void commitJoins(Command.RoundContent joins, long nowMillis) {
    if (getPhase() != RunPhase.JOINING) {
      return;
    }
    TokenTable next = RoundValidator.applyUpdates(spec, tokens, joins);
    RoundValidator.requireConsistent(
        spec, joins.listZoneTotals(), joins, next, joins.addedLimitWatts());
    getProfiles()
        .fitShape(joins.total(), next)
        .ifPresent(shape -> spec = spec.withRequest(spec.request().withProfileShape(shape)));
    limitWatts = joins.addedLimitWatts();
    startedAtMillis = nowMillis;
    history.joinBatches().clear();
    List<long[]> totals = combineTotals(joins.listZoneTotals(), sumUnjoinedProfiles(next), 1);
    anchors =
        new Anchors(anchors.released(), ZoneTotals.of(totals), Optional.empty())
            .addRound(ZoneTotals.NONE, createRosterIndex(), tokens, next);
    appendRound(
        new RunHistory.Entry(
            createRound(next, 0, totals, Optional.empty(), nowMillis), 0, 0, removeTags(joins)),
        next);
  }

  /** Commits round 0, unless it exists: the initial total, and any joins of ledger format 3. */
  void startWithoutRoot(long nowMillis) {
    if (getPhase() != RunPhase.JOINING) {
      return;
    }
    List<long[]> totals = computeInitialTotals();
    TokenTable next = tokens.copy();
    for (JoinBatch batch : history.joinBatches()) {
      Aggregate.add(totals.get(0), batch.delta());
      next.apply(batch.tokens());
    }
    startedAtMillis = nowMillis;
    Round round = createRound(next, 0, totals, Optional.empty(), nowMillis);
    appendRound(
        new RunHistory.Entry(round, 0, history.joinBatches().size(), listUpdates(tokens)), next);
  }

  void commitRound(Command.CommitRound command, long nowMillis) {
    boolean extendsInheritance = inheritance.isPresent() && getPhase() == RunPhase.JOINING;
    long baseId = extendsInheritance ? 0 : getLatestEntry().id();
    if (baseId == command.id()) {
      return;
    }
    require(!isClosed, "it is closed");
    require(
        baseId == command.baseId(),
        "base " + command.baseId() + " is not the latest round, " + baseId);
    Command.RoundContent content = command.content();
    TokenTable next = RoundValidator.applyUpdates(spec, tokens, content);
    long nextLimitWatts =
        content.addedLimitWatts()
            + (limitWatts > 0 ? limitWatts : (long) PlanSet.MAX_WATTS * tokens.countJoined());
    List<long[]> totals = content.listZoneTotals();
    RoundValidator.requireConsistent(
        spec, subtractProfiles(totals, next), content, next, nextLimitWatts);
    List<long[]> baseTotals = getLatestTotals();
    if (extendsInheritance
        && inheritance.get().hasNewPlansIn(next)
        && RoundValidator.isWorse(spec, totals, baseTotals)) {
      // The operator has asked for these plans, so this round is round 0.
      startedAtMillis = nowMillis;
    } else {
      RoundValidator.requireNoWorse(spec, totals, baseTotals);
      startWithoutRoot(nowMillis);
    }
    limitWatts = nextLimitWatts;
    if (spec.request().getFrozenSlotCount() > 0 && inheritance.isEmpty()) {
      anchors = anchors.withFirstTokens(tokens);
    }
    anchors = anchors.addRound(content.addedOffsets(), createRosterIndex(), tokens, next);
    checkpoint = command.checkpoint();
    Round round =
        createRound(next, command.iterationCount(), totals, command.certificate(), nowMillis)
            .withStopReport(command.stopReport());
    appendRound(
        new RunHistory.Entry(
            round,
            command.id(),
            history.findLatest().map(RunHistory.Entry::admittedBatchCount).orElse(0),
            round.number() == 0 ? listUpdates(next) : removeTags(content)),
        next);
  }

  private void startAmendment(long nowMillis) {
    if (inheritance.isPresent()) {
      startWithoutRoot(nowMillis);
    }
  }

  void appendRound(RunHistory.Entry entry, TokenTable roundTokens) {
    history.entries().add(entry);
    tokens = roundTokens;
  }

  RunHistory.Entry getLatestEntry() {
    require(getPhase() == RunPhase.OPTIMIZING, "it has no round 0");
    return history.findLatest().orElseThrow();
  }

  void closeRun(long nowMillis) {
    startAmendment(nowMillis);
    require(getPhase() == RunPhase.OPTIMIZING, "it has no round 0");
    isClosed = true;
  }

  /** Returns whether the latest round is the last one. */
  boolean isClosed() {
    return isClosed || getPhase() == RunPhase.FINAL;
  }

  void finalizeIfDue(long nowMillis) {
    if (getPhase().isActive() && nowMillis >= spec.getFinalizeAtMillis()) {
      startWithoutRoot(nowMillis);
      finalizeRun(nowMillis);
    }
  }

  void finalizeRun(long nowMillis) {
    startAmendment(nowMillis);
    inheritance = Optional.empty();
    RunHistory.Entry latest = getLatestEntry();
    history
        .entries()
        .set(
            latest.round().number(),
            new RunHistory.Entry(
                latest.round().toFinal(),
                latest.id(),
                latest.admittedBatchCount(),
                latest.updates()));
    tokens = tokens.withoutTags();
    finalizedAtMillis = nowMillis;
    isClosed = false;
  }

  /**
   * Deletes the run's rounds and ends it. It may have continued after the backup, so resuming it
   * could reuse iteration ids, and with them token pads, or produce a second final result.
   */
  void abandonRun() {
    isAbandoned = true;
    isClosed = false;
    backups.clear();
    inheritance = Optional.empty();
    history.entries().clear();
    history.joinBatches().clear();
    checkpoint = new byte[0];
    discardSelections();
  }

  void recordAttendance(AttendanceUpdate update, long nowMillis) {
    if (getPhase().isActive()) {
      attendance = attendance.applyUpdate(update, tokens.getSize(), nowMillis);
    }
  }

  AttendanceTable getAttendanceTable() {
    return attendance;
  }

  RunAttendance getAttendance() {
    return attendanceViews.computeIfAbsent(
        List.of(attendance.revision(), history.entries().size(), getPhase(), tokens.getSize()),
        unused -> new RunAttendance(spec.roster(), attendance, tokens, finalizedAtMillis));
  }

  BackupTable getBackupTable() {
    return backups;
  }

  RunStatus getStatus(TreeHealth health) {
    Optional<Round> latest = findLatestRound();
    int joinedCount =
        latest
            .map(round -> round.agentCount() - round.standardProfileCount())
            .orElseGet(
                () ->
                    Math.min(tokens.getSize(), tokens.countJoined() + health.maskedJoinerCount()));
    int agentCount = latest.map(Round::agentCount).orElse(tokens.getSize());
    int maxWaitingCount = health.countsOffsets() ? agentCount : agentCount - joinedCount;
    int waitingCount = latest.isEmpty() ? 0 : Math.min(maxWaitingCount, health.maskedJoinerCount());
    return new RunStatus(
        spec.number(),
        spec.id(),
        spec.request(),
        getPhase(),
        agentCount,
        joinedCount,
        waitingCount,
        claim.epoch(),
        health,
        latest,
        startedAtMillis,
        finalizedAtMillis,
        spec.runGrid());
  }

  List<Round> getRounds() {
    return history.entries().stream().map(RunHistory.Entry::round).toList();
  }

  RunHead getHead() {
    requireUnfinished();
    Optional<Round> latest = findLatestRound();
    List<long[]> totals = getLatestTotals();
    boolean isRound = latest.isPresent() || inheritance.isPresent();
    long[] blindings =
        isRound
            ? RoundValidator.computeBlindings(spec, subtractProfiles(totals, tokens), tokens)
            : new long[totals.size()];
    return new RunHead(
        new RoleTask.Baseline(
            isRound,
            new RoundProposal(
                Aggregate.sum(totals),
                Arrays.stream(blindings).sum(),
                latest.map(Round::iteration).orElse(0),
                latest.flatMap(Round::certificate),
                checkpoint,
                spec.runGrid().packTotals(totals),
                spec.getGrid().isEmpty() ? new long[0] : blindings,
                latest.flatMap(Round::stopReport)),
            latest.isEmpty() && inheritance.isPresent()),
        history.findLatest().map(RunHistory.Entry::id).orElse(0L),
        tokens,
        homeSeedShare,
        spec.request().includesLookahead(),
        hasUnrecordedRelease() && !isRound && anchors.released().groups().isEmpty());
  }

  /** Returns whether default plans of this date may have been opened without a record of whose. */
  boolean hasUnrecordedRelease() {
    return hasOpenedJoins || spec.repeat() || !history.joinBatches().isEmpty();
  }

  StandardProfiles getProfiles() {
    return new StandardProfiles(createRosterIndex(), agentsByNumber);
  }

  /** Returns an index that does not tell enrolled homes from stand-ins. */
  RosterIndex createRosterIndex() {
    return new RosterIndex(spec.roster(), Integer.MAX_VALUE);
  }

  /** Returns each zone's sum of plans in the latest round. */
  List<long[]> sumJoinedPlans() {
    return subtractProfiles(getLatestTotals(), tokens);
  }

  /** Returns a round whose tokens are retained; the latest if {@code number} is empty. */
  Round getRoundWithTokens(Optional<Integer> number) {
    if (isAbandoned) {
      throw new RefusedException(
          NOT_FOUND,
          "run "
              + spec.id()
              + " was abandoned by a restore of the ledger; the operator must repeat it");
    }
    Optional<Round> found =
        number.isEmpty()
            ? findLatestRound()
            : getRounds().stream().filter(round -> round.number() == number.get()).findAny();
    if (tokens.getSize() == 0
        || (found.isPresent() && !found.get().isFinal() && !history.canReplay())) {
      throw new RefusedException(
          NOT_FOUND, "the selections of run " + spec.id() + " are past retention");
    }
    return found.orElseThrow(
        () ->
            new RefusedException(
                NOT_FOUND, "run " + spec.id() + " has no round " + number.orElse(0)));
  }

  /** Requires a committed round. */
  Round getFirstRound() {
    return history.entries().get(0).round();
  }

  TokenTable getTokens(Round round, int[] rosterIndexes) {
    return round.number() == findLatestRound().orElseThrow().number()
        ? tokens.select(rosterIndexes)
        : history.replayTokens(round.number(), rosterIndexes);
  }

  /**
   * Returns when the result stops being in use: the end of the delivery day, or finalization if
   * later.
   */
  long getExpiryMillis() {
    RunRequest request = spec.request();
    return Math.max(
        finalizedAtMillis,
        request.dayStartMillis() + 1000L * request.slotSeconds() * request.getSlotCount());
  }

  long estimateBytes() {
    return history.estimateBytes()
        + (2L * Long.BYTES + 1) * tokens.getSize()
        + attendance.estimateBytes();
  }

  void discardEarlierRounds() {
    history.discardEarlierRounds();
  }

  void discardSelections() {
    tokens = TokenTable.create(0);
    anchors = Anchors.NONE;
    attendance = attendance.withoutAgents();
    spec = spec.withoutAgents();
  }

  Optional<Round> findLatestRound() {
    return history.findLatest().map(RunHistory.Entry::round);
  }

  /** Returns one total per zone, like the other methods that return a list of totals. */
  private List<long[]> getLatestTotals() {
    return findLatestRound().map(Round::listZoneTotals).orElseGet(this::computeInitialTotals);
  }

  private List<long[]> computeInitialTotals() {
    return inheritance
        .map(result -> result.zoneTotals().splitTotal(result.total()))
        .orElseGet(() -> sumUnjoinedProfiles(tokens));
  }

  /** Returns the updates that lead from the standard profiles to {@code table}. */
  private static List<TokenUpdate> listUpdates(TokenTable table) {
    return table.computeUpdates(TokenTable.create(table.getSize())).stream()
        .map(TokenUpdate::withoutTags)
        .toList();
  }

  private List<long[]> sumUnjoinedProfiles(TokenTable table) {
    return getProfiles().sumUnjoined(spec.request(), spec.runGrid(), table);
  }

  /** Returns a round's {@code totals} without the standard profiles, to which no anchor returns. */
  List<long[]> subtractProfiles(List<long[]> totals, TokenTable table) {
    int anchoredCount = table.countTokens(Token::isAnchored);
    List<long[]> profiles =
        anchoredCount == tokens.countTokens(Token::isAnchored)
            ? profileTotals.computeIfAbsent(anchoredCount, unused -> sumUnjoinedProfiles(table))
            : sumUnjoinedProfiles(table);
    return combineTotals(totals, profiles, -1);
  }

  /** Returns {@code first + sign * second}, zone by zone. */
  private static List<long[]> combineTotals(List<long[]> first, List<long[]> second, int sign) {
    return IntStream.range(0, first.size())
        .mapToObj(
            zone ->
                IntStream.range(0, first.get(zone).length)
                    .mapToLong(word -> first.get(zone)[word] + sign * second.get(zone)[word])
                    .toArray())
        .toList();
  }

  private static List<TokenUpdate> removeTags(Command.RoundContent content) {
    return content.updates().stream().map(TokenUpdate::withoutTags).toList();
  }

  Round createRound(
      TokenTable table,
      int iterationCount,
      List<long[]> totals,
      Optional<Certificate> certificate,
      long nowMillis) {
    long elapsedMillis =
        Math.max(
            findLatestRound().map(Round::elapsedMillis).orElse(0L), nowMillis - startedAtMillis);
    return new Round(
        spec.id(),
        history.entries().size(),
        iterationCount,
        false,
        elapsedMillis,
        Aggregate.sum(totals),
        certificate,
        table.getSize(),
        table.getSize() - table.countJoined(),
        spec.runGrid().packTotals(totals),
        Optional.empty());
  }

  void require(boolean condition, String cause) {
    if (!condition) {
      throw new RefusedException(CONFLICT, "run " + spec.id() + ": " + cause);
    }
  }
}
