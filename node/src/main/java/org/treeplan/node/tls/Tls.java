package org.treeplan.node.tls;

import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.Provider;
import java.security.Security;
import java.security.cert.PKIXBuilderParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.util.Set;
import java.util.function.IntPredicate;
import javax.net.ssl.CertPathTrustManagerParameters;
import javax.net.ssl.KeyManager;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedTrustManager;
import javax.net.ssl.X509TrustManager;

/** Creates JSSE objects that trust only the cluster CA, and only the given peer numbers. */
public final class Tls {
  public static final String PROTOCOL = "TLSv1.3";

  private Tls() {}

  /** Returns a context for a server or a mutual TLS client. */
  public static SSLContext createContext(Credentials credentials, IntPredicate acceptedPeers) {
    return initializeContext(
        createTrustManager(credentials.authority(), acceptedPeers), createKeyManager(credentials));
  }

  /** Returns a context for a client without a certificate. */
  public static SSLContext createClientContext(
      X509Certificate authority, IntPredicate acceptedPeers) {
    return initializeContext(createTrustManager(authority, acceptedPeers));
  }

  public static KeyManager createKeyManager(Credentials credentials) {
    try {
      char[] password = {};
      KeyStore store = createKeyStore();
      store.setKeyEntry(
          "peer",
          credentials.privateKey(),
          password,
          new X509Certificate[] {credentials.certificate()});
      KeyManagerFactory factory =
          KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
      factory.init(store, password);
      return factory.getKeyManagers()[0];
    } catch (GeneralSecurityException | IOException e) {
      throw new IllegalStateException("cannot create a key manager for " + credentials, e);
    }
  }

  public static X509ExtendedTrustManager createTrustManager(
      X509Certificate authority, IntPredicate acceptedPeers) {
    return createTrustManager(authority, acceptedPeers, Security.getProvider("SunEC"));
  }

  /**
   * Returns a trust manager that verifies certificates with the registered {@code
   * signatureProvider}.
   */
  public static X509ExtendedTrustManager createTrustManager(
      X509Certificate authority, IntPredicate acceptedPeers, Provider signatureProvider) {
    try {
      PKIXBuilderParameters parameters =
          new PKIXBuilderParameters(Set.of(new TrustAnchor(authority, null)), null);
      // The ledger revokes keys.
      parameters.setRevocationEnabled(false);
      parameters.setSigProvider(signatureProvider.getName());
      TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
      factory.init(new CertPathTrustManagerParameters(parameters));
      return new PeerTrustManager((X509TrustManager) factory.getTrustManagers()[0], acceptedPeers);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot create a trust manager for the cluster CA", e);
    }
  }

  private static SSLContext initializeContext(
      TrustManager trustManager, KeyManager... keyManagers) {
    try {
      SSLContext context = SSLContext.getInstance(PROTOCOL);
      context.init(keyManagers, new TrustManager[] {trustManager}, null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK does not support " + PROTOCOL, e);
    }
  }

  /** The store stays in memory; JKS avoids the password-based key derivation of PKCS #12. */
  private static KeyStore createKeyStore() throws GeneralSecurityException, IOException {
    KeyStore store = KeyStore.getInstance("JKS");
    store.load(null, null);
    return store;
  }
}
