package io.landfall.bench.hostile;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.stream.Collectors.joining;

import com.google.protobuf.Timestamp;
import io.landfall.api.Call;
import io.landfall.api.ConsumerPlace;
import io.landfall.api.LandfallProto;
import io.landfall.api.StatusRequest;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.net.Socket;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/// Abuses of the HTTP routes, written straight to sockets.
final class HttpAbuses {
    private static final int CONNECT_MILLIS = 2_000;
    private static final int ANSWER_MILLIS = 30_000;
    private static final byte[] NOTHING = {};
    private static final String LENGTH = "content-length: ";
    private static final String SUBMIT = "POST /v1/transactions";

    /// Some change the cluster, so they get only bodies that must be refused.
    private static final List<String> POST_ROUTES = Stream.of(Call.getDescriptor(), StatusRequest.getDescriptor())
            .flatMap(type -> type.getFile().getServices().stream())
            .flatMap(service -> service.getMethods().stream())
            .map(method -> method.getOptions().getExtension(LandfallProto.http).getPost())
            .filter(path -> !path.isEmpty())
            .toList();

    private static final int CONSUMERS = 1_000;

    private final Target target;
    private final byte[] spaces = bytes(" ".repeat(Target.MOST_REQUEST_BYTES + 1));
    private final byte[] megabyte = bytes("v".repeat(1_000_000));
    private final byte[] largestImport = bytes(list(Target.MOST_KEYS, n -> "{'put':{'key':'row/" + n + "','int':1}}"));
    private final byte[] largestRead = bytes("{'keys':[" + list(Target.MOST_KEYS, n -> "'row/" + n + "'") + "]}");
    private final byte[] readOfAllLarge = bytes("{'keys':[" + list(Target.LARGE_KEYS, n -> "'doc/" + n + "'") + "]}");
    private final List<byte[]> invalidBodies = List.of(
            bytes("{'keys':[" + list(1_000_000, _ -> "'a'") + "]}"),
            bytes("{'parts':[" + list(1_300_000, _ -> "{}") + "]}"),
            bytes("{'parts':[" + list(49_000, _ -> "{}") + "],'unknown':1}"),
            bytes("[".repeat(99_000)),
            bytes("{'id':'" + "x".repeat(Target.MOST_REQUEST_BYTES - 30) + "','unknown':1}"),
            spaces);

    HttpAbuses(Target target) {
        this.target = target;
    }

    /// Makes the collections, and gives them something to read.
    void setUp() throws IOException {
        for (String collection : List.of(target.large, target.imported, target.contended, target.idle, target.places)) {
            try (Abuse.Held held = new Abuse.Held()) {
                ask(held, "PUT /v1/collections/" + collection, NOTHING);
            }
        }
        for (int key = 0; key < Target.LARGE_KEYS; key++) {
            try (Abuse.Held held = new Abuse.Held()) {
                putLarge(held, key);
            }
        }
        try (Abuse.Held held = new Abuse.Held()) {
            submit(held, target.imported, largestImport);
        }
        try (Abuse.Held held = new Abuse.Held()) {
            submit(held, target.places, bytes(list(CONSUMERS, this::putOfPlace)));
        }
    }

    /// That of a consumer which is failing. A few are behind large values.
    private String putOfPlace(int number) {
        ConsumerPlace place = ConsumerPlace.newBuilder()
                .setCollection(number % 100 == 0 ? target.large : target.idle)
                .setTime(Timestamp.newBuilder().setSeconds(1))
                .setFailure("f".repeat(500))
                .build();
        return "{'put':{'key':'place/%s.c%d','bytes':'%s'}}"
                .formatted(target.contended, number, Base64.getEncoder().encodeToString(place.toByteArray()));
    }

    List<Abuse> all() {
        return List.of(
                new Abuse("stalled uploads", 300, held -> {
                    OutputStream out = connect(held).getOutputStream();
                    out.write(head(SUBMIT, 4_000_000));
                    out.write(spaces, 0, random(2) == 0 ? 3_999_000 : random(200_000));
                    held.keep();
                }),
                new Abuse("invalid bodies", 16, held -> ask(held, anyRouteWithABody(), any(invalidBodies))),
                new Abuse("endless bodies", 8, this::sendEndlessBody),
                new Abuse("import", 100, held -> submit(held, target.imported, largestImport)),
                new Abuse("large values", 32, this::writeLargeValues),
                new Abuse("large reads", 64, held -> askForMuch(held, true)),
                new Abuse("abandoned reads", 16, held -> askForMuch(held, false)),
                new Abuse("unread streams", 400, held -> {
                    String collection = random(2) == 0 ? target.large : target.imported;
                    String route = random(8) == 0 ? "partials" : "collections/" + collection + "/changes";
                    connect(held).getOutputStream().write(head("GET /v1/" + route + "/follow", 0));
                    held.keep();
                }),
                new Abuse("unread pipelines", 32, held -> {
                    OutputStream out = connect(held).getOutputStream();
                    out.write(bytes(new String(head(anyRouteWithoutABody(), 0), ISO_8859_1).repeat(5_000)));
                    held.keep();
                }),
                new Abuse("idle connections", 1, held -> {
                    for (int i = 0; i < 3_000; i++) {
                        var _ = connect(held);
                    }
                    held.keep();
                }),
                new Abuse("polling", 32, held -> ask(held, anyRouteWithoutABody(), NOTHING)));
    }

