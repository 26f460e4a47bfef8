package io.landfall.replication.net;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelHandler;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.net.InetSocketAddress;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.net.ssl.SSLException;
import javax.net.ssl.TrustManager;

/// Mutual TLS 1.3 between nodes. Netty uses BoringSSL where that loads, and otherwise the JDK.
public final class PeerTls {
    private record Contexts(SslContext accepting, SslContext connecting) {}

    private volatile Contexts contexts;

    /// @param trust decides who is a node
    public PeerTls(PrivateKey key, List<X509Certificate> chain, TrustManager trust) throws SSLException {
        contexts = build(key, chain, trust);
    }

    /// For connections that open from now on. Any thread may call.
    public void replace(PrivateKey key, List<X509Certificate> chain, TrustManager trust) throws SSLException {
        contexts = build(key, chain, trust);
    }

    private static Contexts build(PrivateKey key, List<X509Certificate> chain, TrustManager trust) throws SSLException {
        SslContext accepting = SslContextBuilder.forServer(key, chain)
                .trustManager(trust)
                .clientAuth(ClientAuth.REQUIRE)
                .protocols("TLSv1.3")
                .build();
        SslContext connecting = SslContextBuilder.forClient()
                .keyManager(key, chain)
                .trustManager(trust)
                .endpointIdentificationAlgorithm("HTTPS")
                .protocols("TLSv1.3")
                .build();
        return new Contexts(accepting, connecting);
    }

    ChannelHandler accept(ByteBufAllocator allocator) {
        return PeerBuffers.keptSmall(contexts.accepting.newHandler(allocator));
    }

    /// The peer's certificate must name the host.
    ChannelHandler connect(ByteBufAllocator allocator, InetSocketAddress peer) {
        return contexts.connecting.newHandler(allocator, peer.getHostString(), peer.getPort());
    }
}
