package example.yard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.hawser.UnavailableException;
import dev.hawser.spring.test.AutoConfigureTestCluster;
import dev.hawser.testkit.TestCluster;
import java.time.Duration;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.springframework.beans.factory.annotation.Autowired;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.test.context.SpringBootTest;
import org.springframework.boot.test.system.CapturedOutput;
import org.springframework.boot.test.system.OutputCaptureExtension;
import org.springframework.test.annotation.DirtiesContext;

/** What the application's log tells somebody who wonders why it does not work. */
@ExtendWith(OutputCaptureExtension.class)
class LogTest {
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    @Test
    void aStartWithoutAClusterSaysWhatToDo(CapturedOutput log) {
        assertThatThrownBy(() -> SpringApplication.run(
                        YardService.class,
                        "--server.port=0",
                        "--hawser.addresses=127.0.0.1:1",
                        "--hawser.connect-timeout=100ms"))
                .hasRootCauseInstanceOf(UnavailableException.class);

        assertThat(log).contains("APPLICATION FAILED TO START", "Cannot connect to 127.0.0.1:1", "hawser.addresses");
    }

    @Nested
    @SpringBootTest
    @AutoConfigureTestCluster(servers = 3)
    @DirtiesContext
    class WithACluster {
        @Test
        void anOutageIsLoggedWithItsCauseAndItsEndButElectionsAreNot(
                CapturedOutput log, @Autowired TestCluster cluster) {
            cluster.crashServer(1);
            cluster.crashServer(2);
            await().atMost(PATIENCE)
                    .untilAsserted(
                            () -> assertThat(log).containsPattern("WARN.*Disconnected from the cluster.*Gateway"));

            cluster.startServer(1);
            cluster.startServer(2);
            await().atMost(PATIENCE).untilAsserted(() -> assertThat(log).contains("Connected to the cluster again"));

            assertThat(log).doesNotContain("microraft");
        }
    }
}
