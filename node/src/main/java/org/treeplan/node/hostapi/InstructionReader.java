package org.treeplan.node.hostapi;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZonedDateTime;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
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

/**
 * Answers which plan an agent should follow, from the host's own disk. May block on disk I/O, but
 * never on the network.
 */
public final class InstructionReader {
  /**
   * {@code round} and {@code confirmedAt} are null unless the ledger has confirmed the host's
   * tokens.
   */
  public record InstructionView(
      String agentId,
      String source,
      @Nullable Instant confirmedAt,
      @Nullable String run,
      @Nullable Integer round,
      @JsonProperty("final") boolean isFinal,
      @Nullable String countedAs,
      @JsonUnwrapped SelectedPlan plan) {}

  /** The planned mean power from {@code start} until {@code end}. */
  public record Slot(Instant start, Instant end, int watts) {}

  /** An instruction with what it was derived from. */
  record Resolved(InstructionView view, Selection selection, Optional<KnownRound> round) {}

  private final ClusterConfig cluster;
  private final HostQueries host;
  private final PlanStore store;
  private final RoundFiles rounds;

  InstructionReader(ClusterConfig cluster, HostQueries host, PlanStore store, RoundFiles rounds) {
    this.cluster = cluster;
    this.host = host;
    this.store = store;
    this.rounds = rounds;
  }

  /** Returns the ledger's time, or the host's until the ledger has answered. */
  public ZonedDateTime getCurrentTime() {
    return Instant.ofEpochMilli(host.getLedgerTimeMillis().orElseGet(System::currentTimeMillis))
        .atZone(cluster.timeZone());
  }

  /**
   * Empty without plans. Throws a {@link RefusedException} if a wrong secret hides the selection.
   */
  public Optional<InstructionView> findInstruction(AgentConfig agent, LocalDate date) {
    return resolveInstruction(agent, date.toString()).map(Resolved::view);
  }

  /**
   * Returns the slots from {@code now} through tomorrow's plan. Where plans overlap, the later
   * date's applies.
   */
  public List<Slot> listSlots(AgentConfig agent, ZonedDateTime now) {
    var slots = new TreeMap<Instant, Slot>();
    for (int dayOffset = -1; dayOffset <= 1; dayOffset++) {
      findInstruction(agent, now.toLocalDate().plusDays(dayOffset))
          .ifPresent(instruction -> putSlots(slots, instruction.plan()));
    }
    return slots.values().stream().filter(slot -> slot.end().isAfter(now.toInstant())).toList();
  }

  private static void putSlots(Map<Instant, Slot> slots, SelectedPlan plan) {
    Instant start = plan.start().toInstant();
    for (int watts : plan.values()) {
      Instant end = start.plusSeconds(plan.slotSeconds());
      slots.put(start, new Slot(start, end, watts));
      start = end;
    }
  }

  DeliveryDay parseDay(String dateText) {
    return PlanRoutes.parseDay(cluster, dateText);
  }

  Resolved requireInstruction(AgentConfig agent, String dateText) {
    return resolveInstruction(agent, dateText)
        .orElseThrow(() -> PlanRoutes.refuseMissingPlans(agent, parseDay(dateText)));
  }

  Optional<Resolved> resolveInstruction(AgentConfig agent, String dateText) {
    DeliveryDay day = parseDay(dateText);
    String date = day.date().toString();
    Optional<KnownRound> round =
        rounds.getRounds(date).findInForce(getCurrentTime().toInstant().toEpochMilli());
    if (!host.hasEnrolledSecret(agent.number())
        && round
            .flatMap(known -> known.findToken(agent.number()))
            .filter(Token::isJoined)
            .isPresent()) {
      throw new RefusedException(
          RefusedException.Reason.UNAVAILABLE, SelectionRoutes.WRONG_SECRET_MESSAGE);
    }
    return new InstructionFinder(agent.toIdentity(), store, date, rounds.getRounds(date))
        .findInstruction(round)
        .map(
            instruction ->
                new Resolved(
                    describeInstruction(agent, day, instruction, round),
                    instruction.plan(),
                    round));
  }

  private InstructionView describeInstruction(
      AgentConfig agent, DeliveryDay day, Instruction instruction, Optional<KnownRound> round) {
    Selection plan = instruction.plan();
    Optional<Confirmation> confirmation = round.flatMap(KnownRound::confirmation);
    return new InstructionView(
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
