package dev.hawser.cli.common;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Hawser;
import dev.hawser.launch.ClusterPlan;
import dev.hawser.launch.TrialSecurity;
import dev.hawser.testkit.TestCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class ConnectOptionsTest {
    /** A second read of the pipe would wait for ever. */
    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aTokenFromAPipeServesEveryConnectionOfACommand(@TempDir Path folder) throws Exception {
        try (TestCluster cluster =
                TestCluster.start(ClusterPlan.servers(1).groups(1).secured())) {
            TrialSecurity security = cluster.folder().security().orElseThrow();
            String pipe = folder.resolve("pipe").toString();
            assertThat(new ProcessBuilder("mkfifo", pipe).start().waitFor()).isZero();
            new ProcessBuilder("cp", security.adminTokenFile().toString(), pipe).start();
            ConnectOptions options = CommandLine.populateCommand(
                    new ConnectOptions(),
                    "-c",
                    cluster.addresses(),
                    "--trust=" + security.authority(),
                    "--token-file=" + pipe);

            options.connect().close();
            try (Hawser second = options.connect()) {
                assertThat(second.list("")).isEmpty();
            }
        }
    }
}
