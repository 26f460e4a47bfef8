package io.landfall.replication.net;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.net.InetSocketAddress;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.function.Predicate;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.TrustManager;

/// Mutual TLS 1.3 between nodes. Netty uses BoringSSL where that loads, and otherwise the JDK.
public final class PeerTls {
    private record Contexts(SslContext accepting, SslContext connecting) {}

    private final ChannelGroup open = new DefaultChannelGroup(GlobalEventExecutor.INSTANCE);
    private volatile Contexts contexts;
    private volatile Predicate<X509Certificate> isRevoked = _ -> false;

    /// @param trust decides who is a node
    public PeerTls(PrivateKey key, List<X509Certificate> chain, TrustManager trust) throws SSLException {
        contexts = build(key, chain, trust);
    }

    /// For connections that open from now on. Any thread may call.
    public void replace(PrivateKey key, List<X509Certificate> chain, TrustManager trust) throws SSLException {
        contexts = build(key, chain, trust);
    }

    /// Closes the connections of such peers, also those whose handshake is under way. Any thread may call.
    public void disconnect(Predicate<X509Certificate> revoked) {
        isRevoked = revoked;
        open.forEach(channel -> channel.eventLoop().execute(() -> closeIfRevoked(channel)));
    }

    private SslHandler watched(SslHandler handler) {
        var _ = handler.handshakeFuture().addListener(handshake -> {
            if (handshake.getNow() instanceof Channel channel) {
                open.add(channel);
                closeIfRevoked(channel);
            }
        });
        return handler;
    }

    private void closeIfRevoked(Channel channel) {
        if (channel.pipeline().get(SslHandler.class) instanceof SslHandler tls && hasRevokedPeer(tls)) {
            // Past TLS, which would wait for a peer that reads nothing.
            var _ = channel.pipeline().context(tls).close();
        }
    }

    private boolean hasRevokedPeer(SslHandler tls) {
        try {
            return isRevoked.test((X509Certificate) tls.engine().getSession().getPeerCertificates()[0]);
        } catch (SSLPeerUnverifiedException _) {
            return true;
        }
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
        return PeerBuffers.keptSmall(watched(contexts.accepting.newHandler(allocator)));
    }

    /// The peer's certificate must name the host.
    ChannelHandler connect(ByteBufAllocator allocator, InetSocketAddress peer) {
        return watched(contexts.connecting.newHandler(allocator, peer.getHostString(), peer.getPort()));
    }
}
