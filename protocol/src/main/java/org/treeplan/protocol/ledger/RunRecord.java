package org.treeplan.protocol.ledger;

import static org.treeplan.protocol.runtime.RefusedException.Reason.CONFLICT;
import static org.treeplan.protocol.runtime.RefusedException.Reason.INVALID;
import static org.treeplan.protocol.runtime.RefusedException.Reason.NOT_FOUND;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.treeplan.core.grid.Grid;
import org.treeplan.core.grid.SlotLimits;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.protocol.attendance.AgentStatus;
import org.treeplan.protocol.attendance.AttendanceTable;
import org.treeplan.protocol.attendance.AttendanceUpdate;
import org.treeplan.protocol.attendance.RunAttendance;
import org.treeplan.protocol.attendance.UpdateDemand;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.Deposit;
import org.treeplan.protocol.message.RoleTask;
import org.treeplan.protocol.message.RoundProposal;
import org.treeplan.protocol.registry.Registry;
import org.treeplan.protocol.run.Assessment;
import org.treeplan.protocol.run.Conversion;
import org.treeplan.protocol.run.Round;
import org.treeplan.protocol.run.RunGrid;
import org.treeplan.protocol.run.RunKind;
import org.treeplan.protocol.run.RunPhase;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.RunSpec;
import org.treeplan.protocol.run.RunStart;
import org.treeplan.protocol.run.RunState;
import org.treeplan.protocol.run.RunStatus;
import org.treeplan.protocol.run.TreeHealth;
import org.treeplan.protocol.run.ZoneTotals;
import org.treeplan.protocol.runtime.Interner;
import org.treeplan.protocol.runtime.LruCache;
import org.treeplan.protocol.runtime.RefusedException;
import org.treeplan.protocol.token.Token;
import org.treeplan.protocol.token.TokenTable;
import org.treeplan.protocol.topology.Roster;
import org.treeplan.protocol.topology.RosterIndex;

/**
 * The replicated state of one run. A method that throws {@link RefusedException} changes nothing.
 *
 * <p>A finished run can be <em>paged out</em>. Its fields then have no grid and no per-agent data
 * except the roster, and only the totals of its first and last round. A read of anything else goes
 * through {@link #load}, and a change of it follows {@link #pageIn}.
 */
final class RunRecord {
  /** The current root: its epoch, its agent number and the nonce of its claim. */
  record Claim(int epoch, int agent, long nonce) {}

  /**
   * The stored form, whose components are the fields of this class.
   *
   * @param revisedAgents what ledger format 7 has instead of {@code statements}
   */
  record Snapshot(
      RunSpec spec,
      RunState state,
      RoundLog rounds,
      TokenTable tokens,
      Claim claim,
      byte[] checkpoint,
      long startedAtMillis,
      long finalizedAtMillis,
      long confirmedAtMillis,
      long homeSeedShare,
      long limitWatts,
      AttendanceTable attendance,
      ZoneTotals inheritedTotals,
      List<StandardProfiles.AddedAgents> addedAgents,
      long historyKey,
      Optional<Command.RecordTokens> recorded,
      boolean hasFrozenPreviousDate,
      boolean isCancelled,
      Optional<Conversion> conversion,
      Optional<Assessment> assessment,
      BitSet revisedAgents,
      Optional<RevisedAgents> statements,
      int revisedNightCount,
      long[] deletedKeys,
      Optional<RunPager.Page> page) {}

  /** The runs of a date have mostly the same curves, which can take megabytes. */
  private static final Interner<Grid.Node> NODES = new Interner<>();

  private static final Interner<Roster> ROSTERS = new Interner<>();

  /** The heap that a node takes apart from its curves. */
  private static final long NODE_BYTES = 200;

  private final RunPager pager;
  private Optional<RunPager.Page> page = Optional.empty();
  private StandardProfiles profiles;

  /** Names the run's {@link SeenHistory} in the {@link RunCatalog}. */
  private final long historyKey;

  private RunSpec spec;
  private @Nullable RosterIndex rosterIndex;
  private RunState state = RunState.JOINING;
  private RoundLog rounds = new RoundLog(new ArrayList<>());

  /** Replaced, never modified, so that replies, snapshots and amendments can share it. */
  private TokenTable tokens;

  private AttendanceTable attendance;

  /** Each zone's total of the amended result, unless round 0 has it or no baseline needs it. */
  private ZoneTotals inheritedTotals = ZoneTotals.NONE;

  /** The tokens of the round that the root may reveal next. */
  private Optional<Command.RecordTokens> recorded = Optional.empty();

