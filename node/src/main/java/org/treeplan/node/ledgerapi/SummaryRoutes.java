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

/** The routes that summarize more than one run: savings and software versions. */
record SummaryRoutes(Ledger ledger, InstantSource clock) {
  void registerRoutes(RoutesConfig routes) {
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

  private void serveQuery(Context context, Function<LedgerState, Object> query) {
    Requests.sendJson(
        context, new LedgerAccess(ledger).readState(context, ApiCredential.Role.READ_ONLY, query));
  }

  private static LocalDate parseDate(Context context, String name) {
    return Requests.parseDate(name, Objects.requireNonNullElse(context.queryParam(name), ""));
  }
}
