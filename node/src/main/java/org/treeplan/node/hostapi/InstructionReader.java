package org.treeplan.node.hostapi;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZonedDateTime;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.devices.DeviceStore;
import org.treeplan.node.devices.HeatPump;
import org.treeplan.node.plans.PlanCurve;
import org.treeplan.protocol.host.Instruction;
import org.treeplan.protocol.host.KnownRound;
import org.treeplan.protocol.host.KnownRound.Confirmation;
import org.treeplan.protocol.runtime.RefusedException;
import org.treeplan.protocol.token.Token;

/**
 * Describes a {@link HomeSchedule} for the routes and MQTT. May block on disk I/O, but never on the
 * network.
 */
public final class InstructionReader {
  /** {@code round} and {@code confirmedAt} are null until the host knows a committed round. */
  public record InstructionView(
      String agentId,
      String source,
      @Nullable Instant confirmedAt,
      @Nullable String run,
      @Nullable Integer round,
      @JsonProperty("final") boolean isFinal,
      @Nullable String countedAs,
      @JsonUnwrapped SelectedPlan plan) {}

  /** An instruction with what it was derived from. */
  record Resolved(InstructionView view, DayPlan plan) {}

  private final HomeSchedule schedule;
  private final DeviceStore devices;

  InstructionReader(HomeSchedule schedule, DeviceStore devices) {
    this.schedule = schedule;
    this.devices = devices;
  }

  /** Returns the ledger's time, or the host's until the ledger has answered. */
  public ZonedDateTime getCurrentTime() {
    return schedule.getNow().atZone(schedule.cluster().timeZone());
  }

  /**
   * Empty without plans. Throws a {@link RefusedException} if a wrong secret hides the selection.
   */
  public Optional<InstructionView> findInstruction(AgentConfig agent, LocalDate date) {
    return resolveInstruction(agent, date.toString()).map(Resolved::view);
  }

  /** Returns the slots from {@code now} through tomorrow's plan. */
  public List<Slot> listSlots(AgentConfig agent, ZonedDateTime now) {
    return streamSlots(agent, now.toLocalDate(), now.toLocalDate().plusDays(1))
        .filter(slot -> slot.end().isAfter(now.toInstant()))
        .toList();
  }

  /** Returns the slots of {@code date}. Without plans for it, the previous day's plan continues. */
  List<Slot> listSlots(AgentConfig agent, LocalDate date) {
    return streamSlots(agent, date, date)
        .filter(
            slot -> LocalDate.ofInstant(slot.start(), schedule.cluster().timeZone()).equals(date))
        .toList();
  }

  Stream<Slot> streamSlots(AgentConfig agent, LocalDate first, LocalDate last) {
    first.minusDays(1).datesUntil(last.plusDays(1)).forEach(date -> checkSecret(agent, date));
    return schedule.listSlots(agent, first, last, listHeatPumpNames(agent)).stream();
  }

  /** Returns the setpoint names of the agent's described heat pumps. */
  List<String> listHeatPumpNames(AgentConfig agent) {
    return devices.findDevices(agent.number()).stream()
        .flatMap(home -> home.devices().stream())
        .filter(device -> device.description() instanceof HeatPump)
        .flatMap(device -> device.findSetpointName().stream())
        .toList();
  }

  DeliveryDay parseDay(String dateText) {
    return schedule.parseDay(dateText);
  }

  Resolved requireInstruction(AgentConfig agent, String dateText) {
    return resolveInstruction(agent, dateText)
        .orElseThrow(() -> PlanRoutes.refuseMissingPlans(agent, parseDay(dateText)));
  }

  Optional<Resolved> resolveInstruction(AgentConfig agent, String dateText) {
    DeliveryDay day = parseDay(dateText);
    checkSecret(agent, day.date());
    return schedule
        .findPlan(agent, day)
        .map(plan -> new Resolved(describeInstruction(agent, plan), plan));
  }

  void checkSecret(AgentConfig agent, LocalDate date) {
    if (!schedule.host().hasEnrolledSecret(agent.number())
        && schedule
            .rounds()
            .getRounds(date.toString())
            .findInForce(schedule.getNow().toEpochMilli())
            .flatMap(known -> known.findToken(agent.number()))
            .filter(Token::isJoined)
            .isPresent()) {
      throw new RefusedException(
          RefusedException.Reason.UNAVAILABLE, SelectionRoutes.WRONG_SECRET_MESSAGE);
    }
  }

  private InstructionView describeInstruction(AgentConfig agent, DayPlan plan) {
    Instruction instruction = plan.instruction();
    Optional<KnownRound> round = plan.round();
    Optional<Confirmation> confirmation = round.map(KnownRound::confirmation);
    PlanCurve curve = schedule.getFollowedCurve(agent, plan);
    boolean isReplaced =
        curve.findPowerDifference(plan.curve(), plan.nowSecond(), curve.getEndSecond()).isPresent();
    return new InstructionView(
        agent.id(),
        (isReplaced && instruction.source() == Instruction.Source.SELECTION
                ? Instruction.Source.NEAREST
                : instruction.source())
            .name()
            .toLowerCase(Locale.ROOT),
        confirmation.map(Confirmation::timeMillis).map(Instant::ofEpochMilli).orElse(null),
        round.map(KnownRound::runId).orElse(null),
        round.flatMap(known -> known.findRoundNumber(agent.number())).orElse(null),
        round.filter(KnownRound::isFinal).isPresent(),
        round.flatMap(known -> known.findToken(agent.number())).isPresent()
            ? HostSelections.formatKind(instruction.countedAs())
            : null,
        SelectedPlan.describe(plan, curve, schedule.store()));
  }
}
