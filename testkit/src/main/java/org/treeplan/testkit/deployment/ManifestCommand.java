package org.treeplan.testkit.deployment;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.treeplan.cli.local.ClusterManifest;
import org.treeplan.cli.local.ClusterManifest.ProcessEntry;
import org.treeplan.cli.local.ClusterManifest.Role;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.config.ClientConfig;
import org.treeplan.node.config.ConfigFiles;
import org.treeplan.node.config.Endpoint;
import org.treeplan.node.config.HostConfig;
import org.treeplan.node.enrollment.Provisioner;
import org.treeplan.node.tls.Credentials;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "manifest",
    description = "Write DIR/cluster.json, with which 'benchmark' and 'check' reach a deployment.")
public final class ManifestCommand implements Callable<Integer> {
  @Parameters(paramLabel = "DIR", description = "The output directory of 'init'.")
  private Path directory = Path.of("");

  @Override
  public Integer call() throws IOException {
    Path operatorDirectory = directory.toAbsolutePath().resolve("operator");
    ClientConfig operator = ClientConfig.read(operatorDirectory);
    List<ProcessEntry> processes = new ArrayList<>();
    for (Endpoint replica : operator.replicas()) {
      processes.add(
          ProcessEntry.createRemote(
              "ledger-" + processes.size(), Role.LEDGER, replica, null, null));
    }
    for (int index = 0; Files.exists(getHostConfigDirectory(index)); index++) {
      HostConfig host = HostConfig.read(getHostConfigDirectory(index));
      Endpoint address =
          new Endpoint(
              Objects.requireNonNull(host.transportAddress()).host(), host.apiAddress().port());
      processes.add(
          ProcessEntry.createRemote(
              host.name(),
              Role.HOST,
              address,
              host.apiToken(),
              host.agents().stream().map(AgentConfig::id).toList()));
    }
    ConfigFiles.writeFile(
        directory.resolve(ClusterManifest.FILE_NAME),
        new ClusterManifest(
            ConfigFiles.VERSION,
            operatorDirectory.resolve(Credentials.AUTHORITY_FILE).toString(),
            operator.token(),
            processes));
    return 0;
  }

  private Path getHostConfigDirectory(int index) {
    return new Provisioner.ProcessDirectory(directory.resolve("host-" + index))
        .getConfigDirectory();
  }
}
