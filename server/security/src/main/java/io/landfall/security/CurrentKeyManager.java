package io.landfall.security;

import java.net.Socket;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedKeyManager;
import org.jspecify.annotations.Nullable;

/// Gives each handshake of a server the latest keys, so that its TLS context need not be built again.
///
/// A handshake asks for the chain and the key in two calls. Each set has its own alias, so a renewal between them
/// cannot mix two sets.
final class CurrentKeyManager extends X509ExtendedKeyManager {
    private final List<NodeKeys> all = new CopyOnWriteArrayList<>();

    void use(NodeKeys keys) {
        all.add(keys);
    }

    NodeKeys current() {
        return all.getLast();
    }

    /// @param keyType such as `RSA`, `EC` or `EC_RSA`, which starts with the key's algorithm
    private @Nullable String aliasFor(String keyType) {
        int latest = all.size() - 1;
        return keyType.startsWith(all.get(latest).key().getAlgorithm()) ? String.valueOf(latest) : null;
    }

    @Override
    public @Nullable String chooseEngineServerAlias(String keyType, Principal[] issuers, SSLEngine engine) {
        return aliasFor(keyType);
    }

    @Override
    public @Nullable String chooseServerAlias(String keyType, Principal[] issuers, Socket socket) {
        return aliasFor(keyType);
    }

    @Override
    public String @Nullable [] getServerAliases(String keyType, Principal[] issuers) {
        String alias = aliasFor(keyType);
        return alias == null ? null : new String[] {alias};
    }

    @Override
    public X509Certificate[] getCertificateChain(String alias) {
        return all.get(Integer.parseInt(alias)).chain().toArray(X509Certificate[]::new);
    }

    @Override
    public PrivateKey getPrivateKey(String alias) {
        return all.get(Integer.parseInt(alias)).key();
    }

    @Override
    public String @Nullable [] getClientAliases(String keyType, Principal[] issuers) {
        return null;
    }

    @Override
    public @Nullable String chooseClientAlias(String[] keyTypes, Principal[] issuers, Socket socket) {
        return null;
    }
}
