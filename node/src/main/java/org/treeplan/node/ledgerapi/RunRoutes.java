package org.treeplan.node.ledgerapi;

import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import java.time.InstantSource;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.treeplan.node.config.ClusterConfig;
import org.treeplan.node.http.Json;
import org.treeplan.node.http.Requests;
import org.treeplan.protocol.ledger.Ledger;
import org.treeplan.protocol.ledger.LedgerState;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.registry.ApiCredential.Role;
import org.treeplan.protocol.run.Round;
import org.treeplan.protocol.run.RunPhase;
import org.treeplan.protocol.run.RunStatus;
import org.treeplan.protocol.runtime.RefusedException;
import org.treeplan.protocol.runtime.RefusedException.Reason;

/** The routes under {@code /v1/runs}. */
final class RunRoutes {
  /**
   * A response is built in memory, and a node takes about 400 bytes of it. The runs of one date are
   * always listed.
   */
  private static final int MAX_LISTED_NODE_COUNT = 200_000;

  private final Ledger ledger;
  private final LedgerAccess access;
  private final ClusterConfig cluster;
  private final InstantSource clock;

  RunRoutes(Ledger ledger, ClusterConfig cluster, InstantSource clock) {
    this.ledger = ledger;
    this.access = new LedgerAccess(ledger);
    this.cluster = cluster;
    this.clock = clock;
  }

  void registerRoutes(RoutesConfig routes) {
    routes.post(
        "/v1/runs",
        context ->
            Requests.sendJson(context, access.runAsOperator(context, () -> openRun(context))));
    routes.get("/v1/runs", this::listRuns);
    routes.get(
        "/v1/runs/{id}",
        context ->
            queryRun(
                context,
                (run, state) ->
                    RunViews.createRunView(run, state, NodeAccess.forCaller(context, state))));
    routes.get("/v1/runs/{id}/rounds", this::listRounds);
    routes.get("/v1/runs/{id}/rounds/latest", this::getLatestRound);
    routes.get("/v1/runs/{id}/rounds/{round}", this::getRound);
  }

  private CompletableFuture<OpenRunBody.Opened> openRun(Context context) {
    OpenRunBody body = Requests.readJson(context, OpenRunBody.class);
    WriteRequest write = new WriteRequest(ledger, context);
    // A key that is reused with another body must not return the first body's run.
    long nonce = RunRequests.deriveNonce(write.getKey() + Json.format(body));
    return write
        .commitSettings(
            state ->
                new Command.Reconfigure(
                    state.getRevision(),
                    List.of(),
                    RunRequests.findRun(state, nonce).isPresent()
                        ? List.of()
                        : List.of(
                            new RequestFactory(state, cluster, clock.instant())
                                .createRequest(
                                    body, nonce, LedgerAccess.getCallerName(context, state)))))
        .thenCompose(
            done ->
                ledger.read(
                    state ->
                        new OpenRunBody.Opened(
                            RunRequests.findRun(state, nonce).orElseThrow().id())));
  }

  private void listRuns(Context context) {
    int limit = Requests.parseQueryInt(context, "limit", Integer.MAX_VALUE);
    String rolling = Objects.requireNonNullElse(context.queryParam("rolling"), "all");
    Reason.INVALID.require(
        List.of("all", "current").contains(rolling),
        "rolling is %s, expected all or current",
        rolling);
    Optional<String> date =
        Optional.ofNullable(context.queryParam("date"))
            .map(text -> Requests.parseDate("date", text).toString());
    var nodeCount = new AtomicInteger();
    Requests.sendJson(
        context,
        access
            .readItems(
                context,
                Role.GRID,
                state -> selectRuns(state, date, rolling.equals("all"), limit),
                (listed, state) -> {
                  // Retention may have deleted the run since it was listed.
                  Optional<RunView> view =
                      state.listRuns(listed.date()).stream()
                          .filter(run -> run.id().equals(listed.id()))
                          .findAny()
                          .map(
                              run ->
                                  RunViews.createRunView(
                                      run, state, NodeAccess.forCaller(context, state)));
                  Reason.INVALID.require(
                      date.isPresent()
                          || nodeCount.addAndGet(view.map(run -> run.nodes().size()).orElse(0))
                              <= MAX_LISTED_NODE_COUNT,
                      "the runs have more than %d grid nodes in all; select fewer with date or limit",
                      MAX_LISTED_NODE_COUNT);
                  return view;
                })
            .thenApply(RunView.Listing::new));
  }

  private record ListedRun(String date, String id) {}

  private static List<ListedRun> selectRuns(
      LedgerState state, Optional<String> date, boolean includesReplacedRolling, int limit) {
    return date.map(state::listRuns).orElseGet(state::listRuns).stream()
        .sorted(Comparator.comparingInt(RunStatus::number).reversed())
        .filter(
            run ->
                includesReplacedRolling
                    || !run.request().terms().isRolling()
                    || state.findReplacement(run.id()).isEmpty())
        .limit(limit)
        .map(run -> new ListedRun(run.request().date(), run.id()))
        .toList();
  }

  private void listRounds(Context context) {
    int from = Requests.parseQueryInt(context, "from", 0);
    queryRun(
        context,
        (run, state) -> {
          NodeAccess nodeAccess = NodeAccess.forCaller(context, state);
          return new RoundView.Listing(
              selectRounds(run, state, number -> number >= from)
                  .map(round -> RunViews.createRoundView(run, round, List.of(), nodeAccess))
                  .toList());
        });
  }

  private void getRound(Context context) {
    int requested = Requests.parseNonNegativeInt("round", context.pathParam("round"));
    queryRun(
        context,
        (run, state) ->
            selectRounds(run, state, number -> number == requested)
                .findAny()
                .map(
                    round ->
                        RunViews.createRoundView(run, round, NodeAccess.forCaller(context, state)))
                .orElseThrow(() -> createRoundNotFound(run, requested)));
  }

  private void getLatestRound(Context context) {
    queryRun(
        context,
        (run, state) ->
            RunViews.createRoundView(
                run,
                run.latestRound().orElseThrow(() -> createRoundNotFound(run, 0)),
                NodeAccess.forCaller(context, state)));
  }

  /** A final run never changes, so it stays available without a quorum. */
  private void queryRun(Context context, BiFunction<RunStatus, LedgerState, Object> query) {
    String id = context.pathParam("id");
    Requests.sendJson(
        context,
        access.readWithLocalFallback(
            context,
            Role.GRID,
            state ->
                state.findUnconfirmedRun().isEmpty()
                    && state.listRuns().stream()
                        .anyMatch(run -> run.id().equals(id) && run.phase() == RunPhase.FINAL),
            state -> query.apply(state.getRun(id), state)));
  }

  private static Stream<Round> selectRounds(RunStatus run, LedgerState state, IntPredicate filter) {
    return state.getRounds(run.id()).stream().filter(round -> filter.test(round.number()));
  }

  private static RefusedException createRoundNotFound(RunStatus run, int number) {
    boolean wasCommitted = number < run.latestRound().map(Round::number).orElse(0);
    return new RefusedException(
        Reason.NOT_FOUND,
        "round "
            + number
            + " of run "
            + run.id()
            + (wasCommitted ? " is past retention" : " is not committed"));
  }
}
