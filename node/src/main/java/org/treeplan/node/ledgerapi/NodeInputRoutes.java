package org.treeplan.node.ledgerapi;

import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import java.time.Instant;
import java.time.InstantSource;
import java.time.LocalDate;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.core.grid.SlotLimits;
import org.treeplan.node.config.ClusterConfig;
import org.treeplan.node.http.Json;
import org.treeplan.node.http.Requests;
import org.treeplan.node.series.InputErrors;
import org.treeplan.protocol.grid.NodeInput;
import org.treeplan.protocol.grid.NodeInputs;
import org.treeplan.protocol.ledger.Ledger;
import org.treeplan.protocol.ledger.LedgerState;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.registry.ApiCredential.Role;

/**
 * The routes of the nodes' curves on one date. Like a change of the grid, a change applies to every
 * run that has not started, including later amendments.
 */
record NodeInputRoutes(Ledger ledger, ClusterConfig cluster, InstantSource clock) {
  private static final String PATH = "/v1/inputs/{date}/nodes";

  void registerRoutes(RoutesConfig routes) {
    LedgerAccess access = new LedgerAccess(ledger);
    routes.get(
        PATH,
        context -> {
          LocalDate date = Requests.parseDate("date", context.pathParam("date"));
          Requests.sendJson(
              context,
              access.readState(
                  context,
                  Role.GRID,
                  state -> createView(state, date, NodeAccess.forCaller(context, state)::canList)));
        });
    routes.patch(
        PATH,
        context ->
            Requests.sendJson(context, access.runAsOperator(context, () -> setInputs(context))));
  }

  private CompletableFuture<NodeInputsBody> setInputs(Context context) {
    LocalDate date = InputRoutes.parseChangedDate(context, cluster, clock);
    NodeInputsBody body =
        Json.parse(Requests.readBody(context, Requests.MAX_BODY_BYTES), NodeInputsBody.class);
    Set<String> nodeIds = new HashSet<>();
    for (NodeInputsBody.Node node : body.nodes()) {
      if (!nodeIds.add(node.nodeId())) {
        throw InputErrors.createError(
            "node_id " + InputErrors.quoteText(node.nodeId()) + " occurs twice");
      }
    }
    return new WriteRequest(ledger, context)
        .commitSettings(state -> RunRequests.refuseInvalid(() -> createUpdate(state, date, body)))
        .thenCompose(done -> ledger.read(state -> createView(state, date, nodeIds::contains)));
  }

  private Command.Reconfigure createUpdate(LedgerState state, LocalDate date, NodeInputsBody body) {
    NodeInputs inputs = state.getGrid().inputs();
    Map<String, SlotLimits> stored = inputs.getCurves(date.toString());
    DeliveryDay day = RunRequests.createDay(date, cluster);
    List<NodeInput> changes =
        body.nodes().stream()
            .map(
                node ->
                    new NodeInput(
                        date.toString(),
                        node.nodeId(),
                        day.slotSeconds(),
                        node.applyTo(stored.getOrDefault(node.nodeId(), SlotLimits.NONE), day)))
            .toList();
    // The inputs of a node that the grid has lost can still be removed.
    GridRoutes.requireNodes(
        state.getGrid(),
        changes.stream()
            .filter(
                input ->
                    !input.curves().equals(SlotLimits.NONE) || !stored.containsKey(input.nodeId()))
            .map(NodeInput::nodeId)
            .toList());
    boolean isChanged =
        changes.stream()
            .anyMatch(
                input ->
                    !input.curves().equals(stored.getOrDefault(input.nodeId(), SlotLimits.NONE)));
    List<String> affectedDates = List.of(date.toString(), date.minusDays(1).toString());
    // Yesterday's result can be amended until its lookahead ends.
    LocalDate firstDate =
        LocalDate.ofInstant(
                Instant.ofEpochMilli(state.getConfirmedMillis(clock.millis())), cluster.timeZone())
            .minusDays(1);
    Stream<NodeInput> removals =
        inputs.entries().stream()
            .filter(input -> LocalDate.parse(input.date()).isBefore(firstDate))
            .map(input -> new NodeInput(input.date(), input.nodeId(), 0, SlotLimits.NONE));
    return new Command.Reconfigure(
            state.getRevision(),
            List.of(),
            GridRoutes.listReopenings(
                state, clock, run -> isChanged && affectedDates.contains(run.date())))
        .withNodeInputs(Stream.concat(removals, changes.stream()).toList());
  }

  private static NodeInputsBody createView(
      LedgerState state, LocalDate date, Predicate<String> nodeFilter) {
    return new NodeInputsBody(
        state.getGrid().inputs().getCurves(date.toString()).entrySet().stream()
            .filter(entry -> nodeFilter.test(entry.getKey()))
            .map(entry -> NodeInputsBody.Node.create(entry.getKey(), entry.getValue()))
            .toList());
  }
}
