package dev.hawser.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.hawser.Hawser;
import dev.hawser.HawserException;
import dev.hawser.launch.ClusterPlan;
import dev.hawser.launch.TrialSecurity;
import dev.hawser.testkit.TestCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class WithdrawnKeyTest {
    @Test
    void aGatewayThatWasDownRefusesItThoughTheProviderFails(@TempDir Path folder) throws Exception {
        TrialSecurity old = TrialSecurity.create(folder.resolve("old"), List.of());
        TrialSecurity next = TrialSecurity.create(folder.resolve("next"), List.of(), old.audience());
        var published = new AtomicReference<>(Files.readAllBytes(old.tokenKeys()));
        HttpServer provider = provide(published);
        ClusterPlan plan = secure(ClusterPlan.servers(3).gateways(1), old, provider);

        try (TestCluster cluster = TestCluster.start(plan)) {
            // The keys are saved at a fetch after the server has joined.
            while (!Files.exists(savedKeys(cluster, 3))) {
                Thread.sleep(100);
            }
            cluster.stopServer(3);
            published.set(Files.readAllBytes(next.tokenKeys()));
            // The key may go between the check of a token and the end of its login.
            String[] refusals = {"not accepted", "has been withdrawn"};
            while (admits(cluster.address(1), old.authority(), old, refusals)
                    || admits(cluster.address(2), old.authority(), old, refusals)) {
                Thread.sleep(100);
            }
            published.set(new byte[0]);
            cluster.startServer(3);

            assertThat(admits(cluster.address(3), old.authority(), old)).isFalse();
            assertThat(admits(cluster.address(3), old.authority(), next)).isTrue();

            // It has saved what it was told, and a gateway that is down keeps nobody from serving.
            while (!Files.readString(savedKeys(cluster, 3))
                    .endsWith(Files.readAllLines(savedKeys(cluster, 1)).get(2) + "\n")) {
                Thread.sleep(100);
            }
            cluster.stopServer(4);
            cluster.restartServer(3);
            assertThat(admits(cluster.address(3), old.authority(), next)).isTrue();
            assertThat(admits(cluster.address(3), old.authority(), old)).isFalse();
        } finally {
            provider.stop(0);
        }
    }

    @Test
    void aRecoveredClusterHasItsKeysThoughTheProviderFails(@TempDir Path folder) throws Exception {
        TrialSecurity keys = TrialSecurity.create(folder.resolve("keys"), List.of());
        var published = new AtomicReference<>(Files.readAllBytes(keys.tokenKeys()));
        HttpServer provider = provide(published);
        try (TestCluster cluster = TestCluster.start(secure(ClusterPlan.servers(1), keys, provider))) {
            while (!Files.exists(savedKeys(cluster, 1))) {
                Thread.sleep(100);
            }
            cluster.stopServer(1);
            published.set(new byte[0]);
            Path config = cluster.folder().configFile(1);
            Path sealed = folder.resolve("sealed");
            Path recovered = folder.resolve("recovered");

            Ran.hawser("recover", "seal", "--config", config, sealed).succeeded();
            Ran.hawser("recover", "build", "--out", recovered, sealed).succeeded();
            Ran.hawser("recover", "install", "--config", config, recovered).succeeded();

            assertThat(savedKeys(cluster, 1)).exists();
            cluster.startServer(1);
            assertThat(admits(cluster.address(1), keys.authority(), keys)).isTrue();
        } finally {
            provider.stop(0);
        }
    }

    /** It fails while nothing is published. */
    private static HttpServer provide(AtomicReference<byte[]> published) throws IOException {
        var provider = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        provider.createContext("/", exchange -> {
            byte[] keys = Objects.requireNonNull(published.get());
            exchange.sendResponseHeaders(keys.length == 0 ? 503 : 200, 0);
            exchange.getResponseBody().write(keys);
            exchange.close();
        });
        provider.start();
        return provider;
    }

    private static ClusterPlan secure(ClusterPlan plan, TrialSecurity security, HttpServer provider) {
        Map<String, String> settings = security.serverSettings();
        settings.remove("security.token-key");
        settings.put(
                "security.jwks-url", "http://127.0.0.1:" + provider.getAddress().getPort() + "/keys");
        settings.put("security.token-issuer", "port");
        for (var setting : settings.entrySet()) {
            plan = plan.setting(setting.getKey(), setting.getValue());
        }
        return plan;
    }

    private static Path savedKeys(TestCluster cluster, int server) {
        return cluster.folder().config(server).data().resolve("fetched-token-keys");
    }

    private static boolean admits(String gateway, Path authority, TrialSecurity signer) {
        return admits(gateway, authority, signer, new String[] {"not accepted"});
    }

    private static boolean admits(String gateway, Path authority, TrialSecurity signer, String[] refusals) {
        try {
            Hawser.builder(gateway)
                    .trust(authority)
                    .token(() -> signer.tokenFrom("port", "ann", Duration.ofHours(1), "write:*"))
                    .connectTimeout(Duration.ofSeconds(60))
                    .connect()
                    .close();
            return true;
        } catch (HawserException refused) {
            assertThat(refused.getMessage()).containsAnyOf(refusals);
            return false;
        }
    }
}
