package io.landfall.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/// Brings a StatefulSet's pods to its present template. Kubernetes' own rolling update would delete a pod while lower
/// ones are down. This evicts, so Kubernetes itself refuses what would exceed the disruption budget, whatever has
/// changed since the pods were read. It keeps no state. See journal/containers.md.
record PodRoll(HttpClient http, URI server, String token, String namespace, String name) {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final Duration LIMIT = Duration.ofSeconds(20);
    private static final int NOT_FOUND = 404;

    /// The pod is gone, it is another by now, or the budget does not allow it.
    private static final Set<Integer> NOT_NOW = Set.of(NOT_FOUND, 409, 429);

    record Step(boolean isLast, String words) {}

    /// @param uid empty if it is gone or going
    private record Pod(String name, String uid, boolean isOutdated, boolean isReady) {}

    /// Evicts one pod at most.
    Step step() throws IOException, InterruptedException {
        JsonNode set = JSON.readTree(
                send(at("/apis/apps/v1", "statefulsets/" + name), Set.of()).body());
        if (set.at("/status/observedGeneration").asLong()
                < set.at("/metadata/generation").asLong()) {
            return new Step(false, "Kubernetes has yet to see the change.");
        }
        int first = set.at("/spec/ordinals/start").asInt();
        int replicas = set.at("/spec/replicas").asInt();
        List<Pod> pods = new ArrayList<>();
        for (int ordinal = first; ordinal < first + replicas; ordinal++) {
            pods.add(read(name + "-" + ordinal, set.at("/status/updateRevision").asText()));
        }
        List<Pod> outdated = pods.stream().filter(Pod::isOutdated).toList();
        if (outdated.isEmpty()) {
            return new Step(true, "No pod is outdated.");
        }
        List<String> down =
                pods.stream().filter(pod -> !pod.isReady).map(Pod::name).toList();
        boolean isSettled =
                down.isEmpty() && set.at("/status/availableReplicas").asInt() >= replicas;
        // Replacing a pod that is down costs nothing, and a rollback is often for its sake.
        for (Pod pod : isSettled
                ? List.of(outdated.getLast())
                : outdated.stream().filter(it -> !it.isReady).toList()) {
            if (evict(pod)) {
                return new Step(false, "Replacing " + pod.name + ".");
            }
        }
        String obstacle = !down.isEmpty()
                ? "these are not ready: " + String.join(", ", down)
                : isSettled ? "the disruption budget allows no eviction" : "a pod has only just become ready";
        return new Step(false, "Outdated pods: %d. They wait, because %s.".formatted(outdated.size(), obstacle));
    }

    private Pod read(String pod, String wanted) throws IOException, InterruptedException {
        HttpResponse<String> answer = send(at("/api/v1", "pods/" + pod), Set.of(NOT_FOUND));
        JsonNode found = JSON.readTree(answer.body());
        if (answer.statusCode() == NOT_FOUND || found.path("metadata").has("deletionTimestamp")) {
            return new Pod(pod, "", false, false);
        }
        return new Pod(
                pod,
                found.at("/metadata/uid").asText(),
                !found.at("/metadata/labels/controller-revision-hash").asText().equals(wanted),
                found.at("/status/conditions")
                        .valueStream()
                        .anyMatch(it -> it.path("type").asText().equals("Ready")
                                && it.path("status").asText().equals("True")));
    }

    private boolean evict(Pod pod) throws IOException, InterruptedException {
        ObjectNode eviction =
                JSON.createObjectNode().put("apiVersion", "policy/v1").put("kind", "Eviction");
        eviction.putObject("metadata").put("name", pod.name);
        eviction.putObject("deleteOptions").putObject("preconditions").put("uid", pod.uid);
        HttpRequest.Builder request = at("/api/v1", "pods/" + pod.name + "/eviction")
                .header("Content-Type", "application/json")
                .POST(HttpRequest.BodyPublishers.ofString(eviction.toString()));
        return !NOT_NOW.contains(send(request, NOT_NOW).statusCode());
    }

    private HttpRequest.Builder at(String api, String object) {
        return HttpRequest.newBuilder(server.resolve(api + "/namespaces/" + namespace + "/" + object))
                .header("Authorization", "Bearer " + token)
                .timeout(LIMIT);
    }

    private HttpResponse<String> send(HttpRequest.Builder request, Set<Integer> expectedRefusals)
            throws IOException, InterruptedException {
        HttpResponse<String> answer = http.send(request.build(), HttpResponse.BodyHandlers.ofString());
        if (answer.statusCode() >= 300 && !expectedRefusals.contains(answer.statusCode())) {
            throw new IOException("Kubernetes answered %d for %s: %s"
                    .formatted(
                            answer.statusCode(),
                            answer.uri().getPath(),
                            answer.body().strip()));
        }
        return answer;
    }
}
