package dev.hawser.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.hawser.Hawser;
import dev.hawser.SharedMap;
import dev.hawser.TransactionId;
import dev.hawser.TransactionOptions;
import dev.hawser.Update;
import dev.hawser.launch.ClusterPlan;
import dev.hawser.testkit.TestCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Stream;
import okhttp3.OkHttpClient;
import okhttp3.Request;
import okhttp3.RequestBody;
import okhttp3.Response;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** OkHttp resends a POST by itself if its connection breaks. See journal/bugs/an-http-resend-is-told-nothing-was-written.md. */
@Timeout(180)
class HttpResendTest {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final OkHttpClient HTTP =
            new OkHttpClient.Builder().readTimeout(Duration.ofMinutes(1)).build();

    private static TestCluster cluster;

    private final String share = "yard/" + UUID.randomUUID();

    record Crane(long lifts) {}

    @BeforeAll
    static void start() {
        cluster = TestCluster.start(ClusterPlan.servers(3).groups(2));
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @BeforeEach
    void createShare() {
        assertThat(status(at(1, "shares", "{\"share\":\"" + share + "\"}"))).isEqualTo(201);
    }

    /** Gateway 1 has minted the id. The resend meets a condition that the first request has made false, or none. */
    @ParameterizedTest
    @CsvSource({"1,1,true", "1,1,false", "1,2,true", "2,1,true", "2,1,false", "2,2,true", "2,3,false"})
    void aResendIsToldThatTheFirstHasCommitted(int first, int second, boolean hasCondition) throws IOException {
        String id = newId();

        JsonNode answer = losingOneAnswer(first, second, "commit", add(id, hasCondition));

        assertUsed(answer, "committed");
        assertThat(answer.at("/first/time").longValue())
                .isPositive()
                .isEqualTo(
                        at(3, "resolve", "{\"id\":\"" + id + "\"}").get("time").longValue());
        assertThat(count()).isEqualTo(1);
    }

    @ParameterizedTest
    @CsvSource({"1,1", "1,2", "2,1", "2,3"})
    void aResendAfterAnAbortIsToldThatNothingWasWritten(int first, int second) throws IOException {
        at(1, "commit", add(newId(), false));

        assertUsed(losingOneAnswer(first, second, "commit", add(newId(), true)), "nothingWritten");
        assertThat(count()).isEqualTo(1);
    }

    @Test
    void aCopyThatArrivesAfterAnAbortDoesNotCommit() {
        at(1, "commit", add(newId(), false));
        String late = add(newId(), true);
        assertThat(at(1, "commit", late).path("outcome").asText()).isEqualTo("aborted");
        at(1, "commit", add(newId(), false).replace("\"op\":\"add\",\"value\":1", "\"op\":\"delete\""));

        assertUsed(at(2, "commit", late), "nothingWritten");
        assertThat(count()).isZero();
    }

    @Test
    void copiesThatAreInFlightTogetherAgreeWithTheData() {
        for (int round = 0; round < 30; round++) {
            String body = add(newId(), false);
            long before = count();

            List<JsonNode> answers = Stream.of(1, 1 + round % 3, 2)
                    .map(server -> CompletableFuture.supplyAsync(
                            () -> at(server, "commit", body), task -> new Thread(task).start()))
                    .toList()
                    .stream()
                    .map(CompletableFuture::join)
                    .toList();

            long added = count() - before;
            assertThat(answers).filteredOn(answer -> status(answer) == 200).hasSize((int) added);
            assertThat(added).isBetween(0L, 1L);
            answers.stream()
                    .filter(answer -> status(answer) != 200)
                    .forEach(answer -> assertUsed(answer, added == 1 ? "committed" : "nothingWritten"));
        }
    }

    @Test
    void anotherBodyUnderAUsedIdIsNoSuccessAndNoRefusal() throws Exception {
        Hawser hawser = cluster.connect();
        SharedMap<String, Crane> cranes = hawser.open(share).map("cranes", Crane.class);
        hawser.run(tx -> cranes.put(tx, "QC1", new Crane(6)));
        TransactionId id = hawser.newTransactionId();
        hawser.run(
                TransactionOptions.DEFAULT.withId(id),
                tx -> cranes.update(tx, "QC1", Update.add("lifts", 1).returning("lifts")));

        JsonNode answer = at(1, "commit", add(id.toString(), false));

        assertUsed(answer, "committed");
        assertThat(answer.at("/first/values")).hasToString("[{\"lifts\":7}]");
        assertUsed(at(1, "commit", add(id.toString(), false).replace(share, "yard/none")), "committed");
        assertThat(count()).isZero();
    }

    @Test
    void aResendAfterTheOutcomeHasExpiredIsToldSo() {
        try (var forgetful = TestCluster.start(ClusterPlan.servers(1)
                .setting("retention.outcomes-seconds", "1")
                .setting("retention.unheard-outcomes-seconds", "1"))) {
            String gateway = forgetful.address(1);
            send(gateway, "shares", "{\"share\":\"" + share + "\"}");
            String body = add(send(gateway, "id", null).get("id").asText(), true);
            assertThat(status(send(gateway, "commit", body))).isEqualTo(200);

            JsonNode answer;
            do {
                answer = send(gateway, "commit", body);
            } while (status(answer) == 429
                    || answer.at("/first/outcome").asText().equals("committed"));

            assertUsed(answer, "expired");
        }
    }

    /** Each request has a connection of its own, as with curl. */
    @Test
    void besideALostGroupCommitsGoOnAndAnAbortClaimsNoOutcome() {
        try (var split =
                TestCluster.start(ClusterPlan.servers(3).replicas(1).groups(3).spreadShares())) {
            String gateway = split.address(1);
            send(gateway, "shares", "{\"share\":\"" + share + "\"}");
            split.stopServer(split.connect().locate(share).group() == 3 ? 2 : 3);
            Supplier<JsonNode> commit = () -> {
                String id = send(gateway, "id", null).get("id").asText();
                HTTP.connectionPool().evictAll();
                return send(gateway, "commit", add(id, true));
            };

            JsonNode committed = commit.get();
            JsonNode aborted = commit.get();

            assertThat(status(committed)).as("%s", committed).isEqualTo(200);
            assertThat(status(aborted)).as("%s", aborted).isEqualTo(409);
            assertThat(aborted.has("outcome")).isFalse();
        }
    }

    @Test
    void aCommitWithoutAnIdIsToldHowToGetOne() {
        JsonNode answer = at(1, "commit", add("", false).replace("\"id\":\"\",", ""));

        assertThat(status(answer)).isEqualTo(400);
        assertThat(answer.get("error").asText()).contains("GET /v1/id");
        assertThat(count()).isZero();
    }

    @Test
    void aResentCreationOfAShareSucceeds() throws IOException {
        assertThat(status(losingOneAnswer(1, 2, "shares", "{\"share\":\"" + share + "/new\"}")))
                .isEqualTo(200);
    }

    private static void assertUsed(JsonNode answer, String fate) {
        assertThat(List.of(
                        status(answer),
                        answer.path("outcome").asText(),
                        answer.at("/first/outcome").asText()))
                .as("%s", answer)
                .isEqualTo(List.of(508, "used", fate));
    }

    private String add(String id, boolean ifAbsent) {
        String counter = "\"share\":\"%s\",\"collection\":\"moves\",\"kind\":\"counter\"".formatted(share);
        return "{\"id\":\"%s\",\"if\":[%s],\"writes\":[{%s,\"op\":\"add\",\"value\":1}]}"
                .formatted(id, ifAbsent ? "{" + counter + ",\"absent\":true}" : "", counter);
    }

    private long count() {
        return at(1, "entry?kind=counter&collection=moves&share=" + share, null)
                .path("value")
                .asLong();
    }

    private static String newId() {
        return at(1, "id", null).get("id").asText();
    }

    /** Makes one call through a proxy, which passes it to one gateway and breaks the connection in place of the answer, and passes the resend to another. */
    private static JsonNode losingOneAnswer(int first, int second, String path, String body) throws IOException {
        var posts = new AtomicInteger();
        HttpServer proxy = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        proxy.createContext("/v1/id", exchange -> reply(exchange, at(first, "id", null)));
        proxy.createContext("/v1/" + path, exchange -> {
            String sent = new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
            JsonNode answer = at(posts.incrementAndGet() == 1 ? first : second, path, sent);
            if (posts.get() == 1) {
                throw new IOException("The answer is lost.");
            }
            reply(exchange, answer);
        });
        proxy.start();
        try {
            String address = "127.0.0.1:" + proxy.getAddress().getPort();
            // OkHttp resends on a connection that it has used before.
            send(address, "id", null);
            JsonNode answer = send(address, path, body);
            assertThat(posts).hasValue(2);
            return answer;
        } finally {
            proxy.stop(0);
        }
    }

    private static void reply(HttpExchange exchange, JsonNode answer) throws IOException {
        try (exchange) {
            exchange.sendResponseHeaders(status(answer), 0);
            exchange.getResponseBody().write(JSON.writeValueAsBytes(answer));
        }
    }

    private static int status(JsonNode answer) {
        return answer.get("status").intValue();
    }

    private static JsonNode at(int server, String path, @Nullable String body) {
        return send(cluster.address(server), path, body);
    }

    private static JsonNode send(String address, String path, @Nullable String body) {
        var request = new Request.Builder().url("http://" + address + "/v1/" + path);
        if (body != null) {
            request.post(RequestBody.create(body.getBytes(StandardCharsets.UTF_8)));
        }
        try (Response response = HTTP.newCall(request.build()).execute()) {
            return JSON.readValue(Objects.requireNonNull(response.body()).string(), ObjectNode.class)
                    .put("status", response.code());
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }
}
