package org.treeplan.testkit.fleet;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.treeplan.cli.local.ClusterManifest;
import org.treeplan.cli.local.ClusterManifest.ProcessEntry;
import org.treeplan.node.config.ClientConfig;
import org.treeplan.node.config.ConfigFiles;
import org.treeplan.node.enrollment.Provisioner.ProcessDirectory;
import org.treeplan.node.tls.Credentials;

/** The layout of the output directory of {@code init}. */
record DeploymentDirectory(Path root) {
  Path getOperatorDirectory() {
    return root.resolve("operator");
  }

  Path getReplicaConfigDirectory(int replicaIndex) {
    return new ProcessDirectory(root.resolve("ledger-" + replicaIndex)).getConfigDirectory();
  }

  ClientConfig readOperatorConfig() throws IOException {
    return ClientConfig.read(getOperatorDirectory());
  }

  ClusterManifest createManifest(List<ProcessEntry> processes) throws IOException {
    return new ClusterManifest(
        ConfigFiles.VERSION,
        getOperatorDirectory().resolve(Credentials.AUTHORITY_FILE).toString(),
        readOperatorConfig().token(),
        List.copyOf(processes));
  }
}
