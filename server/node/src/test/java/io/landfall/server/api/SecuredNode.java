package io.landfall.server.api;

import com.google.protobuf.Message;
import com.linecorp.armeria.client.ClientFactory;
import com.linecorp.armeria.client.WebClient;
import com.linecorp.armeria.common.AggregatedHttpResponse;
import com.linecorp.armeria.common.HttpData;
import com.linecorp.armeria.common.HttpMethod;
import com.linecorp.armeria.common.RequestHeaders;
import com.linecorp.armeria.common.RequestHeadersBuilder;
import io.grpc.Status;
import io.landfall.security.Authority;
import io.landfall.security.Grant;
import io.landfall.security.IdScope;
import io.landfall.security.KeyFolder;
import io.landfall.security.NodeKeys;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/// A [ScriptedNode] behind real TLS and tokens, and a client that can send anything to it.
final class SecuredNode implements AutoCloseable {
    static final Duration DAY = Duration.ofDays(1);

    /// @param body for gRPC, the raw frames
    record Reply(Status.Code code, String body, byte[] bytes) {}

    final Authority authority;
    final NodeKeys keys;
    final Path keyFiles;
    final KeyFolder own;
    final ScriptedNode node;
    private final ClientFactory clients;

    SecuredNode(Path folder, Duration patience) throws IOException, GeneralSecurityException {
        authority = Authority.openOrCreate(folder, DAY);
        keyFiles = authority.certify(List.of("127.0.0.1"), DAY);
        own = new KeyFolder(keyFiles, List.of());
        keys = own.current();
        node = new ScriptedNode(new ApiSettings(own, List.of(), patience));
        clients = ClientFactory.builder()
                .tlsCustomizer(tls -> tls.trustManager(authority.caCertificate().toFile()))
                .connectTimeout(Duration.ofMinutes(1))
                .build();
    }

    /// As an `Authorization` header.
    String bearer(String idPrefix, String... grants) throws IOException, GeneralSecurityException {
        return bearer(new IdScope.Prefix(idPrefix), grants);
    }

    String bearer(IdScope ids, String... grants) throws IOException, GeneralSecurityException {
        return "Bearer "
                + authority
                        .issue("test", Arrays.stream(grants).map(Grant::parse).toList(), ids, DAY)
                        .secret();
    }

    Reply http(String scheme, HttpMethod verb, String path, String authorization, String json) {
        AggregatedHttpResponse response = send(scheme, headers(verb, path, authorization), HttpData.ofUtf8(json));
        Status.Code code = switch (response.status().code()) {
            case 200 -> Status.Code.OK;
            case 401 -> Status.Code.UNAUTHENTICATED;
            case 403 -> Status.Code.PERMISSION_DENIED;
            case 503 -> Status.Code.UNAVAILABLE;
            case 400 -> Status.Code.INVALID_ARGUMENT;
            default -> Status.Code.UNKNOWN;
        };
        return new Reply(code, response.contentUtf8(), response.content().array());
    }

    Reply grpc(String scheme, String path, String authorization, Message request) {
        ByteBuffer frame = ByteBuffer.allocate(5 + request.getSerializedSize());
        frame.put((byte) 0).putInt(request.getSerializedSize()).put(request.toByteArray());
        AggregatedHttpResponse response = send(
                scheme,
                headers(HttpMethod.POST, path, authorization).add("content-type", "application/grpc"),
                HttpData.wrap(frame.array()));
        var end = response.trailers().isEmpty() ? response.headers() : response.trailers();
        return new Reply(
                Status.fromCodeValue(Objects.requireNonNull(end.getInt("grpc-status")))
                        .getCode(),
                response.contentUtf8() + end,
                response.content().array());
    }

    private static RequestHeadersBuilder headers(HttpMethod verb, String path, String authorization) {
        RequestHeadersBuilder headers = RequestHeaders.builder(verb, path);
        return authorization.isEmpty() ? headers : headers.add("authorization", authorization);
    }

    private AggregatedHttpResponse send(String scheme, RequestHeadersBuilder headers, HttpData body) {
        return WebClient.builder(scheme + "://127.0.0.1:" + node.port())
                .factory(clients)
                .responseTimeout(Duration.ofMinutes(1))
                .build()
                .execute(headers.build(), body)
                .aggregate()
                .join();
    }

    @Override
    public void close() {
        var _ = clients.closeAsync();
        node.close();
    }
}
