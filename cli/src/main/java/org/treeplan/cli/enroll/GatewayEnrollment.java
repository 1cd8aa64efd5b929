package org.treeplan.cli.enroll;

import java.io.IOException;
import java.nio.file.Path;
import org.treeplan.cli.client.ApiClient;
import org.treeplan.node.config.ConfigFiles;
import org.treeplan.node.config.Endpoint;
import org.treeplan.node.config.GatewayConfig;
import org.treeplan.node.config.Secrets;
import org.treeplan.node.enrollment.EnrollmentBodies.GatewayRequest;
import org.treeplan.node.enrollment.EnrollmentBodies.GatewayResponse;
import org.treeplan.node.tls.Credentials;
import org.treeplan.node.tls.Pem;

/**
 * The operator's side of adding the standalone gateway {@code name}, at whose {@code address} hosts
 * connect.
 */
public record GatewayEnrollment(String name, Endpoint address, Endpoint apiAddress) {
  /**
   * Generates a TLS key, registers it and writes {@code configDirectory}. Can be repeated after an
   * interruption.
   */
  public void addGateway(Path credentialsDirectory, Path configDirectory)
      throws IOException, InterruptedException {
    PendingKeys.requireUnconfigured(configDirectory);
    ApiClient ledger = ApiClient.createForLedger(credentialsDirectory);
    PendingKeys keys = PendingKeys.readOrCreate(configDirectory);
    GatewayResponse response =
        ledger.sendJson(
            "PUT",
            getPath(name),
            new GatewayRequest(address, keys.tlsPublicKey()),
            GatewayResponse.class);
    keys.toCredentials(
            Pem.readCertificate(credentialsDirectory.resolve(Credentials.AUTHORITY_FILE)),
            response.certificate())
        .write(configDirectory);
    new GatewayConfig(
            ConfigFiles.VERSION,
            response.number(),
            name,
            response.cluster(),
            address,
            apiAddress,
            Secrets.generateToken())
        .write(configDirectory);
    PendingKeys.deleteFile(configDirectory);
  }

  static String getPath(String name) {
    return "/v1/gateways/" + ApiClient.encodeSegment(name);
  }
}
