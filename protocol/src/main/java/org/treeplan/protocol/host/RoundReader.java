package org.treeplan.protocol.host;

import java.util.Arrays;
import java.util.Optional;
import java.util.function.Supplier;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.attendance.Statement;
import org.treeplan.protocol.member.AgentIdentity;
import org.treeplan.protocol.member.ArchivedToken;
import org.treeplan.protocol.member.Candidates;
import org.treeplan.protocol.member.CountedPlan;
import org.treeplan.protocol.member.FollowRule;
import org.treeplan.protocol.member.PlanSource;
import org.treeplan.protocol.member.RunSlots;
import org.treeplan.protocol.member.Selection;
import org.treeplan.protocol.member.TokenResolver;
import org.treeplan.protocol.token.Token;

/**
 * Derives from one round how it counts a host's agents, and which plans they follow. It uses local
 * data alone. Thread-safe if {@code source} is.
 */
public final class RoundReader {
  /** The plan that a token names. {@code selection} has no standard profile. */
  private record Named(Selection selection, CountedPlan counted) {}

  private final KnownRound round;
  private final KnownRounds known;
  private final PlanSource source;
  private final RunSlots slots;

  /** {@code known} has the agents' histories, and need not have {@code round}. */
  public RoundReader(KnownRound round, KnownRounds known, PlanSource source) {
    this.round = round;
    this.known = known;
    this.source = source;
    slots = new RunSlots(round.request());
  }

  /** Returns empty at the standard profile, if the plan is lost, and in a converted run. */
  public Optional<TokenResolver.Match> findCountedPlan(AgentIdentity identity) {
    int agent = identity.getNumber();
    return round
        .findToken(agent)
        .filter(token -> token.isJoined() && round.archive().isEmpty())
        .flatMap(token -> createResolver(identity).resolveToken(token))
        .map(match -> round.isDayOnly(agent) ? match : match.excludeUncountedNight(slots));
  }

  private TokenResolver createResolver(AgentIdentity identity) {
    int agent = identity.getNumber();
    return new TokenResolver(
        identity,
        slots,
        source.getVersions(agent, round.request().date()),
        known.getHistory(agent));
  }

  /**
   * Returns whether the host must keep the agent's backup to know its counted plan in later runs.
   */
  public boolean needsBackup(AgentIdentity identity) {
    return round.archive().isPresent()
        ? hasLostPlan(identity)
        : round
            .findToken(identity.getNumber())
            .filter(token -> token.isJoined() && !createResolver(identity).isStored(token))
            .isPresent();
  }

  /** Returns whether the round counts the agent at a plan that the host does not have. */
  public boolean hasLostPlan(AgentIdentity identity) {
    return isJoined(identity) && findNamedPlan(identity).isEmpty();
  }

  /** {@code computeProfile} returns what the round counts at the agent's standard profile. */
  public Selection resolveSelection(AgentIdentity identity, Supplier<int[]> computeProfile) {
    int agent = identity.getNumber();
    if (round.archive().isPresent()) {
      return resolveArchivedToken(identity, computeProfile);
    }
    if (!isJoined(identity)) {
      return new Selection(
          agent, Selection.Kind.STANDARD_PROFILE, -1, computeProfile.get(), Optional.empty());
    }
    return findCountedPlan(identity)
        .map(match -> match.toSelection(agent, computeProfile))
        .orElseGet(() -> Selection.createUnresolved(agent));
  }

  /**
   * Like {@link #findInstruction(AgentIdentity, Optional)}, with the source's latest candidates.
   */
  public Optional<Instruction> findInstruction(AgentIdentity identity) {
    return findInstruction(identity, source.findCandidates(identity.getNumber(), round.request()));
  }