  private Claim claim = new Claim(0, -1, 0);
  private byte[] checkpoint = {};
  private long startedAtMillis;
  private long finalizedAtMillis;

  /** A time after the commit of the final entry, or 0. */
  private long confirmedAtMillis;

  private long homeSeedShare;
  private boolean hasFrozenPreviousDate;
  private boolean isCancelled;

  private Optional<Conversion> conversion = Optional.empty();
  private Optional<Assessment> assessment = Optional.empty();

  private RevisedAgents revisedAgents = new RevisedAgents();

  /** The agents that had revised the previous date's night by round 0 of this first run. */
  private int revisedNightCount;

  /** Of earlier runs of the date that are deleted. Hosts must not take those as lost. */
  private long[] deletedKeys = {};

  /** The sum of the joined agents' power limits. */
  private long limitWatts;

  /** By attendance revision, round count, phase and roster size, on which it depends. */
  private LruCache<List<?>, RunAttendance> attendanceViews = new LruCache<>(1);

  /** Creates a run that counts every agent at its standard profile. */
  RunRecord(
      RunSpec spec,
      AttendanceTable attendance,
      StandardProfiles profiles,
      long historyKey,
      RunPager pager) {
    this.spec =
        spec.withAgents(ROSTERS.intern(spec.roster()), spec.runGrid()).mapNodes(NODES::intern);
    this.pager = pager;
    this.attendance = attendance;
    this.profiles = profiles;
    this.historyKey = historyKey;
    tokens = TokenTable.create(spec.roster().getAgentCount());
  }

  RunRecord(Snapshot snapshot, Registry registry, RunPager pager) {
    this(snapshot, new StandardProfiles(registry, snapshot.addedAgents()), pager);
  }

  private RunRecord(Snapshot snapshot, StandardProfiles profiles, RunPager pager) {
    this(snapshot.spec(), snapshot.attendance(), profiles, snapshot.historyKey(), pager);
    page = snapshot.page();
    state = snapshot.state();
    rounds = snapshot.rounds().copy();
    tokens = snapshot.tokens();
    claim = snapshot.claim();
    checkpoint = snapshot.checkpoint();
    startedAtMillis = snapshot.startedAtMillis();
    finalizedAtMillis = snapshot.finalizedAtMillis();
    confirmedAtMillis = snapshot.confirmedAtMillis();
    homeSeedShare = snapshot.homeSeedShare();
    limitWatts = snapshot.limitWatts();
    inheritedTotals = snapshot.inheritedTotals();
    recorded = snapshot.recorded();
    hasFrozenPreviousDate = snapshot.hasFrozenPreviousDate();
    isCancelled = snapshot.isCancelled();
    conversion = snapshot.conversion();
    assessment = snapshot.assessment();
    revisedAgents =
        snapshot
            .statements()
            .orElseGet(() -> RevisedAgents.convertAgents(snapshot.revisedAgents()));
    revisedNightCount = snapshot.revisedNightCount();
    deletedKeys = snapshot.deletedKeys();
    if (state == RunState.ABANDONED) {
      discardCurves();
    }
  }

  Snapshot createSnapshot() {
    return new Snapshot(
        spec,
        state,
        rounds.copy(),
        tokens,
        claim,
        checkpoint,
        startedAtMillis,
        finalizedAtMillis,
        confirmedAtMillis,
        homeSeedShare,
        limitWatts,
        attendance,
        inheritedTotals,
        profiles.getAddedAgents(),
        historyKey,
        recorded,
        hasFrozenPreviousDate,
        isCancelled,
        conversion,
        assessment,
        new BitSet(),
        Optional.of(revisedAgents.copy()),
        revisedNightCount,
        deletedKeys,
        page);
  }

  Optional<RunPager.Page> findPage() {
    return page;
  }

  /**
   * Moves this finished run to disk, as a difference from {@code similar} where that is smaller.
   */
  void pageOut(Optional<RunPager.Page> similar) {
    RunPager.Content content = getContent();
    if (hasSelections()) {
      // The selections will expire without being loaded.
      storeAttendanceCounts();
    }
    var stored =
        new RunPager.Page(
            pager.writeContent(
                () -> content, rounds.entries().size(), content.hasZoneTotals(), similar),
            estimateBytes(),
            hasSelections(),
            hasEarlierRounds());
    RoundLog totals = rounds.withZoneTotals(index -> ZoneTotals.NONE);
    totals.discardEarlierRounds();
    setContent(
        new RunPager.Content(
            RunGrid.NONE,
            TokenTable.create(0),
            inheritedTotals.words().length == 0
                ? inheritedTotals
                : ZoneTotals.of(getSummedStart().zoneTotals()),
            totals,
            attendance.withoutAgents(),
            List.of(),
            new RevisedAgents(),
            Optional.empty()));
    page = Optional.of(stored);
  }

