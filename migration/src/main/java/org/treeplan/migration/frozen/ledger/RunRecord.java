package org.treeplan.migration.frozen.ledger;

import static org.treeplan.protocol.runtime.RefusedException.Reason.CONFLICT;
import static org.treeplan.protocol.runtime.RefusedException.Reason.NOT_FOUND;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.migration.frozen.run.JoinBatch;
import org.treeplan.migration.frozen.run.Roster;
import org.treeplan.migration.frozen.run.RosterIndex;
import org.treeplan.migration.frozen.run.Round;
import org.treeplan.migration.frozen.run.RunGrid;
import org.treeplan.migration.frozen.run.RunPhase;
import org.treeplan.migration.frozen.run.RunRequest;
import org.treeplan.migration.frozen.run.RunSpec;
import org.treeplan.migration.frozen.run.RunState;
import org.treeplan.migration.frozen.run.RunStatus;
import org.treeplan.migration.frozen.run.TokenTable;
import org.treeplan.migration.frozen.run.TokenUpdate;
import org.treeplan.migration.frozen.run.TreeHealth;
import org.treeplan.migration.frozen.run.ZoneTotals;
import org.treeplan.protocol.runtime.LruCache;

/**
 * The replicated state of one run. A method that throws {@link RefusedException} changes nothing.
 */
final class RunRecord {
  /** The current root: its epoch, its agent number and the nonce of its claim. */
  record Claim(int epoch, int agent, long nonce) {}

  /** The stored form. The backups follow it in blocks. */
  record Snapshot(
      RunSpec spec,
      RoundLog history,
      TokenTable tokens,
      Claim claim,
      PublicationGuard guard,
      long startedAtMillis,
      long finalizedAtMillis,
      boolean isAbandoned,
      long homeSeedShare,
      boolean hasOpenedJoins,
      long limitWatts,
      AttendanceTable attendance,
      boolean isClosed,
      Optional<Inheritance> inheritance,
      Anchors anchors,
      PlanLengths planLengths,
      RevealedSketches revealedSketches,
      List<SubtractedBatch> subtractedBatches,
      boolean isCancelled,
      boolean hasRevisedShifts,
      long startDelayMillis) {
    RunState getState() {
      if (isAbandoned) {
        return RunState.ABANDONED;
      }
      RunState unfinished = isClosed ? RunState.CLOSED : RunState.OPTIMIZING;
      return history
          .findLatest()
          .map(entry -> entry.round().isFinal() ? RunState.FINAL : unfinished)
          .orElse(inheritance.isPresent() ? RunState.INHERITING : RunState.JOINING);
    }
  }

  private static final int MAX_STORED_BATCHES_PER_ZONE = 4;

  private final BackupTable backups;
  private final StandardProfiles profiles;
  private RunSpec spec;
  private RunState state = RunState.JOINING;
  private RoundLog rounds = new RoundLog(new ArrayList<>(), new ArrayList<>());

  /** Replaced, never modified, so that replies and snapshots can share it. */
  private TokenTable tokens;

  private AttendanceTable attendance;
  private Optional<Inheritance> inheritance = Optional.empty();
  private Anchors anchors = Anchors.NONE;
  private Claim claim = new Claim(0, -1, 0);
  private PublicationGuard guard = PublicationGuard.EMPTY;

  private RevealedSketches revealedSketches = RevealedSketches.NONE;
  private PlanLengths planLengths = PlanLengths.UNKNOWN;
  private List<SubtractedBatch> subtractedBatches = List.of();

  private long startedAtMillis;
  private long finalizedAtMillis;
  private long homeSeedShare;
  private boolean hasOpenedJoins;
  private boolean isCancelled;

  /** Whether a round may have moved a home between plans that differ in a frozen slot. */
  private boolean hasRevisedShifts;

  /** How long the start is postponed for a run of the previous date. */
  private long startDelayMillis;

  /** The sum of the joined agents' power limits; 0 if they have joined in ledger format 3. */
  private long limitWatts;

  /** By attendance revision, round count, phase and roster size, on which it depends. */
  private final LruCache<List<?>, RunAttendance> attendanceViews = new LruCache<>(1);

  RunRecord(RunSpec spec, AttendanceTable attendance, BackupTable backups, Registry registry) {
    this.spec = spec;
    this.attendance = attendance;
    this.backups = backups;
    profiles = new StandardProfiles(registry::getAgent);
    tokens = TokenTable.create(spec.roster().getAgentCount());
  }

