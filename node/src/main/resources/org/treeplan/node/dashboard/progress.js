// Where the planning of a day stands, what the household should do, and whether its choice is counted.

const REFUSALS = {
  revoked: "The cooperative has removed this home, or no longer accepts this device. It takes no more plans. Ask the cooperative for a new enrollment letter.",
  incompatible: "Your host's software does not match the cooperative's, so your home cannot take part. Ask the cooperative which version to install.",
};
const EXCLUSIONS = {
  enrolled_later: "Your home enrolled after this planning opened, and takes part from the next one.",
  min_movers: "Your home stays out of this planning, because it hides you among fewer homes than your host requires. See Privacy below, or ask the cooperative about its setting min_movers.",
  too_few_homes: "Your home stays out of this planning, because too few homes are enrolled to keep your plans private.",
  exposure: "Your home stays out of this planning, because its plans are too large to hide among the others. Ask your installer about the setting accepts_exposure.",
};
const FOLLOW_STEP = "Nothing, if your devices follow Treeplan. Otherwise set them to the times above.";

/** Returns "yesterday", "today" or "tomorrow" for an ISO `date` that is one of them. */
function findDayName(date, status) {
  const today = status.time.slice(0, 10);
  return { [addDays(today, -1)]: "yesterday", [today]: "today", [addDays(today, 1)]: "tomorrow" }[date];
}

/** Returns a phrase such as "today at 14:00". */
function formatMoment(instant, status) {
  const date = formatTime(instant, status.time_zone, { dateStyle: "short" }).split("/").reverse().join("-");
  const day = findDayName(date, status) ?? `on ${formatTime(date, "UTC", { weekday: "long", day: "numeric", month: "long" })}`;
  return `${day} at ${formatClockTime(Date.parse(instant), status.time_zone)}`;
}

function isFuture(instant, status) {
  return Date.parse(instant) > Date.parse(status.time);
}

/** Returns the start of the open or expected run, if that is still to come. */
function findDeadline({ planning, day, status }) {
  const start = (planning.open_run ?? planning.expected_run)?.start_at;
  const hasStarted = planning.final || day?.instruction.run;
  return !hasStarted && isFuture(start, status) ? start : undefined;
}

function describeProgress(overview) {
  const { planning, day, status, date, today } = overview;
  const run = planning.open_run;
  const deadline = findDeadline(overview);
  if (status.refusal && !day?.instruction.final) return "Your home takes no part in the planning of this day.";
  if (run && !status.refusal && isFuture(run.cutoff, status)) {
    const end = formatMoment(run.cutoff, status);
    if (planning.final) return `The cooperative is adjusting this day. Any change reaches you ${end} at the latest.`;
    const start = deadline ? `Planning starts ${formatMoment(deadline, status)} at the latest` : "The cooperative is planning now";
    return `${start}, and your plan is final ${end} or earlier.`;
  }
  if (day?.instruction.final) {
    return day.instruction.source === "selection"
      ? `Confirmed. Your host received the result ${formatMoment(day.instruction.confirmed_at, status)}.`
      : "The cooperative has finished planning this day, and has not counted this plan.";
  }
  if (planning.final) return "The cooperative has finished planning this day.";
  if (run || day?.instruction.run) return "Your host has not received the final result.";
  if (date < today || !status.connected) return "Your host has received no result for this day.";
  return "The cooperative has not opened the planning of this day yet. " + (deadline
    ? `If it keeps its recent times, planning starts ${formatMoment(deadline, status)} at the latest and is final ${formatMoment(planning.expected_run.cutoff, status)} or earlier.`
    : "Its times appear here when it does.");
}

function describeNextStep(overview) {
  const { planning, day, status, date, today, isOptedOut } = overview;
  if (date < today) return "";
  if (status.refusal) return "Contact the cooperative.";
  if (planning.open_run?.exclusion) return EXCLUSIONS[planning.open_run.exclusion];
  const deadline = findDeadline(overview);
  const limit = deadline ? `before planning starts ${formatMoment(deadline, status)}` : "before planning starts";
  const hasStarted = !deadline && (planning.final || planning.open_run || day?.instruction.run);
  if (isOptedOut && day?.plans.length === 0) return "Have your energy manager send its plans again. Until then, follow the plan above.";
  if (isOptedOut) return keepsMovedPlan(overview) || hasDueLoads(overview) ? FOLLOW_STEP : "Nothing. Use power as usual.";
  if (!day) {
    const step = hasDueLoads(overview) ? "Follow the times above" : "Use power as usual";
    if (planning.final) return `${step}, and check why your energy manager sent no plans.`;
    if (overview.devices.length > 0) return "Nothing. Your host plans your devices by itself.";
    return `Add your devices above, or have your energy manager send its plans ${hasStarted ? "now" : limit}.`;
  }
  if (day.instruction.final) return FOLLOW_STEP;
  if (hasStarted) return "Nothing. Wait for the final plan.";
  return (planning.open_run ?? planning.expected_run)?.starts_early
    ? "Nothing. If you want to opt out, do so now: planning starts as soon as it is open and all homes have plans."
    : `Nothing. If you want to opt out, do so ${limit}.`;
}

function describeOptOut(overview) {
  const { planning, day, status, isOptedOut } = overview;
  if (day?.plans.length === 0) {
    return `${isOptedOut ? "Your opt-out is saved. " : ""}Your host no longer has your plans for this day, so you keep the plan above until it gets them again.`;
  }
  if (!isOptedOut) {
    return day?.instruction.default === false
      ? "If you opt out, you return to your default plan, unless a moved part of this plan has already run or the default plan conflicts with the plans of the day before or after."
      : "If you opt out, you keep your default plan on this day.";
  }
  if (!day) return "You opted out. Once your host gets plans for this day, you follow the default one.";
  const { source, counted_as: countedAs, final: isFinal } = day.instruction;
  const keptPlan = keepsMovedPlan(overview) ? "the plan above" : "your default plan";
  if (source === "selection" && countedAs === "plan") {
    return day.instruction.default
      ? "Your opt-out is counted: the cooperative expects your default plan."
      : "The cooperative expects the plan above, which you keep although you opted out.";
  }
  const consequence = `You keep ${keptPlan} in any case.`;
  if (status.refusal || (planning.open_run ? planning.open_run.exclusion : isFinal)) {
    return `Your opt-out was not counted, so the cooperative's total does not include it. ${consequence}`;
  }
  return `Your opt-out is not counted yet. Your host offers it ${status.connected ? "in this day's planning" : "when it reconnects"}. ${consequence}`;
}
