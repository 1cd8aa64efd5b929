package org.treeplan.testkit.fleet;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.treeplan.cli.client.ApiClient;
import org.treeplan.cli.enroll.HomeEnrollment;
import org.treeplan.node.config.Endpoint;
import org.treeplan.node.config.HostConfig;
import org.treeplan.node.enrollment.EnrollmentBodies.InviteRequest;
import org.treeplan.node.enrollment.EnrollmentBodies.InviteResponse;
import org.treeplan.node.enrollment.EnrollmentBodies.Invitee;
import org.treeplan.node.enrollment.EnrollmentToken;
import org.treeplan.node.enrollment.HostSpec;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.protocol.runtime.RefusedException;

/**
 * Enrolls homes over HTTP, as {@code enroll invite} and {@code enroll join} do. The requests share
 * a connection pool.
 */
final class FleetEnrollment {
  private FleetEnrollment() {}

  /** Invites the {@code agents} from index {@code start} up to {@code end}, unless enrolled. */
  static List<Fleet.NewHome> inviteAgents(
      ApiClient operator, int floor, List<HostSpec.Agent> agents, int start, int end)
      throws IOException, InterruptedException {
    InviteRequest request =
        new InviteRequest(
            agents.subList(start, end).stream()
                .map(agent -> new Invitee(agent.id(), agent.dailyWattHours()))
                .toList());
    Map<String, String> tokensById = new HashMap<>();
    if (start < end) {
      Retries.repeatRequest(
              operator,
              client ->
                  client.sendJson(
                      "POST",
                      "/v1/invitations?min_movers="
                          + Math.max(floor, TreeSettings.MIN_ENROLLED_FLOOR),
                      request,
                      InviteResponse.class))
          .invitations()
          .forEach(invitation -> tokensById.put(invitation.agentId(), invitation.token()));
    }
    return IntStream.range(start, end)
        .mapToObj(
            index ->
                new Fleet.NewHome(index, agents.get(index), tokensById.get(agents.get(index).id())))
        .toList();
  }

  /** Redeems the home's token and writes {@code configDirectory}, unless that is configured. */
  static void joinCluster(ApiClient ledger, Fleet.NewHome home, Path configDirectory)
      throws IOException, InterruptedException {
    HostSpec.Agent agent = home.agent();
    String tokenText = home.enrollmentToken();
    if (Files.exists(configDirectory.resolve(HostConfig.FILE_NAME))) {
      return;
    }
    if (tokenText == null) {
      throw new RefusedException(
          RefusedException.Reason.CONFLICT,
          "agent '" + agent.id() + "' is already enrolled, but not in " + configDirectory);
    }
    EnrollmentToken token = EnrollmentToken.parse(tokenText);
    HomeEnrollment enrollment =
        new HomeEnrollment(
            Endpoint.createLoopback(HostConfig.DEFAULT_PORT + 1),
            agent.powerLimitWatts(),
            token.proposedFloor().orElse(TreeSettings.DEFAULT_MIN_MOVERS),
            true,
            new int[0],
            Optional.empty());
    Retries.repeatRequest(
        ledger.withToken(token.secret(), home.index()),
        client -> enrollment.joinCluster(client, token.authority(), configDirectory));
  }
}
