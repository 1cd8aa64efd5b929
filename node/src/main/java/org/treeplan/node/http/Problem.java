package org.treeplan.node.http;

import io.javalin.http.Context;
import io.javalin.http.Header;
import io.javalin.http.HttpResponseException;
import io.javalin.http.HttpStatus;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.protocol.runtime.RefusedException;

/** An RFC 9457 error response. */
public record Problem(String type, String title, int status, String detail) {
  private static final Logger LOG = LoggerFactory.getLogger(Problem.class);

  /** Responds with the problem that corresponds to {@code error}. */
  static void sendError(Throwable error, Context context) {
    if ((error instanceof CompletionException || error instanceof ExecutionException)
        && error.getCause() != null) {
      sendError(error.getCause(), context);
    } else if (error instanceof RefusedException refusal) {
      sendProblem(context, getStatus(refusal.getReason()), refusal.getMessage());
    } else if (error instanceof HttpResponseException response) {
      sendProblem(
          context,
          HttpStatus.forStatus(response.getStatus()),
          String.valueOf(response.getMessage()));
    } else {
      LOG.error(
          "{} {} failed; report this stack trace as a bug",
          context.method(),
          context.path(),
          error);
      sendProblem(
          context, HttpStatus.INTERNAL_SERVER_ERROR, "internal error; see the server's log");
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

  private static void sendProblem(Context context, HttpStatus status, String detail) {
    if (status == HttpStatus.UNAUTHORIZED) {
      context.header(Header.WWW_AUTHENTICATE, "Bearer");
    } else if (status == HttpStatus.SERVICE_UNAVAILABLE) {
      context.header(Header.RETRY_AFTER, "1");
    }
    context
        .status(status)
        .contentType("application/problem+json")
        .result(
            Json.format(new Problem("about:blank", status.getMessage(), status.getCode(), detail))
                .getBytes(StandardCharsets.UTF_8));
  }
}
