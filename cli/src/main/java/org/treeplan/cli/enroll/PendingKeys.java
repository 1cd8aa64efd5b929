package org.treeplan.cli.enroll;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Arrays;
import java.util.Optional;
import java.util.stream.Stream;
import org.treeplan.node.config.ConfigFiles;
import org.treeplan.node.config.GatewayConfig;
import org.treeplan.node.config.HostConfig;
import org.treeplan.node.config.LedgerConfig;
import org.treeplan.node.config.Secrets;
import org.treeplan.node.storage.DurableFiles;
import org.treeplan.node.tls.Certificates;
import org.treeplan.node.tls.Credentials;
import org.treeplan.node.tls.Pem;

/**
 * Keys that are synced to disk before the ledger learns of them. A command that is interrupted
 * after the ledger's commit finds them when it is repeated, and so receives the same identity.
 */
record PendingKeys(int version, byte[] tlsPublicKey, byte[] tlsPrivateKey, byte[] agentSecret) {
  private static final String FILE_NAME = "pending-keys.json";

  static void requireUnconfigured(Path configDirectory) {
    if (Stream.of(GatewayConfig.FILE_NAME, HostConfig.FILE_NAME, LedgerConfig.FILE_NAME)
        .map(configDirectory::resolve)
        .anyMatch(Files::exists)) {
      throw new IllegalArgumentException(
          configDirectory
              + " is already configured, and its keys are never overwritten; use a new directory");
    }
  }

  static boolean exists(Path configDirectory) {
    return Files.exists(configDirectory.resolve(FILE_NAME));
  }

  static PendingKeys readOrCreate(Path configDirectory) throws IOException {
    Path file = configDirectory.resolve(FILE_NAME);
    if (!Files.exists(file)) {
      KeyPair keys = Certificates.generateKeyPair();
      ConfigFiles.writeFile(
          file,
          new PendingKeys(
              ConfigFiles.VERSION,
              keys.getPublic().getEncoded(),
              keys.getPrivate().getEncoded(),
              Secrets.generateAgentSecret()));
    }
    return ConfigFiles.readFile(file, PendingKeys.class);
  }

  /**
   * Deletes keys that are already in use, which a command leaves if it is interrupted at its last
   * step. Returns whether there were any.
   */
  static boolean deleteIfInstalled(Path configDirectory) throws IOException {
    Optional<PendingKeys> keys =
        ConfigFiles.readFileIfPresent(configDirectory.resolve(FILE_NAME), PendingKeys.class);
    if (keys.isEmpty()
        || !Arrays.equals(
            keys.get().tlsPublicKey(),
            Credentials.read(configDirectory).certificate().getPublicKey().getEncoded())) {
      return false;
    }
    deleteFile(configDirectory);
    return true;
  }

  static void deleteFile(Path configDirectory) throws IOException {
    DurableFiles.deleteRecursively(configDirectory.resolve(FILE_NAME));
  }

  Credentials toCredentials(X509Certificate authority, String certificate) throws IOException {
    try {
      return new Credentials(
          authority,
          Pem.decodeCertificate(certificate),
          KeyFactory.getInstance("EC").generatePrivate(new PKCS8EncodedKeySpec(tlsPrivateKey)));
    } catch (GeneralSecurityException e) {
      throw new IOException("tls_private_key in " + FILE_NAME + " is not a PKCS #8 EC key", e);
    }
  }
}
