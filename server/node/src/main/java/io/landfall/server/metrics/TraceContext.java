package io.landfall.server.metrics;

import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.propagation.W3CTraceContextPropagator;
import io.opentelemetry.context.Context;
import io.opentelemetry.context.propagation.TextMapGetter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// W3C's two headers as one text: the `traceparent`, and after a space the `tracestate`, if there is one.
public final class TraceContext {
    public static final String PARENT = "traceparent";
    public static final String STATE = "tracestate";

    /// W3C asks that this much be passed on. A longer one is left out.
    private static final int LONGEST_STATE = 512;

    private static final class Halves implements TextMapGetter<String> {
        @Override
        public Iterable<String> keys(String context) {
            return List.of(PARENT, STATE);
        }

        @Override
        public @Nullable String get(@Nullable String context, String key) {
            String[] halves = String.valueOf(context).split(" ", 2);
            if (key.equals(PARENT)) {
                return halves[0];
            }
            return halves.length > 1 && halves[1].length() <= LONGEST_STATE ? halves[1] : null;
        }
    }

    private TraceContext() {}

    /// Either may be empty.
    public static String join(String parent, String state) {
        return parent.isEmpty() || state.isEmpty() ? parent : parent + " " + state;
    }

    /// Null unless its `traceparent` is well formed. W3C says to ignore any other.
    static @Nullable Span parse(String context) {
        return context.isEmpty()
                ? null
                : Span.fromContextOrNull(
                        W3CTraceContextPropagator.getInstance().extract(Context.root(), context, new Halves()));
    }

    static String of(Span span, boolean withState) {
        Map<String, String> headers = new HashMap<>();
        W3CTraceContextPropagator.getInstance()
                .inject(Context.root().with(span), headers, (_, key, value) -> headers.put(key, value));
        return join(headers.getOrDefault(PARENT, ""), withState ? headers.getOrDefault(STATE, "") : "");
    }
}
