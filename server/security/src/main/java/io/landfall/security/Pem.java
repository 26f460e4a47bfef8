package io.landfall.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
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
import java.util.Base64;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x9.X9ObjectIdentifiers;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;

/// Keys and certificates in files. An error names the file, and never shows what is in it.
final class Pem {
    static final String CERTIFICATE = "CERTIFICATE";
    static final String PRIVATE_KEY = "PRIVATE KEY";
    static final String PUBLIC_KEY = "PUBLIC KEY";

    private static final Pattern BLOCK =
            Pattern.compile("-----BEGIN ([A-Z0-9 ]{1,40})-----([A-Za-z0-9+/=\\s]*+)-----END \\1-----");

    /// What is left of a boundary. Other text between blocks is a comment, as OpenSSL writes them.
    private static final Pattern FRAGMENT =
            Pattern.compile("-----[BE]|-\\z|(BEGIN|END) [A-Z0-9 ]{0,40}(CERTIFICATE|KEY)");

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

    /// Reads every block, or none. A library's reader goes by lines, and skips what it does not take for a boundary.
    private static <T> List<T> read(Path file, String type, Parser<T> parser) throws IOException {
        List<T> found = new ArrayList<>();
        String text = new String(Files.readAllBytes(file), UTF_8).replace("\uFEFF", "");
        Matcher block = BLOCK.matcher(text);
        int end = 0;
        for (; block.find(); end = block.end()) {
            requireNoFragment(file, text, end, block.start());
            String label = block.group(1);
            if (label.equals(type)) {
                try {
                    found.add(parser.parse(
                            Base64.getDecoder().decode(block.group(2).replaceAll("\\s", ""))));
                } catch (GeneralSecurityException | IOException | RuntimeException _) {
                    throw damaged(file, text, block.start(), "its " + type + " cannot be read");
                }
            } else if (label.endsWith(type)) {
                throw new IOException("%s has a block of the kind %s at line %d: convert it to a plain %s"
                        .formatted(file, label, lineOf(text, block.start()), type));
            }
        }
        requireNoFragment(file, text, end, text.length());
        if (found.isEmpty()) {
            throw new IOException(file + " is damaged, or holds no " + type + " in PEM form and UTF-8");
        }
        return found;
    }

    private static void requireNoFragment(Path file, String text, int from, int to) throws IOException {
        Matcher fragment = FRAGMENT.matcher(text).region(from, to);
        if (fragment.find()) {
            throw damaged(file, text, fragment.start(), "a block is cut short, or has characters that no block has");
        }
    }

    private static IOException damaged(Path file, String text, int at, String why) {
        return new IOException("%s is damaged at line %d: %s. Copy it again".formatted(file, lineOf(text, at), why));
    }

    private static long lineOf(String text, int at) {
        return text.substring(0, at + 1).lines().count();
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
