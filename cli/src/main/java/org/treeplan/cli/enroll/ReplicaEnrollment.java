package org.treeplan.cli.enroll;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.treeplan.cli.client.ApiClient;
import org.treeplan.node.config.ClusterConfig;
import org.treeplan.node.config.ConfigFiles;
import org.treeplan.node.config.InitialRegistry;
import org.treeplan.node.config.LedgerConfig;
import org.treeplan.node.ledgerapi.NewReplica;
import org.treeplan.node.storage.DurableFiles;
import org.treeplan.node.tls.CertificateAuthority;
import org.treeplan.node.tls.Credentials;
import org.treeplan.node.tls.Pem;
import picocli.CommandLine.Option;

/**
 * The operator's side of adding a replica. The CA key is copied from another replica's directory,
 * because no route reveals it.
 */
final class ReplicaEnrollment {
  @Option(
      names = "--address",
      required = true,
      paramLabel = "HOST[:PORT]",
      description =
          "The new replica uses 3 ports from PORT (default: "
              + ClusterConfig.Replica.DEFAULT_PORT
              + ").")
  private String address = "";

  @Option(
      names = "--from",
      required = true,
      paramLabel = "DIR",
      description =
          "Configuration directory of any current or earlier replica, which has the CA key.")
  private Path sourceDirectory = Path.of("");

  @Option(
      names = "--output",
      required = true,
      paramLabel = "DIR",
      description = "The configuration directory to create.")
  private Path outputDirectory = Path.of("");

  ClusterConfig.Replica getAddresses() {
    return ClusterConfig.Replica.parse(address);
  }

  Path getOutputDirectory() {
    return outputDirectory;
  }

  /** Registers the replica, writes its directory and returns its number. Can be repeated. */
  int addReplica(Path credentialsDirectory) throws IOException, InterruptedException {
    ClusterConfig.Replica addresses = getAddresses();
    int initialReplicaCount = LedgerConfig.read(sourceDirectory).countInitialReplicas();
    InitialRegistry initialRegistry = InitialRegistry.read(sourceDirectory);
    CertificateAuthority authority = CertificateAuthority.read(sourceDirectory);
    ApiClient ledger = ApiClient.createForLedger(credentialsDirectory);
    if (!authority
        .getCertificate()
        .equals(Pem.readCertificate(credentialsDirectory.resolve(Credentials.AUTHORITY_FILE)))) {
      throw new IllegalArgumentException(
          "--from " + sourceDirectory + " belongs to a ledger with another cluster CA");
    }
    if (Files.exists(outputDirectory.resolve(LedgerConfig.FILE_NAME))) {
      LedgerConfig written = LedgerConfig.read(outputDirectory);
      if (written.getReplica().apiAddress().equals(addresses.apiAddress())
          && ReplicaCommand.findReplica(ledger, written.replicaIndex()).isPresent()) {
        return written.replicaIndex();
      }
    }
    PendingKeys.requireUnconfigured(outputDirectory);
    DurableFiles.createDirectories(outputDirectory);
    NewReplica added = ledger.sendJson("POST", "/v1/replicas", addresses, NewReplica.class);
    var config =
        new LedgerConfig(ConfigFiles.VERSION, added.number(), added.cluster(), initialReplicaCount);
    authority.write(outputDirectory);
    config.issueCredentials(authority).write(outputDirectory);
    initialRegistry.write(outputDirectory);
    config.write(outputDirectory);
    return added.number();
  }
}
