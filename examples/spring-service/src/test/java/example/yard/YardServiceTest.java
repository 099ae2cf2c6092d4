package example.yard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Hawser;
import dev.hawser.OutcomeUnknownException;
import dev.hawser.SharedMap;
import dev.hawser.spring.test.AutoConfigureTestCluster;
import dev.hawser.testkit.TestCluster;
import org.junit.jupiter.api.Test;
import org.springframework.beans.factory.annotation.Autowired;
import org.springframework.boot.test.context.SpringBootTest;
import org.springframework.boot.test.context.SpringBootTest.WebEnvironment;
import org.springframework.boot.test.web.server.LocalServerPort;
import org.springframework.context.annotation.Import;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RestController;

@SpringBootTest(webEnvironment = WebEnvironment.RANDOM_PORT)
@AutoConfigureTestCluster
@Import(YardServiceTest.Careless.class)
class YardServiceTest {
    private static final String LIGHT = "{\"number\":\"MSKU1\",\"weightKg\":4000}";
    private static final String HEAVY = "{\"number\":\"MSKU1\",\"weightKg\":21000}";

    private final Web web;

    YardServiceTest(@LocalServerPort int port) {
        web = new Web(port);
    }

    @Test
    void anotherProcessSeesWhatWasSaved(@Autowired TestCluster cluster) throws Exception {
        web.put("/slots/A-1", LIGHT);

        Hawser other = cluster.connect();
        SharedMap<String, Container> slots = other.open("yard/A").map("slots", Container.class);
        assertThat(slots.get(other.snapshot(), "A-1")).isEqualTo(new Container("MSKU1", 4000));
    }

    @Test
    void aSaveOfWhatHasChangedSinceItWasShownIsTurnedDown() throws Exception {
        web.put("/slots/A-2", LIGHT);
        String shown = web.get("/slots/A-2").headers().firstValue("ETag").orElseThrow();

        assertThat(web.put("/slots/A-2", HEAVY, "If-Match", shown).statusCode()).isEqualTo(204);
        assertThat(web.put("/slots/A-2", LIGHT, "If-Match", shown).statusCode()).isEqualTo(412);
        assertThat(web.put("/slots/A-2", LIGHT).statusCode()).isEqualTo(412);
        assertThat(web.get("/slots/A-2").body()).isEqualTo(HEAVY);
    }

    @Test
    void aStarMatchesAnySlotThatIsTaken() throws Exception {
        assertThat(web.put("/slots/A-star", LIGHT, "If-Match", "*").statusCode())
                .isEqualTo(412);
        web.put("/slots/A-star", LIGHT);

        assertThat(web.put("/slots/A-star", HEAVY, "If-Match", "*").statusCode())
                .isEqualTo(204);
    }

    @Test
    void anAbortThatNobodyHandlesIsAnError() throws Exception {
        assertThat(web.get("/careless").statusCode()).isEqualTo(500);
    }

    @Test
    void theActuatorShowsHealthAndMetrics() throws Exception {
        web.put("/slots/A-3", LIGHT);

        assertThat(web.get("/actuator/health/hawser").body()).contains("UP", "CONNECTED", "snapshotAgeMillis");
        assertThat(web.get("/actuator/metrics/hawser.client.transactions").body())
                .contains("save", "committed");
        assertThat(web.get("/actuator/metrics/hawser.client.state?tag=state:connected")
                        .body())
                .contains("\"value\":1.0");
    }

    @RestController
    record Careless(Hawser hawser, SharedMap<String, Container> slots) {
        @GetMapping("/careless")
        void abort() throws OutcomeUnknownException {
            hawser.run(tx -> slots.onlyIfVersion(tx, "nowhere", "some version"));
        }
    }
}
