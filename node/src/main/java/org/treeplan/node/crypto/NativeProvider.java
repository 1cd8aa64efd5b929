package org.treeplan.node.crypto;

import java.security.Provider;
import java.security.Security;
import java.util.Optional;
import org.conscrypt.Conscrypt;

/** The security provider that is backed by BoringSSL. The first use loads its library. */
public final class NativeProvider {
  /** Empty on a platform without the library. */
  static final Optional<Provider> INSTANCE =
      Conscrypt.isAvailable() ? Optional.of(Conscrypt.newProvider()) : Optional.empty();

  static {
    // PKIX finds a provider only by its name. In the last position it replaces no default.
    INSTANCE.ifPresent(Security::addProvider);
  }

  private NativeProvider() {}

  /** Returns the fastest registered provider of ECDSA. */
  public static Provider getSignatureProvider() {
    return INSTANCE.orElseGet(() -> Security.getProvider("SunEC"));
  }
}
