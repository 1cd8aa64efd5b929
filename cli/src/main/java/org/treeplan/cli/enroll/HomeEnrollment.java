package org.treeplan.cli.enroll;

import java.io.IOException;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Optional;
import org.treeplan.cli.client.ApiClient;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.config.ConfigFiles;
import org.treeplan.node.config.Endpoint;
import org.treeplan.node.config.HostConfig;
import org.treeplan.node.config.Secrets;
import org.treeplan.node.enrollment.EnrollmentBodies.JoinRequest;
import org.treeplan.node.enrollment.EnrollmentBodies.JoinResponse;
import org.treeplan.protocol.member.AgentIdentity;

/**
 * A home's side of the enrollment.
 *
 * @param backup a configuration with one agent, whose secret and API tokens the home keeps
 * @param fallbackWatts see {@link org.treeplan.protocol.registry.FallbackCurve}; empty for the
 *     standard profile
 */
public record HomeEnrollment(
    Endpoint apiAddress,
    int powerLimitWatts,
    int minMoversFloor,
    boolean acceptsExposure,
    int[] fallbackWatts,
    Optional<HostConfig> backup) {
  /** Generates the keys, redeems the token of {@code ledger} and writes {@code configDirectory}. */
  public HostConfig joinCluster(ApiClient ledger, X509Certificate authority, Path configDirectory)
      throws IOException, InterruptedException {
    PendingKeys keys = PendingKeys.readOrCreate(configDirectory);
    Optional<AgentConfig> restoredAgent = backup.map(host -> host.agents().get(0));
    byte[] secret = restoredAgent.map(AgentConfig::secret).orElse(keys.agentSecret());
    JoinResponse response =
        ledger.sendJson(
            "POST",
            "/v1/enrollments",
            new JoinRequest(
                keys.tlsPublicKey(),
                AgentIdentity.derivePublicKey(secret),
                null,
                fallbackWatts,
                minMoversFloor),
            JoinResponse.class);
    keys.toCredentials(authority, response.certificate()).write(configDirectory);
    AgentConfig agent =
        new AgentConfig(
            response.agentId(),
            response.agentNumber(),
            secret,
            restoredAgent.map(AgentConfig::apiToken).orElseGet(Secrets::generateToken),
            powerLimitWatts,
            minMoversFloor,
            acceptsExposure);
    HostConfig config =
        new HostConfig(
            ConfigFiles.VERSION,
            response.hostNumber(),
            agent.id(),
            response.cluster(),
            null,
            apiAddress,
            backup.map(HostConfig::apiToken).orElseGet(Secrets::generateToken),
            List.of(agent));
    config.write(configDirectory);
    PendingKeys.deleteFile(configDirectory);
    return config;
  }
}