  RunRecord(Snapshot snapshot, BackupTable backups, Registry registry) {
    this(snapshot.spec(), snapshot.attendance(), backups, registry);
    rounds = snapshot.history().copy();
    tokens = snapshot.tokens();
    inheritance = snapshot.inheritance();
    anchors = snapshot.anchors();
    claim = snapshot.claim();

    guard = snapshot.guard();

    startedAtMillis = snapshot.startedAtMillis();
    finalizedAtMillis = snapshot.finalizedAtMillis();
    homeSeedShare = snapshot.homeSeedShare();
    hasOpenedJoins = snapshot.hasOpenedJoins();
    limitWatts = snapshot.limitWatts();
    planLengths = snapshot.planLengths();
    revealedSketches = snapshot.revealedSketches();
    subtractedBatches = snapshot.subtractedBatches();
    isCancelled = snapshot.isCancelled();
    startDelayMillis = snapshot.startDelayMillis();
    hasRevisedShifts = snapshot.hasRevisedShifts();
    state = snapshot.getState();
  }

  /** Makes this newly opened run start from the result of {@code base}. */
  void inheritResult(RunRecord base, boolean usesFormat6) {
    int keptSlotCount = usesFormat6 ? getRequest().getFrozenSlotCount() : 0;
    tokens = Inheritance.mapTokens(base, spec);
    List<long[]> totals = mapTotals(base, base.getLatestTotals(), keptSlotCount);
    ZoneTotals anchorTotals =
        base.anchors.hasTotals()
            ? ZoneTotals.of(
                mapTotals(base, base.anchors.totals().splitTotal(totals.get(0)), keptSlotCount))
            : ZoneTotals.NONE;
    if (usesFormat6 && !base.countsPlans()) {
      anchorTotals = ZoneTotals.of(totals);
    }
    if (getRequest().dropsShifts()) {
      totals = anchorTotals.splitTotal(Aggregate.sum(totals));
      tokens = tokens.withoutShifts();
    }
    state = RunState.INHERITING;
    inheritance =
        Optional.of(
            new Inheritance(Aggregate.sum(totals), tokens, spec.runGrid().packTotals(totals)));
    anchors = new Anchors(base.anchors.released(), anchorTotals, Optional.empty());
    claim = new Claim(base.claim.epoch(), -1, 0);
    limitWatts = base.limitWatts;

    guard = base.guard;
    planLengths = base.planLengths;
    storeBatches(base.subtractedBatches);
    if (usesFormat6) {
      attendance = attendance.withInheritedAgents(spec.roster(), tokens, base.getAttendance());
      inheritSketches(base);
    }
  }

  private RevealedSketches.ZoneMapping mapZones(Roster nextRoster, RunGrid nextGrid) {
    return new RevealedSketches.ZoneMapping(
        Inheritance.mapZones(spec, nextRoster, nextGrid),
        spec.getGrid().getZoneCount(),
        nextGrid.grid().getZoneCount());
  }

  /**
   * Returns {@link RevealedSketches.ZoneMapping#combineSketches} for a run that continues this one.
   */
  Optional<PublicationGuard> combineSketches(Roster nextRoster, RunGrid nextGrid) {
    return mapZones(nextRoster, nextGrid).combineSketches(guard);
  }

  void replaceGuard(PublicationGuard next) {
    guard = next;
  }

  private void inheritSketches(RunRecord base) {
    RevealedSketches.ZoneMapping mapping = base.mapZones(spec.roster(), spec.runGrid());
    guard = base.revealedSketches.mapGuard(base.guard, mapping);
    revealedSketches = base.revealedSketches.mapZones(mapping);
  }

