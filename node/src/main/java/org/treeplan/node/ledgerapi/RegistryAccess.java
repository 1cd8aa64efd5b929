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

  <T> CompletableFuture<T> readRegistry(Function<Registry, T> reader) {
    return ledger.read(state -> state.readRegistry(reader));
  }

  /** Completes with an empty JSON object. */
  CompletableFuture<Map<String, String>> executeCommand(RegistryCommand command) {
    return ledger.execute(new Command.Administer(command)).thenApply(reply -> Map.of());
  }

  /** Executes the command, if any, that {@code createCommand} derives from the latest registry. */
  CompletableFuture<Map<String, String>> updateRegistry(
      Function<Registry, Optional<RegistryCommand>> createCommand) {
    return readRegistry(createCommand)
        .thenCompose(
            command ->
                command
                    .map(this::executeCommand)
                    .orElse(CompletableFuture.completedFuture(Map.of())));
  }
}
