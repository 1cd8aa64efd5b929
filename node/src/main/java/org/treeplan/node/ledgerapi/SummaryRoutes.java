package org.treeplan.node.ledgerapi;

import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import java.time.InstantSource;
import java.time.LocalDate;
import java.util.Objects;
import java.util.function.Function;
import org.treeplan.node.http.Requests;
import org.treeplan.protocol.ledger.Ledger;
import org.treeplan.protocol.ledger.LedgerState;
import org.treeplan.protocol.registry.ApiCredential;
import org.treeplan.protocol.run.RunStatus;
import org.treeplan.protocol.runtime.RefusedException;

/** The routes that summarize more than one run: current runs, savings and software versions. */
record SummaryRoutes(Ledger ledger, InstantSource clock) {
  void registerRoutes(RoutesConfig routes) {
    routes.get(
        "/v1/current-runs",
        context ->
            serveQuery(
                context,
                state ->
                    new RunView.Listing(
                        CurrentRuns.listRuns(
                            state, clock.instant(), NodeAccess.forCaller(context, state)))));
    routes.get(
        "/v1/runs/{id}/baseline",
        context ->
            serveQuery(
                context,
                state ->
                    createBaseline(
                        state, context.pathParam("id"), NodeAccess.forCaller(context, state))));
    routes.get(
        "/v1/savings",
        context ->
            serveQuery(
                context,
                state ->
                    SavingsView.create(
                        state, parseDate(context, "from"), parseDate(context, "to"))));
    routes.get(
        "/v1/versions",
        context ->
            serveQuery(
                context, state -> VersionView.createListing(ledger.getSoftware(), clock.millis())));
  }

  /** No response names a home. */
  private void serveQuery(Context context, Function<LedgerState, Object> query) {
    Requests.sendJson(
        context, new LedgerAccess(ledger).readState(context, ApiCredential.Role.GRID, query));
  }

  private static BaselineView createBaseline(LedgerState state, String runId, NodeAccess access) {
    RunStatus run = state.getRun(runId);
    if (run.latestRound().isEmpty()) {
      throw new RefusedException(
          RefusedException.Reason.NOT_FOUND, "round 0 of run " + runId + " is not committed");
    }
    return new Baselines(state, access).createBaseline(run);
  }

  static LocalDate parseDate(Context context, String name) {
    return Requests.parseDate(name, Objects.requireNonNullElse(context.queryParam(name), ""));
  }
}
