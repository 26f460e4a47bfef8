package io.landfall.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Date;
import java.util.List;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// A node's certificate lasts 730 days, and is signed by `middle`, which is signed by `root`.
@SuppressWarnings("NullAway.Init")
class ChainExpiryTest {
    private record Holder(X500Name name, KeyPair keys) {
        Holder(String name) throws Exception {
            this(new X500Name(name), Certificates.newKeys());
        }
    }

    private final Instant now = Instant.now().truncatedTo(ChronoUnit.SECONDS);

    @TempDir
    Path temp;

    private Holder root;
    private Holder middle;
    private Path folder;
    private String leaf;

    @BeforeEach
    void create() throws Exception {
        root = new Holder("CN=root");
        middle = new Holder("CN=middle");
        Holder node = new Holder("OU=Landfall node");
        Duration day = Duration.ofDays(1);
        folder = Authority.openOrCreate(temp.resolve("a"), day).certify(List.of("a.example"), day);
        Pem.write(
                folder.resolve("node.key"),
                Pem.PRIVATE_KEY,
                node.keys.getPrivate().getEncoded());
        leaf = signed(node, middle, 730);
    }

    @Test
    void theNodesOwnCertificateMayEndFirst() throws Exception {
        assertThat(load(leaf + signed(middle, root, 800), signed(root, root, 900))
                        .expires())
                .isEqualTo(in(730));
    }

    @Test
    void soMayAnIntermediate() throws Exception {
        assertThat(load(leaf + signed(middle, root, 5), signed(root, root, 900)).expires())
                .isEqualTo(in(5));
    }

    /// The JDK ignores the end of a root. OpenSSL, and so curl and Node.js, does not.
    @Test
    void soMayTheRoot() throws Exception {
        assertThat(load(leaf + signed(middle, root, 800), signed(root, root, 5)).expires())
                .isEqualTo(in(5));
    }

    @Test
    void theChainIsFollowedThroughTheFileOfAuthorities() throws Exception {
        assertThat(load(leaf, signed(root, root, 900) + signed(middle, root, 5)).expires())
                .isEqualTo(in(5));
        assertThat(load(leaf, signed(root, root, 7) + signed(middle, root, 800)).expires())
                .isEqualTo(in(7));
    }

    @Test
    void anAuthorityThatIsBeingReplacedDoesNotCount() throws Exception {
        Holder namesake = new Holder("CN=root");
        String authorities = signed(namesake, namesake, 2) + signed(root, root, 3) + signed(root, root, 700);
        assertThat(load(leaf + signed(middle, root, 800), authorities).expires())
                .isEqualTo(in(700));
    }

    @Test
    void aNodeThatCannotStartNamesTheCertificateThatEnded() {
        assertThatThrownBy(() -> load(leaf + signed(middle, root, -1), signed(root, root, 900)))
                .hasMessageContainingAll("CN=middle", "node.crt", "expired at " + in(-1))
                .hasNoCause();
    }

    private NodeKeys load(String chain, String authorities) throws Exception {
        Files.writeString(folder.resolve("node.crt"), chain);
        Files.writeString(folder.resolve("ca.crt"), authorities);
        return new NodeKeys(folder);
    }

    private Instant in(int days) {
        return now.plus(Duration.ofDays(days));
    }

    private String signed(Holder subject, Holder issuer, int days) throws Exception {
        byte[] der = new JcaX509v3CertificateBuilder(
                        issuer.name,
                        BigInteger.valueOf(days + 10L),
                        Date.from(in(-9)),
                        Date.from(in(days)),
                        subject.name,
                        subject.keys.getPublic())
                .addExtension(
                        Extension.basicConstraints,
                        true,
                        new BasicConstraints(subject.name.toString().startsWith("CN=")))
                .build(new JcaContentSignerBuilder("SHA256withECDSA").build(issuer.keys.getPrivate()))
                .getEncoded();
        Pem.write(temp.resolve("one.crt"), Pem.CERTIFICATE, der);
        return Files.readString(temp.resolve("one.crt"));
    }
}
