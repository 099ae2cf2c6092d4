package dev.hawser.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.Hawser;
import dev.hawser.SharedMap;
import dev.hawser.server.host.HostedServer;
import dev.hawser.server.host.config.ServerConfig;
import dev.hawser.server.host.config.StartupException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class TestClusterTest {
    @Test
    void whatWasCommittedIsThereAfterTheOnlyServerCrashes() throws Exception {
        Path folder;
        try (var cluster = TestCluster.start()) {
            folder = cluster.folder().path();
            Hawser hawser = cluster.connect();
            SharedMap<String, String> slots = hawser.create("yard").map("slots", String.class);
            hawser.run(tx -> slots.put(tx, "A", "box"));

            cluster.restartServer(1);
            cluster.awaitReady();

            Hawser later = cluster.connect();
            assertThat(later.open("yard").map("slots", String.class).get(later.snapshot(), "A"))
                    .isEqualTo("box");
        }
        assertThat(folder).doesNotExist();
    }

    @Test
    void commitsGoOnWhileEachServerInTurnIsStopped() throws Exception {
        try (var cluster = TestCluster.start(3)) {
            Hawser hawser = cluster.connect();
            SharedMap<String, Integer> stops = hawser.create("yard").map("stops", Integer.class);
            for (int server = 1; server <= 3; server++) {
                cluster.stopServer(server);
                hawser.run(tx -> stops.put(tx, "stop " + stops.size(tx), 1));
                cluster.startServer(server);
                cluster.awaitReady();
            }
            assertThat(stops.size(hawser.snapshot())).isEqualTo(3);
        }
    }

    @Test
    void aSecondServerOnAFolderOrPortIsToldWhatToDo() {
        try (var cluster = TestCluster.start()) {
            Path file = cluster.folder().configFile(1);
            var sameFolder = ServerConfig.load(file, Map.of());
            var samePort =
                    ServerConfig.load(file, Map.of("data", cluster.folder().path() + "/other"));

            assertThatThrownBy(() -> HostedServer.start(sameFolder, failure -> {}))
                    .isInstanceOf(StartupException.class)
                    .hasMessageContaining("data folder");
            assertThatThrownBy(() -> HostedServer.start(samePort, failure -> {}))
                    .hasMessageContaining("change 'listen'");
        }
    }
}
