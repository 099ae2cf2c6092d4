package dev.hawser.launch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.server.host.ServerMain;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class TwinServerTest {
    @Test
    void aServerStartedFromACopyOfARunningOnesFolderEndsAndSaysWhy(@TempDir Path folder) throws Exception {
        ClusterPlan plan = ClusterPlan.servers(2).groups(1).secured().jvmOptions("-XX:TieredStopAtLevel=1");
        try (var cluster = LocalCluster.start(folder.resolve("cluster"), plan)) {
            ServerProcess original = cluster.server(2);
            original.copyDataTo(folder.resolve("data"));
            Path config = Files.writeString(
                    folder.resolve("hawser.toml"),
                    Files.readString(cluster.folder().configFile(2))
                            .replaceAll("(?m)^monitor.*$", "")
                            .replaceAll("(?m)^listen.*$", "listen = '" + FreePorts.nextAddress() + "'"));
            Path log = folder.resolve("twin.log");

            Process twin =
                    ChildJvm.of(ServerMain.class, config.toString()).logTo(log).start();

            assertThat(twin.waitFor()).isEqualTo(ServerMain.WRONG_CONFIGURATION);
            assertThat(log).content().contains("Another server with the id 2 is running at " + original.address());
            assertThat(cluster.servers()).allMatch(ServerProcess::isReady);
        }
    }
}
