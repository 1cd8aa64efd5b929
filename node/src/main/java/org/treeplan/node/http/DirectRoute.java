package org.treeplan.node.http;

import io.javalin.http.ContentType;
import io.javalin.http.MethodNotAllowedResponse;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpMethod;
import org.eclipse.jetty.http.pathmap.UriTemplatePathSpec;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;
import org.eclipse.jetty.util.URIUtil;

/**
 * A GET route with a bearer token that Jetty serves without the servlet layer, for a request that
 * all homes send at once. See journal/0049-selection-fetch.md.
 */
public final class DirectRoute extends Handler.Abstract {
  /** Computes the JSON body. Its future must complete on {@code executor}, the server's pool. */
  @FunctionalInterface
  public interface Responder {
    CompletableFuture<?> createBody(
        String token, Map<String, String> pathParameters, Executor executor);
  }

  private final UriTemplatePathSpec template;
  private final Responder responder;

  public DirectRoute(String pathTemplate, Responder responder) {
    template = new UriTemplatePathSpec(pathTemplate);
    this.responder = responder;
  }

  @Override
  public boolean handle(Request request, Response response, Callback callback) {
    // The template would read a decoded "?" as the start of the query.
    Map<String, String> encoded = template.getPathParams(request.getHttpURI().getPath());
    if (encoded == null) {
      return false;
    }
    Map<String, String> parameters = new HashMap<>(encoded);
    parameters.replaceAll((name, value) -> URIUtil.decodePath(value));
    HttpServer.COMMON_HEADERS.forEach(response.getHeaders()::put);
    var unused =
        CompletableFuture.completedFuture(parameters)
            .thenCompose(values -> createBody(request, values).thenApply(Json::format))
            .whenComplete(
                (body, error) -> {
                  if (error == null) {
                    response.getHeaders().put(HttpHeader.CONTENT_TYPE, ContentType.JSON);
                    Content.Sink.write(response, true, body, callback);
                  } else {
                    Problem problem = Problem.of(error, toString());
                    response.setStatus(problem.status());
                    problem.putHeaders(response.getHeaders()::put);
                    Content.Sink.write(response, true, Json.format(problem), callback);
                  }
                });
    return true;
  }

  @Override
  public String toString() {
    return "GET " + template.getDeclaration();
  }

  private CompletableFuture<?> createBody(Request request, Map<String, String> parameters) {
    if (!HttpMethod.GET.is(request.getMethod())) {
      throw new MethodNotAllowedResponse();
    }
    return responder.createBody(
        Requests.parseBearerToken(request.getHeaders().get(HttpHeader.AUTHORIZATION)),
        parameters,
        request.getComponents().getExecutor());
  }
}
