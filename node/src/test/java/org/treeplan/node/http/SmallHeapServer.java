package org.treeplan.node.http;

import io.javalin.config.RoutesConfig;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.treeplan.node.tls.Certificates;
import org.treeplan.node.tls.Credentials;
import org.treeplan.node.tls.Tls;

/** The server process of {@link ClientIsolationTest}. Prints its port; exits at end of input. */
final class SmallHeapServer implements HttpApi {
  public static void main(String[] arguments) throws IOException {
    var tls = Tls.createContext(Credentials.read(Path.of(arguments[0])), Certificates.ANY_PEER);
    try (var server =
        HttpServer.start(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            tls,
            new SmallHeapServer())) {
      System.out.println(server.getPort());
      System.in.readAllBytes();
    }
  }

  @Override
  public void registerRoutes(RoutesConfig routes) {
    byte[] download = new byte[3 << 20];
    routes.post("/upload", context -> context.json(Requests.readBody(context, 2 << 20).length));
    routes.get("/download", context -> context.result(download));
  }

  @Override
  public String getOpenApiResource() {
    return "/unused.yaml";
  }

  @Override
  public CompletableFuture<?> checkHealth() {
    return CompletableFuture.completedFuture(List.of());
  }

  @Override
  public void registerMetrics(MeterRegistry registry) {}
}
