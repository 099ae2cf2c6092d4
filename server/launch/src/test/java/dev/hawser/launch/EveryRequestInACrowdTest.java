package dev.hawser.launch;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.hawser.Hawser;
import dev.hawser.Outcome;
import dev.hawser.Share;
import dev.hawser.Transaction;
import dev.hawser.kernel.history.ConsumerEntry;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.launch.LargestRequests.Asking;
import dev.hawser.launch.LargestRequests.HttpRow;
import dev.hawser.launch.LargestRequests.Row;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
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

    private static final AtomicLong ORIGINS = new AtomicLong();

    private static LocalCluster cluster;
    private static ExecutorService threads;
    private static Hawser service;
    private static Share cranes;
    private static int share;
    private static List<Integer> shares;
    private static long consumer;
    private static String position;

    record Slot(String vessel, String papers) {}

    @BeforeAll
    static void start(@TempDir Path folder) throws Exception {
        threads = Executors.newCachedThreadPool();
        cluster = LocalCluster.start(
                folder, ClusterPlan.servers(1).gateways(1).jvmOptions("-Xmx256m", "-XX:+ExitOnOutOfMemoryError"));
        service = Hawser.builder(cluster.addresses())
                .deadline(Duration.ofMinutes(1))
                .connect();

        service.create("posts").close();
        service.create(LargestRequests.NAMES).forEach(Share::close);
        cranes = service.create("cranes");
        int first = service.locate(LargestRequests.NAMES.get(0)).id();
        shares = IntStream.range(first, first + LargestRequests.NAMES.size())
                .boxed()
                .toList();
        service.admin("create-index", """
                {"name": "vessels", "pattern": "plans", "map": "slots", "field": "vessel", "unique": false}""");
        position = service.createFeed("audit", LargestRequests.SHARE).position();
        consumer = new RawSession(ToProcess.Consumers.class, 1)
                        .say(
                                RawLink.Tcp::new,
                                cluster.addresses(),
                                LargestRequests.hello(List.of()),
                                welcome -> Stream.of(new ToGateway.ListConsumers(1)))
                        .stream()
                        .filter(ConsumerEntry.class::isInstance)
                        .map(ConsumerEntry.class::cast)
                        .findAny()
                        .orElseThrow()
                        .serial();
        try (Share plans = service.create(LargestRequests.SHARE)) {
            share = service.locate(plans.name()).id();
            commit(tx -> {
                plans.map("a", String.class).put(tx, "plan", "p".repeat(1_000_000));
                IntStream.range(0, 1_000)
                        .forEach(i -> plans.map("slots", Slot.class)
                                .put(tx, "slot" + i, new Slot("Emma", "p".repeat(1_000))));
            });
        }
    }

    @AfterAll
    static void stop() {
        service.close();
        cluster.close();
        threads.shutdownNow();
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
        try (InputStream description = dial("/v1/openapi.json").getInputStream()) {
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
        ToGateway.Hello hello = LargestRequests.hello(row.opensShare() ? List.of(share) : List.of());

        Set<Object> heard = atOnce(sessions, () -> {
            long origin = ORIGINS.addAndGet(1 << 20);
            return new RawSession(row.answer(), row.awaitsAnswers() ? row.each() : 0)
                    .say(
                            dialer,
                            cluster.addresses(),
                            hello,
                            welcome -> IntStream.rangeClosed(1, row.each())
                                    .mapToObj(i -> new Asking(
                                            i,
                                            new TxId(welcome.owner(), origin, welcome.time() - row.each() + i),
                                            share,
                                            shares,
                                            consumer))
                                    .map(row.request()));
        });

        assertThat(heard).contains(row.answer());
    }

    @ParameterizedTest
    @MethodSource("dev.hawser.launch.LargestRequests#overHttp")
    void overHttp(HttpRow row) throws Exception {
        String path = row.route().substring(row.route().indexOf('/'));
        boolean posts = row.route().startsWith("POST");

        Callable<Set<Object>> caller = () -> {
            byte[] body = row.arguments()
                    .replace("ID", service.newTransactionId().toString())
                    .replace("POSITION", position)
                    .getBytes(StandardCharsets.UTF_8);
            HttpURLConnection http = dial(posts ? path : path + "?" + row.arguments());
            try {
                if (posts) {
                    http.setDoOutput(true);
                    http.setFixedLengthStreamingMode(body.length);
                    http.getOutputStream().write(body);
                }
                return Set.of(http.getResponseCode());

            } finally {
                http.disconnect();
            }
        };

        assertThat(atOnce(HTTP_CALLERS, caller)).containsAnyOf(200, 201).isSubsetOf(200, 201, 429, 503);
    }

    /** JSON has six characters for each of these, so the list of 7 MB is a text of 42. */
    @Test
    void aListWhoseTextIsLongIsReadOverHttp() throws Exception {
        int elements = 7_000;
        Share schedule = service.create("schedule");
        for (int from = 0; from < elements; from += 1_000) {
            int first = from;
            commit(tx -> IntStream.range(first, first + 1_000)
                    .forEach(i -> schedule.list("j", String.class).append(tx, "" + i, "€" + "\u0001".repeat(1_000))));
        }
        schedule.close();

        var json = new ObjectMapper();
        try (JsonParser answer = json.createParser(
                dial("/v1/entries?kind=list&collection=j&share=schedule").getInputStream())) {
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
        service.delete(schedule.name(), service.locate(schedule.name()).id());
    }

    private static HttpURLConnection dial(String target) throws IOException {
        return (HttpURLConnection)
                URI.create("http://" + cluster.addresses() + target).toURL().openConnection(Proxy.NO_PROXY);
    }

    private static Set<Object> atOnce(int callers, Callable<Set<Object>> call) throws Exception {
        List<Future<Set<Object>>> calls =
                Stream.generate(() -> threads.submit(call)).limit(callers).toList();
        Set<Object> heard = new HashSet<>();
        try {
            for (int i = 0; i < callers; i++) {
                if (i % 10 == 0) {
                    commitALittle();
                }
                heard.addAll(calls.get(i).get());
            }
            commitALittle();
        } finally {
            assertThat(cluster.servers())
                    .filteredOn(server -> !server.isAlive())
                    .map(ServerProcess::logTail)
                    .isEmpty();
        }
        return heard;
    }

    private static void commitALittle() {
        commit(tx -> cranes.counter("moves").add(tx, 1));
    }

    private static void commit(Consumer<Transaction> body) {
        assertThat(service.runAsync(body).join()).isInstanceOf(Outcome.Committed.class);
    }
}
