package dev.hawser.cli;

import static dev.hawser.cli.Ran.hawser;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.hawser.launch.TrialSecurity;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StuckPodsTest {
    private static final String SET = """
            {"metadata": {"generation": 2}, "spec": {"replicas": 4}, "status": {"observedGeneration": 2, "updateRevision": "new"}}""";
    private static final String POD = """
            {"metadata": {"uid": "u", "labels": {"controller-revision-hash": "%s"}},
             "status": {"conditions": [{"type": "PodScheduled", "status": "True"}, {"type": "Ready", "status": "%s"}]}}""";

    @Test
    void onlyAPodThatIsOutdatedAndNotReadyIsReplaced(@TempDir Path account) throws IOException {
        Files.copy(TrialSecurity.create(account, List.of()).authority(), account.resolve("ca.crt"));
        Files.writeString(account.resolve("token"), "secret");
        Map<String, String> objects = Map.of(
                "hawser", SET,
                "hawser-0", POD.formatted("old", "True"),
                "hawser-1", POD.formatted("old", "False"),
                "hawser-2", POD.formatted("new", "False"));
        List<String> deleted = new CopyOnWriteArrayList<>();
        var api = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        api.createContext("/", exchange -> {
            String name = exchange.getRequestURI().getPath().replaceAll(".*/", "");
            if (exchange.getRequestMethod().equals("DELETE")) {
                deleted.add(name);
            }
            exchange.sendResponseHeaders(objects.containsKey(name) ? 200 : 404, 0);
            exchange.getResponseBody().write(objects.getOrDefault(name, "{}").getBytes(StandardCharsets.UTF_8));
            exchange.close();
        });
        api.start();
        try {
            String address = "http://127.0.0.1:" + api.getAddress().getPort();
            hawser("replace-stuck-pods", "port", "hawser", "--api", address, "--account", account)
                    .succeeded();
        } finally {
            api.stop(0);
        }

        assertThat(deleted).containsExactly("hawser-1");
    }
}
