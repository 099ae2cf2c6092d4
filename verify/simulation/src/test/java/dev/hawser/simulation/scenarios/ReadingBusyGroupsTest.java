package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Share;
import dev.hawser.SharedMap;
import dev.hawser.Update;
import dev.hawser.server.admin.Json;
import dev.hawser.server.directory.IndexDefinition;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.Wiretap;
import dev.hawser.simulation.world.Weather;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An object in each of two groups is updated all the time, and a process that has neither share open reads both. */
class ReadingBusyGroupsTest {
    record Crane(String state, long lifts) {}

    private final Scenario story = new Scenario(3, 3, 2);
    private final Writers crowd = new Writers(story, 4);
    private final SimulatedClient client = story.connect();
    private final SimulatedClient reader = story.cluster.connect(List.of());

    private int lifts;

    ReadingBusyGroupsTest() {
        story.await(client.hawser()
                .adminAsync(
                        "create-index", Json.write(new IndexDefinition("states", "share*", "cranes", "state", false))));
        story.await(client.hawser()
                .runAsync(tx -> story.shares.forEach(
                        share -> cranesIn(client.share(share)).put(tx, "a", new Crane("busy", 0)))));
        story.passMillis(1_000);
        story.cluster.network().setWeather(Weather.calm(3_000));
    }

    @Test
    void aFetchEnds() {
        assertThatEachEnds(fetch());
    }

    @Test
    void soDoesALookup() {
        assertThatEachEnds(() -> reader.hawser().findAsync("states", "busy"));
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/a-read-of-two-busy-groups-starves.md", withExceptions = AssertionError.class)
    void alsoIfOneLeaderAlwaysGetsItsQuestionLate() {
        var fetch = fetch();
        Set<Long> lost = new HashSet<>();
        Wiretap.lose(
                story.cluster,
                (to, message) ->
                        message instanceof ToGroup.AskExtract ask && to.number() == 2 && lost.add(ask.request()));
        assertThatEachEnds(fetch);
    }

    private Supplier<CompletableFuture<? extends List<?>>> fetch() {
        List<Share> remotes = story.shares.stream()
                .map(share -> story.await(reader.findRemote(share)))
                .toList();
        return () -> reader.hawser()
                .fetchAsync(now -> remotes.stream()
                        .map(share -> cranesIn(share).require(now, "a"))
                        .toList());
    }

    private void assertThatEachEnds(Supplier<CompletableFuture<? extends List<?>>> reading) {
        for (int i = 0; i < 5; i++) {
            var read = reading.get();
            for (int step = 0; step < 1_500 && !read.isDone(); step++) {
                Writer writer = crowd.all.get(lifts++ % crowd.all.size());
                for (String share : story.shares) {
                    var unused = writer.client
                            .hawser()
                            .runAsync(tx -> cranesIn(writer.share(share)).update(tx, "a", Update.add("lifts", 1)));
                }
                story.passMillis(1);
            }
            assertThat(read).isCompletedWithValueMatching(cranes -> cranes.size() == 2);
        }
    }

    private static SharedMap<String, Crane> cranesIn(Share share) {
        return share.map("cranes", Crane.class);
    }
}
