package org.treeplan.node.ledgerapi;

import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.treeplan.core.grid.Grid;
import org.treeplan.node.http.Json;
import org.treeplan.node.http.Requests;
import org.treeplan.node.series.InputErrors;
import org.treeplan.protocol.grid.GridDefinition;
import org.treeplan.protocol.ledger.Ledger;
import org.treeplan.protocol.ledger.LedgerState;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.registry.ApiCredential.Role;
import org.treeplan.protocol.registry.Registry;
import org.treeplan.protocol.run.JoinPeriod;
import org.treeplan.protocol.run.RunPhase;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.TreeSettings;

/** The routes of the grid. One ledger entry stores it and reopens the joining runs with it. */
record GridRoutes(Ledger ledger, InstantSource clock) {
  private static final String PATH = "/v1/grid";

  void registerRoutes(RoutesConfig routes) {
    LedgerAccess access = new LedgerAccess(ledger);
    routes.get(
        PATH,
        context -> {
          int minMovers =
              Requests.parseQueryInt(context, "min_movers", TreeSettings.DEFAULT_MIN_MOVERS);
          Requests.sendJson(
              context,
              access.readState(
                  context,
                  Role.GRID,
                  state ->
                      GridView.create(state, minMovers, NodeAccess.forCaller(context, state))));
        });
    routes.put(
        PATH,
        context ->
            Requests.sendJson(context, access.runAsOperator(context, () -> setGrid(context))));
    routes.delete(
        PATH,
        context ->
            Requests.sendJson(
                context,
                access.runAsOperator(
                    context, () -> commitGrid(context, registry -> GridDefinition.NONE))));
  }

  /** Throws an {@code INVALID} refusal unless {@code grid} has each of {@code nodeIds}. */
  static void requireNodes(GridDefinition grid, List<String> nodeIds) {
    Set<String> knownIds = grid.listNodes().stream().map(Grid.Node::id).collect(Collectors.toSet());
    List<String> unknownIds = nodeIds.stream().filter(id -> !knownIds.contains(id)).toList();
    if (!unknownIds.isEmpty()) {
      throw InputErrors.createError(
          "the grid has no node "
              + InputErrors.quoteItems(unknownIds)
              + "; see 'treeplan grid show'");
    }
  }

  private CompletableFuture<GridView> setGrid(Context context) {
    GridBody body =
        Json.parse(Requests.readBody(context, Requests.MAX_BUFFERED_BODY_BYTES), GridBody.class);
    // Only the check that needs the registry holds the ledger's lock.
    GridDefinition grid = body.createDefinition(id -> true);
    return commitGrid(
        context,
        registry -> {
          body.requireKnownAgents(
              id ->
                  registry.isEnrolled(id) || !registry.getInvitations().listPending(id).isEmpty());
          return grid;
        });
  }

  private CompletableFuture<GridView> commitGrid(
      Context context, Function<Registry, GridDefinition> createGrid) {
    return new WriteRequest(ledger, context)
        .commitSettings(state -> createUpdate(state, state.readRegistry(createGrid)))
        .thenCompose(
            done ->
                ledger.read(
                    state ->
                        GridView.create(
                            state, TreeSettings.DEFAULT_MIN_MOVERS, NodeAccess.OPERATOR)));
  }

  private Command.Reconfigure createUpdate(LedgerState state, GridDefinition grid) {
    if (grid.withInputs(state.getGrid().inputs()).equals(state.getGrid())
        || (grid.nodes().isEmpty() && state.getGrid().nodes().isEmpty())) {
      return new Command.Reconfigure(state.getRevision(), List.of(), List.of());
    }
    return new Command.Reconfigure(
        state.getRevision(),
        List.of(),
        listReopenings(state, clock, run -> true),
        Optional.of(grid));
  }

  /** Returns the requests that replace the joining runs which pass {@code filter}. */
  static List<RunRequest> listReopenings(
      LedgerState state, InstantSource clock, Predicate<RunRequest> filter) {
    return state.listRuns().stream()
        .filter(run -> run.phase() == RunPhase.JOINING && filter.test(run.request()))
        .map(run -> JoinPeriod.prepareReopening(run.request(), clock.instant()))
        .toList();
  }
}
