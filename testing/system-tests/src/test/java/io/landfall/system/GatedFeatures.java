package io.landfall.system;

import static io.landfall.system.TestCluster.unique;

import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;

/// Calls that a cluster refuses until it has been finalized at some version.
final class GatedFeatures {
    private GatedFeatures() {}

    static List<Http.Reply> ofVersion14(Http node) {
        String name = unique("gated");
        answered(() -> node.send("PUT", "/v1/collections/" + name, "").join()).ok();
        return Stream.<Supplier<Http.Reply>>of(
                        () -> node.submit("""
                        {"id": "%s", "parts": [{"collection": "%s", "deleteRanges": [{"prefix": "k"}]}]}
                        """.formatted(name, name)),
                        () -> node.post("/v1/admin/retention", "{\"partials\": \"2592000s\"}"),
                        () -> node.post("/v1/collections/" + name + "/erase", "{\"prefixes\": [\"k\"]}"),
                        () -> node.send("DELETE", "/v1/collections/" + name, "").join())
                .map(GatedFeatures::answered)
                .toList();
    }

    static Http.Reply ofVersion16(Http node, String collection) {
        String name = unique("labelled");
        return answered(() -> node.submit("""
                {"id": "%s", "label": "gated", "parts": [{"collection": "%s", "deleteRanges": [{"prefix": "gated"}]}]}
                """.formatted(name, collection)));
    }

    /// A step of a restore, which only a cluster that is being restored would carry out.
    static Http.Reply ofVersion17(Http node) {
        return answered(() -> node.post("/v1/admin/backup", "{\"numberDropped\": {}}"));
    }

    private static Http.Reply answered(Supplier<Http.Reply> call) {
        return Await.present("a majority answers", () -> Optional.of(call.get()).filter(reply -> reply.code() != 503));
    }
}
