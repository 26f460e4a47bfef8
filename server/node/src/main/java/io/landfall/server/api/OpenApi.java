package io.landfall.server.api;

import com.google.common.base.Suppliers;
import com.google.common.collect.ImmutableMap;
import com.google.gson.GsonBuilder;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.MethodDescriptor;
import com.linecorp.armeria.common.HttpData;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.MediaType;
import com.linecorp.armeria.server.ServerBuilder;
import io.landfall.api.Failure;
import io.landfall.api.LandfallProto;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/// Describes the HTTP API in OpenAPI 3.0. It is made from the routes that are served, so it cannot fall behind them.
final class OpenApi {
    static final String PATH = "/openapi.json";

    /// Made when it is first asked for, so that it costs a node's start nothing.
    private static final Supplier<byte[]> DOCUMENT = Suppliers.memoize(() -> new GsonBuilder()
            .disableHtmlEscaping()
            .create()
            .toJson(new OpenApi().document())
            .getBytes(StandardCharsets.UTF_8));

    private static final String ABOUT = """
            Commits one transaction across many replicated collections, and says exactly what landed. Any node answers \
            any call. No error ever means "lost": after one, send the same call again, or resolve the ID. \
            This is the standard JSON mapping of the .proto files: 64-bit numbers are strings, a field that has its \
            default value may be left out, and an unknown field in a request is an error.""";

    private final ProtoComments comments = new ProtoComments();
    private final OpenApiSchemas schemas = new OpenApiSchemas(comments);

    private OpenApi() {}

    static void addTo(ServerBuilder server) {
        server.route()
                .get(PATH)
                .build((_, _) -> HttpResponse.of(CompletableFuture.supplyAsync(
                        () -> HttpResponse.of(HttpStatus.OK, MediaType.JSON, HttpData.wrap(DOCUMENT.get())))));
    }

    /// `ImmutableMap` keeps its order, so every node gives the same bytes.
    private Map<String, Object> document() {
        Map<String, Map<String, Object>> paths = new LinkedHashMap<>();
        for (HttpApi.Route route : HttpApi.ROUTES) {
            paths.computeIfAbsent(route.path(), _ -> new LinkedHashMap<>())
                    .put(route.verb().name().toLowerCase(Locale.ROOT), operation(route));
        }
        paths.put(
                "/healthz",
                plainText(
                        "Health",
                        "200 while this node serves, and 503 otherwise. With ?groups=most, a few groups may lack a leader."));
        paths.put("/livez", plainText("Liveness", "200 while the process answers, even before it has a cluster."));
        paths.put("/metrics", plainText("Metrics", "This node's metrics, for Prometheus."));
        var token = ImmutableMap.of("type", "http", "scheme", "bearer", "description", "Only on a secured cluster.");
        return ImmutableMap.of(
                "openapi", "3.0.3",
                "info", ImmutableMap.of("title", "Landfall", "version", "v1", "description", ABOUT),
                "security", List.of(Map.of(), Map.of("token", List.of())),
                "paths", paths,
                "components", ImmutableMap.of("schemas", schemas.all(), "securitySchemes", Map.of("token", token)));
    }

    private Map<String, Object> operation(HttpApi.Route route) {
        MethodDescriptor method = route.descriptor();
        Map<String, Object> operation = new LinkedHashMap<>();
        operation.put("operationId", method.getName());
        operation.put("tags", List.of(method.getService().getName()));
        operation.put("description", comments.of(method));
        boolean hasBody =
                !method.getOptions().getExtension(LandfallProto.http).getBody().isEmpty();
        operation.put("parameters", parameters(route, hasBody));
        if (hasBody) {
            operation.put("requestBody", Map.of("content", json(method.getInputType())));
        }
        var success = route.streams()
                ? response(
                        "Server-sent events. Each has its position as its id, and the JSON of one item as its data."
                                + " An event named failure ends the stream.",
                        text("text/event-stream"))
                : response("The answer. An outcome is one, also when it is a loss.", json(method.getOutputType()));
        var failure = response("An error, which says what to do next.", json(Failure.getDescriptor()));
        operation.put("responses", ImmutableMap.of("200", success, "default", failure));
        return operation;
    }

    private List<Object> parameters(HttpApi.Route route, boolean hasBody) {
        List<Object> parameters = new ArrayList<>();
        for (FieldDescriptor field : route.descriptor().getInputType().getFields()) {
            boolean inPath = route.path().contains("{" + field.getName() + "}");
            if (inPath || !hasBody) {
                String name = inPath ? field.getName() : field.getJsonName();
                // A list is one parameter, with commas.
                Object type = field.isRepeated() ? Map.of("type", "string") : schemas.typeOf(field);
                parameters.add(parameter(name, inPath ? "path" : "query", comments.of(field), type));
            }
        }
        if (route.streams()) {
            String about = "Resumes after this event, whatever position the URL gives.";
            parameters.add(parameter("Last-Event-ID", "header", about, Map.of("type", "string")));
        }
        return parameters;
    }

    private static Object parameter(String name, String place, String about, Object schema) {
        return ImmutableMap.of(
                "name", name, "in", place, "required", place.equals("path"), "description", about, "schema", schema);
    }

    private static Map<String, Object> plainText(String id, String about) {
        var responses = Map.of("default", response(about, text("text/plain")));
        return Map.of("get", ImmutableMap.of("operationId", id, "tags", List.of("Admin"), "responses", responses));
    }

    private static Object response(String about, Object content) {
        return ImmutableMap.of("description", about, "content", content);
    }

    private Object json(Descriptor message) {
        return Map.of("application/json", Map.of("schema", schemas.of(message)));
    }

    private static Object text(String mediaType) {
        return Map.of(mediaType, Map.of("schema", Map.of("type", "string")));
    }
}
