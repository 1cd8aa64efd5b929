package org.treeplan.node.tls;

import java.net.Socket;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.function.IntPredicate;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedTrustManager;
import javax.net.ssl.X509TrustManager;

/** Validates a certificate chain, then checks its peer number instead of a host name. */
final class PeerTrustManager extends X509ExtendedTrustManager {
  private final X509TrustManager chainValidator;
  private final IntPredicate acceptedPeers;

  PeerTrustManager(X509TrustManager chainValidator, IntPredicate acceptedPeers) {
    this.chainValidator = chainValidator;
    this.acceptedPeers = acceptedPeers;
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    chainValidator.checkClientTrusted(chain, authType);
    checkPeer(chain[0]);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    checkClientTrusted(chain, authType);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    checkClientTrusted(chain, authType);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    chainValidator.checkServerTrusted(chain, authType);
    checkPeer(chain[0]);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    checkServerTrusted(chain, authType);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    checkServerTrusted(chain, authType);
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return chainValidator.getAcceptedIssuers();
  }

  private void checkPeer(X509Certificate certificate) throws CertificateException {
    try {
      int peer = Certificates.getPeer(certificate);
      if (!acceptedPeers.test(peer)) {
        throw new CertificateException("peer " + peer + " is not accepted on this connection");
      }
    } catch (IllegalArgumentException e) {
      throw new CertificateException(e.getMessage(), e);
    }
  }
}
