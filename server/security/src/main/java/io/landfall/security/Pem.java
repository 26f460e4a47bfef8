package io.landfall.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.security.interfaces.ECPublicKey;
import java.security.spec.PKCS8EncodedKeySpec;
import java.security.spec.X509EncodedKeySpec;
import java.util.ArrayList;
import java.util.List;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x9.X9ObjectIdentifiers;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemReader;
import org.bouncycastle.util.io.pem.PemWriter;

/// Keys and certificates in files. An error names the file, and never shows what is in it.
final class Pem {
    static final String CERTIFICATE = "CERTIFICATE";
    static final String PRIVATE_KEY = "PRIVATE KEY";
    static final String PUBLIC_KEY = "PUBLIC KEY";

    private interface Parser<T> {
        T parse(byte[] der) throws GeneralSecurityException, IOException;
    }

    private Pem() {}

    static List<X509Certificate> certificates(Path file) throws IOException {
        return read(
                file,
                CERTIFICATE,
                der -> new JcaX509CertificateConverter().getCertificate(new X509CertificateHolder(der)));
    }

    static PrivateKey privateKey(Path file) throws IOException {
        return read(file, PRIVATE_KEY, der -> {
                    var kind = PrivateKeyInfo.getInstance(der)
                            .getPrivateKeyAlgorithm()
                            .getAlgorithm();
                    return KeyFactory.getInstance(kind.equals(X9ObjectIdentifiers.id_ecPublicKey) ? "EC" : "RSA")
                            .generatePrivate(new PKCS8EncodedKeySpec(der));
                })
                .getFirst();
    }

    static List<ECPublicKey> publicKeys(Path file) throws IOException {
        return read(file, PUBLIC_KEY, der ->
                (ECPublicKey) KeyFactory.getInstance("EC").generatePublic(new X509EncodedKeySpec(der)));
    }

    private static <T> List<T> read(Path file, String type, Parser<T> parser) throws IOException {
        List<T> found = new ArrayList<>();
        String text = new String(Files.readAllBytes(file), UTF_8).replace("\uFEFF", "");
        try (PemReader reader = new PemReader(new StringReader(text))) {
            for (PemObject next = reader.readPemObject(); next != null; next = reader.readPemObject()) {
                if (next.getType().equals(type)) {
                    found.add(parser.parse(next.getContent()));
                }
            }
        } catch (GeneralSecurityException | IOException | IllegalArgumentException | IllegalStateException _) {
            found.clear();
        }
        if (found.isEmpty()) {
            throw new IOException(file + " is damaged, or holds no " + type + " in PEM form and UTF-8");
        }
        return found;
    }

    static void write(Path file, String type, byte[] der) throws IOException {
        StringWriter text = new StringWriter();
        try (PemWriter writer = new PemWriter(text)) {
            writer.writeObject(new PemObject(type, der));
        }
        if (type.equals(PRIVATE_KEY)) {
            Secrets.write(file, text.toString());
        } else {
            Files.writeString(file, text.toString());
        }
    }
}
