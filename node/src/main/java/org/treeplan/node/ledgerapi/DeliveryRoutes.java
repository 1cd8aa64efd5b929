package org.treeplan.node.ledgerapi;

import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import java.time.InstantSource;
import java.time.LocalDate;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.treeplan.node.http.Requests;
import org.treeplan.protocol.ledger.Ledger;
import org.treeplan.protocol.ledger.LedgerState;
import org.treeplan.protocol.registry.ApiCredential.Role;
import org.treeplan.protocol.run.RunStatus;
import org.treeplan.protocol.runtime.RefusedException;

/** The routes under {@code /v1/delivery}. */
record DeliveryRoutes(Ledger ledger, InstantSource clock) {
  private static final String RUNS_PATH = "/v1/delivery/{date}/runs";

  void registerRoutes(RoutesConfig routes) {
    var access = new LedgerAccess(ledger);
    routes.get("/v1/delivery", context -> Requests.sendJson(context, listDays(context)));
    routes.get(
        RUNS_PATH,
        context ->
            Requests.sendJson(
                context,
                access.readState(
                    context,
                    Role.READ_ONLY,
                    state ->
                        new DeliveryRunView.Listing(
                            streamRuns(state, context)
                                .map(run -> DeliveryRunView.create(state, run))
                                .toList()))));
    routes.get(
        "/v1/delivery/{date}/unmetered-homes",
        context ->
            Requests.sendJson(
                context,
                access.readState(
                    context, Role.OPERATOR, state -> listUnmeteredHomes(state, context))));
    routes.post(
        RUNS_PATH,
        context ->
            Requests.sendJson(context, access.runAsOperator(context, () -> openRun(context))));
  }

  private CompletableFuture<DeliveryRunView> openRun(Context context) {
    LocalDate date = Requests.parseDate("date", context.pathParam("date"));
    WriteRequest write = new WriteRequest(ledger, context);
    long nonce = RunRequests.deriveNonce(write.getKey());
    return write
        .commitChange(DeliveryScheduler.createCommand(nonce, date, clock.instant()))
        .thenCompose(
            done ->
                ledger.read(
                    state ->
                        streamRuns(state, context)
                            .filter(run -> run.request().nonce() == nonce)
                            .map(run -> DeliveryRunView.create(state, run))
                            .findAny()
                            .orElseThrow()));
  }

  private static DeliveryView.UnmeteredHomes listUnmeteredHomes(
      LedgerState state, Context context) {
    String date = Requests.parseDate("date", context.pathParam("date")).toString();
    RunStatus run =
        state.listResults(List.of(date)).stream()
            .flatMap(result -> DeliveryView.findFinalRun(state, result).stream())
            .findAny()
            .orElseThrow(
                () ->
                    new RefusedException(
                        RefusedException.Reason.NOT_FOUND,
                        "no readings have been collected for " + date));
    int[] agents = state.listUnmeteredAgents(run.number());
    return new DeliveryView.UnmeteredHomes(
        run.id(), state.readRegistry(registry -> RunViews.listAgentIds(agents, registry)));
  }

  private static Stream<RunStatus> streamRuns(LedgerState state, Context context) {
    String date = Requests.parseDate("date", context.pathParam("date")).toString();
    return state.listDeliveryRuns(date).stream();
  }

  private CompletableFuture<DeliveryView.Listing> listDays(Context context) {
    String nodeId = context.queryParam("node");
    return new LedgerAccess(ledger)
        .readItems(
            context,
            Role.GRID,
            state ->
                SavingsView.listResults(
                        state,
                        SummaryRoutes.parseDate(context, "from"),
                        SummaryRoutes.parseDate(context, "to"))
                    .stream()
                    .map(result -> result.request().date())
                    .toList(),
            (date, state) ->
                state.listResults(List.of(date)).stream()
                    .findAny()
                    .flatMap(
                        result ->
                            DeliveryView.create(
                                state, result, nodeId, NodeAccess.forCaller(context, state))))
        .thenApply(DeliveryView.Listing::new);
  }
}
