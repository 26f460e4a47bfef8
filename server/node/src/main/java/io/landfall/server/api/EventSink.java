package io.landfall.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.Message;
import com.linecorp.armeria.common.HttpData;
import com.linecorp.armeria.common.HttpHeaderNames;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpResponseWriter;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.MediaType;
import com.linecorp.armeria.common.ResponseHeaders;
import io.landfall.api.Failure;

/// A stream as server-sent events. Until the first page, a failure is an ordinary HTTP error; after it, a last event
/// named `failure`.
final class EventSink implements StreamPump.Sink {
    private final HttpResponseWriter response = HttpResponse.streaming();
    private boolean begun;

    HttpResponse response() {
        return response;
    }

    @Override
    public byte[] encode(StreamPosition from, Message page) {
        StringBuilder text = new StringBuilder();
        from.events(page).forEach(event -> text.append("id: " + event.id() + "\n" + data(event.data())));
        return (text.isEmpty() ? ": waiting\n\n" : text.toString()).getBytes(UTF_8);
    }

    @Override
    public void send(byte[] page, Runnable more) {
        if (!begun) {
            begun = true;
            var _ = response.tryWrite(ResponseHeaders.builder(HttpStatus.OK)
                    .contentType(MediaType.EVENT_STREAM)
                    .add(HttpHeaderNames.CACHE_CONTROL, "no-store")
                    .build());
        }
        if (response.tryWrite(HttpData.wrap(page))) {
            var _ = response.whenConsumed().thenRun(more);
        }
    }

    @Override
    public void fail(Failure failure) {
        if (begun) {
            var _ = response.tryWrite(HttpData.ofUtf8("event: failure\n" + data(failure)));
            response.close();
        } else {
            response.close(HttpApi.respond(failure));
        }
    }

    private static String data(Message message) {
        return "data: " + new String(Json.print(message), UTF_8).strip() + "\n\n";
    }
}
