// A household's plan as sentences: when it differs from another plan, and what each device does.

/** A smaller difference between two plans is not worth a sentence. */
const MIN_DIFFERENCE_WATTS = 50;
const MAX_PERIOD_COUNT = 6;
/** A period with more steps of power is described by its range. */
const MAX_STEP_COUNT = 3;

/** Returns `values` as slots in the form of the schedule's. */
function toSlots({ start, slot_seconds: slotSeconds }, values) {
  const getMillis = (index) => Date.parse(start) + index * slotSeconds * 1000;
  return values.map((watts, index) => ({ start: getMillis(index), end: getMillis(index + 1), watts }));
}

/** Groups consecutive `slots` whose watts have the same key. */
function groupSlots(slots, getKey) {
  const groups = [];
  for (const slot of slots) {
    const last = groups.at(-1)?.at(-1);
    if (last?.end === slot.start && getKey(last.watts) === getKey(slot.watts)) groups.at(-1).push(slot);
    else groups.push([slot]);
  }
  return groups;
}

/** Returns the periods of nonzero `slots`. Each has one sign, and one power unless that changes often. */
function findPeriods(slots) {
  return groupSlots(slots.filter((slot) => slot.watts), Math.sign).flatMap((group) => {
    const steps = groupSlots(group, Number);
    return steps.length <= MAX_STEP_COUNT ? steps : [group];
  }).map((group) => {
    const values = group.map((slot) => slot.watts);
    return { start: group[0].start, end: group.at(-1).end, values, sum: values.reduce((sum, watts) => sum + watts) };
  });
}

/** Returns the period's value, or its range such as "1.7 kW to 11 kW". */
function formatRange({ values }, formatValue = formatRoundedPower) {
  const sorted = [...values].sort((first, second) => Math.abs(first) - Math.abs(second));
  return [...new Set([formatValue(sorted[0]), formatValue(sorted.at(-1))])].join(" to ");
}

function formatRoundedPower(watts) {
  return formatPower(Number(Math.abs(watts).toPrecision(2)));
}

function formatPeriod({ start, end }, { date, status }) {
  const isNextDay = (millis) => formatTime(millis, status.time_zone, { dateStyle: "short" })
    !== formatTime(date, "UTC", { dateStyle: "short" });
  const isWholeDay = !isNextDay(start) && isNextDay(start - 1) && !isNextDay(end - 1) && isNextDay(end);
  if (isWholeDay) return "All day";
  const suffix = isNextDay(start) ? " after midnight" : isNextDay(end - 1) ? " the next day" : "";
  return `${formatClockTime(start, status.time_zone)} to ${formatClockTime(end, status.time_zone)}${suffix}`;
}

function isDeferrable(name) {
  return /^P_deferrable\d+$/i.test(name);
}

/** Returns the periods of the day's schedule minus `baseValues`, in the slots that both cover. */
function findDifferences({ day: { instruction }, slots }, baseValues) {
  const scheduledWatts = new Map(slots.map((slot) => [slot.start, slot.watts]));
  const differences = toSlots(instruction, instruction.values.slice(0, baseValues.length))
    .map(({ start, watts }, slot) => (scheduledWatts.get(start) ?? watts) - baseValues[slot])
    .map((watts) => (Math.abs(watts) < MIN_DIFFERENCE_WATTS ? 0 : watts));
  return findPeriods(toSlots(instruction, differences));
}

/** Returns one sentence per period, in time order, for the differences with the most energy. */
function describeDifferences(overview, baseValues, baseName) {
  const periods = findDifferences(overview, baseValues)
    .sort((first, second) => Math.abs(second.sum) - Math.abs(first.sum));
  const omittedCount = periods.length - MAX_PERIOD_COUNT;
  return [
    ...periods.slice(0, MAX_PERIOD_COUNT).sort((first, second) => first.start - second.start).map((period) =>
      `${formatPeriod(period, overview)}: use ${formatRange(period)} ${period.sum > 0 ? "more" : "less"} than ${baseName}`),
    ...(omittedCount > 0 ? [`${formatCount(omittedCount, "further period")}, which the chart shows`] : []),
  ];
}

/** Returns whether the rest of an opted-out home's instruction is not its default plan. */
function keepsMovedPlan(overview) {
  const { day, status } = overview;
  return Boolean(day?.opted_out) && (day.instruction.default === false
    || findDifferences(overview, day.default_values ?? []).some((period) => period.end > Date.parse(status.time)));
}

