package dev.hawser.cli.setup;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.hawser.net.Tls;
import dev.hawser.server.admin.Json;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The Helm chart's StatefulSet and its pods, as the chart's jobs see them through Kubernetes' API. */
final class ServerPods {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    /** A pod that outlives its grace period by so much is on a dead node. */
    private static final Duration OVERDUE = Duration.ofSeconds(30);

    /** The answer to an eviction that the budget forbids. */
    private static final int TOO_MANY_REQUESTS = 429;

    @Parameters(index = "0", paramLabel = "NAMESPACE", description = "The namespace.")
    private String namespace = "";

    @Parameters(index = "1", paramLabel = "NAME", description = "The StatefulSet.")
    private String name = "";

    @Option(names = "--api", paramLabel = "URL", description = "Kubernetes' API server.")
    private URI api = URI.create("https://kubernetes.default.svc");

    @Option(names = "--account", paramLabel = "FOLDER", description = "Where the files 'token' and 'ca.crt' are.")
    private Path account = Path.of("/var/run/secrets/kubernetes.io/serviceaccount");

    private @Nullable HttpClient http;

    /** A pod, whose object is missing between its deletion and its replacement. */
    record Pod(String name, JsonNode object, boolean isOutdated) {
        boolean isReady() {
            return readySince().isPresent();
        }

        boolean hasBeenReadyFor(Duration time) {
            return readySince()
                    .filter(since -> !since.plus(time).isAfter(Instant.now()))
                    .isPresent();
        }

        private Optional<Instant> readySince() {
            return object.at("/status/conditions").findParents("type").stream()
                    .filter(condition -> !isEnding()
                            && condition.path("type").asText().equals("Ready")
                            && condition.path("status").asText().equals("True"))
                    .map(condition ->
                            Instant.parse(condition.path("lastTransitionTime").asText(Instant.EPOCH.toString())))
                    .findAny();
        }

        /** Tells whether its server has passed the startup probe, and has not exited since. */
        boolean runs() {
            return object.at("/status/containerStatuses").findParents("started").stream()
                    .anyMatch(container -> container.path("name").asText().equals("hawser")
                            && container.path("started").asBoolean());
        }

        boolean isEnding() {
            return !object.at("/metadata/deletionTimestamp").isMissingNode();
        }

        /** Tells whether its server has been stopped for a restart, or may have been, and is not back yet. */
        boolean isRestarting() {
            if (isEnding()) {
                Instant endOfGrace =
                        Instant.parse(object.at("/metadata/deletionTimestamp").asText());
                return Instant.now().isBefore(endOfGrace.plus(OVERDUE));
            }
            return !runs();
        }
    }

    /** Returns the StatefulSet, or a missing node. */
    JsonNode statefulSet() throws IOException, InterruptedException {
        return ask("GET", "/apis/apps/v1/namespaces/" + namespace + "/statefulsets/" + name, "");
    }

    /** Returns its pods in the order of a rollout, which begins with the highest number. */
    List<Pod> of(JsonNode set) throws IOException, InterruptedException {
        List<Pod> pods = new ArrayList<>();
        for (int number = set.at("/spec/replicas").asInt() - 1; number >= 0; number--) {
            JsonNode object = ask("GET", pathOf(name + "-" + number), "");
            JsonNode revision = object.at("/metadata/labels/controller-revision-hash");
            boolean isOutdated = !revision.isMissingNode() && !revision.equals(set.at("/status/updateRevision"));
            pods.add(new Pod(name + "-" + number, object, isOutdated));
        }
        return pods;
    }

    /** Deletes that very pod, and none that has replaced it meanwhile. */
    void delete(Pod pod) throws IOException, InterruptedException {
        ask("DELETE", pathOf(pod.name), Json.write(optionsFor(pod)));
    }

    /** Does the same if the disruption budget allows it, and tells whether it did. */
    boolean evict(Pod pod) throws IOException, InterruptedException {
        Map<String, Object> eviction = Map.of(
                "apiVersion",
                "policy/v1",
                "kind",
                "Eviction",
                "metadata",
                Map.of("name", pod.name),
                "deleteOptions",
                optionsFor(pod));
        return !ask("POST", pathOf(pod.name) + "/eviction", Json.write(eviction))
                .isMissingNode();
    }

    private static Map<String, Object> optionsFor(Pod pod) {
        return Map.of("preconditions", Map.of("uid", pod.object.at("/metadata/uid")));
    }

    private String pathOf(String pod) {
        return "/api/v1/namespaces/" + namespace + "/pods/" + pod;
    }

    private JsonNode ask(String method, String path, String body) throws IOException, InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(api.resolve(path))
                .method(method, HttpRequest.BodyPublishers.ofString(body))
                .header(
                        "Authorization",
                        "Bearer " + Files.readString(account.resolve("token")).strip())
                .header("Content-Type", "application/json")
                .timeout(TIMEOUT)
                .build();
        if (http == null) {
            http = HttpClient.newBuilder()
                    .sslContext(Tls.trusting(account.resolve("ca.crt")))
                    .build();
        }
        HttpResponse<String> reply = http.send(request, HttpResponse.BodyHandlers.ofString());
        if (reply.statusCode() == HttpURLConnection.HTTP_NOT_FOUND
                || reply.statusCode() == HttpURLConnection.HTTP_CONFLICT
                || (reply.statusCode() == TOO_MANY_REQUESTS && method.equals("POST"))) {
            return MissingNode.getInstance();
        } else if (reply.statusCode() >= HttpURLConnection.HTTP_MULT_CHOICE) {
            throw new IllegalStateException("Kubernetes refuses " + method + " " + path + ": " + reply.body());
        }
        return Json.read(reply.body(), JsonNode.class);
    }
}
