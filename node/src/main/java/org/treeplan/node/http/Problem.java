package org.treeplan.node.http;

import io.javalin.http.Context;
import io.javalin.http.Header;
import io.javalin.http.HttpResponseException;
import io.javalin.http.HttpStatus;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.function.BiConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.node.runtime.FatalErrors;
import org.treeplan.protocol.runtime.RefusedException;

/** An RFC 9457 error response. */
public record Problem(String type, String title, int status, String detail) {
  private static final Logger LOG = LoggerFactory.getLogger(Problem.class);

  /** Responds with the problem that corresponds to {@code error}. */
  static void sendError(Throwable error, Context context) {
    Problem problem = of(error, context.method() + " " + context.path());
    problem.putHeaders(context::header);
    context.status(problem.status()).result(Json.format(problem).getBytes(StandardCharsets.UTF_8));
  }

  /** Logs an unexpected {@code error} together with {@code route}. */
  static Problem of(Throwable error, String route) {
    if ((error instanceof CompletionException || error instanceof ExecutionException)
        && error.getCause() != null) {
      return of(error.getCause(), route);
    }
    if (error instanceof RefusedException refusal) {
      return of(getStatus(refusal.getReason()), refusal.getMessage());
    }
    if (error instanceof HttpResponseException response) {
      return of(HttpStatus.forStatus(response.getStatus()), String.valueOf(response.getMessage()));
    }
    FatalErrors.haltIfFatal(error);
    LOG.error("{} failed; report this stack trace as a bug", route, error);
    return of(HttpStatus.INTERNAL_SERVER_ERROR, "internal error; see the server's log");
  }

  private static Problem of(HttpStatus status, String detail) {
    return new Problem("about:blank", status.getMessage(), status.getCode(), detail);
  }

  void putHeaders(BiConsumer<String, String> headers) {
    headers.accept(Header.CONTENT_TYPE, "application/problem+json");
    if (status == HttpStatus.UNAUTHORIZED.getCode()) {
      headers.accept(Header.WWW_AUTHENTICATE, "Bearer");
    } else if (status == HttpStatus.SERVICE_UNAVAILABLE.getCode()) {
      headers.accept(Header.RETRY_AFTER, "1");
    }
  }

  private static HttpStatus getStatus(RefusedException.Reason reason) {
    return switch (reason) {
      case INVALID -> HttpStatus.BAD_REQUEST;
      case FORBIDDEN -> HttpStatus.FORBIDDEN;
      case NOT_FOUND -> HttpStatus.NOT_FOUND;
      case CONFLICT -> HttpStatus.CONFLICT;
      case UNAVAILABLE -> HttpStatus.SERVICE_UNAVAILABLE;
    };
  }
}
