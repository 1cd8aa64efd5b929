package org.treeplan.node.ledgerapi;

import io.javalin.http.Context;
import io.javalin.http.Handler;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.treeplan.node.http.Requests;
import org.treeplan.protocol.ledger.Ledger;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.registry.ApiCredential;
import org.treeplan.protocol.registry.Registry;
import org.treeplan.protocol.registry.RegistryCommand;

/** Linearizable reads and updates of the registry, and the authorization of their routes. */
final class RegistryAccess {
  private final Ledger ledger;
  private final LedgerAccess access;

  RegistryAccess(Ledger ledger) {
    this.ledger = ledger;
    this.access = new LedgerAccess(ledger);
  }

  /** Returns a handler for any credential. */
  Handler createQueryHandler(Function<Context, Function<Registry, ?>> createReader) {
    return context -> {
      Function<Registry, ?> reader = createReader.apply(context);
      Requests.sendJson(
          context,
          access.readState(
              context, ApiCredential.Role.READ_ONLY, state -> state.readRegistry(reader)));
    };
  }

  /** Returns a handler for operator credentials. */
  Handler createOperatorHandler(Function<Context, CompletableFuture<?>> action) {
    return context ->
        Requests.sendJson(context, access.runAsOperator(context, () -> action.apply(context)));
  }

  /**
   * Like {@link #createOperatorHandler}, but a request that has revoked its own token can be
   * repeated.
   */
  Handler createRevocationHandler(
      Function<Context, CompletableFuture<Map<String, String>>> action) {
    return context ->
        Requests.sendJson(
            context,
            createWrite(context)
                .isApplied()
                .thenComposeAsync(
                    isApplied ->
                        isApplied
                            ? CompletableFuture.completedFuture(Map.of())
                            : access.runAsOperator(context, () -> action.apply(context)),
                    Requests.getExecutor(context)));
  }

  <T> CompletableFuture<T> readRegistry(Function<Registry, T> reader) {
    return ledger.read(state -> state.readRegistry(reader));
  }

  WriteRequest createWrite(Context context) {
    return new WriteRequest(ledger, context);
  }

  /** Commits an operator's request at most once, and completes with an empty JSON object. */
  CompletableFuture<Map<String, String>> commitRequest(
      Context context, Function<Registry, RegistryCommand> createCommand) {
    return createWrite(context).commitRegistry(createCommand).thenApply(done -> Map.of());
  }

  /** Executes the command, if any, that {@code createCommand} derives from the latest registry. */
  CompletableFuture<Void> updateRegistry(
      Function<Registry, Optional<RegistryCommand>> createCommand) {
    return readRegistry(createCommand)
        .thenCompose(
            command ->
                command
                    .map(
                        present ->
                            ledger.execute(new Command.Administer(present)).thenAccept(reply -> {}))
                    .orElseGet(CompletableFuture::allOf));
  }
}
