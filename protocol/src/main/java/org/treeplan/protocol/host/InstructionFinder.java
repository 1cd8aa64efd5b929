package org.treeplan.protocol.host;

import java.util.Optional;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.optimize.RecommendationChooser;
import org.treeplan.core.plan.FixedLoad;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.host.Instruction.Source;
import org.treeplan.protocol.member.AgentIdentity;
import org.treeplan.protocol.member.HorizonPlans;
import org.treeplan.protocol.member.PlanSource;
import org.treeplan.protocol.member.Selection;
import org.treeplan.protocol.member.SelectionReader;
import org.treeplan.protocol.run.Amendment;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.token.Token;

/**
 * Derives an agent's {@link Instruction} for the ISO {@code date} from local data alone. Each known
 * round continues the instruction of the round before it, so no elapsed slot changes.
 */
public record InstructionFinder(
    AgentIdentity identity, PlanSource source, String date, KnownRounds rounds) {
  /**
   * Returns the instruction while {@code round} is in force. It is empty if the agent has no plan.
   */
  public Optional<Instruction> findInstruction(Optional<KnownRound> round) {
    Optional<PlanSet> latest =
        source.findLatestVersion(
            identity.getNumber(),
            date,
            round.map(KnownRound::openedAtMillis).orElse(Long.MAX_VALUE));
    return round.isPresent()
        ? followRound(round.get(), latest)
        : latest.map(
            plans ->
                followDefault(
                    plans, createChooser(plans).chooseDefault(), Selection.Kind.STANDARD_PROFILE));
  }

  /** Returns the instruction of the result that the run of {@code request} amends, if known. */
  public Optional<Instruction> findAmendedInstruction(RunRequest request) {
    return request
        .findBase()
        .flatMap(base -> rounds.findRound(base.run()))
        .flatMap(base -> findInstruction(Optional.of(base)));
  }

  /**
   * Returns the one of {@code plans} that the agent follows until the run of {@code request} is
   * final, or the nearest in its frozen slots.
   */
  int findIndexBefore(RunRequest request, PlanSet plans) {
    Optional<Selection> followed = findAmendedInstruction(request).map(Instruction::plan);
    if (followed.isEmpty()) {
      return createChooser(plans).chooseDefault();
    }
    return followed.get().plans().filter(plans::hasSameContent).isPresent()
        ? followed.get().planIndex()
        : plans.findNearestPlan(
            followed.get().watts(), slot -> slot < request.getFrozenSlotCount());
  }

  private Optional<Instruction> followRound(KnownRound round, Optional<PlanSet> latest) {
    Token token = round.findToken(identity.getNumber()).orElse(Token.STANDARD_PROFILE);
    SelectionReader reader = new SelectionReader(identity, source, round.run(), round.request());
    Selection committed = reader.resolve(token, 0);
    if (committed.kind() == Selection.Kind.UNRESOLVED) {
      Optional<KnownRound.RestoredPlan> restored =
          rounds.findRestoredPlan(identity.getNumber(), token);
      committed =
          restored.map(plan -> reader.decryptBackup(plan.backup().ciphertext())).orElse(committed);
      if (committed.planIndex() >= 0 && isOutdated(latest, round, restored.get(), committed)) {
        latest = Optional.empty();
      }
    }
    Selection selection = committed;
    if (selection.planIndex() < 0) {
      return latest.map(plans -> recommendPlan(round, plans, selection.kind()));
    }
    return Optional.of(
        latest
            .map(plans -> followSelection(round, plans, selection))
            .orElseGet(() -> new Instruction(Source.SELECTION, selection, selection.kind())));
  }

  /** Returns whether {@code latest} is what an old disk had before {@code backup} was restored. */
  private boolean isOutdated(
      Optional<PlanSet> latest,
      KnownRound round,
      KnownRound.RestoredPlan restored,
      Selection backup) {
    return latest
        .filter(plans -> getFixedLoad(plans).computeDistanceWatts(backup.watts()) == 0)
        .map(plans -> identity.computeDigest(round.request().getFirstRun(round.run()), plans))
        .filter(digest -> restored.outdatedDigest().equals(Optional.of(digest)))
        .isPresent();
  }

  private Instruction followSelection(KnownRound round, PlanSet plans, Selection committed) {
    int index = createChooser(round, plans, true).chooseNearest(committed);
    // An opt-out gives the default plan another index.
    boolean isCommitted =
        (index == committed.planIndex() || index == plans.getDefaultIndex())
            && HorizonPlans.agreeInUnfrozenSlots(
                round.request(), plans.getWatts(index), committed.watts());
    Source other = plans.getPlanCount() == 1 ? Source.DEFAULT : Source.NEAREST;
    return createInstruction(
        isCommitted ? Source.SELECTION : other, plans, index, committed.kind());
  }

  private Instruction recommendPlan(KnownRound round, PlanSet plans, Selection.Kind countedAs) {
    ContinuationChooser chooser = createChooser(round, plans, false);
    int followedIndex = chooser.chooseDefault();
    if (plans.getPlanCount() == 1
        || !HorizonPlans.canCount(plans, round.request())
        || round.totalWatts().length != round.request().getSlotCount()) {
      return followDefault(plans, followedIndex, countedAs);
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
    return createInstruction(Source.RECOMMENDATION, plans, chooser.choosePlan(index), countedAs);
  }

  private Instruction followDefault(PlanSet plans, int index, Selection.Kind countedAs) {
    return createInstruction(
        index == plans.getDefaultIndex() ? Source.DEFAULT : Source.RECOMMENDATION,
        plans,
        index,
        countedAs);
  }

  private ContinuationChooser createChooser(PlanSet plans) {
    return new ContinuationChooser(plans, getFixedLoad(plans), FixedLoad.NONE);
  }

  private ContinuationChooser createChooser(KnownRound round, PlanSet plans, boolean isCounted) {
    FixedLoad atSubmission = getFixedLoad(plans);
    if (round.replansElapsedSlots()) {
      boolean isRoundNewer = round.countElapsedSlots() >= atSubmission.elapsedSlotCount();
      return new ContinuationChooser(
          plans, isRoundNewer ? FixedLoad.NONE : atSubmission, FixedLoad.NONE);
    }
    return new ContinuationChooser(plans, atSubmission, findLoadBefore(round, isCounted));
  }

  /** Returns what the agent had been told for the slots that {@code round} cannot change. */
  private FixedLoad findLoadBefore(KnownRound round, boolean isCounted) {
    RunRequest request = round.request();
    Optional<KnownRound> previous = rounds.findPrevious(round);
    int slotCount = round.countFixedSlots();
    boolean freezesNextDay = request.amendment().filter(Amendment::freezesNextDay).isPresent();
    if (isCounted && previous.filter(known -> isContinuedBy(known, round)).isEmpty()) {
      // The agent has moved in a run that its disk does not know, so that disk may be old.
      if (!previous.map(KnownRound::run).equals(request.findBase().map(Amendment.Ancestor::run))) {
        return FixedLoad.NONE;
      }
      slotCount = request.getFrozenSlotCount();
    }
    return slotCount == 0 && !freezesNextDay
        ? FixedLoad.NONE
        : new FixedLoad(
            findInstruction(previous).map(before -> before.plan().watts()).orElse(new int[0]),
            slotCount,
            Optional.of(request.getDaySlotCount()).filter(unused -> freezesNextDay));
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
      Source origin, PlanSet plans, int index, Selection.Kind countedAs) {
    return new Instruction(
        origin,
        new Selection(
            identity.getNumber(),
            Selection.Kind.PLAN,
            index,
            plans.getWatts(index),
            Optional.of(plans)),
        countedAs);
  }
}