    private void sendEndlessBody(Abuse.Held held) throws IOException {
        OutputStream out = connect(held).getOutputStream();
        out.write(bytes(anyRouteWithABody() + " HTTP/1.1\r\nHost: localhost\r\nTransfer-Encoding: chunked\r\n\r\n"));
        int size = random(2) == 0 ? 1 : 60_000;
        byte[] chunks = bytes((Integer.toHexString(size) + "\r\n" + " ".repeat(size) + "\r\n").repeat(60_000 / size));
        for (int i = 0; i < 500; i++) {
            out.write(chunks);
        }
    }

    private void writeLargeValues(Abuse.Held held) throws IOException {
        if (random(200) == 0) {
            submit(held, target.large, bytes(list(Target.LARGE_KEYS, n -> "{'delete':{'key':'doc/" + n + "'}}")));
        } else {
            putLarge(held, random(Target.LARGE_KEYS));
        }
    }

    private void putLarge(Abuse.Held held, int key) throws IOException {
        submit(held, target.large, bytes("{'put':{'key':'doc/" + key + "','text':'"), megabyte, bytes("'}}"));
    }

    private void askForMuch(Abuse.Held held, boolean waits) throws IOException, InterruptedException {
        String collection = "/v1/collections/" + (random(2) == 0 ? target.large : target.imported);
        Socket socket = switch (random(5)) {
            case 0 -> send(held, "POST " + collection + "/read", largestRead);
            case 1 -> send(held, "POST " + collection + "/read", readOfAllLarge);
            case 2 -> send(held, "POST " + collection + "/read", bytes("{'keys':['doc/1','doc/2','doc/3']}"));
            case 3 -> send(held, "POST " + collection + "/scan", bytes("{'limit':10000}"));
            default -> send(held, "GET " + collection + "/changes?limit=10000&local=" + (random(2) == 0), NOTHING);
        };
        if (waits) {
            hear(socket);
        } else {
            Thread.sleep(random(40));
        }
    }

    private String anyRouteWithABody() {
        return switch (random(7)) {
            case 0 -> SUBMIT;
            case 1 -> anyRouteWithoutABody();
            default -> "POST " + any(POST_ROUTES).replaceAll("\\{\\w+}", target.large);
        };
    }

    private String anyRouteWithoutABody() {
        return any(List.of(
                "GET /healthz",
                "GET /metrics",
                "GET /",
                "GET /no/such/route",
                "GET /v1/status?groups=true",
                "GET /v1/overview",
                "GET /v1/collections",
                "PUT /v1/collections/" + target.large,
                "GET /v1/partials?limit=1000",
                "GET /v1/partials/feed?limit=1000",
                "GET /v1/transactions/" + "x".repeat(256),
                "GET /v1/transactions/" + "x".repeat(3_000)));
    }

    private void submit(Abuse.Held held, String collection, byte[]... actions) throws IOException {
        byte[][] body = new byte[actions.length + 2][];
        body[0] = bytes("{'id':'" + target.newId() + "','parts':[{'collection':'" + collection + "','actions':[");
        System.arraycopy(actions, 0, body, 1, actions.length);
        body[body.length - 1] = bytes("]}]}");
        ask(held, SUBMIT, body);
    }

    private void ask(Abuse.Held held, String route, byte[]... body) throws IOException {
        hear(send(held, route, body));
    }

    private Socket send(Abuse.Held held, String route, byte[]... body) throws IOException {
        Socket socket = connect(held);
        int length = 0;
        for (byte[] piece : body) {
            length += piece.length;
        }
        socket.getOutputStream().write(head(route, length));
        for (byte[] piece : body) {
            socket.getOutputStream().write(piece);
        }
        return socket;
    }

    private void hear(Socket socket) throws IOException {
        BufferedReader answer = new BufferedReader(new InputStreamReader(socket.getInputStream(), ISO_8859_1));
        String status = answer.readLine();
        if (status == null) {
            throw new IOException("closed without an answer");
        }
        target.count("http_" + status.substring(9, 12), 1);
        long length = 0;
        for (String line = status; line != null && !line.isEmpty(); line = answer.readLine()) {
            length = line.startsWith(LENGTH) ? Long.parseLong(line.substring(LENGTH.length())) : length;
        }
        var _ = answer.skip(length);
    }

    private Socket connect(Abuse.Held held) throws IOException {
        Socket socket = held.add(new Socket());
        // A reset leaves no port waiting, of which there would soon be none left.
        socket.setSoLinger(true, 0);
        socket.setSoTimeout(ANSWER_MILLIS);
        socket.bind(target.source);
        socket.connect(target.anyNode(), CONNECT_MILLIS);
        return socket;
    }

    private static byte[] head(String route, int bodyLength) {
        return bytes(route + " HTTP/1.1\r\nHost: localhost\r\nContent-Length: " + bodyLength + "\r\n\r\n");
    }

    private static String list(int count, IntFunction<String> item) {
        return IntStream.range(0, count).mapToObj(item).collect(joining(","));
    }

    /// JSON is written here with single quotes.
    private static byte[] bytes(String text) {
        return text.replace('\'', '"').getBytes(ISO_8859_1);
    }

    static <T> T any(List<T> all) {
        return all.get(random(all.size()));
    }

    static int random(int bound) {
        return ThreadLocalRandom.current().nextInt(bound);
    }
}
