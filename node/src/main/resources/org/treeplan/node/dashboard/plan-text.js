// A household's plan as sentences: when it differs from another plan, and what each device does.

/** A smaller difference between two plans is not worth a sentence. */
const MIN_DIFFERENCE_WATTS = 50;
const MAX_PERIOD_COUNT = 6;

/** Returns `values` as slots in the form of the schedule's. */
function toSlots({ start, slot_seconds: slotSeconds }, values) {
  const getMillis = (index) => Date.parse(start) + index * slotSeconds * 1000;
  return values.map((watts, index) => ({ start: getMillis(index), end: getMillis(index + 1), watts }));
}

/** Merges consecutive `slots` of the same sign into periods with their mean power, and omits zeros. */
function findPeriods(slots) {
  const periods = [];
  for (const { start, end, watts } of slots.filter((slot) => slot.watts)) {
    const last = periods.at(-1);
    if (last?.end === start && Math.sign(last.sum) === Math.sign(watts)) {
      Object.assign(last, { end, sum: last.sum + watts, count: last.count + 1 });
    } else {
      periods.push({ start, end, sum: watts, count: 1 });
    }
  }
  return periods.map((period) => ({ ...period, watts: period.sum / period.count }));
}

function formatRoundedPower(watts) {
  return formatPower(Number(Math.abs(watts).toPrecision(2)));
}

function formatPeriod({ start, end }, { date, status }) {
  const isNextDay = (millis) => formatTime(millis, status.time_zone, { dateStyle: "short" })
    !== formatTime(date, "UTC", { dateStyle: "short" });
  const suffix = isNextDay(start) ? " after midnight" : isNextDay(end - 1) ? " the next day" : "";
  return `${formatClockTime(start, status.time_zone)} to ${formatClockTime(end, status.time_zone)}${suffix}`;
}

/** Returns one sentence per period, in time order, for the periods with the most energy. */
function describePeriods(slots, overview, describePower) {
  const periods = findPeriods(slots).sort((first, second) => Math.abs(second.sum) - Math.abs(first.sum));
  const omittedCount = periods.length - MAX_PERIOD_COUNT;
  return [
    ...periods.slice(0, MAX_PERIOD_COUNT).sort((first, second) => first.start - second.start)
      .map((period) => `${formatPeriod(period, overview)}: ${describePower(period.watts)}`),
    ...(omittedCount > 0 ? [`${formatCount(omittedCount, "smaller period")} besides`] : []),
  ];
}

/** Describes the instruction minus `baseValues`, in the slots that both cover. */
function describeDifferences(overview, baseValues, baseName) {
  const { instruction } = overview.day;
  const differences = instruction.values.slice(0, baseValues.length)
    .map((watts, slot) => watts - baseValues[slot])
    .map((watts) => (Math.abs(watts) < MIN_DIFFERENCE_WATTS ? 0 : watts));
  return describePeriods(toSlots(instruction, differences), overview,
    (watts) => `use ${formatRoundedPower(watts)} ${watts > 0 ? "more" : "less"} than ${baseName}`);
}

function describePeak(overview) {
  const peakWatts = Math.max(...overview.slots.map((slot) => slot.watts));
  const [period] = findPeriods(overview.slots.filter((slot) => slot.watts === peakWatts));
  return peakWatts > 0 ? [`${formatPeriod(period, overview)}: your highest use, ${formatRoundedPower(peakWatts)}`] : [];
}

function describePlan(overview) {
  const defaultPlan = overview.day?.plans.find((plan) => plan.default);
  if (!defaultPlan) return describePeak(overview);
  const differences = describeDifferences(overview, defaultPlan.values, "usual");
  return [...(differences.length > 0 ? differences : ["Your use stays as usual"]), ...describePeak(overview)];
}

/** Returns the name and the wording of a setpoint of EMHASS. Other names are shown as they are. */
function describeSetpoint(name) {
  const [, kind, suffix] = name.match(/^P_(deferrable|batt|PV_curtailment)_?(.*)$/) ?? [];
  return {
    deferrable: [`Device ${suffix}`, (watts) => `runs at ${formatRoundedPower(watts)}`],
    batt: [`Battery ${suffix}`, (watts) => `${watts > 0 ? "discharges" : "charges"} at ${formatRoundedPower(watts)}`],
    PV_curtailment: [`Solar panels ${suffix}`, (watts) => `reduced by ${formatRoundedPower(watts)}`],
  }[kind] ?? [name, formatQuantity];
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
      return [title, describePeriods(slots, overview, describePower)];
    }),
    ["Settings", settings],
  ].filter(([, sentences]) => sentences.length > 0).flatMap(([title, sentences]) =>
    [createElement("h3", {}, title), createElement("ul", {}, ...createList(sentences))]);
}

/** Returns whether the amendment in force changed the instruction. */
function isChangedByAmendment(day) {
  return Boolean(day?.previous_values?.some((watts, slot) => watts !== (day.instruction.values[slot] ?? watts)));
}

function createAmendmentNotice(overview) {
  const { day, status } = overview;
  if (!day?.previous_values) return [];
  const introduction = `The cooperative made an adjustment ${formatMoment(day.instruction.confirmed_at, status)}`;
  if (!isChangedByAmendment(day)) {
    // After an opt-out or new plans, both curves come from plans that the amendment did not have.
    const isComparable = !day.opted_out && day.instruction.source === "selection";
    return isComparable ? [`${introduction}. Your plan stayed the same.`] : [];
  }
  return [
    createElement("strong", {}, `${introduction}, and your plan changed.`),
    createElement("ul", {}, ...createList(describeDifferences(overview, day.previous_values, "planned before"))),
  ];
}
