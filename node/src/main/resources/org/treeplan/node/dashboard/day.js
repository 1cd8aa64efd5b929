// One day of a household: its instruction, its other plans and the prices.

const PRICE_NOTES = {
  peak: "These prices are not money: they are high when all homes together use the most.",
  price: "These are the prices that the operator set for the day.",
};
const GENERIC_PRICE_NOTE = "These prices are not money: they are high when more load harms the operator's goal.";
const KEPT_PLAN_NOTE = "You opted out, but you cannot return to your default plan: "
  + "a part of this plan has already run, or the default plan conflicts with the plans of the day before or after.";

function formatPlanName(plan, index, movedEarlier = plan.moved_earlier) {
  return plan.id || (movedEarlier ? "Revised plan" : plan.default ? "Default plan" : `Plan ${index}`);
}

function describeSource(overview) {
  const { day, slots } = overview;
  if (!day) {
    return slots.length > 0 ? "The previous day's plan continues into this day." : "Your host has no plans for this day.";
  }
  const { instruction, opted_out: isOptedOut, plans } = day;
  const optOut = plans.length === 0 ? "You opted out, but your host has lost your default plan, and keeps this one."
    : keepsMovedPlan(overview) ? KEPT_PLAN_NOTE : "You opted out, so you follow your default plan.";
  const source = isOptedOut ? optOut : {
    selection: instruction.final ? "The cooperative counts on you to follow this plan." : "This is your plan so far.",
    nearest: "The cooperative counted a plan that no longer applies. Of your plans, your host has chosen this one by its price and by what the cooperative expects.",
    recommendation: "The cooperative has not counted your plans. Your host recommends this one at the day's prices.",
    default: ["This is the last plan that your host has recorded.", "This is your only plan."][plans.length]
      ?? `Your host has ${plans.length} plans. Without a result, ${instruction.default ? "your default plan" : "one that continues what is already planned"} applies.`,
  }[instruction.source];
  return instruction.has_newer_plans ? `${source} Your newer plans are stored for a later planning.` : source;
}

/** Returns each plan's price minus the default plan's, as a share of the default plan's gross price. */
function computePriceChanges(plans, prices) {
  const base = plans.find((plan) => plan.default)?.values ?? [];
  const sumSlots = (getTerm) =>
    prices.slice(0, base.length).reduce((sum, price, slot) => sum + getTerm(price, slot), 0);
  const gross = sumSlots((price, slot) => Math.abs(price * base[slot]));
  return plans.map(({ values }) => sumSlots((price, slot) => price * (values[slot] - base[slot])) / gross);
}

function describePriceChange(day) {
  if (day.moved_earlier) return "The prices moved a load earlier on this day. Since your last change, they have had no further effect.";
  if (day.opted_out && day.instruction.default !== true) return "This plan was chosen before you opted out.";
  if (day.opted_out || day.plans.length === 1) return "The prices had no effect on your plan.";
  if (isChangedByAmendment(day) && day.instruction.default) return "An adjustment or an earlier opt-out returned you to your default plan.";
  if (isChangedByAmendment(day)) return "The cooperative's adjustment chose this plan, for example to stay within a limit of the grid. These prices do not show limits.";
  // A recommendation responds to the result, and a selection to the prices that led to it.
  const isInitial = day.instruction.source === "selection" && day.initial_prices.length > 0;
  const percentages = computePriceChanges(day.plans, isInitial ? day.initial_prices : day.prices)
    .map((change) => Math.round(100 * change));
  const chosen = percentages[day.chosen_index];
  if (!Number.isFinite(chosen)) return "";
  const context = `At the prices ${isInitial ? "before" : "after"} the homes moved`;
  if (chosen < 0) return `${context}, this plan costs ${-chosen}% less than your default plan.`;
  if (!day.instruction.default) {
    return `${context}, this plan is not cheaper than your default. Prices shift as homes move, and homes move in groups to hide each other's plans.`;
  }
  return Math.min(...percentages) < 0
    ? `${context}, another plan is cheaper. You keep your default, because other homes' moves, your discomfort, your recent burden and any opt-out during the planning count too.`
    : `${context}, none of your plans is cheaper than your default.`;
}

