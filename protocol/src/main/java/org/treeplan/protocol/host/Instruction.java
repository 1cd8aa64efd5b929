package org.treeplan.protocol.host;

import java.util.Optional;
import org.treeplan.core.optimize.RecommendationChooser;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.member.AgentIdentity;
import org.treeplan.protocol.member.HorizonPlans;
import org.treeplan.protocol.member.PlanSource;
import org.treeplan.protocol.member.Selection;
import org.treeplan.protocol.member.SelectionReader;
import org.treeplan.protocol.token.Token;

/**
 * The plan that an agent should follow.
 *
 * @param isJoined whether the known round counts the agent at a plan, which may be another one
 */
public record Instruction(Source source, Selection plan, boolean isJoined) {
  /** Where the plan comes from. */
  public enum Source {
    /** The run counts the agent at it. */
    SELECTION,
    /** The agent's own response to the run's prices. It is not part of the run's total. */
    RECOMMENDATION,
    /** The agent knows no prices, or has only one plan. */
    DEFAULT
  }

  /** Derives the instruction from local data alone. It is empty if the agent has no plan. */
  public static Optional<Instruction> find(
      AgentIdentity identity, PlanSource source, String date, Optional<KnownRound> round) {
    int agent = identity.getNumber();
    Optional<PlanSet> latest =
        source.findLatestVersion(
            agent, date, round.map(KnownRound::openedAtMillis).orElse(Long.MAX_VALUE));
    Optional<Token> token = round.flatMap(known -> known.findToken(agent)).filter(Token::isJoined);
    return token
        .flatMap(joined -> findSelection(identity, source, round.orElseThrow(), joined, latest))
        .map(selection -> new Instruction(Source.SELECTION, selection, true))
        .or(() -> latest.map(plans -> recommendPlan(identity, plans, round, token.isPresent())));
  }

  /**
   * Returns the plan that {@code token} names, unless it is lost or {@code latest} has revised it.
   */
  private static Optional<Selection> findSelection(
      AgentIdentity identity,
      PlanSource source,
      KnownRound round,
      Token token,
      Optional<PlanSet> latest) {
    Optional<Long> revision =
        latest
            .map(plans -> identity.computeDigest(round.request().getFirstRun(round.run()), plans))
            .filter(digest -> digest != token.digest());
    SelectionReader reader = new SelectionReader(identity, source, round.run(), round.request());
    Selection selection = reader.resolve(token, 0);
    if (selection.kind() == Selection.Kind.PLAN) {
      return revision.isEmpty() ? Optional.of(selection) : Optional.empty();
    }
    return round.restoredPlans().stream()
        .filter(restored -> restored.backup().agent() == identity.getNumber())
        .filter(restored -> revision.isEmpty() || revision.equals(restored.outdatedDigest()))
        .findAny()
        .map(restored -> reader.decryptBackup(restored.backup().ciphertext()))
        .filter(backup -> backup.kind() == Selection.Kind.PLAN);
  }

  private static Instruction recommendPlan(
      AgentIdentity identity, PlanSet plans, Optional<KnownRound> round, boolean isJoined) {
    Optional<Integer> recommended =
        round
            .filter(
                known ->
                    plans.getPlanCount() > 1
                        && HorizonPlans.canCount(plans, known.request())
                        && known.totalWatts().length == known.request().getSlotCount())
            .map(
                known ->
                    new HorizonPlans(plans, known.request())
                        .choosePlan(
                            candidates ->
                                RecommendationChooser.choosePlan(
                                    known.request().search().objective(),
                                    candidates,
                                    known.totalWatts(),
                                    identity.deriveRecommendationSeed(known.run()))));
    int index = recommended.orElse(plans.getDefaultIndex());
    return new Instruction(
        recommended.isPresent() ? Source.RECOMMENDATION : Source.DEFAULT,
        new Selection(
            identity.getNumber(),
            Selection.Kind.PLAN,
            index,
            plans.getWatts(index),
            Optional.of(plans)),
        isJoined);
  }
}
