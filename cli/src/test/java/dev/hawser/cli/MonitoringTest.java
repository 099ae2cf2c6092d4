package dev.hawser.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.launch.ClusterPlan;
import dev.hawser.launch.LocalCluster;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What a real server shows to probes, to Prometheus and in its log. */
@Timeout(180)
class MonitoringTest {
    private final HttpClient http = HttpClient.newHttpClient();

    @Test
    void halfSentRequestsHoldUpNoProbe(@TempDir Path folder) throws Exception {
        try (var cluster = LocalCluster.start(folder, ClusterPlan.servers(1))) {
            URI monitor = cluster.server(1).monitor();
            List<Socket> halfSent = new ArrayList<>();
            for (int i = 0; i < 300; i++) {
                var socket = new Socket(monitor.getHost(), monitor.getPort());
                halfSent.add(socket);
                socket.getOutputStream().write("GET /health HTTP/1.1\r\nHo".getBytes(StandardCharsets.US_ASCII));
            }

            assertThat(get(monitor, "/health").body()).isEqualTo("healthy\n");
            assertThat(get(monitor, "/ready").body()).isEqualTo("ready\n");
            assertThat(get(monitor, "/metrics?name=any").body()).contains("hawser_ready 1");
            assertThat(get(monitor, "/other").statusCode()).isEqualTo(404);

            // The probes did not have to wait for the newest of those requests to be given up.
            Socket newest = halfSent.get(halfSent.size() - 1);
            newest.getOutputStream().write("st: a\r\n\r\n".getBytes(StandardCharsets.US_ASCII));
            assertThat(newest.getInputStream())
                    .asString(StandardCharsets.US_ASCII)
                    .startsWith("HTTP/1.1 200");
            for (Socket socket : halfSent) {
                socket.close();
            }
        }
    }

    private HttpResponse<String> get(URI monitor, String path) throws Exception {
        return http.send(HttpRequest.newBuilder(monitor.resolve(path)).build(), HttpResponse.BodyHandlers.ofString());
    }
}
