package org.treeplan.protocol.host;

import java.util.Optional;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.optimize.RecommendationChooser;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.member.AgentIdentity;
import org.treeplan.protocol.member.HorizonPlans;
import org.treeplan.protocol.member.PlanSource;
import org.treeplan.protocol.member.Selection;
import org.treeplan.protocol.member.SelectionReader;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.token.Token;

/** Derives an agent's {@link Instruction} for the ISO {@code date} from local data alone. */
public record InstructionFinder(
    AgentIdentity identity, PlanSource source, String date, KnownRounds rounds) {
  /**
   * Returns the instruction while {@code round} is in force. It is empty if the agent has no plan.
   */
  public Optional<Instruction> findInstruction(Optional<KnownRound> round) {
    int agent = identity.getNumber();
    Optional<PlanSet> latest =
        source.findLatestVersion(
            agent, date, round.map(KnownRound::openedAtMillis).orElse(Long.MAX_VALUE));
    Optional<Token> token = round.flatMap(known -> known.findToken(agent)).filter(Token::isJoined);
    return token
        .flatMap(joined -> findSelection(round.orElseThrow(), joined, latest))
        .map(selection -> new Instruction(Instruction.Source.SELECTION, selection, true))
        .or(() -> latest.map(plans -> recommendPlan(plans, round, token.isPresent())));
  }

  /**
   * Returns the one of {@code plans} that the agent follows until the run of {@code request} is
   * final, or the nearest in its frozen slots.
   */
  int findIndexBefore(RunRequest request, PlanSet plans) {
    Optional<Selection> followed =
        request
            .findBase()
            .flatMap(base -> rounds.findRound(base.run()))
            .flatMap(base -> findInstruction(Optional.of(base)))
            .map(Instruction::plan);
    if (followed.isEmpty()) {
      return plans.getDefaultIndex();
    }
    return followed.get().plans().filter(set -> set.hasSameContent(plans)).isPresent()
        ? followed.get().planIndex()
        : plans.findNearestPlan(
            followed.get().watts(), slot -> slot < request.getFrozenSlotCount());
  }

  /**
   * Returns the plan that {@code token} names, unless it is lost or {@code latest} has revised it.
   */
  private Optional<Selection> findSelection(
      KnownRound round, Token token, Optional<PlanSet> latest) {
    SelectionReader reader = new SelectionReader(identity, source, round.run(), round.request());
    Selection selection = reader.resolve(token, 0);
    if (selection.kind() == Selection.Kind.PLAN) {
      // A join during the day is counted at other values in the frozen slots.
      return latest.isEmpty()
          ? Optional.of(selection)
          : latest
              .filter(
                  plans ->
                      new HorizonPlans(selection.plans().orElseThrow(), round.request())
                          .equalsInUnfrozenSlots(plans))
              .map(plans -> selectPlan(plans, selection.planIndex()));
    }
    Optional<Long> revision =
        latest
            .map(plans -> identity.computeDigest(round.request().getFirstRun(round.run()), plans))
            .filter(digest -> digest != token.digest());
    return round.restoredPlans().stream()
        .filter(restored -> restored.backup().agent() == identity.getNumber())
        .filter(restored -> revision.isEmpty() || revision.equals(restored.outdatedDigest()))
        .findAny()
        .map(restored -> reader.decryptBackup(restored.backup().ciphertext()))
        .filter(backup -> backup.kind() == Selection.Kind.PLAN);
  }

  private Instruction recommendPlan(PlanSet plans, Optional<KnownRound> round, boolean isJoined) {
    Optional<KnownRound> usable =
        round.filter(
            known -> plans.getPlanCount() > 1 && HorizonPlans.canCount(plans, known.request()));
    int followedIndex =
        usable
            .map(known -> findIndexBefore(known.request(), plans))
            .orElse(plans.getDefaultIndex());
    Optional<Integer> recommended =
        usable
            .filter(known -> known.totalWatts().length == known.request().getSlotCount())
            .map(known -> respondToPrices(known, plans, followedIndex));
    return new Instruction(
        recommended.isPresent() || followedIndex != plans.getDefaultIndex()
            ? Instruction.Source.RECOMMENDATION
            : Instruction.Source.DEFAULT,
        selectPlan(plans, recommended.orElse(followedIndex)),
        isJoined);
  }

  private int respondToPrices(KnownRound round, PlanSet plans, int followedIndex) {
    Objective objective = round.request().search().objective();
    return new HorizonPlans(plans, round.request())
        .choosePlan(
            followedIndex,
            candidates ->
                RecommendationChooser.choosePlan(
                    objective.dropFrozenSlots(),
                    candidates,
                    objective.dropFrozenSlots(round.totalWatts()),
                    identity.deriveRecommendationSeed(round.run())));
  }

  private Selection selectPlan(PlanSet plans, int index) {
    return new Selection(
        identity.getNumber(),
        Selection.Kind.PLAN,
        index,
        plans.getWatts(index),
        Optional.of(plans));
  }
}
