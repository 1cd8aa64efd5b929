package org.treeplan.node.ledgerapi;

import io.javalin.http.Context;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.treeplan.node.http.QueryScheduler;
import org.treeplan.node.http.Requests;
import org.treeplan.protocol.ledger.Ledger;
import org.treeplan.protocol.ledger.LedgerState;
import org.treeplan.protocol.registry.ApiCredential;
import org.treeplan.protocol.registry.ApiCredential.Role;
import org.treeplan.protocol.runtime.RefusedException;

/**
 * The ledger behind a bearer token. The token is checked inside the linearizable read, so a new or
 * revoked credential takes effect at once, and a replica that is catching up responds 503, not 401.
 */
public final class LedgerAccess {
  private static final QueryScheduler SCHEDULER = new QueryScheduler();

  private final Ledger ledger;

  public LedgerAccess(Ledger ledger) {
    this.ledger = ledger;
  }

  /**
   * Runs a linearizable read for a caller with at least {@code role}. It first confirms a run that
   * has just become final, so that every response has the same {@code finalized_at}.
   */
  public <T> CompletableFuture<T> readState(
      Context context, Role role, Function<LedgerState, T> reader) {
    return readInSteps(context, role, state -> Optional.of(reader.apply(state)));
  }

  /**
   * Like {@link #readState} for a list, with the ledger's lock free between its items. {@code
   * readItem} returns empty to omit one.
   */
  <K, T> CompletableFuture<List<T>> readItems(
      Context context,
      Role role,
      Function<LedgerState, List<K>> listKeys,
      BiFunction<K, LedgerState, Optional<T>> readItem) {
    List<T> items = new ArrayList<>();
    var reader =
        new Function<LedgerState, Optional<List<T>>>() {
          private @Nullable Queue<K> keys;

          @Override
          public Optional<List<T>> apply(LedgerState state) {
            if (keys == null) {
              keys = new ArrayDeque<>(listKeys.apply(state));
            }
            if (!keys.isEmpty()) {
              // A page fault repeats the step.
              readItem.apply(keys.element(), state).ifPresent(items::add);
              keys.remove();
            }
            return keys.isEmpty() ? Optional.of(items) : Optional.empty();
          }
        };
    return readInSteps(context, role, reader);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // thenCompose unwraps both nested futures.
  private <T> CompletableFuture<T> readInSteps(
      Context context, Role role, Function<LedgerState, Optional<T>> reader) {
    String token = Requests.getBearerToken(context);
    Executor executor = Requests.getExecutor(context);
    LedgerState state = ledger.getLocalState();
    Supplier<Optional<CompletableFuture<T>>> query =
        () -> {
          // The credential can have been revoked while the query waited.
          requireCredential(state, token, role);
          return state.findUnconfirmedRun().isEmpty()
              ? reader.apply(state).map(CompletableFuture::completedFuture)
              : Optional.of(
                  CompletableFuture.supplyAsync(ledger::confirmFinalRun)
                      .thenCompose(confirmation -> confirmation)
                      .thenCompose(confirmed -> readInSteps(context, role, reader)));
        };
    return ledger
        .read(latest -> requireCredential(latest, token, role))
        .thenCompose(
            credential -> {
              Object client = List.of(ledger, credential.name());
              Requests.setResponseExecutor(
                  context, SCHEDULER.createResponseExecutor(client, executor));
              return SCHEDULER.submitSteps(client, state, executor, query);
            })
        .thenCompose(result -> result);
  }

  private static ApiCredential requireCredential(LedgerState state, String token, Role role) {
    ApiCredential credential = Requests.requirePrincipal(findCredential(state, token));
    RefusedException.Reason.FORBIDDEN.require(
        credential.role().includes(role),
        "credential '%s' %s",
        credential.name(),
        credential.role() == Role.GRID
            ? "reads only runs and the totals of its nodes"
            : "is read-only");
    return credential;
  }

  /** Runs {@code action}, which may read the request body, on an HTTP thread for an operator. */
  public <T> CompletableFuture<T> runAsOperator(
      Context context, Supplier<CompletableFuture<T>> action) {
    return readState(context, Role.OPERATOR, state -> true)
        .thenComposeAsync(authorized -> action.get(), Requests.getExecutor(context));
  }

  /**
   * Like {@link #readState} with {@code role}. If no quorum responds, a replica that has caught up
   * since its start uses its local state instead, provided that the token has that role there and
   * {@code isSufficient}.
   */
  <T> CompletableFuture<T> readWithLocalFallback(
      Context context,
      Role role,
      Predicate<LedgerState> isSufficient,
      Function<LedgerState, T> reader) {
    String token = Requests.getBearerToken(context);
    return readState(context, role, reader)
        .exceptionallyCompose(
            failure -> {
              LedgerState local = ledger.getLocalState();
              return RefusedException.Reason.UNAVAILABLE.isCauseOf(failure)
                      && ledger.hasCaughtUp()
                      && hasRole(local, token, role)
                      && isSufficient.test(local)
                  ? CompletableFuture.completedFuture(reader.apply(local))
                  : CompletableFuture.failedFuture(failure);
            });
  }

  /** Reads local state, so it needs no quorum. Refuses until the replica has caught up once. */
  public boolean isOperatorLocally(String token) {
    RefusedException.Reason.UNAVAILABLE.require(
        ledger.hasCaughtUp(), "this replica cannot check tokens until it has recovered its log");
    return hasRole(ledger.getLocalState(), token, Role.OPERATOR);
  }

  private static boolean hasRole(LedgerState state, String token, Role role) {
    return findCredential(state, token).filter(known -> known.role().includes(role)).isPresent();
  }

  static String getCallerName(Context context, LedgerState state) {
    return Requests.requirePrincipal(findCredential(state, Requests.getBearerToken(context)))
        .name();
  }

  static Optional<ApiCredential> findCredential(LedgerState state, String token) {
    return state.readRegistry(registry -> registry.getCredentials().findByToken(token));
  }
}
