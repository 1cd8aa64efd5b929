package org.treeplan.node.transport;

import io.netty.handler.ssl.SslHandler;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.treeplan.node.tls.Certificates;
import org.treeplan.node.tls.Pem;
import org.treeplan.protocol.registry.Fingerprints;

/** What a TLS handshake has proved about the other side. */
record PeerIdentity(int peer, String keyFingerprint) {
  static PeerIdentity read(SslHandler tls) throws SSLPeerUnverifiedException, CertificateException {
    // The session would retain its own certificate in parsed form, which takes 6 KB.
    X509Certificate certificate =
        Pem.parseCertificate(tls.engine().getSession().getPeerCertificates()[0].getEncoded());
    return new PeerIdentity(
        Certificates.getPeer(certificate),
        Fingerprints.hashBytes(certificate.getPublicKey().getEncoded()));
  }
}
