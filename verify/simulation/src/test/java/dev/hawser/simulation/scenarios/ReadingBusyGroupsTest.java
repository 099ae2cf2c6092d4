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
    void alsoIfOneLeaderAlwaysGetsItsQuestionLate() {
        var fetch = fetch();
        loseEachFirstQuestionToGroup2();
        assertThatEachEnds(fetch);
    }

    @Test
    void soDoesALookupThen() {
        loseEachFirstQuestionToGroup2();

        assertThatItEnds(() -> reader.hawser().findAsync("states", "busy"));
    }

    @Test
    void suchAFetchIsOfOneMomentIfEachCommitWritesBothAndLeavesTheClockAlone() {
        var fetch = fetch();
        loseEachFirstQuestionToGroup2();
        long began = client.hawser().snapshot().time();
        int millis = 0;
        for (int i = 0; i < 2; i++) {
            var read = fetch.get();
            for (; !read.isDone(); millis += 4) {
                var unused = client.hawser()
                        .runAsync(tx -> story.shares.forEach(
                                share -> cranesIn(client.share(share)).update(tx, "a", Update.add("lifts", 1))));
                story.passMillis(4);
            }
            assertThat(read.join().get(0)).isEqualTo(read.join().get(1));
        }
        assertThat(client.hawser().snapshot().time() - began).isLessThan(1_000L * (millis + 300));
    }

    private void loseEachFirstQuestionToGroup2() {
        Set<Long> lost = new HashSet<>();
        Wiretap.lose(
                story.cluster,
                (to, message) -> to.number() == 2
                        && ((message instanceof ToGroup.AskExtract fetch && lost.add(fetch.request()))
                                || (message instanceof ToGroup.AskHolders lookup && lost.add(lookup.request()))));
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
            assertThatItEnds(reading);
        }
    }

    private void assertThatItEnds(Supplier<CompletableFuture<? extends List<?>>> reading) {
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

    private static SharedMap<String, Crane> cranesIn(Share share) {
        return share.map("cranes", Crane.class);
    }
}
