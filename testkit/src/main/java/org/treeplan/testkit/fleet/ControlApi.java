package org.treeplan.testkit.fleet;

import io.javalin.config.RoutesConfig;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.treeplan.node.config.Endpoint;
import org.treeplan.node.http.HttpApi;
import org.treeplan.node.http.HttpServer;
import org.treeplan.node.http.Requests;
import org.treeplan.node.tls.CertificateAuthority;
import org.treeplan.node.tls.Certificates;
import org.treeplan.node.tls.Credentials;
import org.treeplan.node.tls.Tls;

/** An API through which the driver controls a fleet or a machine, with the operator's token. */
abstract class ControlApi implements HttpApi {
  private final String token;

  ControlApi(String token) {
    this.token = token;
  }

  final HttpServer startServer(DeploymentDirectory deployment, Endpoint address)
      throws IOException {
    // Clients trust only the cluster's CA, and the history's also check the name. No host has this
    // peer number.
    Credentials credentials =
        CertificateAuthority.read(deployment.getReplicaConfigDirectory(0))
            .issueCredentials(Integer.MAX_VALUE, List.of(address.host()));
    return HttpServer.start(
        address.toBindAddress(), Tls.createContext(credentials, Certificates.ANY_PEER), this);
  }

  final void requireOperatorToken(RoutesConfig routes, String... paths) {
    for (String path : paths) {
      routes.before(
          path,
          context ->
              Requests.authenticateBearer(
                  context, bearer -> Optional.of(bearer).filter(token::equals)));
    }
  }

  @Override
  public final String getOpenApiResource() {
    return "/org/treeplan/node/hostapi/openapi.yaml";
  }

  @Override
  public CompletableFuture<?> checkHealth() {
    return CompletableFuture.completedFuture(Map.of("status", "ok"));
  }

  @Override
  public final void registerMetrics(MeterRegistry registry) {}
}
