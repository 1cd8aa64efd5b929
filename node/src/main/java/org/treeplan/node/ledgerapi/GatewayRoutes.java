package org.treeplan.node.ledgerapi;

import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.treeplan.node.config.ClusterConfig;
import org.treeplan.node.enrollment.EnrollmentBodies.GatewayList;
import org.treeplan.node.enrollment.EnrollmentBodies.GatewayRequest;
import org.treeplan.node.enrollment.EnrollmentBodies.GatewayResponse;
import org.treeplan.node.enrollment.EnrollmentBodies.GatewayView;
import org.treeplan.node.http.Requests;
import org.treeplan.node.tls.CertificateAuthority;
import org.treeplan.node.tls.Certificates;
import org.treeplan.node.tls.Pem;
import org.treeplan.protocol.registry.Fingerprints;
import org.treeplan.protocol.registry.GatewayRecord;
import org.treeplan.protocol.registry.Registry;
import org.treeplan.protocol.registry.RegistryCommand;
import org.treeplan.protocol.runtime.Peers;
import org.treeplan.protocol.runtime.RefusedException;
import org.treeplan.protocol.runtime.RefusedException.Reason;

/** The routes that list, add and remove standalone gateways. */
record GatewayRoutes(
    RegistryAccess access, Supplier<ClusterConfig> cluster, CertificateAuthority authority) {
  void registerRoutes(RoutesConfig routes) {
    routes.get("/v1/gateways", access.createQueryHandler(context -> GatewayRoutes::listGateways));
    routes.put("/v1/gateways/{name}", access.createOperatorHandler(this::addGateway));
    routes.delete("/v1/gateways/{name}", access.createOperatorHandler(this::removeGateway));
  }

  private static GatewayList listGateways(Registry registry) {
    return new GatewayList(
        registry.listGateways().stream()
            .map(gateway -> new GatewayView(gateway.name(), gateway.address()))
            .toList());
  }

  private CompletableFuture<GatewayResponse> addGateway(Context context) {
    GatewayRequest request = Requests.readJson(context, GatewayRequest.class);
    var command =
        new RegistryCommand.AddGateway(
            context.pathParam("name"),
            request.address().toString(),
            Fingerprints.hashBytes(request.tlsPublicKey()));
    return access
        .commitRequest(context, registry -> command)
        .thenCompose(added -> access.readRegistry(registry -> getAddedNumber(registry, command)))
        .thenApplyAsync(
            number ->
                new GatewayResponse(
                    number,
                    Pem.encode(
                        authority.issueCertificate(
                            Peers.getGatewayPeer(number),
                            Certificates.decodePublicKey(request.tlsPublicKey()),
                            cluster.get().listCertifiableNames(request.address()))),
                    cluster.get()),
            Requests.getExecutor(context));
  }

  private static int getAddedNumber(Registry registry, RegistryCommand.AddGateway command) {
    return findGateway(registry, command.name())
        .filter(
            gateway ->
                gateway.keyFingerprint().equals(command.keyFingerprint())
                    && gateway.address().equals(command.address()))
        .orElseThrow(
            () ->
                new RefusedException(
                    Reason.CONFLICT,
                    "tls_public_key belongs to an earlier enrollment; use a new key"))
        .number();
  }

  private CompletableFuture<?> removeGateway(Context context) {
    String name = context.pathParam("name");
    return access.commitRequest(
        context,
        registry -> {
          GatewayRecord gateway =
              findGateway(registry, name)
                  .orElseThrow(
                      () ->
                          new RefusedException(
                              Reason.NOT_FOUND, "gateway '" + name + "' does not exist"));
          return new RegistryCommand.RevokeKey(gateway.keyFingerprint());
        });
  }

  private static Optional<GatewayRecord> findGateway(Registry registry, String name) {
    return registry.listGateways().stream()
        .filter(gateway -> gateway.name().equals(name))
        .findAny();
  }
}
