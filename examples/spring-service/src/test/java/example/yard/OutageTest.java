package example.yard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.hawser.spring.test.AutoConfigureTestCluster;
import dev.hawser.testkit.TestCluster;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.springframework.beans.factory.annotation.Autowired;
import org.springframework.boot.test.context.SpringBootTest;
import org.springframework.boot.test.context.SpringBootTest.WebEnvironment;
import org.springframework.boot.test.web.server.LocalServerPort;
import org.springframework.test.annotation.DirtiesContext;

@SpringBootTest(webEnvironment = WebEnvironment.RANDOM_PORT, properties = "hawser.deadline=60s")
@AutoConfigureTestCluster(servers = 3, secured = true)
@DirtiesContext
class OutageTest {
    private static final String CONTAINER = "{\"number\":\"MSKU1\",\"weightKg\":4000}";
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    @Test
    void theServiceOutlivesOneServerAndStillReadsWithoutAny(@LocalServerPort int port, @Autowired TestCluster cluster)
            throws Exception {
        var web = new Web(port);
        assertThat(web.put("/slots/A-1", CONTAINER).statusCode()).isEqualTo(204);

        cluster.crashServer(1);
        await().atMost(PATIENCE).until(() -> web.put("/slots/A-2", CONTAINER).statusCode() == 204);

        cluster.crashServer(2);
        cluster.crashServer(3);
        await().atMost(PATIENCE).until(() -> web.get("/actuator/health").statusCode() == 503);
        assertThat(web.put("/slots/A-3", CONTAINER).statusCode()).isEqualTo(503);
        assertThat(web.get("/slots/A-2").body()).isEqualTo(CONTAINER);

        for (int server = 1; server <= 3; server++) {
            cluster.startServer(server);
        }
        await().atMost(PATIENCE).until(() -> web.get("/actuator/health").statusCode() == 200);
    }
}
