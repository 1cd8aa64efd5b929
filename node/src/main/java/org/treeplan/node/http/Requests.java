package org.treeplan.node.http;

import io.javalin.http.ContentType;
import io.javalin.http.Context;
import io.javalin.http.Header;
import io.javalin.http.HttpResponseException;
import io.javalin.http.HttpStatus;
import io.javalin.http.UnauthorizedResponse;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.LocalDate;
import java.time.format.DateTimeParseException;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.treeplan.node.runtime.HeapBudget;
import org.treeplan.protocol.runtime.RefusedException;
import org.treeplan.protocol.runtime.RefusedException.Reason;

/** Request handling that every route shares. Failures become {@link Problem} responses. */
public final class Requests {
  /** The body limit of a route that states no other. */
  public static final int DEFAULT_MAX_BODY_BYTES = 1 << 20;

  /** The body limit that fits every process: half of the connection budget at a 64 MB heap. */
  public static final int MAX_BODY_BYTES = 8 << 20;

  /**
   * The upper bound of every route's body limit in this process. It is below that of a ledger
   * command.
   */
  public static final int MAX_BUFFERED_BODY_BYTES =
      (int) Math.min(48 << 20, Math.max(MAX_BODY_BYTES, HeapBudget.getBytes() / 32));

  /** Identifies the attempts of one request that changes the ledger. */
  public static final String IDEMPOTENCY_KEY_HEADER = "Idempotency-Key";

  /** Is {@code true} if an earlier attempt with the same key has no known outcome. */
  public static final String IDEMPOTENCY_RETRY_HEADER = "Idempotency-Retry";

  private static final String RESPONSE_EXECUTOR_ATTRIBUTE = "treeplan.responseExecutor";

  private static final String BEARER_PREFIX = "Bearer ";

  private static final Object LARGE_RESPONSE_LOCK = new Object();

  private Requests() {}

  /**
   * Returns the principal that {@code findPrincipal} gives for the bearer token, or responds 401.
   */
  public static <P> P authenticateBearer(
      Context context, Function<String, Optional<P>> findPrincipal) {
    return requirePrincipal(findPrincipal.apply(getBearerToken(context)));
  }

  /** Returns the result of a token lookup, or responds 401 if it is empty. */
  public static <P> P requirePrincipal(Optional<P> principal) {
    return principal.orElseThrow(
        () -> new UnauthorizedResponse("the bearer token is unknown or revoked"));
  }

  /** Returns the bearer token, or responds 401 if there is none. */
  public static String getBearerToken(Context context) {
    return parseBearerToken(context.header(Header.AUTHORIZATION));
  }

  static String parseBearerToken(@Nullable String header) {
    if (header == null
        || !header.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())) {
      throw new UnauthorizedResponse("the header 'Authorization: Bearer <token>' is missing");
    }
    return header.substring(BEARER_PREFIX.length()).strip();
  }

  /** Returns the body, or responds 413 if it exceeds {@code maxBytes}, whether chunked or not. */
  public static byte[] readBody(Context context, int maxBytes) {
    Object received = context.req().getAttribute(BufferedExchange.BODY_ATTRIBUTE);
    if (received instanceof byte[] body && body.length <= maxBytes) {
      return body;
    }
    if (received instanceof Throwable failure) {
      throw new RefusedException(
          Reason.INVALID, "the request body is incomplete: " + failure.getMessage());
    }
    throw new HttpResponseException(
        HttpStatus.CONTENT_TOO_LARGE.getCode(),
        "the request body exceeds the limit of " + maxBytes + " bytes");
  }

  /** Parses a body of at most {@link #DEFAULT_MAX_BODY_BYTES}, or responds 400 or 413. */
  public static <T> T readJson(Context context, Class<T> type) {
    return Json.parse(readBody(context, DEFAULT_MAX_BODY_BYTES), type);
  }

  /** Parses the path or query parameter {@code name}, or responds 400. */
  public static int parseNonNegativeInt(String name, String value) {
    if (!value.matches("[0-9]{1,9}")) {
      throw new RefusedException(
          Reason.INVALID, name + " is '" + value + "', expected a non-negative integer");
    }
    return Integer.parseInt(value);
  }

  /** Parses the optional, non-negative query parameter {@code name}, or responds 400. */
  public static int parseQueryInt(Context context, String name, int defaultValue) {
    String value = context.queryParam(name);
    return value == null ? defaultValue : parseNonNegativeInt(name, value);
  }

  /** Parses the path or query parameter {@code name}, or responds 400. */
  public static LocalDate parseDate(String name, String value) {
    try {
      return LocalDate.parse(value);
    } catch (DateTimeParseException e) {
      throw new RefusedException(Reason.INVALID, name + " is '" + value + "', expected YYYY-MM-DD");
    }
  }

  /** Responds with the JSON of {@code result} once it completes, without blocking a thread. */
  public static void sendJson(Context context, CompletableFuture<?> result) {
    sendResult(context, result, context::json);
  }

  /**
   * Responds with JSON that can take megabytes. A response counts toward the memory budget only
   * once it is built, so the process builds one at a time, and without a copy as text.
   */
  public static void sendLargeJson(Context context, Supplier<?> createBody) {
    synchronized (LARGE_RESPONSE_LOCK) {
      Object body = createBody.get();
      try {
        Json.MAPPER.writeValue(context.contentType(ContentType.JSON).outputStream(), body);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  /** Passes {@code result} to {@code respond} on an HTTP thread once it completes. */
  public static <T> void sendResult(
      Context context, CompletableFuture<T> result, Consumer<? super T> respond) {
    // A slow client must not block the Raft or event loop thread that completes the result.
    Executor executor =
        task ->
            Objects.requireNonNullElseGet(
                    context.<Executor>attribute(RESPONSE_EXECUTOR_ATTRIBUTE),
                    () -> getExecutor(context))
                .execute(task);
    context.future(
        () ->
            result.handleAsync(
                (value, failure) -> {
                  if (failure != null) {
                    throw failure instanceof CompletionException wrapped
                        ? wrapped
                        : new CompletionException(failure);
                  }
                  respond.accept(value);
                  return true;
                },
                executor));
  }

  /** Sets where {@link #sendResult} builds the response. Call it before the result completes. */
  public static void setResponseExecutor(Context context, Executor executor) {
    context.attribute(RESPONSE_EXECUTOR_ATTRIBUTE, executor);
  }

  /** Returns the server's thread pool. */
  public static Executor getExecutor(Context context) {
    return context.appData(HttpServer.EXECUTOR);
  }
}
