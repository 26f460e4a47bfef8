package io.landfall.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.grpc.CallCredentials;
import io.grpc.ChannelCredentials;
import io.grpc.CompositeChannelCredentials;
import io.grpc.InsecureChannelCredentials;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.TlsChannelCredentials;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.shaded.io.netty.handler.ssl.NotSslRecordException;
import io.grpc.stub.MetadataUtils;
import io.landfall.api.ClusterHeader;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.PushbackInputStream;
import java.io.UncheckedIOException;
import java.net.SocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** How a client knows its cluster, and proves who it is. A token is only ever sent over TLS. */
public final class Credentials {
    private static final byte[] BYTE_ORDER_MARK = "\uFEFF".getBytes(UTF_8);
    private static final Pattern TOKEN = Pattern.compile("\\uFEFF?\\s*([!-~]+)\\s*");
    private static final Pattern SECRET = Pattern.compile("eyJ[\\w-]+\\.eyJ|-----BEGIN");
    private static final Credentials NONE = new Credentials(InsecureChannelCredentials::create);
    private static volatile @Nullable Credentials chosen;

    private final Supplier<ChannelCredentials> channel;
    private final Map<String, String> headers;

    private Credentials(Supplier<ChannelCredentials> channel) {
        this(channel, Map.of());
    }

    private Credentials(Supplier<ChannelCredentials> channel, Map<String, String> headers) {
        this.channel = channel;
        this.headers = headers;
    }

    /** No TLS and no token, as a local cluster expects. */
    public static Credentials none() {
        return NONE;
    }

    /**
     * @param ca the cluster's {@code ca.crt}, or null to trust the JDK's authorities. It is read again whenever a connection opens,
     *     and so is a {@code revoked.txt} beside it
     * @param token asked whenever a connection opens, so that it can give the successor of a token that has run out.
     *     It must not block for long.
     */
    public static Credentials of(@Nullable Path ca, Supplier<String> token) {
        TokenlessLoggers.install();
        Supplier<ChannelCredentials> trust = rereading(ca);
        return new Credentials(() -> CompositeChannelCredentials.create(trust.get(), new Bearer(token)));
    }

    /** A regular file is read again whenever a connection opens, so it can be replaced while the client runs. */
    public static Credentials fromFiles(@Nullable Path ca, Path tokenFile) {
        return of(ca, tokensIn(tokenFile));
    }

    static Supplier<String> tokensIn(Path file) {
        // A pipe gives its content once, and then blocks whoever opens it.
        boolean canBeReadAgain = Files.isRegularFile(file);
        String first = read(file);
        return () -> canBeReadAgain ? read(file) : first;
    }

    /** What was given to {@link #setDefaults}, or else {@link #fromEnvironment}. */
    public static Credentials defaults() {
        Credentials given = chosen;
        return given != null ? given : fromEnvironment(null, null);
    }

    /** For a program that talks to one cluster: all its later connections use these, unless told otherwise. */
    public static void setDefaults(Credentials credentials) {
        chosen = credentials;
    }

    /**
     * Takes what is not given from {@code LANDFALL_CA}, and from {@code LANDFALL_TOKEN_FILE} or {@code
     * LANDFALL_TOKEN}. With nothing at all, it is {@link #none()}.
     */
    public static Credentials fromEnvironment(@Nullable Path givenCa, @Nullable Path givenTokenFile) {
        Path ca = givenCa != null
                ? givenCa
                : variable("LANDFALL_CA").map(Path::of).orElse(null);
        return Optional.ofNullable(givenTokenFile)
                .or(() -> variable("LANDFALL_TOKEN_FILE").map(Path::of))
                .map(file -> fromFiles(ca, file))
                .or(() -> variable("LANDFALL_TOKEN").map(token -> of(ca, () -> token)))
                .orElseGet(() -> ca == null ? NONE : new Credentials(rereading(ca)));
    }

    /**
     * The same, but a node of any other cluster refuses them, even at the same address.
     *
     * @param cluster the cluster's ID, as a node's status gives it
     */
    public Credentials onlyFor(String cluster) {
        return with(ClusterHeader.NAME, cluster);
    }

    /**
     * The same, but the nodes of a copy of a local cluster refuse them.
     *
     * @param digest see {@link ClusterHeader#FOLDER}
     */
    public Credentials onlyForFolder(String digest) {
        return with(ClusterHeader.FOLDER, digest);
    }

    private Credentials with(String header, String value) {
        Map<String, String> more = new HashMap<>(headers);
        more.put(header, value);
        return new Credentials(channel, more);
    }

    /** For calling a node at {@code HOST:PORT} through a generated stub. */
    public NettyChannelBuilder channelTo(String address) {
        if (SECRET.matcher(address).find()) {
            // It would be sent to the name server, and logged when that fails.
            throw new IllegalArgumentException("a token or a key was given in place of a node's address");
        }
        // The address is the path of a URI, which cannot hold an IPv6 address's brackets as they are.
        String path = address.replace("%", "%25").replace("[", "%5B").replace("]", "%5D");
        return withHeaders(
                NettyChannelBuilder.forTarget("dns:///" + path, channel.get()).proxyDetector(target -> null));
    }

    /** Asks no name server. The node's certificate must still be for the host in {@code address}. */
    NettyChannelBuilder channelTo(String address, SocketAddress at) {
        return withHeaders(NettyChannelBuilder.forAddress(at, channel.get()).overrideAuthority(address));
    }