/** Returns whether the rest of the schedule runs a device, or has power that the previous day has planned. */
function hasDueLoads({ day, slots, status }) {
  const due = slots.filter((slot) => slot.end > Date.parse(status.time));
  if (!day) return due.length > 0;
  const submitted = day.plans.find((plan) => plan.default)?.values ?? [];
  return due.some((slot) => Object.values(slot.setpoints ?? {}).some(Boolean))
    || toSlots(day.instruction, day.instruction.values).some(({ end, watts }, slot) =>
      end > Date.parse(status.time) && Math.abs(watts - submitted[slot]) >= MIN_DIFFERENCE_WATTS);
}

function describePeak(overview) {
  const peakWatts = Math.max(...overview.slots.map((slot) => slot.watts));
  const [period] = findPeriods(overview.slots.filter((slot) => slot.watts === peakWatts));
  return peakWatts > 0 ? [`${formatPeriod(period, overview)}: your highest use, ${formatRoundedPower(peakWatts)}`] : [];
}

function describePlan(overview) {
  const defaultValues = overview.day?.default_values;
  if (!defaultValues) return describePeak(overview);
  const differences = describeDifferences(overview, defaultValues, "usual");
  const { moved_earlier: movedEarlier, moved_night: movedNight } = overview.day;
  const night = movedNight ? ["The previous day's plan has moved a load in this day's first hours"] : [];
  const usual = movedEarlier ? "A load was moved before your last change. From then on, your use is as usual" : "Your use stays as usual";
  const rest = differences.length > 0 ? differences : [movedNight && !movedEarlier ? "This day's plan moves nothing else" : usual];
  return [...night, ...rest, ...describePeak(overview)];
}

/** Returns the name and the wording of a setpoint of EMHASS. Other names are shown as they are. */
function describeSetpoint(name) {
  const [, kind, suffix] = name.match(/^P_(deferrable|batt|PV_curtailment)_?(.*)$/) ?? [];
  return {
    deferrable: [`Device ${suffix}`, (period) => `runs at ${formatRange(period)}`],
    batt: [`Battery ${suffix}`, (period) => `${period.sum > 0 ? "discharges" : "charges"} at ${formatRange(period)}`],
    PV_curtailment: [`Solar panels ${suffix}`, (period) => `reduced by ${formatRange(period)}`],
  }[kind] ?? [name, (period) => formatRange(period, formatQuantity)];
}

function createList(sentences) {
  return sentences.map((sentence) => createElement("li", {}, sentence));
}

/** Lists the setpoints until the day or its plan ends, and the payload's single values such as a start time. */
function createDeviceLists(overview) {
  const names = new Set(overview.slots.flatMap((slot) => Object.keys(slot.setpoints ?? {})));
  const payload = overview.day?.instruction.payload;
  const settings = Object.entries(payload?.constructor === Object ? payload : {})
    .filter(([, value]) => typeof value !== "object")
    .map(([name, value]) => `${name.replaceAll("_", " ")}: ${value}`);
  return [
    ...[...names].map((name) => {
      const [title, describePower] = describeSetpoint(name);
      const slots = overview.slots.map((slot) => ({ ...slot, watts: slot.setpoints?.[name] }));
      return [overview.devices.find((device) => device.setpoint === name)?.name ?? title, findPeriods(slots).map((period) => `${formatPeriod(period, overview)}: ${describePower(period)}`)];
    }),
    ["Settings", settings],
  ].filter(([, sentences]) => sentences.length > 0).flatMap(([title, sentences]) =>
    [createElement("h3", {}, title), createElement("ul", {}, ...createList(sentences))]);
}

/** Returns whether an amendment changed the instruction of a home that takes part. */
function isChangedByAmendment(day) {
  return Boolean(day?.last_change) && !day.opted_out;
}

function createAmendmentNotice(overview) {
  const { day, status } = overview;
  const describeAdjustment = (instant) => `Your host received an adjustment from the cooperative ${formatMoment(instant, status)}`;
  if (isChangedByAmendment(day)) {
    const { changed_at: changedAt, previous_values: previousValues } = day.last_change;
    // An amendment counts an opt-out as a move to the default plan, which stays after an undo.
    const summary = day.instruction.default
      ? `Your plan changed back to your default plan. Your host received the confirmation ${formatMoment(changedAt, status)}.`
      : `${describeAdjustment(changedAt)}, and your plan changed.`;
    return [
      createElement("strong", {}, summary),
      createElement("ul", {}, ...createList(describeDifferences(overview, previousValues, "planned before"))),
    ];
  }
  // After an opt-out or new plans, both curves come from plans that the amendment did not have.
  const isUnchanged = day?.previous_values?.every((watts, slot) => watts === day.instruction.values[slot])
    && !day.opted_out && day.instruction.source === "selection";
  return isUnchanged ? [`${describeAdjustment(day.instruction.confirmed_at)}. Your plan stayed the same.`] : [];
}
