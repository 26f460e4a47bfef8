package io.landfall.security;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import javax.net.ssl.KeyManager;

/// A node's folder of keys, whose certificates may be renewed while the node runs.
///
/// The files are replaced one at a time, so a set that does not fit together is never used: the last good one stays.
public final class KeyFolder {
    private static final List<String> RENEWABLE = List.of("node.crt", "node.key", "ca.crt");

    private final Path folder;
    private final List<String> hosts;
    private final TokenVerifier tokens;
    private final CurrentKeyManager keys = new CurrentKeyManager();
    private final RevokedNodes revoked;
    private byte[][] loaded;

    /// @param hosts which the certificate must name
    public KeyFolder(Path folder, List<String> hosts) throws IOException, GeneralSecurityException {
        this.folder = folder;
        this.hosts = hosts;
        revoked = RevokedNodes.in(folder);
        loaded = contents();
        keys.use(load());
        tokens = keys.current().tokens();
    }

    public NodeKeys current() {
        return keys.current();
    }

    /// Presents the current certificate to each client.
    public KeyManager forServer() {
        return keys;
    }

    /// Follows `tokens.pub`.
    public TokenVerifier tokens() {
        return tokens;
    }

    public RevokedNodes revoked() {
        return revoked;
    }

    /// Says whether there are new ones. They hold for all its keys at once, whether or not the other files fit.
    public boolean reloadRevocations() throws IOException {
        return revoked.addFrom(folder);
    }

    /// Says whether there are new certificates. The files are compared by content, since a mounted secret changes by a
    /// link.
    /// One thread at a time may call.
    public boolean reloadIfChanged() throws IOException, GeneralSecurityException {
        // First, so that certificates which do not fit cannot keep a removed key alive.
        tokens.trustOnly(Pem.publicKeys(folder.resolve("tokens.pub")));
        // Read first, so that a file which changes during the load is loaded again.
        byte[][] found = contents();
        if (Arrays.deepEquals(found, loaded)) {
            return false;
        }
        keys.use(load());
        loaded = found;
        return true;
    }

    private byte[][] contents() throws IOException {
        List<byte[]> contents = new ArrayList<>();
        for (String name : RENEWABLE) {
            contents.add(Files.readAllBytes(folder.resolve(name)));
        }
        return contents.toArray(byte[][]::new);
    }

    private NodeKeys load() throws IOException, GeneralSecurityException {
        NodeKeys found = new NodeKeys(folder, revoked);
        for (String host : hosts) {
            if (!found.names(host)) {
                throw new CertificateException("node.crt does not name " + host);
            }
        }
        return found;
    }
}
