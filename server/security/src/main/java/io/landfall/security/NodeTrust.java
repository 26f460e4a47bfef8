package io.landfall.security;

import java.io.IOException;
import java.net.Socket;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.List;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedTrustManager;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.style.BCStyle;

/// Trusts nodes alone: the JDK's checks against the cluster's authorities, and then the mark of a node. An
/// organisation's own authority also signs for people and other programs, and those must not pass as peers.
final class NodeTrust extends X509ExtendedTrustManager {
    private final X509ExtendedTrustManager jdk;
    private final RevokedNodes revoked;

    NodeTrust(List<X509Certificate> authorities, RevokedNodes revoked) throws GeneralSecurityException, IOException {
        this.revoked = revoked;
        KeyStore store = KeyStore.getInstance("PKCS12");
        store.load(null, null);
        for (X509Certificate authority : authorities) {
            store.setCertificateEntry("authority-" + store.size(), authority);
        }
        TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
        factory.init(store);
        jdk = (X509ExtendedTrustManager) factory.getTrustManagers()[0];
    }

    private void requireNode(X509Certificate[] chain) throws CertificateException {
        X500Name subject =
                X500Name.getInstance(chain[0].getSubjectX500Principal().getEncoded());
        if (Arrays.stream(subject.getRDNs(BCStyle.OU))
                .noneMatch(unit -> unit.getFirst().getValue().toString().equals(Certificates.NODE_UNIT))) {
            throw new CertificateException("the certificate is not a node's: it lacks OU=" + Certificates.NODE_UNIT);
        }
        if (revoked.covers(chain[0])) {
            throw new CertificateException(
                    "this certificate of " + RevokedNodes.hostOf(chain[0]) + " has been revoked");
        }
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String type) throws CertificateException {
        jdk.checkClientTrusted(chain, type);
        requireNode(chain);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String type, Socket socket) throws CertificateException {
        jdk.checkClientTrusted(chain, type, socket);
        requireNode(chain);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String type, SSLEngine engine) throws CertificateException {
        jdk.checkClientTrusted(chain, type, engine);
        requireNode(chain);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String type) throws CertificateException {
        jdk.checkServerTrusted(chain, type);
        requireNode(chain);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String type, Socket socket) throws CertificateException {
        jdk.checkServerTrusted(chain, type, socket);
        requireNode(chain);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String type, SSLEngine engine) throws CertificateException {
        jdk.checkServerTrusted(chain, type, engine);
        requireNode(chain);
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
        return jdk.getAcceptedIssuers();
    }
}
