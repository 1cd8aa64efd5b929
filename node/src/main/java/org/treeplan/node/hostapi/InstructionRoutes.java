package org.treeplan.node.hostapi;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.Locale;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.config.ClusterConfig;
import org.treeplan.node.plans.PlanStore;
import org.treeplan.node.plans.RoundFiles;
import org.treeplan.protocol.host.HostQueries;
import org.treeplan.protocol.host.Instruction;
import org.treeplan.protocol.host.InstructionFinder;
import org.treeplan.protocol.host.KnownRound;
import org.treeplan.protocol.host.KnownRound.Confirmation;
import org.treeplan.protocol.member.Selection;
import org.treeplan.protocol.runtime.RefusedException;
import org.treeplan.protocol.token.Token;

/** Answers which plan an agent should follow, from the host's own disk. */
final class InstructionRoutes {
  /**
   * {@code round} and {@code confirmedAt} are null unless the ledger has confirmed the host's
   * tokens.
   */
  record Body(
      String agentId,
      String source,
      @Nullable Instant confirmedAt,
      @Nullable String run,
      @Nullable Integer round,
      @JsonProperty("final") boolean isFinal,
      @Nullable String countedAs,
      @JsonUnwrapped SelectedPlan plan) {}

  private final ClusterConfig cluster;
  private final HostQueries host;
  private final PlanStore store;
  private final RoundFiles rounds;

  InstructionRoutes(ClusterConfig cluster, HostQueries host, PlanStore store, RoundFiles rounds) {
    this.cluster = cluster;
    this.host = host;
    this.store = store;
    this.rounds = rounds;
  }

  /** May block on disk I/O, but never on the network. */
  Body getInstruction(AgentConfig agent, String dateText) {
    DeliveryDay day = PlanRoutes.parseDay(cluster, dateText);
    String date = day.date().toString();
    Optional<KnownRound> round =
        rounds
            .getRounds(date)
            .findInForce(host.getLedgerTimeMillis().orElseGet(System::currentTimeMillis));
    if (!host.hasEnrolledSecret(agent.number())
        && round
            .flatMap(known -> known.findToken(agent.number()))
            .filter(Token::isJoined)
            .isPresent()) {
      throw new RefusedException(
          RefusedException.Reason.UNAVAILABLE, SelectionRoutes.WRONG_SECRET_MESSAGE);
    }
    Instruction instruction =
        new InstructionFinder(agent.toIdentity(), store, date, rounds.getRounds(date))
            .findInstruction(round)
            .orElseThrow(() -> PlanRoutes.refuseMissingPlans(agent, day));

    Selection plan = instruction.plan();
    Optional<Confirmation> confirmation = round.flatMap(KnownRound::confirmation);
    return new Body(
        agent.id(),
        instruction.source().name().toLowerCase(Locale.ROOT),
        confirmation.map(Confirmation::timeMillis).map(Instant::ofEpochMilli).orElse(null),
        round.map(KnownRound::runId).orElse(null),
        confirmation.map(Confirmation::round).orElse(null),
        round.filter(KnownRound::isFinal).isPresent(),
        round.map(known -> instruction.isJoined() ? "plan" : "standard_profile").orElse(null),
        round
            .map(KnownRound::request)
            .filter(request -> request.getSlotCount() == plan.watts().length)
            .map(request -> SelectedPlan.describe(plan, store, request))
            .orElseGet(() -> describeWithoutRun(plan, day)));
  }

  /** Imported plans need not have the calendar's slots. */
  private SelectedPlan describeWithoutRun(Selection plan, DeliveryDay day) {
    return SelectedPlan.describe(
        plan,
        store,
        day.date().toString(),
        OffsetDateTime.ofInstant(day.getStart(), day.timeZone()),
        day.slotSeconds() * day.getSlotCount() / plan.watts().length);
  }
}
