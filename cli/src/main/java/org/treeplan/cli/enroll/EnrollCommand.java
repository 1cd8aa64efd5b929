package org.treeplan.cli.enroll;

import java.io.IOException;
import java.io.PrintWriter;
import java.math.BigDecimal;
import java.util.List;
import java.util.Objects;
import org.treeplan.cli.client.ApiClient;
import org.treeplan.cli.client.ClientOptions;
import org.treeplan.node.enrollment.EnrollmentBodies.AgentPage;
import org.treeplan.node.enrollment.EnrollmentBodies.AgentView;
import org.treeplan.node.enrollment.EnrollmentBodies.IssuedToken;
import org.treeplan.node.http.CsvText;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code enroll} command group, with the subcommands that are a single API call. */
@Command(
    name = "enroll",
    description = "Manage homes, their certificates and API credentials.",
    subcommands = {
      InviteCommand.class,
      JoinCommand.class,
      LinkCommand.class,
      RenewCommand.class,
      CredentialCommand.class,
      GatewayAdminCommand.class
    })
public final class EnrollCommand {
  @Spec private CommandSpec spec = CommandSpec.create();

  @Command(
      name = "replace",
      description = "Issue a one-time token for an enrolled home's new device.")
  void replaceDevice(
      @Parameters(paramLabel = "AGENT_ID") String agentId,
      @Mixin ValidityOption validity,
      @Mixin ClientOptions options)
      throws IOException, InterruptedException {
    String path = getPath(agentId) + "/replacement" + validity.toQuery();
    getOutput()
        .println(options.createClient().sendJson("POST", path, null, IssuedToken.class).token());
  }

  @Command(
      name = "revoke",
      description = "Revoke the certificate of a home's host, and the home's unused tokens.")
  void revokeDevice(
      @Parameters(paramLabel = "AGENT_ID") String agentId, @Mixin ClientOptions options)
      throws IOException, InterruptedException {
    options.createClient().sendRequest("POST", getPath(agentId) + "/revocation", null);
    getOutput().printf("Revoked the certificate and unused tokens of %s.%n", agentId);
  }

  @Command(
      name = "remove",
      description = "Exclude a home from later runs and revoke its certificate.")
  void removeAgent(
      @Parameters(paramLabel = "AGENT_ID") String agentId, @Mixin ClientOptions options)
      throws IOException, InterruptedException {
    options.createClient().sendRequest("DELETE", getPath(agentId), null);
    getOutput().printf("Removed %s. Runs that are already open still count it.%n", agentId);
  }

  @Command(name = "list", description = "Print the enrolled agents as CSV.")
  void listAgents(@Mixin ClientOptions options) throws IOException, InterruptedException {
    ApiClient client = options.createClient();
    List<AgentView> page = fetchPage(client, 0);
    CsvText.FORMAT.printRecord(
        getOutput(), "agent_id", "daily_kwh", "agent_number", "host", "address", "revoked");
    while (!page.isEmpty()) {
      for (AgentView agent : page) {
        CsvText.FORMAT.printRecord(
            getOutput(),
            CsvText.escapeText(agent.agentId()),
            BigDecimal.valueOf(agent.dailyWattHours(), 3).stripTrailingZeros().toPlainString(),
            agent.agentNumber(),
            CsvText.escapeText(agent.host()),
            CsvText.escapeText(Objects.toString(agent.address(), "")),
            agent.revoked());
      }
      page = fetchPage(client, page.get(page.size() - 1).agentNumber() + 1);
    }
    getOutput().flush();
  }

  private static List<AgentView> fetchPage(ApiClient client, int firstNumber)
      throws IOException, InterruptedException {
    return client.sendJson("GET", "/v1/agents?from=" + firstNumber, null, AgentPage.class).agents();
  }

  private PrintWriter getOutput() {
    return spec.commandLine().getOut();
  }

  private static String getPath(String agentId) {
    return "/v1/agents/" + ApiClient.encodeSegment(agentId);
  }
}
