package dev.hawser.cli;

import static dev.hawser.cli.Ran.hawser;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.hawser.Hawser;
import dev.hawser.SharedMap;
import dev.hawser.launch.ClusterPlan;
import dev.hawser.testkit.TestCluster;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The feed's lines, from {@code hawser changes} and over HTTP. */
@Timeout(120)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ChangesTest {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final List<String> PIECES = List.of("a", ", ", ", ", "\"", "7", "]", "\n", "\\", "ø");

    private final TestCluster cluster = TestCluster.start(ClusterPlan.servers(1));
    private final Hawser writer = cluster.connect();

    record Site(String customer, String town, int gate) {}

    @AfterAll
    void close() {
        cluster.close();
    }

    @Test
    void everyKeyHasATextOfItsOwnAndATypedLineHasItAsItWasStored() throws Exception {
        var random = new Random(1);
        Set<Site> keys = new HashSet<>(Set.of(new Site("a, b", "c", 0), new Site("a", "b, c", 0)));
        while (keys.size() < 2_000) {
            keys.add(new Site(text(random), text(random), random.nextInt(2)));
        }
        SharedMap<Site, Integer> sites = writer.create("keys").map("sites", Site.class, Integer.class);
        writer.run(tx -> keys.forEach(key -> sites.put(tx, key, 1)));

        List.of("plain", "typed", "http").forEach(consumer -> writer.createFeed(consumer, "keys"));
        assertThat(keysIn(changes("plain", "keys").succeeded()).size()).isEqualTo(keys.size());
        String typed = changes("typed", "keys", "--typed").succeeded();
        assertThat(keysIn(typed))
                .isEqualTo(keys.stream()
                        .<JsonNode>map(key -> JSON.valueToTree(List.<Object>of(key.customer, key.town, key.gate)))
                        .collect(Collectors.toSet()));
        try (Stream<String> events = get("feed?consumer=http&pattern=keys").body()) {
            assertThat(events.filter(line -> line.startsWith("data: ")).findFirst())
                    .contains("data: " + typed.strip());
        }
    }

    @Test
    void onlyLinesInAFileAreAcknowledged(@TempDir Path folder) throws Exception {
        SharedMap<String, Integer> slots = writer.create("pipe").map("slots", Integer.class);
        writer.run(tx -> slots.put(tx, "first", 1));
        writer.run(tx -> slots.put(tx, "second", 2));
        writer.createFeed("billing", "pipe");
        var command = new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                HawserCommand.class.getName(),
                "changes",
                "-c",
                cluster.addresses(),
                "--consumer",
                "billing",
                "--until-now",
                "pipe");

        Process piped = command.start();
        assertThat(piped.waitFor()).isZero();
        String position = JSON.readTree(
                        piped.inputReader(StandardCharsets.UTF_8).readLine())
                .get("position")
                .asText();
        piped.getInputStream().close();
        var resumed = new ArrayList<>(command.command());
        resumed.addAll(List.of("--after", position));
        assertThat(new ProcessBuilder(resumed).start().waitFor()).isZero();

        Path file = Files.writeString(folder.resolve("lines"), "{\"cut short");
        assertThat(command.redirectOutput(ProcessBuilder.Redirect.appendTo(file.toFile()))
                        .start()
                        .waitFor())
                .isZero();
        assertThat(Files.readAllLines(file))
                .hasSize(2)
                .last()
                .asString()
                .startsWith("{\"position")
                .contains("second");
        assertThat(changes("billing", "pipe").succeeded()).isEmpty();
    }

    @Test
    void onlyTheNamedCollectionsComeAlsoOfALargeCommit() throws Exception {
        var share = writer.create("named");
        writer.run(tx -> share.counter("moves").add(tx, 1));
        writer.run(tx -> {
            for (int key = 0; key < 30; key++) {
                share.map("photos", String.class).put(tx, "P" + key, "x".repeat(100_000));
            }
            share.map("slots", String.class).put(tx, "A-1", "box");
        });
        writer.createFeed("named", "named");

        try (Stream<String> events = get("feed?consumer=named&pattern=named&collections=slots/cranes")
                .body()) {
            assertThat(events.filter(line -> line.startsWith("data:"))
                            .findFirst()
                            .orElseThrow())
                    .contains("A-1")
                    .doesNotContain("photos");
        }
        assertThat(changes("named", "named", "--collection", "slots").succeeded())
                .hasLineCount(1)
                .contains("A-1")
                .doesNotContain("photos");
    }

    @Test
    void aPositionThatIsRefusedCreatesNoConsumer() throws Exception {
        String ofAnotherCluster = "0".repeat(16) + "-" + "0".repeat(64);
        for (String position : List.of("soon", ofAnotherCluster)) {
            changes("stray", "*", "--after", position).failed();
            assertThat(get("feed?consumer=stray&pattern=*&after=" + position).statusCode())
                    .isEqualTo(404);
        }

        assertThat(hawser("consumers", "-c", cluster.addresses()).succeeded()).doesNotContain("stray");
    }

    @Test
    void aConsumerIsCreatedOnceAndNeverByReading() throws Exception {
        SharedMap<String, Integer> slots = writer.create("once").map("slots", Integer.class);
        writer.run(tx -> slots.put(tx, "first", 1));
        assertThat(changes("all", "once").failed()).contains("hawser consumers --create all 'once'");
        assertThat(changes("new", "once", "--from-now").failed()).contains("--create new 'once' --from-now");

        hawser("consumers", "-c", cluster.addresses(), "--create", "all", "once")
                .succeeded();
        hawser("consumers", "-c", cluster.addresses(), "--create", "new", "once", "--from-now")
                .succeeded();
        writer.run(tx -> slots.put(tx, "second", 2));

        assertThat(hawser("consumers", "-c", cluster.addresses(), "--create", "new", "once")
                        .failed())
                .contains("exists already");
        assertThat(changes("all", "once").succeeded()).contains("first", "second");
        assertThat(changes("new", "once").succeeded()).contains("second").doesNotContain("first");
        writer.removeConsumer("all");
        assertThat(changes("all", "once").failed()).contains("There is no consumer 'all'");
    }

    private static String text(Random random) {
        return random.ints(random.nextInt(4), 0, PIECES.size())
                .mapToObj(PIECES::get)
                .collect(Collectors.joining());
    }

    private static Set<JsonNode> keysIn(String line) throws IOException {
        return new HashSet<>(JSON.readTree(line).findValues("key"));
    }

    private Ran changes(String consumer, String pattern, String... more) {
        Stream<String> fixed =
                Stream.of("changes", "-c", cluster.addresses(), "--until-now", "--consumer", consumer, pattern);
        return hawser(Stream.concat(fixed, Stream.of(more)).toArray());
    }

    private HttpResponse<Stream<String>> get(String path) throws Exception {
        var request = HttpRequest.newBuilder(URI.create("http://" + cluster.addresses() + "/v1/" + path))
                .version(HttpClient.Version.HTTP_1_1);
        return HttpClient.newHttpClient().send(request.build(), HttpResponse.BodyHandlers.ofLines());
    }
}
