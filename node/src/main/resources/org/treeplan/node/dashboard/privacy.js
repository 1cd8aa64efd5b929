// The home's privacy floor: the fewest homes among which its changes are hidden.

const FLOOR_LABELS = new Map([[5, "helps your street"], [32, "the usual size"]]);

function renderPrivacy({ agentId, privacy }) {
  const request = session.floorRequest?.agentId === agentId ? session.floorRequest : undefined;
  const floors = [...new Set([...FLOOR_LABELS.keys(), 8, 16, privacy.min_movers])].sort((first, second) => first - second);
  updateChildren("floor", floors.map((floor) => createElement("option", { value: String(floor) },
    [`${floor} homes`, FLOOR_LABELS.get(floor)].filter(Boolean).join(": "))));
  getElement("floor").value = String(request?.isPending ? request.floor : privacy.min_movers);
  getElement("floor-note").classList.toggle("failure", Boolean(request?.hasFailed));
  updateChildren("floor-note", [request?.note ?? ""]);
}

/** Sends the requests one after another, so that the last choice wins. */
function setFloor(floor) {
  const agentId = session.agentId ?? session.overview.agentId;
  const previous = session.floorRequest;
  const request = session.floorRequest = { agentId, floor, isPending: true, note: "Saving…" };
  renderPrivacy(session.overview);
  request.completion = Promise.resolve(previous?.completion).then(async () => {
    try {
      await fetchResponse(`${getAgentPath(agentId)}/privacy`, "PUT", { "Content-Type": "application/json" },
        JSON.stringify({ min_movers: floor }));
      request.note = "Saved. A larger group applies at once, and a smaller one from the next planning.";
    } catch (error) {
      Object.assign(request, { hasFailed: true, note: `Your choice is not confirmed: ${error.message}.` });
    }
    request.isPending = false;
    pollHost();
  });
}