/** The attributes of a row and its radio button never change, so an update keeps the focus. */
function createCandidateRows(day) {
  const columns = [day.initial_prices, day.prices].map((prices) => computePriceChanges(day.plans, prices));
  return day.plans.map((plan, index) => {
    const isChosen = index === day.chosen_index;
    const marks = [isChosen && "chosen", plan.default && plan.id && "default"].filter(Boolean);
    const name = createElement("span", { ariaCurrent: String(isChosen) },
      formatPlanName(plan, index), createElement("p", { className: "note" }, marks.join(", ")));
    const radio = createElement("input", { type: "radio", name: "compared", value: index });
    return createElement("tr", {}, ...[
      createElement("label", {}, radio, name),
      formatQuantity(plan.cost),
      ...columns.map((changes) => formatNumber(changes[index], { style: "percent", signDisplay: "exceptZero" })),
    ].map((cell) => createElement("td", {}, cell)));
  });
}

function drawDayCharts(day, timeZone, comparedIndex) {
  const { instruction, plans, prices, default_values: defaultValues, initial_prices: initialPrices } = day;
  const display = {
    slotLabel: "Time",
    formatSlot: (slot) =>
      formatClockTime(Date.parse(instruction.start) + slot * instruction.slot_seconds * 1000, timeZone),
  };
  const createSeries = (label, values, stroke, style) =>
    ({ label, points: extendToDayEnd(values), stroke, paths: uPlot.paths.stepped({ align: 1 }), ...style });
  const compared = plans[comparedIndex];
  const series = [
    createSeries("Your plan", instruction.values, COLORS.after, { fill: `${COLORS.after}22` }),
    defaultValues && createSeries("Default", defaultValues, COLORS.before, { dash: [6, 4] }),
    isChangedByAmendment(day) && createSeries("Planned before", day.last_change.previous_values, COLORS.amended, { width: 1 }),
    compared && createSeries(formatPlanName(compared, comparedIndex), compared.values, COLORS.limit),
  ].filter(Boolean);
  const key = JSON.stringify([instruction.start, instruction.slot_seconds, series.map((line) => line.label)]);
  drawChart("plan-chart", key,
    { x: createSlotAxis(instruction.values.length, display), series, formatValue: formatPower });
  if (prices.length === 0) return;
  drawChart("price-chart", key + initialPrices.length, {
    x: createSlotAxis(prices.length, display),
    series: [
      ...(initialPrices.length > 0 ? [createSeries("Price before", initialPrices, COLORS.before)] : []),
      createSeries("Price after", prices, COLORS.after),
    ],
    formatValue: (price) => formatPercent(price, 0),
  });
}

function renderSummary(overview) {
  const { day, isOptedOut } = overview;
  const state = isOptedOut ? "opted_out" : day && (day.instruction.final ? "final" : "provisional");
  updateChildren("plan-name", [day ? formatPlanName(day.instruction, day.instruction.plan_index, day.moved_earlier) : "No plans"]);
  updateChildren("state", state ? [createBadge(state)] : []);
  updateChildren("progress", [describeProgress(overview)]);
  const notice = createAmendmentNotice(overview);
  getElement("amendment").hidden = notice.length === 0;
  updateChildren("amendment", notice);
  updateChildren("explanation", [describeSource(overview)]);
  updateChildren("plan-steps", createList(describePlan(overview)));
  updateChildren("devices", createDeviceLists(overview));
  const nextStep = describeNextStep(overview);
  updateChildren("next-step", nextStep ? [createElement("strong", {}, "What to do: "), nextStep] : []);
}

/** `comparedIndex` is the plan that the chart shows in addition, if any. */
function renderDetails(day, status, comparedIndex) {
  getElement("prices").hidden = day.prices.length === 0;
  updateChildren("price-explanation", [describePriceChange(day)]);
  updateChildren("price-note", [PRICE_NOTES[day.cost] ?? GENERIC_PRICE_NOTE]);
  getElement("candidates").hidden = day.plans.length === 0;
  updateChildren("candidate-rows", createCandidateRows(day));
  document.getElementsByName("compared").forEach((radio, index) => { radio.checked = index === comparedIndex; });
  drawDayCharts(day, status.time_zone, comparedIndex);
}
