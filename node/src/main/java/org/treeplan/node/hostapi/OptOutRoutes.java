package org.treeplan.node.hostapi;

import io.javalin.http.Context;
import java.time.LocalDate;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.plans.PlanVersion;
import org.treeplan.protocol.runtime.RefusedException;
import org.treeplan.protocol.runtime.RefusedException.Reason;

/** Starts, ends and returns an agent's opt-out for a day. */
record OptOutRoutes(HomeSchedule schedule, PlanEditor editor, PlanWrites writes) {
  /** Keeps opt-outs without plans from exhausting the plan store's limit on dates. */
  private static final int MAX_OPT_OUT_DAYS_AHEAD = 60;

  /** {@code optedOut}: later submissions for the date are reduced to their default plan. */
  record OptOutState(String agentId, LocalDate date, boolean optedOut) {}

  void getOptOut(Context context, AgentConfig agent) {
    LocalDate date = schedule.parseDay(context.pathParam("date")).date();
    context.json(
        new OptOutState(
            agent.id(),
            date,
            schedule.store().hasPersistentOptOut(agent.number(), date.toString())));
  }

  void setOptOut(Context context, AgentConfig agent, boolean isOptedOut) {
    long sequence = writes.admitRequest(context, agent);
    QueryParameters.requireKnownNames(context, List.of());
    DeliveryDay day = schedule.parseDay(context.pathParam("date"));
    LocalDate today = LocalDate.ofInstant(schedule.getNow(), day.timeZone());
    LocalDate lastDate = today.plusDays(MAX_OPT_OUT_DAYS_AHEAD);
    if (isOptedOut
        && (day.date().isBefore(today) || day.date().isAfter(lastDate))
        && schedule.store().findLatest(agent.number(), day.date().toString()).isEmpty()) {
      throw new RefusedException(
          Reason.INVALID,
          "date is %s, expected %s to %s for an opt-out without plans"
              .formatted(day.date(), today, lastDate));
    }
    writes
        .storePlans(
            agent,
            day,
            sequence,
            Set.of(RequestOrder.Target.OPT_OUT),
            () -> editor.setOptOut(agent, day, isOptedOut))
        .ifPresentOrElse(
            stored -> context.future(() -> writes.sendReceipt(context, agent, day, stored, true)),
            () -> getOptOut(context, agent));
  }

  /** Opts out until the agent's next submission. */
  void deletePlans(Context context, AgentConfig agent) {
    long sequence = writes.admitRequest(context, agent);
    QueryParameters.requireKnownNames(context, List.of());
    DeliveryDay day = schedule.parseDay(context.pathParam("date"));
    PlanVersion stored =
        writes
            .storePlans(
                agent,
                day,
                sequence,
                EnumSet.allOf(RequestOrder.Target.class),
                () -> editor.withdrawPlans(agent, day))
            .orElseThrow(() -> PlanRoutes.refuseMissingPlans(agent, day));
    context.future(() -> writes.sendReceipt(context, agent, day, stored, true));
  }
}
