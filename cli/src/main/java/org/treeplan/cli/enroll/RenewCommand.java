package org.treeplan.cli.enroll;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.concurrent.Callable;
import org.treeplan.cli.client.ApiClient;
import org.treeplan.cli.client.DirectoryOptions;
import org.treeplan.node.config.HostConfig;
import org.treeplan.node.config.LedgerConfig;
import org.treeplan.node.config.ReplicaStore;
import org.treeplan.node.enrollment.EnrollmentBodies.RenewRequest;
import org.treeplan.node.enrollment.EnrollmentBodies.RenewResponse;
import org.treeplan.node.enrollment.RenewalSignature;
import org.treeplan.node.tls.CertificateAuthority;
import org.treeplan.node.tls.Credentials;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

@Command(name = "renew", description = "At a host or replica: replace its TLS key and certificate.")
final class RenewCommand implements Callable<Integer> {
  @Spec private CommandSpec spec = CommandSpec.create();

  @Mixin private DirectoryOptions directories = new DirectoryOptions();

  @Override
  public Integer call() throws IOException, InterruptedException, GeneralSecurityException {
    Path configDirectory = directories.getConfigDirectory();
    if (Files.exists(configDirectory.resolve(LedgerConfig.FILE_NAME))) {
      LedgerConfig.read(configDirectory)
          .issueCredentials(CertificateAuthority.read(configDirectory))
          .write(configDirectory);
    } else {
      renewHost(HostConfig.read(configDirectory), Credentials.read(configDirectory));
    }
    spec.commandLine().getOut().println("Renewed the certificate. Restart the process now.");
    return 0;
  }

  private void renewHost(HostConfig config, Credentials current)
      throws IOException, InterruptedException, GeneralSecurityException {
    Path configDirectory = directories.getConfigDirectory();
    PendingKeys.deleteIfInstalled(configDirectory);
    PendingKeys keys = PendingKeys.readOrCreate(configDirectory);
    RenewRequest request =
        new RenewRequest(
            current.certificate().getPublicKey().getEncoded(),
            keys.tlsPublicKey(),
            RenewalSignature.signKey(current.privateKey(), keys.tlsPublicKey()));
    var store = new ReplicaStore(config.cluster(), configDirectory, directories.getDataDirectory());
    RenewResponse response =
        ApiClient.createForLedger(
                current.authority(),
                config.cluster().withReplicas(store.readReplicas()).listApiAddresses(),
                /* token= */ "")
            .sendJson("POST", "/v1/renewals", request, RenewResponse.class);
    keys.toCredentials(current.authority(), response.certificate()).write(configDirectory);
    PendingKeys.deleteFile(configDirectory);
  }
}
