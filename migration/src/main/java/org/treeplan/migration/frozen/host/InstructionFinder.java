package org.treeplan.migration.frozen.host;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.migration.frozen.host.Instruction.Source;
import org.treeplan.migration.frozen.host.VersionChooser.Version;
import org.treeplan.migration.frozen.run.Amendment;
import org.treeplan.migration.frozen.run.RunRequest;
import org.treeplan.migration.frozen.run.Token;

/**
 * Derives an agent's {@link Instruction} for the ISO {@code date} from local data alone. It
 * continues the elapsed slots of {@code served}. In fixed slots that have no such record, each
 * known round continues the instruction of the round before it. Not thread-safe.
 *
 * @param earlierInstructions by round and elapsed slot count. A round asks for that of its
 *     predecessor several times, which would otherwise take exponential time
 */
public record InstructionFinder(
    AgentIdentity identity,
    PlanStore source,
    String date,
    KnownRounds rounds,
    ServedPlan served,
    Map<Map.Entry<Optional<KnownRound>, Integer>, Optional<Instruction>> earlierInstructions) {
  public InstructionFinder(
      AgentIdentity identity,
      PlanStore source,
      String date,
      KnownRounds rounds,
      ServedPlan served) {
    this(identity, source, date, rounds, served, new HashMap<>());
  }

  /**
   * Returns the instruction while {@code round} is in force. It is empty if the agent has no plan.
   */
  public Optional<Instruction> findInstruction(Optional<KnownRound> round) {
    if (round.isPresent()) {
      return followRound(round.get());
    }
    return createVersionChooser()
        .chooseWithoutRound()
        .map(
            version ->
                followDefault(
                    version,
                    createChooser(version).chooseDefault(),
                    Selection.Kind.STANDARD_PROFILE))
        .or(() -> followRecord(Source.DEFAULT, Selection.Kind.STANDARD_PROFILE));
  }

  private Token getToken(KnownRound round) {
    return round.findToken(identity.getNumber()).orElse(Token.STANDARD_PROFILE);
  }

  private SelectionReader createReader(KnownRound round) {
    return new SelectionReader(
        identity, source.getVersions(identity.getNumber(), date), round.run(), round.request());
  }

  /** Returns the instruction of the result that the run of {@code request} amends, if known. */
  public Optional<Instruction> findAmendedInstruction(RunRequest request) {
    return request
        .findBase()
        .flatMap(base -> rounds.findRound(base.run()))
        .flatMap(base -> findEarlierInstruction(Optional.of(base), request.getFrozenSlotCount()));
  }

  /** Returns the instruction of {@code round}, which ignores the record from {@code endSlot} on. */
  private Optional<Instruction> findEarlierInstruction(Optional<KnownRound> round, int endSlot) {
    ServedPlan earlier = served.withElapsedSlotCount(Math.min(served.elapsedSlotCount(), endSlot));
    var key = Map.entry(round, earlier.elapsedSlotCount());
    if (!earlierInstructions.containsKey(key)) {
      earlierInstructions.put(
          key,
          new InstructionFinder(identity, source, date, rounds, earlier, earlierInstructions)
              .findInstruction(round));
    }
    return earlierInstructions.getOrDefault(key, Optional.empty());
  }

  /**
   * Returns the frozen load after midnight in a run without a base. A restore can hide the result
   * that the home has followed so far.
   */
  private Optional<FixedLoad> findKeptNight(RunRequest request, Optional<KnownRound> previous) {
    return previous
        .filter(
            unused ->
                request.findParent().isEmpty()
                    && request.amendment().filter(Amendment::freezesNextDay).isPresent())
        .map(
            unused ->
                createFixedLoad(
                    getWatts(findEarlierInstruction(previous, request.getFrozenSlotCount())),
                    request,
                    0));
  }

  private FixedLoad findKeptNight(KnownRound round) {
    return findKeptNight(
            round.request(),
            rounds.findPrevious(round).filter(unused -> !round.wasFollowedBy(identity.getNumber())))
        .orElse(FixedLoad.NONE);
  }

  private VersionChooser createVersionChooser() {
    return new VersionChooser(identity.getNumber(), source, date, rounds, served);
  }

  private FixedLoad findFixedLoad(RunRequest request, int slotCount) {
    return createFixedLoad(
        served.isPresent() ? served.watts() : getWatts(findAmendedInstruction(request)),
        request,
        slotCount);
  }

  private static int[] getWatts(Optional<Instruction> instruction) {
    return instruction.map(known -> known.plan().watts()).orElse(new int[0]);
  }

  private static FixedLoad createFixedLoad(int[] watts, RunRequest request, int slotCount) {
    return new FixedLoad(
        watts,
        slotCount,
        request
            .amendment()
            .filter(Amendment::freezesNextDay)
            .map(unused -> request.getDaySlotCount()));
  }

  private Optional<Instruction> followRound(KnownRound round) {
    Token token = getToken(round);
    SelectionReader reader = createReader(round);
    Selection committed = reader.resolve(token);
    Optional<Version> latest =
        createVersionChooser()
            .chooseForRound(
                round, committed.plans(), count -> findFixedLoad(round.request(), count));
    if (committed.kind() == Selection.Kind.UNRESOLVED) {
      committed =
          rounds
              .findRestoredPlan(identity.getNumber(), token)
              .map(plan -> reader.decryptBackup(plan.backup().ciphertext()).toFollowedPlan())
              .orElse(committed);
    }
    if (committed.planIndex() >= 0
        && (hasOutdatedPlans(round)
            || latest.filter(version -> hasOutdatedPlans(round, version.millis())).isPresent())) {
      return Optional.of(followCommittedPlan(committed, 0));
    }
    Selection selection = committed;
    if (selection.planIndex() < 0
        || latest
            .filter(version -> isFormat4Revision(round.request(), version.plans(), selection))
            .isPresent()) {
      return latest
          .or(() -> createVersionChooser().findVersion(round.openedAtMillis()))
          .map(version -> recommendPlan(round, version, selection.kind()))
          .or(
              () ->
                  followRecord(
                      token.isJoined() ? Source.NEAREST : Source.RECOMMENDATION, selection.kind()));
    }
    return Optional.of(
        latest
            .map(version -> followSelection(round, version, selection))
            .orElseGet(() -> followWithoutVersion(round, selection)));
  }

  /**
   * Only the record has the plan of a damaged revision or opt-out. Without one, the counted plans
   * stand for the latest version.
   */
  private Instruction followWithoutVersion(KnownRound round, Selection committed) {
    Instruction counted =
        committed
            .plans()
            .map(plans -> new Version(plans, round.openedAtMillis()))
            .map(
                version ->
                    source.isOptedOut(identity.getNumber(), date)
                        ? followOptOut(round, version, committed)
                        : followSelection(round, version, committed))
            .map(
                standIn ->
                    new Instruction(
                        standIn.source(),
                        standIn.plan(),
                        standIn.countedAs(),
                        served.versionMillis()))
            .orElseGet(() -> followCommittedPlan(committed, served.versionMillis()));
    return Arrays.equals(served.keepElapsedSlots(counted.plan().watts()), served.watts())
        ? counted
        : followRecord(Source.NEAREST, committed.kind()).orElse(counted);
  }

  /** Returns the recorded plan if it is of a version, which the caller has found to be lost. */
  private Optional<Instruction> followRecord(Source origin, Selection.Kind countedAs) {
    var plan =
        new Selection(
            identity.getNumber(), Selection.Kind.PLAN, -1, served.watts(), Optional.empty());
    return served.versionMillis() == 0
        ? Optional.empty()
        : Optional.of(new Instruction(origin, plan, countedAs, served.versionMillis()));
  }

  private Instruction followOptOut(KnownRound round, Version counted, Selection committed) {
    int index = createChooser(round, counted, true).chooseDefault();
    return index == committed.planIndex()
        ? followSelection(round, counted, committed)
        : followDefault(counted, index, committed.kind());
  }

  private static Instruction followCommittedPlan(Selection committed, long versionMillis) {
    return new Instruction(
        Source.SELECTION, committed.toFollowedPlan(), committed.kind(), versionMillis);
  }

  /**
   * Returns whether the latest plans are what an old disk had before {@code round} counted others.
   */
  public boolean hasOutdatedPlans(KnownRound round) {
    return hasOutdatedPlans(round, round.openedAtMillis());
  }

  /** The same for the latest plans of the run that opened at {@code openedAtMillis}. */
  boolean hasOutdatedPlans(KnownRound round, long openedAtMillis) {
    int agent = identity.getNumber();
    Token token = getToken(round);
    return rounds
            .findRestoredPlan(agent, token)
            .filter(
                restored ->
                    source.getRequestMillis(agent, date, openedAtMillis)
                        == restored.outdatedRequestMillis())
            .flatMap(KnownRound.RestoredPlan::outdatedDigest)
            .filter(
                digest ->
                    source
                        .findLatestVersion(agent, date, openedAtMillis)
                        .filter(
                            plans ->
                                identity.computeDigest(
                                        round.request().getFirstRun(round.run()), plans)
                                    == digest)
                        .isPresent())
            .isPresent()
        && (rounds.rounds().stream().anyMatch(known -> known.wasFollowedBy(agent))
            || createReader(round).resolve(token).kind() == Selection.Kind.UNRESOLVED);
  }

  /**
   * Returns whether {@code plans} replaced the {@code committed} ones in plan store format 4. The
   * release of that format served a recommendation for them, which an upgrade must not change.
   */
  private boolean isFormat4Revision(RunRequest request, PlanSet plans, Selection committed) {
    Optional<PlanSet> revised = source.findFormat4Plans(identity.getNumber(), date, plans);
    if (revised.isEmpty()) {
      return false;
    }
    // That release stored a copy with other values in the frozen slots, which is no revision.
    FixedLoad frozen =
        createFixedLoad(
            new int[revised.get().getSlotCount()], request, request.getFrozenSlotCount());
    UnaryOperator<PlanSet> clearFrozenSlots =
        set -> set.withWatts(index -> frozen.overwriteSlots(set.getWatts(index)));
    return committed
        .plans()
        .flatMap(counted -> source.findFormat4Plans(identity.getNumber(), date, counted))
        .filter(
            counted ->
                !clearFrozenSlots
                    .apply(counted)
                    .hasSameContent(clearFrozenSlots.apply(revised.get())))
        .isPresent();
  }

  private Instruction followSelection(KnownRound round, Version version, Selection committed) {
    PlanSet plans = version.plans();
    // The record no longer names the version of the round before, so that load may be misderived.
    boolean isServed =
        served.run() == round.run()
            && committed.plans().filter(plans::hasSameContent).isPresent()
            && Arrays.equals(
                served.keepElapsedSlots(plans.getWatts(committed.planIndex())), served.watts());
    ContinuationChooser chooser =
        isServed && !round.replansElapsedSlots()
            ? createChooser(version, round.request(), getFixedLoad(plans), FixedLoad.NONE)
            : createChooser(round, version, true);
    int nearestIndex = chooser.chooseNearest(committed);
    boolean prefersCountedLoad =
        !round.isFromEarlierRelease()
            || source.getRequestMillis(identity.getNumber(), date, version.millis()) != 0;
    // A candidate with the counted load keeps the total exact, whichever plan is the default now.
    int index =
        IntStream.concat(IntStream.of(nearestIndex), IntStream.range(0, plans.getPlanCount()))
            .filter(unused -> prefersCountedLoad)
            .filter(other -> hasCountedLoad(round.request(), plans.getWatts(other), committed))
            .filter(other -> other == nearestIndex || chooser.choosePlan(other) == other)
            .findFirst()
            .orElse(nearestIndex);
    // An opt-out gives the default plan, or the one that it keeps, another index.
    boolean isCommitted =
        (index == committed.planIndex()
                || index == plans.getDefaultIndex()
                || source.isOptedOut(identity.getNumber(), date))
            && HorizonPlans.agreeInUnfrozenSlots(
                round.request(), served.keepElapsedSlots(plans.getWatts(index)), committed.watts());
    Source other = plans.getPlanCount() == 1 ? Source.DEFAULT : Source.NEAREST;
    return createInstruction(
        isCommitted ? Source.SELECTION : other, version, index, committed.kind());
  }

  private static boolean hasCountedLoad(RunRequest request, int[] watts, Selection committed) {
    int end = Math.min(watts.length, committed.countedWatts().length);
    int start = request.getFrozenSlotCount();
    return start < end && Arrays.equals(watts, start, end, committed.countedWatts(), start, end);
  }

  private Instruction recommendPlan(KnownRound round, Version version, Selection.Kind countedAs) {
    PlanSet plans = version.plans();
    ContinuationChooser chooser = createChooser(round, version, false);
    int followedIndex = chooser.chooseDefault();
    if (plans.getPlanCount() == 1
        || !HorizonPlans.canCount(plans, round.request())
        || round.totalWatts().length != round.request().getSlotCount()) {
      return followDefault(version, followedIndex, countedAs);
    }
    RunRequest request =
        round
            .request()
            .withFrozenSlotCount(
                Math.min(round.countFixedSlots(), round.request().getDaySlotCount() - 1));
    Objective objective = request.search().objective();
    int index =
        new HorizonPlans(plans, request)
            .choosePlan(
                followedIndex,
                candidates ->
                    RecommendationChooser.choosePlan(
                        objective.dropFrozenSlots(),
                        candidates,
                        objective.dropFrozenSlots(round.totalWatts()),
                        identity.deriveRecommendationSeed(round.run())));
    return createInstruction(Source.RECOMMENDATION, version, chooser.choosePlan(index), countedAs);
  }

  private Instruction followDefault(Version version, int index, Selection.Kind countedAs) {
    return createInstruction(
        index == version.plans().getDefaultIndex() ? Source.DEFAULT : Source.RECOMMENDATION,
        version,
        index,
        countedAs);
  }

  private ContinuationChooser createChooser(Version version) {
    PlanSet plans = version.plans();
    return new ContinuationChooser(
        plans,
        served,
        createVersionChooser().getSetpoints(version, plans.getSlotCount()),
        getFixedLoad(plans),
        FixedLoad.NONE);
  }

  private ContinuationChooser createChooser(
      Version version, RunRequest request, FixedLoad atSubmission, FixedLoad atRound) {
    return new ContinuationChooser(
        version.plans(),
        served,
        createVersionChooser().getSetpoints(version, request.getDaySlotCount()),
        atSubmission,
        atRound);
  }

  private ContinuationChooser createChooser(KnownRound round, Version version, boolean isCounted) {
    FixedLoad atSubmission = getFixedLoad(version.plans());
    if (round.replansElapsedSlots()) {
      boolean isRoundNewer = round.countElapsedSlots() >= atSubmission.elapsedSlotCount();
      return createChooser(
          version,
          round.request(),
          isRoundNewer ? FixedLoad.NONE : atSubmission,
          findKeptNight(round));
    }
    return createChooser(version, round.request(), atSubmission, findLoadBefore(round, isCounted));
  }

  /** Returns what the agent had been told for the slots that {@code round} cannot change. */
  private FixedLoad findLoadBefore(KnownRound round, boolean isCounted) {
    RunRequest request = round.request();
    Optional<KnownRound> previous = rounds.findPrevious(round);
    int slotCount = round.countFixedSlots();
    boolean freezesNextDay = request.amendment().filter(Amendment::freezesNextDay).isPresent();
    if (isCounted
        && (round.wasFollowedBy(identity.getNumber())
            || previous.filter(known -> isContinuedBy(known, round)).isEmpty())) {
      // The agent has moved in a run that its disk does not know, so that disk may be old.
      if (!previous.map(KnownRound::run).equals(request.findBase().map(Amendment.Ancestor::run))) {
        return findKeptNight(round);
      }
      slotCount = request.getFrozenSlotCount();
    }
    return slotCount == 0 && !freezesNextDay
        ? FixedLoad.NONE
        : createFixedLoad(
            getWatts(findEarlierInstruction(previous, slotCount)), request, slotCount);
  }

  private boolean isContinuedBy(KnownRound earlier, KnownRound later) {
    return earlier.run() == later.run()
        || earlier.hasToken(
            identity.getNumber(), later.findToken(identity.getNumber()).orElseThrow());
  }

  private FixedLoad getFixedLoad(PlanSet plans) {
    return source.getFixedLoad(identity.getNumber(), date, plans);
  }

  private Instruction createInstruction(
      Source origin, Version version, int index, Selection.Kind countedAs) {
    PlanSet plans = version.plans();
    return new Instruction(
        origin,
        new Selection(
            identity.getNumber(),
            Selection.Kind.PLAN,
            index,
            served.keepElapsedSlots(plans.getWatts(index)),
            Optional.of(plans)),
        countedAs,
        version.millis());
  }
}
