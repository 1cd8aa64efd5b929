package org.treeplan.node.ledgerapi;

import io.javalin.http.Context;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.treeplan.node.config.Secrets;
import org.treeplan.node.http.Json;
import org.treeplan.node.http.Requests;
import org.treeplan.protocol.crypto.Keys;
import org.treeplan.protocol.ledger.Ledger;
import org.treeplan.protocol.ledger.LedgerState;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.registry.Fingerprints;
import org.treeplan.protocol.registry.Registry;
import org.treeplan.protocol.registry.RegistryCommand;
import org.treeplan.protocol.runtime.RefusedException.Reason;

/**
 * One attempt at an operator's change. Attempts with the same token, {@code Idempotency-Key}, route
 * and body have one id, which the ledger applies at most once, at whichever replica and however
 * late they arrive.
 */
final class WriteRequest {
  private final Ledger ledger;
  private final String key;
  private final String tokenHash;
  private final byte[] digest;
  private final long id;

  /** Whether the client says that an earlier attempt has no known outcome. */
  private final boolean isRetry;

  WriteRequest(Ledger ledger, Context context) {
    this.ledger = ledger;
    String token = Requests.getBearerToken(context);
    key =
        Optional.ofNullable(context.header(Requests.IDEMPOTENCY_KEY_HEADER))
            .filter(header -> !header.isBlank())
            .orElseGet(Secrets::generateToken);
    tokenHash = Fingerprints.hashToken(token);
    String identity =
        Json.format(
            List.of(
                token,
                key,
                context.method().name(),
                context.path(),
                Objects.requireNonNullElse(context.queryString(), "")));
    digest =
        Keys.computeHmac(
            identity.getBytes(StandardCharsets.UTF_8),
            Requests.readBody(context, Requests.MAX_BUFFERED_BODY_BYTES));
    id = ByteBuffer.wrap(deriveSecret("write-id")).getLong();
    isRetry = Boolean.parseBoolean(context.header(Requests.IDEMPOTENCY_RETRY_HEADER));
  }

  String getKey() {
    return key;
  }

  /** Returns bytes that are equal in every attempt, and that the ledger's data does not reveal. */
  byte[] deriveSecret(String label) {
    return Keys.deriveKey(digest, label);
  }

  /** Completes with whether an attempt of this request has been applied. */
  CompletableFuture<Boolean> isApplied() {
    return ledger.read(state -> state.isWriteApplied(id));
  }

  /** Commits the command that {@code createCommand} derives from the state that it applies to. */
  CompletableFuture<Void> commitSettings(Function<LedgerState, Command.Reconfigure> createCommand) {
    return StoredSettings.commitUpdate(
            ledger, createCommand, command -> executeWrite(Optional.of(command)))
        .exceptionallyCompose(this::resolveFailure);
  }

  CompletableFuture<Void> commitChange(Command.Change change) {
    return executeWrite(Optional.of(change)).exceptionallyCompose(this::resolveFailure);
  }

  /** Commits the command that {@code createCommand} derives from the latest registry. */
  CompletableFuture<Void> commitRegistry(Function<Registry, RegistryCommand> createCommand) {
    return ledger
        .read(state -> new Command.Administer(state.readRegistry(createCommand)))
        .thenCompose(command -> executeWrite(Optional.of(command)))
        .exceptionallyCompose(this::resolveFailure);
  }

  private CompletableFuture<Void> executeWrite(Optional<Command.Change> change) {
    return ledger.execute(new Command.Write(id, tokenHash, change)).thenAccept(reply -> {});
  }

  /**
   * Succeeds if an earlier attempt was applied, which can be the cause of this one's refusal. The
   * refusal of a retry is committed, so that a delayed attempt cannot take effect after it.
   */
  private CompletableFuture<Void> resolveFailure(Throwable failure) {
    if (Reason.UNAVAILABLE.isCauseOf(failure)) {
      return CompletableFuture.failedFuture(failure);
    }
    if (isRetry) {
      return executeWrite(Optional.empty())
          .exceptionallyCompose(
              refusal ->
                  CompletableFuture.failedFuture(
                      Reason.UNAVAILABLE.isCauseOf(refusal) ? refusal : failure));
    }
    return isApplied()
        .thenCompose(
            isApplied ->
                isApplied ? CompletableFuture.allOf() : CompletableFuture.failedFuture(failure));
  }
}