  /**
   * Discards the earlier rounds of this finished run, and its selections unless it {@code
   * keepsSelections}. A page is replaced in the background, like that of {@link #pageOut}.
   */
  void discardDetails(boolean keepsSelections, Supplier<Optional<RunPager.Page>> findSimilar) {
    boolean discardsSelections = hasSelections() && !keepsSelections;
    if (discardsSelections && page.filter(RunPager.Page::isSmallWithoutZones).isPresent()) {
      // What remains is smaller than the blocks of a page.
      pageIn();
    }
    if (page.isEmpty()) {
      discardEarlierRounds();
      if (discardsSelections) {
        storeAttendanceCounts();
        discardSelections();
      }
    } else if (discardsSelections || hasEarlierRounds()) {
      var copy = new RunRecord(createSnapshot(), profiles, pager);
      Supplier<RunPager.Content> createContent =
          () -> {
            copy.pageIn();
            copy.discardDetails(keepsSelections, Optional::empty);
            return copy.getContent();
          };
      page =
          Optional.of(
              new RunPager.Page(
                  pager.writeContent(
                      createContent,
                      rounds.entries().size(),
                      page.get().hasZoneTotals(),
                      findSimilar.get()),
                  page.get().byteCount(),
                  hasSelections() && keepsSelections,
                  false));
      if (discardsSelections) {
        discardResidentSelections();
      }
    }
  }

  private RunPager.Content getContent() {
    return new RunPager.Content(
        spec.runGrid(),
        tokens,
        inheritedTotals,
        rounds,
        attendance,
        profiles.getAddedAgents(),
        revisedAgents,
        assessment);
  }

  void pageIn() {
    page.map(pager::readContent).ifPresent(this::setContent);
  }

  private void setContent(RunPager.Content content) {
    spec = spec.withAgents(spec.roster(), content.grid()).mapNodes(NODES::intern);
    tokens = content.tokens();
    inheritedTotals = content.inheritedTotals();
    rounds = content.rounds().copy();
    attendance = content.attendance();
    profiles = profiles.withAddedAgents(content.addedAgents());
    revisedAgents = content.statements();
    assessment = content.assessment();
    rosterIndex = null;
    attendanceViews = new LruCache<>(1);
    page = Optional.empty();
  }

  /** Returns this run, or a whole copy of it that must not be modified. */
  private RunRecord load() {
    return page.map(this::loadPage).orElse(this);
  }

  private RunRecord loadPage(RunPager.Page stored) {
    Optional<RunRecord> loaded = pager.findLoadedRun(stored);
    if (loaded.isPresent()) {
      return loaded.get();
    }
    var copy = new RunRecord(createSnapshot(), profiles, pager);
    return pager.loadRun(
        stored,
        content -> {
          copy.setContent(content);
          return copy;
        });
  }

  /** Returns how much a read of the whole run would have to load from disk. */
  long getUnloadedBytes() {
    return page.filter(stored -> !pager.isLoaded(stored)).map(RunPager.Page::byteCount).orElse(0L);
  }

  /** Makes this newly opened run start from a result. */
  void inheritResult(Inheritance inheritance) {
    state = RunState.INHERITING;
    tokens = inheritance.mapTokens();
    inheritedTotals = ZoneTotals.of(inheritance.addPlanTotals(profiles.sumUnjoined(spec, tokens)));
    RunRecord base = inheritance.base().load();
    limitWatts = base.limitWatts;
    attendance =
        attendance.withInheritedAgents(
            tokens,
            base.revisedAgents.copyTo(
                revisedAgents, inheritance.baseIndexes(), base.getAttendance()));
  }

  /** Makes this newly opened delivery run start from the tokens of {@code base}. */
  void inheritTokens(RunRecord base, List<long[]> totals) {
    state = RunState.INHERITING;
    tokens = base.getTokens();
    inheritedTotals = ZoneTotals.of(totals);
    limitWatts = base.limitWatts;
  }

  /** Returns whether the latest round counts any agent by its plans. */
  boolean countsPlans() {
    return findResidentRound()
        .filter(round -> round.standardProfileCount() < round.agentCount())
        .isPresent();
  }

  StandardProfiles getProfiles() {
    return load().profiles;
  }

