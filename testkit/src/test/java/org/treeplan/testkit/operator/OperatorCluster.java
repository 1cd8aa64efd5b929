package org.treeplan.testkit.operator;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.List;
import java.util.stream.Stream;
import org.treeplan.cli.Main;
import org.treeplan.cli.client.ApiClient;
import org.treeplan.cli.local.ClusterManifest;
import org.treeplan.cli.local.ClusterSpec;
import org.treeplan.cli.local.ExitCleanup;
import org.treeplan.cli.local.LocalCluster;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.protocol.grid.GridDefinition;
import org.treeplan.testkit.fault.ProcessFaults;
import org.treeplan.testkit.local.TestClusters;

/** A local cluster of generated homes, and the CLI with its operator's credentials. */
public final class OperatorCluster {
  static final String DATE = "2027-01-12";

  public record CommandResult(int exitStatus, String output, String errorOutput) {}

  final ClusterManifest manifest;
  final ApiClient ledger;
  final ProcessFaults faults;
  private final LocalCluster cluster;
  final ApiClient firstHost;

  OperatorCluster(Path directory, int agentCount, int replicaCount, ExitCleanup cleanup)
      throws Exception {
    this(
        directory,
        agentCount,
        replicaCount,
        new DeliveryDay(LocalDate.parse(DATE), ZoneId.of("Europe/Amsterdam"), 900),
        cleanup);
  }

  /** The homes have plans for {@code day}. */
  OperatorCluster(
      Path directory, int agentCount, int replicaCount, DeliveryDay day, ExitCleanup cleanup)
      throws Exception {
    var spec =
        new ClusterSpec(
            TestClusters.writeHomes(directory, agentCount),
            day,
            1,
            4,
            replicaCount,
            GridDefinition.MIN_NODE_MOVERS,
            false,
            List.of());
    cluster = LocalCluster.start(directory.resolve("cluster"), spec, cleanup);
    manifest = cluster.getManifest();
    ledger = cluster.getLedgerClient();
    firstHost = cluster.getClient(manifest.listProcesses(ClusterManifest.Role.HOST).get(0));
    faults = cleanup.addResource(new ProcessFaults(cluster));
  }

  JsonNode getJson(ClusterManifest.ProcessEntry process, String path)
      throws IOException, InterruptedException {
    return cluster.getClient(process).getJson(path);
  }

  /** Runs the CLI with the space-separated {@code arguments}, then {@code verbatimArguments}. */
  CommandResult runCommand(String arguments, String... verbatimArguments) {
    return runCommand(manifest, arguments, verbatimArguments);
  }

  public static CommandResult runCommand(
      ClusterManifest manifest, String arguments, String... verbatimArguments) {
    return runCommandAs(
        Path.of(manifest.caCertificate()).getParent(), arguments, verbatimArguments);
  }

  static CommandResult runCommandAs(
      Path credentialDirectory, String arguments, String... verbatimArguments) {
    StringWriter output = new StringWriter();
    StringWriter errorOutput = new StringWriter();
    String credentials = "--credentials=" + credentialDirectory;
    int exitStatus =
        Main.createCommandLine()
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(errorOutput))
            .execute(
                Stream.of(arguments.split(" "), verbatimArguments, new String[] {credentials})
                    .flatMap(Stream::of)
                    .toArray(String[]::new));
    return new CommandResult(exitStatus, output.toString(), errorOutput.toString());
  }

  /** Asserts exit status 0 and returns the standard output. */
  String readOutput(String arguments) {
    CommandResult result = runCommand(arguments);
    assertThat(result.exitStatus()).as(result.output() + result.errorOutput()).isZero();
    return result.output();
  }
}
