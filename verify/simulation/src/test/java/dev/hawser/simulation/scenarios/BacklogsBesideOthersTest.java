package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Outcome;
import dev.hawser.Share;
import dev.hawser.SharedMap;
import dev.hawser.TransactionOptions;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.world.Weather;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One thread's overlapping writes all commit, though the first must wait for other processes or other groups. */
class BacklogsBesideOthersTest {
    @Test
    void aCallThatAwaitsItsTurnInAnUnopenedShareIsNotTakenForASlowBody() {
        var story = new Scenario(3, 3, 1);
        SimulatedClient stranger = story.cluster.newClient(0);
        Share remote = story.await(stranger.findRemote("share0"));
        var crowd = new Writers(story, 20, story.cluster.gateways());
        story.cluster.network().setWeather(Weather.calm(10_000));
        crowd.repeat("reschedule", (writer, tx) -> writer.rewrite(tx, "share0", "hot"));
        story.passMillis(1_000);

        for (int round = 0; round < 8; round++) {
            var first = stranger.hawser().runAsync(tx -> {
                remote.counter("hot").set(tx, remote.counter("hot").get(tx) + 1);
                notesOf(remote).put(tx, "mine", 1);
            });
            var second = stranger.hawser().runAsync(tx -> notesOf(remote).put(tx, "mine", 2));

            assertThat(story.await(first)).isInstanceOf(Outcome.Committed.class);
            assertThat(story.await(second)).isInstanceOf(Outcome.Committed.class);
        }
    }

    // journal/bugs/healthy-java-writes-wait-beside-a-lost-group.md
    @ParameterizedTest
    @CsvSource({"read, 10", "read, 2", "put, 10", "adopt, 10"})
    void callsThatKeepMeetingALostGroupDoNotHoldUpTheThreadsOtherWrites(String kind, int deadlineSeconds) {
        var story = new Scenario(3, 3, 2);
        SimulatedClient page = story.connect("share0");
        SimulatedClient other = story.connect("share0");
        SharedMap<String, Integer> healthy = notesOf(page.share("share0"));
        SharedMap<String, Integer> lost = notesOf(story.await(page.findRemote("share1")));
        story.cluster.silenceGroup(story.stage.groupOf("share1"));
        var options = TransactionOptions.DEFAULT.withDeadline(Duration.ofSeconds(deadlineSeconds));

        for (int second = 0; second < 25; second++) {
            String key = "" + second;
            var unused = switch (kind) {
                case "read" -> page.hawser().runAsync(options, tx -> lost.put(tx, key, lost.require(tx, key)));
                case "put" -> page.hawser().runAsync(options, tx -> lost.put(tx, key, 1));
                default -> page.hawser().runAsync(options.withId(other.hawser().newTransactionId()), tx -> {});
            };
            var write = page.hawser().runAsync(tx -> healthy.put(tx, key, 1));
            story.passMillis(1_000);

            if (second >= 10) {
                assertThat(write.getNow(null)).as("second %d", second).isInstanceOf(Outcome.Committed.class);
            }
        }
    }

    @Test
    @ExpectedToFail(
            value = "journal/bugs/a-body-with-many-fetches-holds-up-its-threads-writes.md",
            withExceptions = AssertionError.class)
    void norDoesABodyThatFetchesManyKeysOneByOne() {
        var story = new Scenario(3, 3, 2);
        SimulatedClient page = story.connect("share0");
        SharedMap<String, Integer> open = notesOf(page.share("share0"));
        SharedMap<String, Integer> remote = notesOf(story.await(page.findRemote("share1")));
        story.cluster.links().lengthen(page.name(), Micros.ofMillis(20));
        story.passMillis(2_000);

        var unused = page.hawser().runAsync(tx -> {
            long found = IntStream.range(0, 80)
                    .filter(key -> remote.containsKey(tx, "" + key))
                    .count();
            open.put(tx, "found", (int) found);
        });
        var write = page.hawser().runAsync(tx -> open.put(tx, "other", 1));
        story.passMillis(1_000);

        assertThat(write.getNow(null)).isInstanceOf(Outcome.Committed.class);
    }

    @Test
    @ExpectedToFail("journal/bugs/a-backlog-of-puts-across-groups-takes-a-round-trip-each.md")
    void aBacklogOfPutsAcrossGroupsTakesAFewRoundTrips() {
        var story = new Scenario(3, 3, 2);
        SimulatedClient page = story.connect();
        story.cluster.links().lengthen(page.name(), Micros.ofMillis(25));
        story.passMillis(2_000);

        var calls = IntStream.range(0, 100)
                .mapToObj(number -> page.hawser().runAsync(tx -> {
                    for (String share : List.of("share0", "share1")) {
                        notesOf(page.share(share)).put(tx, "mine", number);
                    }
                }))
                .toList();
        story.passMillis(1_500);

        assertThat(calls).allMatch(call -> call.getNow(null) instanceof Outcome.Committed);
    }

    @Test
    void butItNeverStandsStillAndItsCallsRunOnlyAFewTimes() {
        for (long seed = 1; seed <= 4; seed++) {
            var story = new Scenario(Shape.plain(3, 3, 2), seed);
            SimulatedClient page = story.connect();
            var others = new Writers(story, 2, story.cluster.gateways());
            story.cluster.network().setWeather(Weather.calm(2_000));
            others.repeat("other", (writer, tx) -> story.shares.forEach(share -> writer.rewrite(tx, share, "far")));

            var runs = new AtomicInteger();
            var calls = IntStream.range(0, 200)
                    .mapToObj(number -> page.hawser().runAsync(tx -> {
                        runs.incrementAndGet();
                        story.shares.forEach(share -> notesOf(page.share(share)).put(tx, "mine", number));
                    }))
                    .toList();

            for (var call : calls) {
                assertThat(story.cluster.await(call, Micros.ofMillis(300), "the next call of the backlog ends"))
                        .isInstanceOf(Outcome.Committed.class);
            }
            assertThat(runs).hasValueLessThanOrEqualTo(4 * calls.size());
        }
    }

    private static SharedMap<String, Integer> notesOf(Share share) {
        return share.map("notes", Integer.class);
    }
}
