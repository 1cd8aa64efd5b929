package org.treeplan.cli.enroll;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.treeplan.cli.client.ApiClient;
import org.treeplan.cli.client.ClientOptions;
import org.treeplan.node.config.ClientConfig;
import org.treeplan.node.config.ConfigFiles;
import org.treeplan.node.config.Secrets;
import org.treeplan.node.enrollment.EnrollmentBodies.CredentialList;
import org.treeplan.node.enrollment.EnrollmentBodies.CredentialRequest;
import org.treeplan.node.enrollment.EnrollmentBodies.CredentialView;
import org.treeplan.node.series.InputErrors;
import org.treeplan.node.storage.DurableFiles;
import org.treeplan.node.tls.Credentials;
import org.treeplan.node.tls.Pem;
import org.treeplan.protocol.registry.Fingerprints;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "credential",
    description = "Manage the API credentials of operators, readers and grid operators.")
final class CredentialCommand {
  @Spec private CommandSpec spec = CommandSpec.create();

  @Command(name = "create", description = "Create a credential and write its directory.")
  void createCredential(
      @Parameters(paramLabel = "NAME") String name,
      @Option(names = "--operator", description = "Permit changes. The default is read-only.")
          boolean isOperator,
      @Option(
              names = "--node",
              paramLabel = "ID",
              description =
                  "Read only runs and the totals of this node and those below it, and no home's id. Repeatable.")
          @Nullable List<String> nodeIds,
      @Option(
              names = "--output",
              required = true,
              paramLabel = "DIR",
              description = "The directory to create, for use with --credentials.")
          Path outputDirectory,
      @Mixin ClientOptions options)
      throws IOException, InterruptedException {
    if (isOperator && nodeIds != null) {
      throw new IllegalArgumentException("--operator and --node exclude each other");
    }
    if (Files.exists(outputDirectory.resolve(Credentials.AUTHORITY_FILE))) {
      throw new IllegalArgumentException(
          outputDirectory + " already holds credentials; use a new directory");
    }
    ApiClient client = options.createClient();
    DurableFiles.createDirectories(outputDirectory);
    String token = Secrets.generateToken();
    client.sendRequest(
        "PUT",
        getPath(name),
        new CredentialRequest(
            !isOperator,
            Fingerprints.hashToken(token),
            Objects.requireNonNullElse(nodeIds, List.of())));
    new ClientConfig(
            ConfigFiles.VERSION, ClientConfig.read(options.getDirectory()).replicas(), token)
        .write(
            outputDirectory,
            Pem.readCertificate(options.getDirectory().resolve(Credentials.AUTHORITY_FILE)));
    spec.commandLine().getOut().printf("Wrote credential %s to %s.%n", name, outputDirectory);
    if (nodeIds != null) {
      spec.commandLine()
          .getOut()
          .println(
              "It reads no total that would reveal fewer than 1,000 homes, only whether such a node is exceeded.");
    }
  }

  @Command(name = "revoke", description = "Revoke a credential.")
  void revokeCredential(@Parameters(paramLabel = "NAME") String name, @Mixin ClientOptions options)
      throws IOException, InterruptedException {
    options.createClient().sendRequest("DELETE", getPath(name), null);
    spec.commandLine().getOut().printf("Revoked credential %s.%n", name);
  }

  @Command(name = "list", description = "List the valid credentials.")
  void listCredentials(@Mixin ClientOptions options) throws IOException, InterruptedException {
    for (CredentialView credential :
        options
            .createClient()
            .sendJson("GET", "/v1/credentials", null, CredentialList.class)
            .credentials()) {
      spec.commandLine()
          .getOut()
          .printf(
              "%-10s %s%s%n",
              describeRole(credential),
              credential.name(),
              credential.nodeIds().isEmpty()
                  ? ""
                  : " at " + InputErrors.quoteItems(credential.nodeIds()));
    }
  }

  private static String describeRole(CredentialView credential) {
    if (!credential.nodeIds().isEmpty()) {
      return "grid";
    }
    return credential.readOnly() ? "read-only" : "operator";
  }

  private static String getPath(String name) {
    return "/v1/credentials/" + ApiClient.encodeSegment(name);
  }
}
