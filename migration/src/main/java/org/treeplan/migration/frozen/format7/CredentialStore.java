package org.treeplan.migration.frozen.format7;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.treeplan.protocol.runtime.RefusedException.Reason;

/** The API credentials. Revoked hashes are kept so that a replayed command cannot restore one. */
public final class CredentialStore {
  private static final int MAX_CREDENTIAL_COUNT = 1000;

  private final Map<String, ApiCredential> credentialsByHash = new TreeMap<>();
  private final Set<String> revokedHashes;

  CredentialStore(List<ApiCredential> credentials, List<String> revokedHashes) {
    credentials.forEach(credential -> credentialsByHash.put(credential.tokenHash(), credential));
    this.revokedHashes = new TreeSet<>(revokedHashes);
  }

  void addCredential(ApiCredential credential) {
    String hash = credential.tokenHash();
    if (credentialsByHash.containsKey(hash) || revokedHashes.contains(hash)) {
      return;
    }
    Checks.requireName("name", credential.name());
    Reason.CONFLICT.require(
        credentialsByHash.values().stream()
            .noneMatch(other -> other.name().equals(credential.name())),
        "credential '%s' already exists",
        credential.name());
    Reason.CONFLICT.require(
        credentialsByHash.size() < MAX_CREDENTIAL_COUNT,
        "the limit of %d credentials is reached; revoke one first",
        MAX_CREDENTIAL_COUNT);
    credentialsByHash.put(hash, credential);
  }

  void revokeCredential(String hash) {
    if (!credentialsByHash.containsKey(hash)) {
      return;
    }
    Reason.CONFLICT.require(
        credentialsByHash.values().stream()
            .anyMatch(
                other ->
                    other.role() == ApiCredential.Role.OPERATOR && !other.tokenHash().equals(hash)),
        "cannot revoke the last operator credential; create another first");
    credentialsByHash.remove(hash);
    revokedHashes.add(hash);
  }

  public boolean isValid(String tokenHash) {
    return credentialsByHash.containsKey(tokenHash);
  }

  public List<ApiCredential> listValid() {
    return List.copyOf(credentialsByHash.values());
  }

  List<String> listRevokedHashes() {
    return List.copyOf(revokedHashes);
  }
}
