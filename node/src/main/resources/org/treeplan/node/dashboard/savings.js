// The savings of one calendar month, at first that of the displayed run.

function getSavingsPeriod() {
  const date = new Date(session.overview.run.date);
  const month = date.getUTCMonth() + (session.monthOffset ?? 0);
  const formatDate = (...monthAndDay) =>
    new Date(Date.UTC(date.getUTCFullYear(), ...monthAndDay)).toISOString().slice(0, 10);
  return { from: formatDate(month, 1), to: formatDate(month + 1, 0) };
}

function listSavingsTiles(savings) {
  const repeatedCount = savings.days.filter((day) => day.baseline_run !== day.run).length;
  const peaks = [savings.baseline_peak_watts, savings.peak_watts];
  return [
    ["Monthly peak saved", formatPower(computeSavedWatts(...peaks)),
      `${formatSavedShare(...peaks)} of ${formatPower(savings.baseline_peak_watts)} before optimization`],
    ["Daily peak saved", formatPower(savings.mean_peak_saved_watts), "mean"],
    ["Energy shifted", `${formatPower(savings.shifted_watt_hours)}h`, "to other times of day"],
    ["Days with a result", formatNumber(savings.days.length),
      repeatedCount > 0 ? `${repeatedCount} amended or repeated` : ""],
  ];
}

function renderSavings(savings) {
  const hasDays = savings.days.length > 0;
  updateChildren("month", [formatTime(savings.from, "UTC", { month: "long", year: "numeric" })]);
  updateChildren("savings-tiles",
    hasDays ? listSavingsTiles(savings).map(createTile) : ["No final result in this month."]);
  getElement("savings-chart").hidden = savings.days.length < 2;
  if (savings.days.length >= 2) drawSavingsChart(savings);
}

async function refreshSavings() {
  const owner = session;
  const period = getSavingsPeriod();
  const [{ value, reason: error }] =
    await Promise.allSettled([fetchJson(`savings?${new URLSearchParams(period)}`)]);
  if (owner !== session || period.from !== getSavingsPeriod().from) return;
  if (value) renderSavings(value);
  else updateChildren("savings-tiles", [`Not available: ${error.message}.`]);
}

function changeMonth(step) {
  session.monthOffset = (session.monthOffset ?? 0) + Number(step);
  refreshSavings();
}
