// Plan files have no calendar, so the report numbers the slots.

const { run, rounds, options } = JSON.parse(getElement("data").textContent);
const scale = options.unitless_scale;
// Round 0 of a classic run is not the default plans.
run.peak_before_watts = Math.max(...options.baseline.total_watts);
renderRun(run, rounds, {
  baseline: { ...options.baseline, nodes: rounds[0].nodes },
  title: `Result for ${formatCount(run.agent_count, "agent")}`,
  subtitle: `${formatCount(run.slot_count, "slot")} · minimizes ${run.cost}`,
  gap: { label: "Proven within", text: options.proven_excess },
  slotLabel: "Slot",
  formatSlot: String,
  formatPower: scale === null ? formatPower : (value) => formatQuantity(value / scale),
});
