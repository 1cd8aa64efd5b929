package org.treeplan.testkit.fleet;

import java.io.IOException;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.treeplan.cli.client.ApiClient;
import org.treeplan.cli.local.ClusterManifest;
import org.treeplan.cli.local.ClusterManifest.ProcessEntry;
import org.treeplan.node.config.ClientConfig;
import org.treeplan.node.config.ConfigFiles;
import org.treeplan.node.config.Endpoint;
import org.treeplan.node.enrollment.Provisioner.ProcessDirectory;
import org.treeplan.node.tls.Credentials;
import org.treeplan.node.tls.Pem;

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

  /** Returns one client of the ledger per replica, which asks that replica first. */
  List<ApiClient> createReplicaClients() throws IOException {
    ClientConfig config = readOperatorConfig();
    X509Certificate authority =
        Pem.readCertificate(getOperatorDirectory().resolve(Credentials.AUTHORITY_FILE));
    List<Endpoint> replicas = new ArrayList<>(config.replicas());
    List<ApiClient> clients = new ArrayList<>();
    while (clients.size() < replicas.size()) {
      clients.add(ApiClient.createForLedger(authority, List.copyOf(replicas), config.token()));
      Collections.rotate(replicas, 1);
    }
    return clients;
  }

  ClusterManifest createManifest(List<ProcessEntry> processes) throws IOException {
    return new ClusterManifest(
        ConfigFiles.VERSION,
        getOperatorDirectory().resolve(Credentials.AUTHORITY_FILE).toString(),
        readOperatorConfig().token(),
        List.copyOf(processes));
  }
}