  /**
   * Converts {@code baseTotals} from the roster and the zones of {@code base} to this run's. The
   * first {@code keptSlotCount} slots get no profile of a new agent.
   */
  private List<long[]> mapTotals(RunRecord base, List<long[]> baseTotals, int keptSlotCount) {
    List<long[]> plans = base.profiles.subtractProfiles(base.spec, base.tokens, baseTotals);
    List<long[]> totals = profiles.sumUnanchored(spec, tokens);
    totals.forEach(total -> Arrays.fill(total, 0, keptSlotCount, 0));
    for (int zone = 0; zone < plans.size(); zone++) {
      System.arraycopy(baseTotals.get(zone), 0, plans.get(zone), 0, keptSlotCount);
    }
    Inheritance.mapZones(base.spec, spec.roster(), spec.runGrid())
        .forEach((baseZone, zone) -> Aggregate.add(totals.get(zone), plans.get(baseZone)));
    return totals;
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

  /** Keeps the newest batches that still apply. */
  void storeBatches(List<SubtractedBatch> added) {
    RosterIndex roster = spec.createRosterIndex();
    Stream<SubtractedBatch> others =
        subtractedBatches.stream()
            .filter(
                old ->
                    added.stream()
                        .noneMatch(batch -> Arrays.equals(batch.anchors(), old.anchors())));
    subtractedBatches =
        Stream.concat(added.stream(), others)
            .filter(batch -> batch.appliesTo(roster, tokens))
            .limit((long) MAX_STORED_BATCHES_PER_ZONE * spec.getGrid().getZoneCount())
            .toList();
  }

  private boolean canAddBatch(SubtractedBatch batch) {
    return state == RunState.INHERITING
        && batch.frozenSlotCount() <= getRequest().getFrozenSlotCount()
        && batch.appliesTo(spec.createRosterIndex(), tokens);
  }

  void addStoredBatch(SubtractedBatch batch) {
    if (!canAddBatch(batch)) {
      return;
    }
    RosterIndex roster = spec.createRosterIndex();
    List<long[]> offsets =
        Stream.generate(() -> new long[batch.sum().length])
            .limit(spec.getGrid().getZoneCount())
            .toList();
    int batchZone = spec.getZone(roster.findIndex(batch.offers().agents()[0]));

    long[] sum = offsets.get(batchZone);
    Aggregate.add(sum, batch.sum());
    Arrays.fill(sum, 0, getRequest().getFrozenSlotCount(), 0);
    List<long[]> before = getLatestTotals();
    List<long[]> totals =
        IntStream.range(0, before.size())
            .mapToObj(zone -> Aggregate.sum(List.of(before.get(zone), offsets.get(zone))))
            .toList();
    TokenTable next = batch.replaceAnchors(roster, tokens);
    anchors = anchors.addRound(ZoneTotals.of(offsets), roster, tokens, next);
    inheritance =
        Optional.of(
            new Inheritance(
                Aggregate.sum(totals), getInheritedTokens(), spec.runGrid().packTotals(totals)));
    tokens = next;
  }

  void recordPlanLengths(List<OfferTable> batches) {
    planLengths = planLengths.addBatches(batches, spec.createRosterIndex(), tokens);
  }

  PlanLengths getPlanLengths() {
    return planLengths;
  }

  /** Returns whether the latest round counts any agent by its plans. */
  boolean countsPlans() {
    return findLatestRound()
        .filter(round -> round.standardProfileCount() < round.agentCount())
        .isPresent();
  }

  /**
   * A round of ledger format 4 has not stated its offsets, and round 0 with frozen slots can
   * include shifts.
   */
  void discardAnchorTotals() {
    anchors = new Anchors(anchors.released(), ZoneTotals.NONE, Optional.empty());
  }

  void recordSketches(long[] sketches, boolean usesFormat6) {

    guard = guard.addSketches(sketches);
    if (usesFormat6) {
      revealedSketches = revealedSketches.addTotal(sketches, spec.getGrid().getZoneCount());
    }
  }

  /** Records a total that {@code successor}, which continues this result, is about to reveal. */
  void recordSuccessorSketches(RunSpec successor, long[] sketches) {
    RevealedSketches.ZoneMapping mapping = mapZones(successor.roster(), successor.runGrid());
    mapping.mapToBaseZones(sketches).ifPresent(baseSketches -> recordSketches(baseSketches, true));
  }

  void discardCheckpoint() {
    claim = new Claim(claim.epoch(), -1, 0);

    guard = PublicationGuard.EMPTY;

    revealedSketches = RevealedSketches.NONE;
  }

  /** Returns the tokens of the result that this unfinished run continues. */
  TokenTable getInheritedTokens() {
    return inheritance.map(Inheritance::tokens).orElse(tokens);
  }

  Snapshot createSnapshot() {
    return new Snapshot(
        spec,
        rounds.copy(),
        limitWatts == 0 ? tokens.withoutTags() : tokens.compactAnchors(),
        claim,
        guard,
        startedAtMillis,
        finalizedAtMillis,
        state == RunState.ABANDONED,
        homeSeedShare,
        hasOpenedJoins,
        limitWatts,
        attendance,
        state == RunState.CLOSED,
        inheritance,
        anchors,
        planLengths,
        revealedSketches,
        subtractedBatches,
        isCancelled,
        hasRevisedShifts,
        startDelayMillis);
  }

  RoundLog getRoundLog() {
    return rounds;
  }

  TokenTable getTokens() {
    return tokens;
  }

  RunSpec getSpec() {
    return spec;
  }

  RunRequest getRequest() {
    return spec.request();
  }

  int getEpoch() {
    return claim.epoch();
  }

  RunPhase getPhase() {
    return state.getPhase();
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
    require(getPhase().isActive(), describeState());
  }

  private void requireTransitionTo(RunState next) {
    require(state.canTransitionTo(next), describeState());
  }

  private void transitionTo(RunState next) {
    requireTransitionTo(next);
    state = next;
  }

  private String describeState() {
    return getPhase() == RunPhase.JOINING
        ? "it has no round 0"
        : "it is " + state.name().toLowerCase(Locale.ROOT);
  }

  void requireEpoch(int epoch) {
    requireUnfinished();
    require(epoch == claim.epoch(), "epoch " + epoch + " is fenced by epoch " + claim.epoch());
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
    profiles
        .fitShape(spec.createRosterIndex(), next, joins.total())
        .ifPresent(shape -> spec = spec.withRequest(spec.request().withProfileShape(shape)));
    limitWatts = joins.addedLimitWatts();
    rounds.joinBatches().clear();
    List<long[]> totals = joins.listZoneTotals();
    List<long[]> unanchored = profiles.sumUnanchored(spec, next);
    IntStream.range(0, totals.size())
        .forEach(zone -> Aggregate.add(totals.get(zone), unanchored.get(zone)));
    anchors =
        new Anchors(anchors.released(), ZoneTotals.of(totals), Optional.empty())
            .addRound(ZoneTotals.NONE, spec.createRosterIndex(), tokens, next);
    if (spec.wasOpenedInFormat6()
        && getRequest().hasFrozenSlots()
        && Aggregate.getMovedCount(joins.total()) > 0) {
      discardAnchorTotals();
    }
    appendRound(rounds.createInitialCommit(joins.updates()), totals, next, nowMillis);
  }

  /** Commits round 0, unless it exists: the initial total, and any joins of ledger format 3. */
  void startWithoutRoot(long nowMillis) {
    if (getPhase() != RunPhase.JOINING) {
      return;
    }
    List<long[]> totals = getLatestTotals();
    TokenTable next = tokens.copy();
    for (JoinBatch batch : rounds.joinBatches()) {
      Aggregate.add(totals.get(0), batch.delta());
      next.apply(batch.tokens());
    }
    appendRound(rounds.createInitialCommit(listUpdates(tokens)), totals, next, nowMillis);
  }

  void commitRound(Command.CommitRound command, long nowMillis) {
    if (!isNewRound(command.id(), command.baseId())) {
      return;
    }
    Command.RoundContent content = command.content();
    TokenTable next = RoundValidator.applyUpdates(spec, tokens, content);
    long nextLimitWatts =
        content.addedLimitWatts()
            + (limitWatts > 0 ? limitWatts : (long) PlanSet.MAX_WATTS * tokens.countJoined());
    List<long[]> totals = content.listZoneTotals();
    RoundValidator.requireConsistent(
        spec, profiles.subtractProfiles(spec, next, totals), content, next, nextLimitWatts);
    // The operator has asked for new plans. If they raise the cost, this round becomes round 0.
    if (state != RunState.INHERITING
        || !(command.hasRevisedShifts() || inheritance.orElseThrow().hasNewPlansIn(next))
        || !RoundValidator.isWorse(spec, totals, getLatestTotals())) {
      RoundValidator.requireNoWorse(spec, totals, getLatestTotals());
      startWithoutRoot(nowMillis);
    }
    limitWatts = nextLimitWatts;
    if (getRequest().getFrozenSlotCount() > 0 && inheritance.isEmpty()) {
      anchors = anchors.withFirstTokens(tokens);
    }
    anchors = anchors.addRound(content.addedOffsets(), spec.createRosterIndex(), tokens, next);

    hasRevisedShifts |= command.hasRevisedShifts() && !content.updates().isEmpty();
    attendance = attendance.clearRevisions(command.countedRevisions());
    var commit =
        new RoundLog.Commit(
            command.id(),
            rounds.getAdmittedBatchCount(),
            state == RunState.INHERITING ? listUpdates(next) : content.updates(),
            command.iterationCount(),
            command.certificate(),
            command.stopReport());
    appendRound(commit, totals, next, nowMillis);
  }

  /** Returns false if round {@code id} is the latest, and refuses it unless it can follow that. */
  boolean isNewRound(long id, long baseId) {
    require(state != RunState.JOINING, describeState());
    long latestId = rounds.getLatestId();
    if (id != latestId) {
      requireTransitionTo(RunState.OPTIMIZING);
      require(baseId == latestId, "base " + baseId + " is not the latest round, " + latestId);
    }
    return id != latestId;
  }

  void appendRound(RoundLog.Commit commit, List<long[]> totals, TokenTable next, long nowMillis) {
    transitionTo(RunState.OPTIMIZING);
    tokens = next;
    startedAtMillis = rounds.entries().isEmpty() ? nowMillis : startedAtMillis;
    rounds.appendRound(spec, commit, totals, next, nowMillis - startedAtMillis);
  }

  void closeRun(long nowMillis) {
    if (state == RunState.INHERITING) {
      startWithoutRoot(nowMillis);
    }
    transitionTo(RunState.CLOSED);
  }

  /** Returns whether the latest round is the last one. */
  boolean isClosed() {
    return state == RunState.CLOSED || state == RunState.FINAL;
  }

  boolean isDue(long nowMillis) {
    return getPhase().isActive() && nowMillis >= spec.getFinalizeAtMillis();
  }

  void finalizeRun(long nowMillis) {
    if (isDue(nowMillis)) {
      startWithoutRoot(nowMillis);
    }
    closeRun(nowMillis);
    transitionTo(RunState.FINAL);
    rounds.finalizeLatest();
    inheritance = Optional.empty();
    tokens = tokens.withoutTags();
    finalizedAtMillis = nowMillis;
  }

  /**
   * Deletes the run's rounds and ends it. It may have continued after the backup, so resuming it
   * could reuse iteration ids, and with them token pads, or produce a second final result.
   */
  void abandonRun() {
    transitionTo(RunState.ABANDONED);
    backups.clear();
    inheritance = Optional.empty();
    rounds.entries().clear();
    rounds.joinBatches().clear();

    discardSelections();
  }

  /** Abandons a run without a round. No home has followed it, so it hides no result. */
  void cancelRun() {
    require(state == RunState.INHERITING, describeState());
    abandonRun();
    isCancelled = true;
  }

  boolean isCancelled() {
    return isCancelled;
  }

  AttendanceTable getAttendanceTable() {
    return attendance;
  }

  boolean hasRevisedShifts() {
    return hasRevisedShifts;
  }

  long getStartDelayMillis() {
    return startDelayMillis;
  }

  void setStartDelayMillis(long millis) {
    startDelayMillis = millis;
  }

  /** Returns whether a restore has abandoned this run, or its id has passed to another. */
  boolean isLostOrReopened() {
    return state == RunState.ABANDONED && !isCancelled;
  }

  void recordAttendance(AttendanceUpdate update, long nowMillis) {
    if (getPhase().isActive()) {
      attendance = attendance.applyUpdate(update, tokens.getSize(), nowMillis);
    }
  }

  /**
   * Returns the numbers of the agents that may have changed the lookahead in this unfinished run.
   */
  IntStream streamLookaheadMovers() {
    if (rounds.entries().isEmpty()) {
      return IntStream.empty();
    }
    long[] start =
        inheritance.map(Inheritance::total).orElse(rounds.entries().get(0).round().total());
    long[] latest = findLatestRound().orElseThrow().total();
    int firstSlot = getRequest().getDaySlotCount();
    int endSlot = getRequest().getSlotCount() - getRequest().getFrozenLookaheadCount();
    boolean dropsShifts = getRequest().dropsShifts() && firstSlot < endSlot;
    if (!dropsShifts && Arrays.equals(start, firstSlot, endSlot, latest, firstSlot, endSlot)) {
      return IntStream.empty();
    }
    TokenTable before =
        inheritance.map(Inheritance::tokens).orElseGet(() -> TokenTable.create(tokens.getSize()));
    return IntStream.range(0, tokens.getSize())
        .filter(
            index ->
                dropsShifts
                    || tokens.get(index).iteration() != before.get(index).iteration()
                    || tokens.get(index).hasOtherPlansThan(before.get(index)))
        .map(spec.createRosterIndex()::getAgentNumber);
  }

  /** Lists the joined ones of the agents with {@code numbers} as estimates. */
  void recordRevisions(IntStream numbers) {
    attendance =
        attendance.addRevisions(
            numbers
                .map(spec.createRosterIndex()::findIndex)
                .filter(index -> index >= 0 && tokens.isJoined(index))
                .collect(BitSet::new, BitSet::set, BitSet::or),
            tokens.getSize());
  }

  RunAttendance getAttendance() {
    return attendanceViews.computeIfAbsent(
        List.of(attendance.revision(), rounds.entries().size(), getPhase(), tokens.getSize()),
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
                () -> Math.min(tokens.getSize(), tokens.countJoined() + health.offsetCount()));
    int agentCount = latest.map(Round::agentCount).orElse(tokens.getSize());
    int maxWaitingCount = health.countsOffsets() ? agentCount : agentCount - joinedCount;
    int waitingCount = latest.isEmpty() ? 0 : Math.min(maxWaitingCount, health.offsetCount());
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

  /** Returns each zone's sum of shifts in the latest total, if the sum of its anchors is known. */
  List<long[]> sumLatestShifts() {
    if (!anchors.hasTotals()) {
      return List.of();
    }
    List<long[]> totals = getLatestTotals();
    List<long[]> anchorTotals = anchors.totals().splitTotal(totals.get(0));
    return IntStream.range(0, totals.size())
        .mapToObj(
            zone ->
                IntStream.range(0, totals.get(zone).length)
                    .mapToLong(word -> totals.get(zone)[word] - anchorTotals.get(zone)[word])
                    .toArray())
        .toList();
  }

  /** Returns whether default plans of this date may have been opened without a record of whose. */
  boolean hasUnrecordedRelease() {
    return isRepeatWhenReopened() || !rounds.joinBatches().isEmpty();
  }

  boolean isRepeatWhenReopened() {
    return hasOpenedJoins || spec.repeat();
  }

  boolean hasReleasedBatches() {
    return !anchors.released().groups().isEmpty();
  }

  boolean hasSelections() {
    return tokens.getSize() > 0;
  }

  void requireSelections(boolean isRetained) {
    NOT_FOUND.require(
        isRetained && hasSelections(), "the selections of run %s are past retention", spec.id());
  }

  /**
   * Returns when the result stops being in use: the end of the delivery day, or finalization if
   * later.
   */
  long getExpiryMillis() {
    return Math.max(finalizedAtMillis, getEndMillis());
  }

  /** Returns the end of the last slot, which may be in the lookahead. */
  long getEndMillis() {
    RunRequest request = spec.request();
    return request.getSlotStartMillis(request.getSlotCount());
  }

  long estimateBytes() {
    return rounds.estimateBytes()
        + (2L * Long.BYTES + 1) * tokens.getSize()
        + attendance.estimateBytes();
  }

  /**
   * Keeps the figures and warnings of this final run for the time after {@link #discardSelections}.
   */
  void storeAttendanceCounts() {
    RunAttendance view = getAttendance();
    if (view.countAgents(AgentStatus.SELECTED) < view.getSize()) {
      attendance = attendance.withCounts(view.createCounts(spec.runGrid()));
    }
  }

  void discardSelections() {
    tokens = TokenTable.create(0);
    // The baseline of the next day needs the totals.
    anchors =
        new Anchors(
            ReleasedOffers.NONE,
            state == RunState.FINAL && getRequest().includesLookahead()
                ? anchors.totals()
                : ZoneTotals.NONE,
            Optional.empty());
    subtractedBatches = List.of();
    attendance = attendance.withoutAgents();
    spec = spec.withoutAgents();
  }

  Optional<Round> findLatestRound() {
    return rounds.findLatest().map(RoundLog.Entry::round);
  }

  /** Returns one total per zone, like the other methods that return a list of totals. */
  List<long[]> getLatestTotals() {
    return findLatestRound()
        .map(Round::listZoneTotals)
        .or(() -> inheritance.map(result -> result.zoneTotals().splitTotal(result.total())))
        .orElseGet(() -> profiles.sumUnanchored(spec, tokens));
  }

  /** Returns the updates that lead from the standard profiles to {@code table}. */
  private static List<TokenUpdate> listUpdates(TokenTable table) {
    return table.computeUpdates(TokenTable.create(table.getSize()));
  }

  void require(boolean condition, String cause) {
    CONFLICT.require(condition, "run %s: %s", spec.id(), cause);
  }
}
