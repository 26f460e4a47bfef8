package io.landfall.cli.demo;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.io.Resources;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.landfall.local.LocalCluster;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;

/// The console with the demo's buttons added. The buttons live here, in the demo's process, so no node has them.
/// Everything else is passed to whichever node is up, so the page outlives the nodes that it kills.
public final class DemoServer {
    private static final String ADDED_TO_THE_PAGE = """
            <link rel="stylesheet" href="/demo/demo.css"><script type="module" src="/demo/demo.js"></script></head>""";
    private static final List<String> HEADERS_PASSED_BACK =
            List.of("content-security-policy", "x-content-type-options", "cache-control");
    private static final String DEADLINE = "grpc-timeout";
    private static final ObjectMapper JSON = new ObjectMapper();

    private final HttpServer server;
    private final LocalCluster cluster;
    private final Narrator narrator;
    private final HttpClient nodes = HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY)
            .build();

    private volatile String lastAlive = "";

    private DemoServer(HttpServer server, LocalCluster cluster, Narrator narrator) {
        this.server = server;
        this.cluster = cluster;
        this.narrator = narrator;
    }

    /// Listens on loopback, at this port if it is free.
    public static DemoServer start(int port, LocalCluster cluster, Narrator narrator) throws IOException {
        HttpServer server = HttpServer.create();
        try {
            server.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), 0);
        } catch (BindException _) {
            server.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        }
        DemoServer demo = new DemoServer(server, cluster, narrator);
        server.createContext("/", exchange -> {
            try (exchange) {
                demo.serve(exchange);
            }
        });
        server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        server.start();
        return demo;
    }

    public String address() {
        return "127.0.0.1:" + server.getAddress().getPort();
    }

    private void serve(HttpExchange exchange) throws IOException {
        if (!isFromOwnPage(exchange)) {
            fail(exchange, 403, "only the demo's own page may call it");
            return;
        }
        switch (exchange.getRequestMethod() + " " + exchange.getRequestURI().getRawPath()) {
            case "GET /demo/demo.js" -> send(exchange, 200, "text/javascript", resource("demo.js"));
            case "GET /demo/demo.css" -> send(exchange, 200, "text/css", resource("demo.css"));
            case "GET /demo/story" -> tell(exchange);
            case "POST /demo/kill-a-coordinator" -> play(exchange, Story.KILL_A_COORDINATOR);
            case "POST /demo/cut-capacity-off" -> play(exchange, Story.CUT_CAPACITY_OFF);
            default -> passToANode(exchange);
        }
    }

    /// Another site shows itself by its Origin or, if it has pointed its own name at loopback, by its Host.
    private boolean isFromOwnPage(HttpExchange exchange) {
        String host = String.valueOf(exchange.getRequestHeaders().getFirst("host"));
        String origin = exchange.getRequestHeaders().getFirst("origin");
        return host.matches("(127\\.0\\.0\\.1|localhost):\\d+") && (origin == null || origin.equals("http://" + host));
    }

    private void play(HttpExchange exchange, Story story) throws IOException {
        if (narrator.start(story)) {
            tell(exchange);
        } else {
            fail(exchange, 409, "another story is still playing");
        }
    }

    private void tell(HttpExchange exchange) throws IOException {
        send(exchange, 200, "application/json", JSON.writeValueAsBytes(narrator.told()));
    }

    /// Every call is safe to repeat, so one that a dying node drops goes to the next.
    private void passToANode(HttpExchange exchange) throws IOException {
        byte[] body = exchange.getRequestBody().readAllBytes();
        for (String node : oneThatAnswersFirst()) {
            HttpRequest.Builder request = HttpRequest.newBuilder(URI.create("http://" + node + pathAndQuery(exchange)))
                    .method(exchange.getRequestMethod(), HttpRequest.BodyPublishers.ofByteArray(body))
                    .timeout(Duration.ofSeconds(20));
            exchange.getRequestHeaders()
                    .getOrDefault(DEADLINE, List.of())
                    .forEach(value -> request.header(DEADLINE, value));
            HttpResponse<byte[]> response;
            try {
                response = nodes.send(request.build(), HttpResponse.BodyHandlers.ofByteArray());
            } catch (IOException | InterruptedException _) {
                continue;
            }
            passBack(exchange, response);
            return;
        }
        fail(exchange, 503, "no node answers");
    }

    /// A frozen node takes a connection, and would keep the call until the page has given up.
    private List<String> oneThatAnswersFirst() {
        List<String> all = new ArrayList<>(cluster.addresses());
        Collections.rotate(all, -Math.max(0, all.indexOf(lastAlive)));
        for (int tried = 0; tried < all.size() && !isAlive(all.getFirst()); tried++) {
            Collections.rotate(all, -1);
        }
        lastAlive = all.getFirst();
        return all;
    }

    private boolean isAlive(String node) {
        HttpRequest probe = HttpRequest.newBuilder(URI.create("http://" + node + "/livez"))
                .timeout(Duration.ofSeconds(1))
                .build();
        try {
            return nodes.send(probe, HttpResponse.BodyHandlers.discarding()).statusCode() == 200;
        } catch (IOException | InterruptedException _) {
            return false;
        }
    }

    private static String pathAndQuery(HttpExchange exchange) {
        URI uri = exchange.getRequestURI();
        return uri.getRawPath() + (uri.getRawQuery() == null ? "" : "?" + uri.getRawQuery());
    }

    private static void passBack(HttpExchange exchange, HttpResponse<byte[]> response) throws IOException {
        HEADERS_PASSED_BACK.forEach(name -> response.headers()
                .firstValue(name)
                .ifPresent(value -> exchange.getResponseHeaders().set(name, value)));
        String type = response.headers().firstValue("content-type").orElse("text/plain");
        byte[] body = type.startsWith("text/html")
                ? new String(response.body(), UTF_8)
                        .replace("</head>", ADDED_TO_THE_PAGE)
                        .getBytes(UTF_8)
                : response.body();
        send(exchange, response.statusCode(), type, body);
    }

    private static byte[] resource(String name) throws IOException {
        return Resources.toByteArray(Resources.getResource(DemoServer.class, "/demo/" + name));
    }

    private static void fail(HttpExchange exchange, int status, String message) throws IOException {
        send(exchange, status, "application/json", JSON.writeValueAsBytes(Map.of("message", message)));
    }

    private static void send(HttpExchange exchange, int status, String type, byte[] body) throws IOException {
        exchange.getResponseHeaders().set("content-type", type);
        exchange.sendResponseHeaders(status, body.length == 0 ? -1 : body.length);
        exchange.getResponseBody().write(body);
    }
}
