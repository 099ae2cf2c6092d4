package dev.hawser.launch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Feed;
import dev.hawser.Hawser;
import dev.hawser.Outcome;
import dev.hawser.Range;
import dev.hawser.Share;
import dev.hawser.SharedList;
import dev.hawser.SharedMap;
import dev.hawser.Transaction;
import dev.hawser.TransactionOptions;
import dev.hawser.UnavailableException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Many callers at once each ask a server with a small heap for much. It must run on, and take a small commit beside them. */
@Timeout(300)
class CrowdsTest {
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final HttpClient HTTP = HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY)
            .build();

    private static LocalCluster cluster;
    private static Hawser service;

    private final List<Hawser> callers = new ArrayList<>();

    record Job(long number, String crane, String container) {}

    @BeforeAll
    static void start(@TempDir Path folder) {
        cluster = LocalCluster.start(
                folder, ClusterPlan.servers(1).jvmOptions("-Xmx256m", "-XX:+ExitOnOutOfMemoryError"));
        service = connect();
    }

    @AfterAll
    static void stop() {
        service.close();
        cluster.close();
    }

    @AfterEach
    void leave() {
        callers.forEach(Hawser::close);
        commitALittle();
    }

    @Test
    void readersOfALongListOverHttp() {
        SharedList<Job> jobs = service.create("lists").list("jobs", Job.class);
        for (int first = 0; first < 30_000; first += 5_000) {
            int from = first;
            commit(tx -> IntStream.range(from, from + 5_000)
                    .forEach(i -> jobs.append(tx, "job-" + i, new Job(i, "crane-7", "MSKU" + i))));
        }

        assertThat(atOnce(30, i -> statusOf(request("entries?share=lists&collection=jobs&kind=list"))))
                .contains(200)
                .isSubsetOf(200, 429, 503);
        service.delete("lists", service.locate("lists").id());
    }

    @Test
    void sendersOfLargeCommitsOverHttp() {
        service.create("posts").close();
        String value = IntStream.range(0, 16)
                .mapToObj("\"field%d\":\"value\""::formatted)
                .collect(Collectors.joining(",", "{", "}"));
        String body = IntStream.range(0, 2_000)
                .mapToObj(key ->
                        "{\"share\":\"posts\",\"collection\":\"c\",\"key\":\"%d\",\"value\":%s}".formatted(key, value))
                .collect(Collectors.joining(",", "{\"id\":\"ID\",\"writes\":[", "]}"));

        assertThat(atOnce(
                        40,
                        i -> statusOf(request("commit")
                                .POST(HttpRequest.BodyPublishers.ofString(body.replace(
                                        "ID", service.newTransactionId().toString()))))))
                .contains(200)
                .isSubsetOf(200, 429, 503);
        service.delete("posts", service.locate("posts").id());
    }

    @Test
    void consumersOfACommitThatReplacedMuchGetEachObjectOnce() {
        SharedMap<Integer, String> scans = service.create("scans").map("scans", Integer.class, String.class);
        IntStream.range(0, 150).forEach(key -> commit(tx -> scans.overwrite(tx, key, "Gdańsk" + "s".repeat(100_000))));
        String before = service.createFeed("audit", "scans", Feed.Start.NOW).position();
        commit(tx -> {
            IntStream.range(0, 150).forEach(key -> scans.delete(tx, key));
            scans.overwrite(tx, 0, "again");
        });

        List<String> summaries = atOnce(
                6,
                i -> HTTP.sendAsync(
                                request("feed?consumer=audit&pattern=scans&after=" + before)
                                        .build(),
                                HttpResponse.BodyHandlers.ofLines())
                        .thenApplyAsync(
                                response -> summaryOfFirstCommit(response.body()), task -> new Thread(task).start()));

        assertThat(summaries).containsOnly("150 changes, 149 deletes, whole");
        service.delete("scans", service.locate("scans").id());
    }

    private static String summaryOfFirstCommit(Stream<String> lines) {
        try (lines) {
            String data =
                    lines.filter(line -> line.startsWith("data: ")).findFirst().orElseThrow();
            return "%d changes, %d deletes, %s"
                    .formatted(
                            Pattern.compile("[\\[,]\\{\"share\"")
                                    .matcher(data)
                                    .results()
                                    .count(),
                            Pattern.compile("\"after\":null")
                                    .matcher(data)
                                    .results()
                                    .count(),
                            data.endsWith("}],\"deletedShares\":[]}") ? "whole" : "cut");
        }
    }

    @Test
    void opensOfALargeObject() {
        putLargeObject("plans");
        connect(400);

        assertThat(atOnce(
                        400,
                        i -> callers.get(i)
                                .openAsync(List.of("plans"))
                                .thenAccept(shares -> shares.forEach(Share::close))))
                .hasSize(400);
    }

    @Test
    void fetchesOfALargeObject() {
        putLargeObject("papers");
        connect(50);
        var maps = callers.stream()
                .map(caller -> caller.remote("papers").map("large", String.class))
                .toList();

        List<Object> ends = atOnce(
                600,
                i -> callers.get(i % 50)
                        .fetchAsync(
                                now -> Objects.requireNonNull(maps.get(i % 50).get(now, "it"))
                                        .length())
                        .handle((length, failure) -> failure == null
                                ? length
                                : (Object) (failure instanceof CompletionException
                                                ? Objects.requireNonNull(failure.getCause())
                                                : failure)
                                        .getClass()));

        assertThat(ends).contains(900_000).isSubsetOf(900_000, UnavailableException.class);
    }

    @Test
    void aLargeCommitToOpenRanges() {
        Share yard = service.create("yard");
        connect(80);
        var ranges = callers.stream()
                .map(caller -> caller.open("yard", Range.of("slots")).map("slots", String.class))
                .toList();

        commit(tx -> {
            yard.counter("outside").add(tx, 1);
            IntStream.range(0, 4_000)
                    .forEach(key -> yard.map("slots", String.class).overwrite(tx, "slot-" + key, "s".repeat(1_000)));
        });

        for (int i = 0; i < callers.size(); i++) {
            while (ranges.get(i).size(callers.get(i).lastWholeSnapshot()) == 0) {
                commitALittle();
            }
            assertThat(ranges.get(i).size(callers.get(i).lastWholeSnapshot())).isEqualTo(4_000);
        }
        service.delete("yard", service.locate("yard").id());
    }

    @Test
    void waitingConsumersLeaveRoomForALargeCommitWhichEachThenGets() {
        service.create("quiet").close();
        service.createFeed("waiting", "quiet", Feed.Start.NOW);
        connect(150);
        List<Feed> feeds =
                callers.stream().map(caller -> caller.feed("waiting", "quiet")).toList();
        List<CompletableFuture<Integer>> changes = feeds.stream()
                .map(feed -> CompletableFuture.supplyAsync(
                        () -> changesOfNextCommit(feed), task -> new Thread(task).start()))
                .toList();

        IntStream.range(0, 10).forEach(i -> putLargeObject("vessels"));
        putLargeObject("quiet");

        assertThat(changes).map(CompletableFuture::join).containsOnly(1);
    }

    private static int changesOfNextCommit(Feed feed) {
        return Stream.generate(feed::next)
                .flatMap(batch -> batch.commits().stream())
                .findFirst()
                .orElseThrow()
                .changes()
                .size();
    }

    private static void putLargeObject(String name) {
        try (Share share = service.create(name)) {
            commit(tx -> share.map("large", String.class).put(tx, "it", "p".repeat(900_000)));
        }
    }

    private static <T> List<T> atOnce(int count, IntFunction<CompletableFuture<T>> call) {
        List<CompletableFuture<T>> calls =
                IntStream.range(0, count).mapToObj(call).toList();
        commitALittle();
        return calls.stream().map(CompletableFuture::join).toList();
    }

    private static void commitALittle() {
        try (Share cranes = service.create("cranes")) {
            commit(tx -> cranes.counter("moves").add(tx, 1));
        }
    }

    private static void commit(Consumer<Transaction> body) {
        assertThat(service.runAsync(TransactionOptions.DEFAULT, body).join()).isInstanceOf(Outcome.Committed.class);
    }

    private static Hawser connect() {
        return Hawser.builder(cluster.addresses()).deadline(PATIENCE).connect();
    }

    private void connect(int count) {
        IntStream.range(0, count).forEach(i -> callers.add(connect()));
    }

    private static HttpRequest.Builder request(String path) {
        return HttpRequest.newBuilder(URI.create("http://" + cluster.addresses() + "/v1/" + path))
                .timeout(PATIENCE);
    }

    private static CompletableFuture<Integer> statusOf(HttpRequest.Builder request) {
        return HTTP.sendAsync(request.build(), HttpResponse.BodyHandlers.discarding())
                .thenApply(HttpResponse::statusCode);
    }
}
