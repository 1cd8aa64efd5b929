package org.treeplan.cli.enroll;

import java.io.IOException;
import java.nio.file.Path;
import org.treeplan.cli.client.ClientOptions;
import org.treeplan.node.config.Endpoint;
import org.treeplan.node.enrollment.EnrollmentBodies.GatewayList;
import org.treeplan.node.enrollment.EnrollmentBodies.GatewayView;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "gateway", description = "Manage standalone gateways.")
final class GatewayAdminCommand {
  @Spec private CommandSpec spec = CommandSpec.create();

  @Command(name = "add", description = "Register a gateway and write its configuration directory.")
  void addGateway(
      @Parameters(paramLabel = "NAME") String name,
      @Option(
              names = "--address",
              required = true,
              paramLabel = "HOST:PORT",
              description = "Where hosts connect. /health and /metrics use the next port.")
          Endpoint address,
      @Option(
              names = "--output",
              required = true,
              paramLabel = "DIR",
              description = "The configuration directory to create.")
          Path outputDirectory,
      @Mixin ClientOptions options)
      throws IOException, InterruptedException {
    new GatewayEnrollment(name, address, new Endpoint(address.host(), address.port() + 1))
        .addGateway(options.getDirectory(), outputDirectory);
    spec.commandLine()
        .getOut()
        .printf(
            "Added gateway %s.%nStart it with: treeplan gateway --config %s%n",
            name, outputDirectory);
  }

  @Command(name = "remove", description = "Remove a gateway and revoke its key.")
  void removeGateway(@Parameters(paramLabel = "NAME") String name, @Mixin ClientOptions options)
      throws IOException, InterruptedException {
    options.createClient().sendRequest("DELETE", GatewayEnrollment.getPath(name), null);
    spec.commandLine().getOut().printf("Removed gateway %s.%n", name);
  }

  @Command(name = "list", description = "List the standalone gateways.")
  void listGateways(@Mixin ClientOptions options) throws IOException, InterruptedException {
    GatewayList list =
        options.createClient().sendJson("GET", "/v1/gateways", null, GatewayList.class);
    for (GatewayView gateway : list.gateways()) {
      spec.commandLine().getOut().printf("%-30s %s%n", gateway.address(), gateway.name());
    }
  }
}
