package dev.hawser.cli.setup;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hawser.cli.common.PrintingCommand;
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
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "replace-stuck-pods",
        hidden = true,
        header =
                "Delete a StatefulSet's pods that are both outdated and not ready. The Helm chart runs this after an upgrade.")
public final class ReplaceStuckPodsCommand extends PrintingCommand {
    @Parameters(index = "0", paramLabel = "NAMESPACE", description = "The namespace.")
    private String namespace = "";

    @Parameters(index = "1", paramLabel = "NAME", description = "The StatefulSet.")
    private String name = "";

    @Option(names = "--api", paramLabel = "URL", description = "Kubernetes' API server.")
    private URI api = URI.create("https://kubernetes.default.svc");

    @Option(names = "--account", paramLabel = "FOLDER", description = "Where the files 'token' and 'ca.crt' are.")
    private Path account = Path.of("/var/run/secrets/kubernetes.io/serviceaccount");

    @Override
    public Integer call() throws IOException, InterruptedException {
        JsonNode set = ask("GET", "/apis/apps/v1/namespaces/" + namespace + "/statefulsets/" + name, "");
        if (set.at("/status/observedGeneration").asLong(-1)
                < set.at("/metadata/generation").asLong()) {
            throw new IllegalStateException("Kubernetes has yet to take up the StatefulSet " + name + ".");
        }
        for (int number = 0; number < set.at("/spec/replicas").asInt(); number++) {
            String path = "/api/v1/namespaces/" + namespace + "/pods/" + name + "-" + number;
            JsonNode pod = ask("GET", path, "");
            JsonNode revision = pod.at("/metadata/labels/controller-revision-hash");
            if (!revision.isMissingNode() && !revision.equals(set.at("/status/updateRevision")) && !isReady(pod)) {
                ask("DELETE", path, Json.write(Map.of("preconditions", Map.of("uid", pod.at("/metadata/uid")))));
                out().println("Replacing " + name + "-" + number + ".");
            }
        }
        return 0;
    }

    private static boolean isReady(JsonNode pod) {
        return pod.at("/status/conditions").findParents("type").stream()
                .anyMatch(condition -> condition.path("type").asText().equals("Ready")
                        && condition.path("status").asText().equals("True"));
    }

    private JsonNode ask(String method, String path, String body) throws IOException, InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(api.resolve(path))
                .method(method, HttpRequest.BodyPublishers.ofString(body))
                .header(
                        "Authorization",
                        "Bearer " + Files.readString(account.resolve("token")).strip())
                .header("Content-Type", "application/json")
                .build();
        HttpResponse<String> reply = HttpClient.newBuilder()
                .sslContext(Tls.trusting(account.resolve("ca.crt")))
                .build()
                .send(request, HttpResponse.BodyHandlers.ofString());
        if (reply.statusCode() >= HttpURLConnection.HTTP_MULT_CHOICE
                && reply.statusCode() != HttpURLConnection.HTTP_NOT_FOUND) {
            throw new IllegalStateException("Kubernetes refuses " + method + " " + path + ": " + reply.body());
        }
        return Json.read(reply.body(), JsonNode.class);
    }
}