  /** Returns this run's key, and those of the deleted runs that it stands for. */
  LongStream streamKeys() {
    return LongStream.concat(Arrays.stream(deletedKeys), LongStream.of(spec.key()));
  }

  void adoptKeys(RunRecord deleted) {
    deletedKeys = LongStream.concat(Arrays.stream(deletedKeys), deleted.streamKeys()).toArray();
  }

  long getHistoryKey() {
    return historyKey;
  }

  /** Completes a run of an earlier format, whose upper limit has the caps already. */
  void setTotalCaps(long[] watts) {
    spec = spec.withRequest(getRequest().withTerms(getRequest().terms().withTotalCaps(watts)));
  }

  boolean isConverted() {
    return conversion.isPresent();
  }

  Optional<Conversion> findConversion() {
    return conversion;
  }

  RunState getState() {
    return state;
  }

  RoundLog getRoundLog() {
    return load().rounds;
  }

  TokenTable getTokens() {
    return load().tokens;
  }

  RunSpec getSpec() {
    return load().spec;
  }

  /** Unlike {@link #getSpec}, reads no disk. The result may lack the grid. */
  RunSpec getResidentSpec() {
    return spec;
  }

  /**
   * Returns {@link RunSpec#createRosterIndex}, which takes time in proportion to the removed homes.
   */
  RosterIndex getRosterIndex() {
    if (page.isPresent()) {
      return load().getRosterIndex();
    }
    if (rosterIndex == null) {
      rosterIndex = spec.createRosterIndex();
    }
    return rosterIndex;
  }