  /**
   * Returns the one of the {@code latest} candidates to follow while the round is in force. Without
   * any, it returns the counted plan if the host has that.
   */
  public Optional<Instruction> findInstruction(
      AgentIdentity identity, Optional<Candidates> latest) {
    int agent = identity.getNumber();
    Optional<Named> match = findNamedPlan(identity);
    if (latest.isEmpty()) {
      return match.map(
          found ->
              new Instruction(
                  Instruction.Source.SELECTION, found.selection(), found.selection().kind()));
    }
    Candidates candidates = latest.get();
    Selection.Kind kind =
        match.map(found -> found.selection().kind()).orElseGet(() -> getKindWithoutPlan(identity));
    if (!slots.canCount(candidates.plans())) {
      int index = FollowRule.findStartIndex(candidates);
      return createInstruction(Instruction.Source.DEFAULT, agent, candidates, index, kind, 0);
    }
    var rule = new FollowRule(slots, candidates, round.isDayOnly(agent));
    Optional<CountedPlan> counted = match.map(Named::counted);
    int countedIndex = counted.map(plan -> rule.findCountedIndex(plan).orElse(-1)).orElse(-1);
    int index =
        countedIndex >= 0
            ? countedIndex
            : rule.chooseWaitingIndex(identity, counted, round.findTotal());
    Instruction.Source origin =
        counted.filter(plan -> rule.hasCountedWatts(plan, index)).isPresent()
            ? Instruction.Source.SELECTION
            : classifyWaiting(candidates, counted.isPresent());
    int deviationEndSlot = counted.map(plan -> rule.findDeviationEndSlot(plan, index)).orElse(0);
    return createInstruction(origin, agent, candidates, index, kind, deviationEndSlot);
  }

  /** Returns how the agent deviates from the round at {@code nowMillis}; empty without a plan. */
  Optional<Statement> createStatement(AgentIdentity identity, long nowMillis) {
    return findInstruction(identity)
        .map(
            instruction ->
                new Statement(
                    instruction.getDeviation(slots.countElapsedSlots(nowMillis)),
                    instruction.isWaiting()
                        && hasOtherNight(identity, instruction.plan().watts())));
  }

  private boolean hasOtherNight(AgentIdentity identity, int[] watts) {
    int start = round.request().getDaySlotCount();
    return findNamedPlan(identity)
        .map(Named::counted)
        .filter(counted -> counted.ownSlotCount() > start)
        .filter(
            counted -> {
              int end = counted.ownSlotCount();
              return watts.length < end
                  || !Arrays.equals(watts, start, end, counted.watts(), start, end);
            })
        .isPresent();
  }

  private Optional<Named> findNamedPlan(AgentIdentity identity) {
    int agent = identity.getNumber();
    Supplier<int[]> noProfile = () -> new int[slots.getRequest().getSlotCount()];
    if (round.archive().isEmpty()) {
      return findCountedPlan(identity)
          .map(match -> new Named(match.toSelection(agent, noProfile), match.getCounted()));
    }
    return round
        .findToken(agent)
        .map(token -> resolveArchivedToken(identity, noProfile))
        .filter(selection -> selection.planIndex() >= 0)
        .map(selection -> new Named(selection, slots.countSelection(selection)));
  }

  private Selection resolveArchivedToken(AgentIdentity identity, Supplier<int[]> computeProfile) {
    int agent = identity.getNumber();
    var token =
        new ArchivedToken(
            identity,
            round.run(),
            round.confirmation().round(),
            round.findToken(agent).orElseThrow(),
            round.archive().orElseThrow().selectRows(new int[] {round.findRow(agent)}),
            known.getHistory(agent).backups(),
            computeProfile);
    return source.resolveArchivedToken(token, round.request().date());
  }

  private Instruction.Source classifyWaiting(Candidates candidates, boolean hasCountedPlan) {
    if (candidates.isOptedOut() || candidates.plans().getPlanCount() == 1) {
      return Instruction.Source.DEFAULT;
    } else if (hasCountedPlan) {
      return Instruction.Source.NEAREST;
    }
    return round.findTotal().isPresent()
        ? Instruction.Source.RECOMMENDATION
        : Instruction.Source.DEFAULT;
  }

  private Selection.Kind getKindWithoutPlan(AgentIdentity identity) {
    return isJoined(identity) ? Selection.Kind.UNRESOLVED : Selection.Kind.STANDARD_PROFILE;
  }

  private boolean isJoined(AgentIdentity identity) {
    return round.findToken(identity.getNumber()).filter(Token::isJoined).isPresent();
  }

  private static Optional<Instruction> createInstruction(
      Instruction.Source origin,
      int agent,
      Candidates candidates,
      int index,
      Selection.Kind countedAs,
      int deviationEndSlot) {
    PlanSet plans = candidates.plans();
    return Optional.of(
        new Instruction(
            origin,
            new Selection(
                agent, Selection.Kind.PLAN, index, plans.getWatts(index), Optional.of(plans)),
            countedAs,
            deviationEndSlot));
  }
}
