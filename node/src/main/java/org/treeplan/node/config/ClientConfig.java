package org.treeplan.node.config;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.List;
import org.treeplan.core.validation.Arguments;
import org.treeplan.node.storage.DurableFiles;
import org.treeplan.node.tls.Credentials;
import org.treeplan.node.tls.Pem;

/**
 * The file {@code client.json}: where the ledger's HTTP API is, and a bearer token for it. The CA
 * certificate lies beside it.
 */
public record ClientConfig(int version, List<Endpoint> replicas, String token) {
  public static final String FILE_NAME = "client.json";

  /** The response header with the replicas' API addresses, once they have changed. */
  public static final String REPLICAS_HEADER = "Treeplan-Replicas";

  public ClientConfig {
    Arguments.requirePresent("token", token);
    Arguments.requirePresent("replicas", replicas);
    Arguments.requirePositive("the number of replicas", replicas.size());
  }

  public static ClientConfig read(Path directory) throws IOException {
    return ConfigFiles.readFile(directory.resolve(FILE_NAME), ClientConfig.class);
  }

  public void write(Path directory, X509Certificate authority) throws IOException {
    DurableFiles.writeAtomically(
        directory.resolve(Credentials.AUTHORITY_FILE),
        Pem.encode(authority).getBytes(StandardCharsets.US_ASCII));
    ConfigFiles.writeFile(directory.resolve(FILE_NAME), this);
  }

  /** Replaces the replicas in the file in {@code directory}, which keeps its owner. */
  public void storeReplicas(Path directory, List<Endpoint> current) throws IOException {
    DurableFiles.writeKeepingOwnership(
        directory.resolve(FILE_NAME),
        ConfigFiles.formatFile(new ClientConfig(version, current, token)));
  }

  /** Omits the token. */
  @Override
  public String toString() {
    return "ClientConfig" + replicas;
  }
}