  RunKind getKind() {
    return getRequest().getKind();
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
    Claim next = new Claim(command.previousEpoch() + 1, command.agent(), command.nonce());
    if (!next.equals(claim)) {
      requireEpoch(command.previousEpoch());
      claim = next;
      recorded = recorded.filter(tokens -> tokens.deposit().isPresent());
      homeSeedShare = homeSeedShare == 0 ? command.nonce() : homeSeedShare;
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

  /** Returns whether plans may have been polled. */
  boolean hasStarted(long nowMillis) {
    return hasFrozenPreviousDate
        || getPhase() != RunPhase.JOINING
        || nowMillis >= spec.getStartAtMillis();
  }

  /** Returns whether plans may have been polled for the update at gate closure. */
  boolean hasGateClosed(long nowMillis) {
    return hasStarted(nowMillis)
        && (getRequest().gateClosureMillis() <= getRequest().startAtMillis()
            || nowMillis >= getGateClosureMillis());
  }

  /** Returns {@link RunSpec#getGateClosureMillis}, or an earlier time after an early round 0. */
  long getGateClosureMillis() {
    boolean followsStart = getRequest().gateFollowsStart() && !rounds.entries().isEmpty();
    return spec.getGateClosureMillis()
        - (followsStart ? Math.max(0, spec.getStartAtMillis() - startedAtMillis) : 0);
  }

  boolean hasFrozenPreviousDate() {
    return hasFrozenPreviousDate;
  }

  void markPreviousDateFrozen() {
    hasFrozenPreviousDate = true;
  }

  void setHorizon(BitSet lookaheadZones) {
    require(state == RunState.JOINING, "round 0 has fixed its horizon");
    INVALID.require(
        lookaheadZones.length() <= spec.getGrid().getZoneCount(),
        "lookaheadZones %s does not match the run's zones",
        lookaheadZones);
    spec = spec.withLookaheadZones(lookaheadZones);
    recorded = Optional.empty();
  }

  /** Returns whether this is a conditional run without a round, which no home may follow. */
  boolean isWithheld() {
    return getRequest().terms().isConditional() && getPhase() == RunPhase.JOINING;
  }

  void recordAssessment(Assessment reported) {
    INVALID.require(getRequest().terms().isConditional(), "run %s has no condition", spec.id());
    RoundValidator.requireShape(spec, reported);
    assessment = Optional.of(reported);
  }

  Optional<Assessment> findAssessment() {
    return getRequest().terms().isConditional() ? load().assessment : Optional.empty();
  }

  /** Returns whether {@code command} announces a new total, and is no repetition. */
  boolean recordTokens(Command.RecordTokens command) {
    INVALID.require(!getRequest().terms().isDryRun(), "dry run %s may record no total", spec.id());
    long newestId = recorded.map(Command.RecordTokens::id).orElse(rounds.getLatestId());
    if (command.id() == newestId || !isNewRound(command.id(), command.baseId())) {
      return false;
    }
    require(command.id() > newestId, "round id " + command.id() + " precedes " + newestId);
    RoundValidator.requireValidUpdates(spec, command.updates());
    recorded = Optional.of(command);
    return true;
  }

  private TokenChange applyRecordedTokens(long id) {
    return TokenChange.apply(
        tokens,
        recorded
            .filter(command -> command.id() == id)
            .map(Command.RecordTokens::updates)
            .orElse(List.of()));
  }

  /** Commits round 0, and gives the missing agents' standard profiles the shape of the joins. */
  void commitJoins(Command.CommitJoins command, long nowMillis) {
    if (getPhase() != RunPhase.JOINING) {
      return;
    }
    require(state == RunState.JOINING, "it continues a result");
    Command.RoundContent joins = command.joins();
    RoundValidator.requireShape(spec, joins);
    TokenChange change = applyRecordedTokens(command.id());
    List<long[]> totals = joins.listZoneTotals();
    RoundValidator.requireConsistent(spec, totals, joins, change.after(), joins.addedLimitWatts());
    profiles
        .fitShape(spec, change.after(), joins.total())
        .ifPresent(shape -> spec = spec.withRequest(spec.request().withProfileShape(shape)));
    limitWatts = joins.addedLimitWatts();
    List<long[]> unjoined = profiles.sumUnjoined(spec, change.after());
    IntStream.range(0, totals.size())
        .forEach(zone -> Aggregate.add(totals.get(zone), unjoined.get(zone)));
    appendRound(RoundLog.Commit.createInitial(command.id()), totals, change, nowMillis);
  }

  /** Commits the standard profiles or the inherited result as round 0, unless that exists. */
  void startWithoutRoot(long nowMillis) {
    if (getPhase() == RunPhase.JOINING) {
      appendRound(
          RoundLog.Commit.createInitial(0),
          getLatestTotals(),
          TokenChange.apply(tokens, List.of()),
          nowMillis);
    }
  }

  void commitRound(Command.CommitRound command, long nowMillis) {
    require(state != RunState.JOINING, describeState());
    if (!isNewRound(command.id(), command.baseId())) {
      return;
    }
    Command.RoundContent content = command.content();
    RoundValidator.requireShape(spec, content);
    TokenChange change = applyRecordedTokens(command.id());
    List<long[]> totals = content.listZoneTotals();
    long nextLimitWatts = limitWatts + content.addedLimitWatts();
    RoundValidator.requireConsistent(
        spec,
        profiles.subtractProfiles(spec, change.after(), totals),
        content,
        change.after(),
        nextLimitWatts);
    if (isWithheld()) {
      RoundValidator.requireCondition(spec, totals);
    }
    boolean followsBase =
        RoundValidator.requireSuccession(spec, state, command, getLatestTotals(), change);
    command
        .certificate()
        .ifPresent(bound -> RoundValidator.requireBoundWithinPeak(spec, totals, bound));
    if (followsBase) {
      startWithoutRoot(nowMillis);
    }
    limitWatts = nextLimitWatts;
    checkpoint = command.checkpoint();
    attendance = attendance.clearRevisions(command.updatedAgents());
    var commit =
        new RoundLog.Commit(
            command.id(), command.iterationCount(), command.certificate(), command.stopReport());
    appendRound(commit, totals, change, nowMillis);
  }

  /** Returns false if round {@code id} is the latest, and refuses it unless it can follow that. */
  private boolean isNewRound(long id, long baseId) {
    long latestId = rounds.getLatestId();
    if (id != latestId) {
      requireTransitionTo(RunState.OPTIMIZING);
      require(baseId == latestId, "base " + baseId + " is not the latest round, " + latestId);
    }
    return id != latestId;
  }

  private void appendRound(
      RoundLog.Commit commit, List<long[]> totals, TokenChange change, long nowMillis) {
    transitionTo(RunState.OPTIMIZING);
    tokens = change.after();
    revisedAgents.clearStatements(change.agents());
    recorded = Optional.empty();
    boolean keepsStart = getKind().selectsPlans() && !getRequest().terms().isRolling();
    if (rounds.entries().isEmpty() && (change.agents().isEmpty() || !keepsStart)) {
      inheritedTotals = ZoneTotals.NONE;
    }
    startedAtMillis = rounds.entries().isEmpty() ? nowMillis : startedAtMillis;
    rounds.appendRound(spec, commit, totals, change, nowMillis - startedAtMillis);
  }

  void closeRun(long nowMillis) {
    if (state == RunState.INHERITING) {
      startWithoutRoot(nowMillis);
    }
    transitionTo(RunState.CLOSED);
    recorded = Optional.empty();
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
    attendance = attendance.addDeviations(revisedAgents.deviations());
    checkpoint = new byte[0];
    tokens = tokens.withoutTags();
    finalizedAtMillis = nowMillis;
  }

  boolean awaitsConfirmation() {
    return getPhase() == RunPhase.FINAL && confirmedAtMillis == 0;
  }

  void confirmFinal(long nowMillis) {
    if (awaitsConfirmation()) {
      confirmedAtMillis = Math.max(1, Math.max(finalizedAtMillis, nowMillis));
    }
  }

  long getConfirmedAtMillis() {
    return Math.max(finalizedAtMillis, confirmedAtMillis);
  }

  /**
   * Deletes the run's rounds and ends it. It may have continued after the backup, so resuming it
   * could reuse iteration ids, and with them token pads, or produce a second final result.
   */
  void abandonRun() {
    transitionTo(RunState.ABANDONED);
    inheritedTotals = ZoneTotals.NONE;
    recorded = Optional.empty();
    rounds.entries().clear();
    checkpoint = new byte[0];
    discardSelections();
    discardCurves();
  }

  private void discardCurves() {
    spec = spec.mapNodes(node -> NODES.intern(node.withSlots(SlotLimits.NONE)));
  }

  /** Abandons a run without a round. No home has followed it, so it hides no result. */
  void cancelRun() {
    require(getPhase() == RunPhase.JOINING, describeState());
    abandonRun();
    isCancelled = true;
  }

  boolean isCancelled() {
    return isCancelled;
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

  AttendanceTable getAttendanceTable() {
    return load().attendance;
  }

  TreeHealth getHealth() {
    return attendance.getHealth();
  }

  RunAttendance getAttendance() {
    return (hasSelections() ? load() : this).getCachedAttendance();
  }

  /** Like {@link #getAttendance}, but keeps the result in the heap even if the run is paged out. */
  RunAttendance getCachedAttendance() {
    return attendanceViews.computeIfAbsent(
        List.of(attendance.revision(), rounds.entries().size(), getPhase(), tokens.getSize()),
        unused ->
            page.isPresent() && hasSelections()
                ? load().getCachedAttendance()
                : new RunAttendance(spec.roster(), attendance, tokens, finalizedAtMillis));
  }

  /**
   * Records the statements of {@code backups} about the tokens of {@code stated}, which is this run
   * or its base. A statement about a token that this run has replaced is ignored.
   */
  void recordStatements(List<Command.Backup> backups, RunRecord stated) {
    pageIn();
    for (Command.Backup backup : backups) {
      int index = backup.statement().isEmpty() ? -1 : getRosterIndex().findIndex(backup.agent());
      if (index >= 0 && findNonce(backup.agent()) == stated.findNonce(backup.agent())) {
        revisedAgents.recordStatement(index, backup.statement().orElseThrow(), attendance);
      }
    }
  }

  private long findNonce(int agentNumber) {
    int index = getRosterIndex().findIndex(agentNumber);
    return (index < 0 ? Token.STANDARD_PROFILE : getTokens().get(index)).nonce();
  }

  UpdateDemand computeUpdateDemand() {
    boolean wasInterrupted =
        rounds.getLatestId() == 0 && finalizedAtMillis >= spec.getFinalizeAtMillis();
    return load().revisedAgents.computeDemand(getSpec(), getAttendance(), wasInterrupted);
  }

  /** Records how many agents have revised the night of {@code previous}, until round 0 exists. */
  void recordPreviousNight(RunRecord previous) {
    if (state == RunState.JOINING) {
      revisedNightCount = previous.load().revisedAgents.nightAgents().cardinality();
    }
  }

  /** Requires a round. */
  RunStart getStart() {
    return load().createStart();
  }

  /** Like {@link #getStart}, but with the sum of the zones, which needs no disk. */
  RunStart getSummedStart() {
    return new RunStart(
        List.of(Aggregate.sum(createStart().zoneTotals())), revisedNightCount, limitWatts);
  }

  /** Returns the total of round 0, which must exist. */
  long[] getFirstTotal() {
    return rounds.entries().get(0).round().total();
  }

  private RunStart createStart() {
    Round first = rounds.entries().get(0).round();
    return new RunStart(
        inheritedTotals.words().length == 0
            ? first.listZoneTotals()
            : inheritedTotals.splitTotal(first.total()),
        revisedNightCount,
        limitWatts);
  }

  int[] countRevisedAgents() {
    return load().revisedAgents.countByZone(getSpec(), getAttendance());
  }

  RunStatus getStatus(TreeHealth health) {
    Optional<Round> latest = findResidentRound();
    int joinedCount =
        latest
            .map(round -> round.agentCount() - round.standardProfileCount())
            .orElseGet(
                () -> Math.min(tokens.getSize(), tokens.countJoined() + health.waitingCount()));
    int agentCount = latest.map(Round::agentCount).orElse(tokens.getSize());
    int waitingCount = latest.isEmpty() ? 0 : Math.min(agentCount, health.waitingCount());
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
        latest.map(Round::total),
        getGateClosureMillis(),
        startedAtMillis,
        finalizedAtMillis,
        captureDetails(),
        isConverted());
  }

  private Supplier<RunStatus.Details> captureDetails() {
    if (page.isPresent()) {
      RunPager.Page stored = page.get();
      return () -> loadPage(stored).captureDetails().get();
    }
    var details = new RunStatus.Details(findResidentRound(), spec.runGrid());
    return () -> details;
  }

  RunHead getHead(SeenHistory seenHistory) {
    requireUnfinished();
    Optional<Round> latest = findLatestRound();
    List<long[]> totals = getLatestTotals();
    long[] blindings =
        RoundValidator.computeBlindings(
            spec, profiles.subtractProfiles(spec, tokens, totals), tokens);
    return new RunHead(
        new RoleTask.Baseline(
            state,
            new RoundProposal(
                Aggregate.sum(totals),
                Arrays.stream(blindings).sum(),
                latest.map(Round::iteration).orElse(0),
                latest.flatMap(Round::certificate),
                checkpoint,
                spec.runGrid().packTotals(totals),
                spec.getGrid().isEmpty() ? new long[0] : blindings,
                latest.flatMap(Round::stopReport))),
        rounds.getLatestId(),
        tokens,
        homeSeedShare,
        spec.lookaheadZones(),
        limitWatts,
        seenHistory,
        findDeposit());
  }

  /** Returns the deposit of a round whose tokens are recorded, until that round is committed. */
  Optional<Deposit> findDeposit() {
    return recorded.flatMap(Command.RecordTokens::deposit);
  }

  Optional<Command.DiscardDeposit> findDiscardCommand() {
    return findDeposit().map(deposit -> new Command.DiscardDeposit(spec.key(), deposit.id()));
  }

  /** Returns whether the deposit of round {@code id} was pending. */
  boolean discardDeposit(long id) {
    boolean isPending = findDeposit().filter(deposit -> deposit.id() == id).isPresent();
    if (isPending) {
      recorded = Optional.empty();
    }
    return isPending;
  }

  /** See {@link LedgerState#computeChecksums}. */
  long[] computeChecksums(TokenTable next) {
    long[] zeros = new long[Aggregate.getWidth(getRequest().getSlotCount())];
    List<long[]> totals = Collections.nCopies(spec.getGrid().getZoneCount(), zeros);
    return RoundValidator.computeBlindings(
        spec,
        state == RunState.JOINING ? totals : profiles.subtractProfiles(spec, next, totals),
        next);
  }

  boolean hasSelections() {
    return page.map(RunPager.Page::hasSelections).orElse(tokens.getSize() > 0);
  }

  /** Returns whether {@link #discardEarlierRounds} has anything to discard. */
  boolean hasEarlierRounds() {
    return page.map(RunPager.Page::hasEarlierRounds)
        .orElseGet(() -> !rounds.entries().isEmpty() && rounds.hasEarlierTokens());
  }

  void discardEarlierRounds() {
    if (hasEarlierRounds()) {
      pageIn();
      rounds.discardEarlierRounds();
    }
  }

  void requireSelections(boolean isRetained) {
    NOT_FOUND.require(
        isRetained && hasSelections(), "the selections of run %s are past retention", spec.id());
  }

  /**
   * Returns a round whose tokens are retained; the latest if {@code number} is empty. It may lack
   * its zone totals.
   */
  Round getRoundWithTokens(Optional<Integer> number) {
    NOT_FOUND.require(!isCancelled, "run %s was cancelled before its first round", spec.id());
    NOT_FOUND.require(
        state != RunState.ABANDONED,
        "run %s was abandoned by a restore of the ledger; the operator must repeat it",
        spec.id());
    Optional<Round> found =
        number.isEmpty()
            ? findResidentRound()
            : (hasEarlierRounds() ? getRoundLog() : rounds)
                .listRounds().stream().filter(round -> round.number() == number.get()).findAny();
    requireSelections(found.isEmpty() || found.get().isFinal() || hasEarlierRounds());
    NOT_FOUND.require(found.isPresent(), "run %s has no round %d", spec.id(), number.orElse(0));
    return found.orElseThrow();
  }

  /**
   * Returns the tokens of {@code agentNumbers}, without tags. Others than the roster's have none.
   */
  TokenTable selectLatestTokens(int[] agentNumbers) {
    RosterIndex roster = getRosterIndex();
    TokenTable selected = TokenTable.create(agentNumbers.length);
    for (int row = 0; row < agentNumbers.length; row++) {
      int index = roster.findIndex(agentNumbers[row]);
      selected.set(row, index < 0 ? Token.STANDARD_PROFILE : getTokens().get(index));
    }
    return selected.withoutTags();
  }

  TokenTable getTokens(Round round, int[] rosterIndexes) {
    return getRoundLog().selectTokens(getTokens(), round.number(), rosterIndexes);
  }

  /**
   * Returns when the result stops being in use: the end of the delivery day, or finalization if
   * later.
   */
  long getExpiryMillis() {
    return Math.max(finalizedAtMillis, getEndMillis());
  }

  /** A plan can go on through the next day, which has up to 25 hours, even without a lookahead. */
  long getBackupExpiryMillis() {
    RunRequest request = spec.request();
    long dayEndMillis = request.getSlotStartMillis(request.getDaySlotCount());
    return Math.max(
        finalizedAtMillis + Duration.ofHours(1).toMillis(),
        dayEndMillis + Duration.ofHours(25).toMillis());
  }

  /** Returns the end of the last slot, which may be in the lookahead. */
  long getEndMillis() {
    RunRequest request = spec.request();
    return request.getSlotStartMillis(request.getSlotCount());
  }

  /** Returns the heap that {@link #pageOut} would free, if no other run shared the curves. */
  long estimateBytes() {
    if (page.isPresent() || (!hasSelections() && spec.getGrid().isEmpty())) {
      return 0;
    }
    long nodeBytes =
        spec.getGrid().nodes().stream()
            .mapToLong(node -> NODE_BYTES + (long) Long.BYTES * node.slots().countValues())
            .sum();
    // The profiles cache one total per zone.
    long profileWordCount =
        (long) spec.getGrid().getZoneCount() * Aggregate.getWidth(getRequest().getSlotCount());
    return rounds.estimateBytes()
        + 2L * Long.BYTES * tokens.getSize()
        + attendance.estimateBytes()
        + nodeBytes
        + spec.runGrid().zoneBits().length() / Byte.SIZE
        + profiles.getAddedAgents().stream()
            .mapToLong(added -> added.numbers().length() / Byte.SIZE)
            .sum()
        + Long.BYTES * (inheritedTotals.words().length + profileWordCount);
  }

  /**
   * Keeps the figures and warnings of this final run for the time after {@link #discardSelections}.
   */
  private void storeAttendanceCounts() {
    RunAttendance view = getAttendance();
    if (view.countAgents(AgentStatus.SELECTED) < view.getSize()
        || (getKind().countsReadings() && hasSelections())) {
      attendance = attendance.withCounts(view.createCounts(spec.runGrid()));
    }
  }

  void discardSelections() {
    pageIn();
    discardResidentSelections();
  }

  private void discardResidentSelections() {
    revisedAgents = new RevisedAgents();
    tokens = TokenTable.create(0);
    claim = new Claim(claim.epoch(), -1, 0);
    homeSeedShare = 0;
    attendance = attendance.withoutAgents();
    conversion = conversion.map(Conversion::withoutArchive);
    spec = spec.withoutAgents();
    rosterIndex = null;
    attendanceViews = new LruCache<>(1);
  }

  Optional<Round> findLatestRound() {
    return load().findResidentRound();
  }

  /** Returns the latest round, which lacks its zone totals if the run is paged out. */
  private Optional<Round> findResidentRound() {
    return rounds.findLatest().map(RoundLog.Entry::round);
  }

  /** Returns one total per zone, like the other methods that return a list of totals. */
  List<long[]> getLatestTotals() {
    return findLatestRound()
        .map(Round::listZoneTotals)
        .orElseGet(
            () ->
                state == RunState.INHERITING
                    ? inheritedTotals.splitTotal(
                        new long[Aggregate.getWidth(getRequest().getSlotCount())])
                    : profiles.sumUnjoined(spec, tokens));
  }

  void require(boolean condition, String cause) {
    CONFLICT.require(condition, "run %s: %s", spec.id(), cause);
  }
}
