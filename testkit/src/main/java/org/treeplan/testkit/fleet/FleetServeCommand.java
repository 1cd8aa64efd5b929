package org.treeplan.testkit.fleet;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.treeplan.cli.client.ApiClient;
import org.treeplan.node.config.Endpoint;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "serve", description = "Run the homes that a driver adds through the control API.")
final class FleetServeCommand implements Callable<Integer> {
  @Option(
      names = "--deployment",
      required = true,
      paramLabel = "DIR",
      description = "The output directory of 'init'.")
  private Path deploymentDirectory = Path.of("");

  @Option(
      names = "--data-dir",
      required = true,
      paramLabel = "DIR",
      description = "Holds one subdirectory per home. Homes that have one are not enrolled again.")
  private Path directory = Path.of("");

  @Option(
      names = "--address",
      required = true,
      paramLabel = "HOST:PORT",
      description = "Address of the control API, which takes the operator's token.")
  private String apiAddress = "";

  @Override
  public Integer call() throws IOException, InterruptedException {
    DeploymentDirectory deployment = new DeploymentDirectory(deploymentDirectory);
    Fleet fleet =
        new Fleet(
            directory,
            ApiClient.createForLedger(deployment.getOperatorDirectory()),
            Runtime.getRuntime().availableProcessors());
    new FleetApi(fleet, deployment.readOperatorConfig().token())
        .startServer(deployment, Endpoint.parse(apiAddress));
    Thread.currentThread().join();
    return 0;
  }
}
