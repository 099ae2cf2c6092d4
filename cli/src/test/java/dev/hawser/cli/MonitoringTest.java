package dev.hawser.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.hawser.Hawser;
import dev.hawser.launch.ClusterPlan;
import dev.hawser.launch.LocalCluster;
import dev.hawser.launch.TrialSecurity;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What a real server shows to probes, to Prometheus and in its log. */
@Timeout(180)
class MonitoringTest {
    private static final Path DASHBOARD = Path.of("../deploy/grafana/hawser.json");
    private static final Path ALERTS = Path.of("../deploy/prometheus/alerts.yml");

    /** A metric with its labels, or any word that looks like a metric. */
    private static final Pattern SELECTOR =
            Pattern.compile("(\\w+(?=\\{)|\\b(?:hawser|jvm|process|disk)_\\w+)((?:\\{[^}]*})?)");

    private static final Pattern LABEL = Pattern.compile("\\w+=\"[^\"]*\"");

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

    @Test
    void theDashboardAndTheAlertsNameOnlyMetricsThatExist(@TempDir Path folder) throws Exception {
        try (var cluster = LocalCluster.start(folder, ClusterPlan.servers(1).secured());
                Hawser hawser = connect(cluster)) {
            hawser.createFeed("billing", "yard/*");
            while (!metrics(cluster).contains("consumer=\"billing\"")) {
                Thread.sleep(100);
            }
            List<String> series = metrics(cluster).lines().toList();
            List<String> queries = new ArrayList<>(
                    new ObjectMapper().readTree(DASHBOARD.toFile()).findValuesAsText("expr"));
            Files.readAllLines(ALERTS).stream()
                    .filter(line -> line.strip().startsWith("expr:"))
                    .forEach(line -> queries.add(line.substring(line.indexOf(':') + 1)));
            assertThat(queries).hasSizeGreaterThan(30);

            for (String query : queries) {
                List<MatchResult> selectors = SELECTOR.matcher(query).results().toList();
                assertThat(selectors).as("metrics in %s", query).isNotEmpty();
                for (MatchResult selector : selectors) {
                    assertExists(selector.group(1), selector.group(2), series);
                }
            }
        }
    }

    private static Hawser connect(LocalCluster cluster) {
        TrialSecurity security = cluster.folder().security().orElseThrow();
        return Hawser.builder(cluster.addresses())
                .trust(security.authority())
                .token(() -> security.token("billing", Duration.ofHours(1), "read:yard/*"))
                .connect();
    }

    /** Prometheus itself adds the metric "up", and the labels "job" and "instance". */
    private static void assertExists(String metric, String labels, List<String> series) {
        List<String> wanted = LABEL.matcher(labels)
                .results()
                .map(MatchResult::group)
                .filter(label -> !label.startsWith("job=") && !label.startsWith("instance="))
                .toList();
        boolean exists = series.stream()
                .anyMatch(line ->
                        line.matches(metric + "[{ ].*") && wanted.stream().allMatch(line::contains));
        assertThat(exists || metric.equals("up"))
                .as("%s%s exists", metric, wanted)
                .isTrue();
    }

    @Test
    void commitsAreTimedAndRefusalsAndCommandsAreLoggedAndCounted(@TempDir Path folder) throws Exception {
        try (var cluster = LocalCluster.start(folder, ClusterPlan.servers(1).secured())) {
            TrialSecurity security = cluster.folder().security().orElseThrow();
            Function<String, Hawser> connect = token -> Hawser.builder(cluster.addresses())
                    .trust(security.authority())
                    .token(() -> token)
                    .connect();
            String adminToken = security.token("olga", Duration.ofHours(1), TrialSecurity.ADMIN);
            try (Hawser admin = connect.apply(adminToken);
                    Hawser clerk = connect.apply(security.token("carl", Duration.ofHours(1), "read:yard"))) {
                var moves = admin.create("yard").counter("moves");
                for (int i = 0; i < 20; i++) {
                    admin.run(tx -> moves.add(tx, 1));
                }
                admin.admin("undrain", "{\"server\":1}");
                var readOnly = clerk.open("yard").counter("moves");
                assertThatThrownBy(() -> clerk.run(tx -> readOnly.add(tx, 1)));
                assertThatThrownBy(() -> clerk.open("berth"));
                assertThatThrownBy(() -> clerk.admin("drain", "{\"server\":1}"));
                assertThatThrownBy(() -> connect.apply(adminToken + "x"));
            }

            String metrics = metrics(cluster);
            assertThat(valueOf("hawser_gateway_commit_seconds_count", metrics)).isEqualTo(20);
            for (String timing : List.of("gateway_commit", "replication_round", "log_fsync")) {
                assertThat(valueOf("hawser_" + timing + "_seconds_bucket{le=\"5.0\"}", metrics))
                        .isGreaterThan(10);
                assertThat(valueOf("hawser_" + timing + "_seconds_sum", metrics))
                        .isPositive();
            }
            assertThat(valueOf("hawser_gateway_access_total{kind=\"admin_command\"}", metrics))
                    .isEqualTo(1);
            assertThat(valueOf("hawser_gateway_access_total{kind=\"forbidden_request\"}", metrics))
                    .isEqualTo(3);
            assertThat(valueOf("hawser_gateway_access_total{kind=\"refused_login\"}", metrics))
                    .isPositive();
            assertThat(cluster.server(1).logFile())
                    .content()
                    .containsPattern("Admin command by 'olga' at 127.0.0.1:\\d+: undrain")
                    .containsPattern("Forbade a request by 'carl' at .*berth")
                    .contains("Refused a login by somebody at 127.0.0.1")
                    .doesNotContain(adminToken);
        }
    }

    private static double valueOf(String series, String metrics) {
        return metrics.lines()
                .filter(line -> line.startsWith(series + " "))
                .mapToDouble(line -> Double.parseDouble(line.substring(series.length())))
                .findFirst()
                .orElseThrow(() -> new AssertionError("There is no " + series));
    }

    private String metrics(LocalCluster cluster) throws Exception {
        return get(cluster.server(1).monitor(), "/metrics").body();
    }

    private HttpResponse<String> get(URI monitor, String path) throws Exception {
        return http.send(HttpRequest.newBuilder(monitor.resolve(path)).build(), HttpResponse.BodyHandlers.ofString());
    }
}
