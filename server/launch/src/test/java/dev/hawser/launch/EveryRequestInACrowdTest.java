package dev.hawser.launch;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.hawser.Share;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.launch.LargestRequests.HttpRow;
import dev.hawser.launch.LargestRequests.Row;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Many callers at once send each of the {@link LargestRequests} to a gateway and a store with small heaps. Some must be answered, neither
 * server may exit, and small commits must pass beside them and afterwards.
 */
@Timeout(300)
class EveryRequestInACrowdTest {
    private static final int SESSIONS = 40;
    private static final int HTTP_CALLERS = 100;

    private static CrowdedCluster crowded;

    @BeforeAll
    static void start(@TempDir Path folder) throws Exception {
        crowded = new CrowdedCluster(folder, ClusterPlan.servers(1).gateways(1));
    }

    @AfterAll
    static void stop() {
        crowded.close();
    }

    @Test
    void everyKindOfMessageHasARow() {
        assertThat(LargestRequests.onTheWire())
                .<Class<?>>map(Row::kind)
                .containsOnly(ToGateway.class.getPermittedSubclasses());
    }

    @Test
    void everyRouteHasARow() throws Exception {
        List<String> routes = new ArrayList<>();
        try (InputStream description = crowded.dial("/v1/openapi.json").getInputStream()) {
            for (var path :
                    new ObjectMapper().readTree(description).get("paths").properties()) {
                path.getValue()
                        .fieldNames()
                        .forEachRemaining(method -> routes.add(method.toUpperCase(Locale.ROOT) + " " + path.getKey()));
            }
        }

        assertThat(LargestRequests.overHttp()).map(HttpRow::route).hasSameElementsAs(routes);
    }

    @ParameterizedTest
    @MethodSource("dev.hawser.launch.LargestRequests#onTheWire")
    void onTheWire(Row row) throws Exception {
        askAtOnce(row, SESSIONS, RawLink.Tcp::new);
        askAtOnce(row, SESSIONS / 2, RawLink.Web::new);
    }

    private static void askAtOnce(Row row, int sessions, RawLink.Dialer dialer) throws Exception {
        Set<Object> heard = atOnce(sessions, () -> crowded.ask(row, dialer));

        assertThat(heard).contains(row.answer());
    }

    @ParameterizedTest
    @MethodSource("dev.hawser.launch.LargestRequests#overHttp")
    void overHttp(HttpRow row) throws Exception {
        Callable<Set<Object>> caller = () -> crowded.ask(row);

        assertThat(atOnce(HTTP_CALLERS, caller)).containsAnyOf(200, 201).isSubsetOf(200, 201, 429, 503);
    }

    /** JSON has six characters for each of these, so the list of 7 MB is a text of 42. */
    @Test
    void aListWhoseTextIsLongIsReadOverHttp() throws Exception {
        int elements = 7_000;
        Share schedule = crowded.service.create("schedule");
        for (int from = 0; from < elements; from += 1_000) {
            int first = from;
            crowded.commit(tx -> IntStream.range(first, first + 1_000)
                    .forEach(i -> schedule.list("j", String.class).append(tx, "" + i, "€" + "\u0001".repeat(1_000))));
        }
        schedule.close();

        var json = new ObjectMapper();
        try (JsonParser answer = json.createParser(crowded.dial("/v1/entries?kind=list&collection=j&share=schedule")
                .getInputStream())) {
            answer.nextToken();
            assertThat(answer.nextValue()).isEqualTo(JsonToken.START_ARRAY);
            for (int i = 0; i < elements; i++) {
                answer.nextToken();
                assertThat(json.<JsonNode>readTree(answer).get("key").textValue())
                        .isEqualTo("" + i);
            }
            assertThat(List.of(answer.nextValue(), answer.nextValue(), answer.nextValue()))
                    .containsExactly(JsonToken.END_ARRAY, JsonToken.VALUE_NULL, JsonToken.END_OBJECT);
        }
        crowded.service.delete(
                schedule.name(), crowded.service.locate(schedule.name()).id());
    }

    private static Set<Object> atOnce(int callers, Callable<Set<Object>> call) throws Exception {
        List<Future<Set<Object>>> calls = Stream.generate(() -> crowded.threads.submit(call))
                .limit(callers)
                .toList();
        Set<Object> heard = new HashSet<>();
        try {
            for (int i = 0; i < callers; i++) {
                if (i % 10 == 0) {
                    crowded.commitALittle();
                }
                heard.addAll(calls.get(i).get());
            }
            crowded.commitALittle();
        } finally {
            crowded.assertAllRun();
        }
        return heard;
    }
}
