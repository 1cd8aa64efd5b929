package org.treeplan.testkit.fleet;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.treeplan.cli.client.ApiClient;
import org.treeplan.cli.command.PlanFileOptions;
import org.treeplan.cli.enroll.HomeEnrollment;
import org.treeplan.cli.local.ConcurrentCalls;
import org.treeplan.cli.local.PlanDirectory;
import org.treeplan.node.config.Endpoint;
import org.treeplan.node.config.HostConfig;
import org.treeplan.node.enrollment.EnrollmentBodies;
import org.treeplan.node.enrollment.EnrollmentBodies.InviteRequest;
import org.treeplan.node.enrollment.EnrollmentBodies.InviteResponse;
import org.treeplan.node.enrollment.EnrollmentBodies.Invitee;
import org.treeplan.node.enrollment.EnrollmentBodies.IssuedToken;
import org.treeplan.node.enrollment.EnrollmentToken;
import org.treeplan.node.enrollment.HostSpec;
import org.treeplan.node.enrollment.Provisioner.ProcessDirectory;
import org.treeplan.node.plans.PlanFiles;
import org.treeplan.protocol.run.TreeSettings;

/**
 * Enrolls homes over HTTP, as {@code enroll invite} and {@code enroll join} do. The requests share
 * a connection pool.
 */
record FleetEnrollment(
    ApiClient operator, PlanFileOptions planFiles, Path directory, JsonNode declaredWattHours) {
  private static final int THREAD_COUNT = 64;

  /** Writes the configuration directory of each of {@code agentIds} that has none. */
  void enrollHomes(List<String> agentIds) throws IOException, InterruptedException {
    List<HostSpec.Agent> missing =
        agentIds.parallelStream()
            .filter(id -> !Files.exists(getConfigDirectory(id).resolve(HostConfig.FILE_NAME)))
            .map(
                id ->
                    PlanDirectory.describeAgent(
                        id,
                        PlanFiles.getFile(planFiles.getDirectory(), id),
                        planFiles.getWattsPerUnit()))
            .toList();
    for (int start = 0; start < missing.size(); start += EnrollmentBodies.MAX_INVITEE_COUNT) {
      enrollBatch(
          missing.subList(
              start, Math.min(missing.size(), start + EnrollmentBodies.MAX_INVITEE_COUNT)));
    }
  }

  private void enrollBatch(List<HostSpec.Agent> agents) throws IOException, InterruptedException {
    InviteRequest request =
        new InviteRequest(
            agents.stream()
                .map(
                    agent ->
                        new Invitee(
                            agent.id(),
                            declaredWattHours.path(agent.id()).asLong(agent.dailyWattHours())))
                .toList());
    Map<String, String> tokensById =
        operator
            .sendJson("POST", "/v1/invitations", request, InviteResponse.class)
            .invitations()
            .stream()
            .collect(Collectors.toMap(IssuedToken::agentId, IssuedToken::token));
    ConcurrentCalls.mapItems(
        agents, THREAD_COUNT, agent -> joinCluster(agent, tokensById.get(agent.id())));
  }

  private HostConfig joinCluster(HostSpec.Agent agent, @Nullable String tokenText)
      throws IOException, InterruptedException {
    Path configDirectory = getConfigDirectory(agent.id());
    if (tokenText == null) {
      throw new IOException(
          "agent '" + agent.id() + "' is already enrolled, but not in " + configDirectory);
    }
    EnrollmentToken token = EnrollmentToken.parse(tokenText);

    return new HomeEnrollment(
            Endpoint.createLoopback(HostConfig.DEFAULT_PORT + 1),
            agent.powerLimitWatts(),
            TreeSettings.DEFAULT_MIN_MOVERS,
            true,
            new int[0],
            Optional.empty())
        .joinCluster(operator.withToken(token.secret()), token.authority(), configDirectory);
  }

  private Path getConfigDirectory(String agentId) {
    return new ProcessDirectory(directory.resolve(agentId)).getConfigDirectory();
  }
}