    private NettyChannelBuilder withHeaders(NettyChannelBuilder builder) {
        if (headers.isEmpty()) {
            return builder;
        }
        Metadata attached = new Metadata();
        headers.forEach((name, value) -> attached.put(Metadata.Key.of(name, Metadata.ASCII_STRING_MARSHALLER), value));
        return builder.intercept(MetadataUtils.newAttachHeadersInterceptor(attached));
    }

    /** What is wrong with the credentials, if that is why a call ended. Trying again will not mend it. */
    public static Optional<String> refusalIn(Status status) {
        if (status.getCode() == Status.Code.UNAUTHENTICATED || status.getCode() == Status.Code.PERMISSION_DENIED) {
            return Optional.of(String.valueOf(status.getDescription()));
        }
        for (Throwable cause = status.getCause(); cause != null; cause = cause.getCause()) {
            if (cause instanceof RevokedList.Revoked) {
                return Optional.of(String.valueOf(cause.getMessage()));
            }
            if (cause instanceof CertificateException) {
                return Optional.of(
                        "its certificate is not trusted, has expired, or names another host: check that this is the cluster's ca.crt");
            }
            if (cause instanceof NotSslRecordException) {
                return Optional.of("it does not use TLS: leave out the CA and the token, or secure the cluster");
            }
        }
        return Optional.empty();
    }

    private static Optional<String> variable(String name) {
        return Optional.ofNullable(System.getenv(name)).filter(value -> !value.isBlank());
    }

    private static Supplier<ChannelCredentials> rereading(@Nullable Path ca) {
        if (ca == null) {
            return TlsChannelCredentials::create;
        }
        var authorities = authoritiesIn(ca);
        var revoked = new RevokedList(ca);
        AtomicReference<ChannelCredentials> latest = new AtomicReference<>(trusting(authorities, revoked));
        return () -> latest.updateAndGet(earlier -> {
            try {
                // A pipe gives its content once, and then blocks whoever opens it.
                return Files.isRegularFile(ca) ? trusting(authoritiesIn(ca), revoked) : earlier;
            } catch (UncheckedIOException | IllegalArgumentException e) {
                return earlier; // The file is being replaced, or was a temporary one.
            }
        });
    }

    private static ChannelCredentials trusting(Collection<? extends Certificate> authorities, RevokedList revoked) {
        try {
            return TlsChannelCredentials.newBuilder()
                    .trustManager(new NodeTrust(authorities, revoked))
                    .build();
        } catch (GeneralSecurityException | IOException e) {
            throw new IllegalStateException(e);
        }
    }

    private static Collection<? extends Certificate> authoritiesIn(Path ca) {
        try (PushbackInputStream in = new PushbackInputStream(Files.newInputStream(ca), BYTE_ORDER_MARK.length)) {
            byte[] start = in.readNBytes(BYTE_ORDER_MARK.length);
            if (!Arrays.equals(start, BYTE_ORDER_MARK)) {
                in.unread(start);
            }
            byte[] content = CaFile.blocksOf(in.readAllBytes(), ca);
            var authorities =
                    CertificateFactory.getInstance("X.509").generateCertificates(new ByteArrayInputStream(content));
            if (authorities.isEmpty()) {
                throw new CertificateException("the file is empty");
            }
            return authorities;
        } catch (IOException e) {
            throw unreadable(ca, e);
        } catch (CertificateException e) {
            throw new IllegalArgumentException(
                    ca + " is not a certificate, or not in UTF-8: give the cluster's ca.crt", e);
        }
    }

    private static String read(Path tokenFile) {
        try {
            return tokenIn(new String(Files.readAllBytes(tokenFile), UTF_8), tokenFile.toString());
        } catch (IOException e) {
            throw unreadable(tokenFile, e);
        }
    }

    private static RuntimeException unreadable(Path file, IOException failure) {
        // The cause would repeat it.
        return SECRET.matcher(file.toString()).find()
                ? new IllegalArgumentException("a token, a key or a certificate was given in place of a file's name")
                : new UncheckedIOException(failure);
    }

    /** gRPC logs the whole of a header that it cannot send, so nothing but a well-formed token may reach it. */
    private static String tokenIn(String text, String source) {
        Matcher token = TOKEN.matcher(text);
        if (!token.matches()) {
            throw new NotAToken(source + " must hold a token and nothing else, on one line, in UTF-8");
        }
        return token.group(1);
    }

    private static final class NotAToken extends IllegalArgumentException {
        private static final long serialVersionUID = 1;

        NotAToken(String message) {
            super(message);
        }
    }

    static final class Bearer extends CallCredentials {
        private static final Metadata.Key<String> HEADER =
                Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER);

        private final Supplier<String> token;

        Bearer(Supplier<String> token) {
            this.token = token;
        }

        @Override
        public void applyRequestMetadata(RequestInfo request, Executor executor, MetadataApplier applier) {
            Metadata headers = new Metadata();
            try {
                headers.put(HEADER, "Bearer " + tokenIn(token.get(), "the text that was given as a token"));
            } catch (NotAToken e) {
                applier.fail(Status.UNAUTHENTICATED.withDescription(e.getMessage()));
                return;
            }
            applier.apply(headers);
        }
    }
}
