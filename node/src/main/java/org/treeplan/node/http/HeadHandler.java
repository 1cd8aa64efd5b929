package org.treeplan.node.http;

import org.eclipse.jetty.http.HttpMethod;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;

/**
 * Routes HEAD as GET, and Jetty omits the body. Javalin would respond 200 without running the
 * handler of the route.
 */
final class HeadHandler extends Handler.Wrapper {
  HeadHandler(Handler handler) {
    super(handler);
  }

  @Override
  public boolean handle(Request request, Response response, Callback callback) throws Exception {
    return super.handle(
        HttpMethod.HEAD.is(request.getMethod()) ? wrapAsGet(request) : request, response, callback);
  }

  private static Request wrapAsGet(Request request) {
    return new Request.Wrapper(request) {
      @Override
      public String getMethod() {
        return HttpMethod.GET.asString();
      }
    };
  }
}
