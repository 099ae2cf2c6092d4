package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Outcome;
import dev.hawser.Share;
import dev.hawser.Snapshot;
import dev.hawser.Transaction;
import dev.hawser.TransactionOptions;
import dev.hawser.Update;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.server.peers.ToHistory;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.Wiretap;
import dev.hawser.simulation.world.Weather;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.ToLongBiFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Many processes each change an object of their own, and in the same transaction one collection in another group. */
class CommutingAcrossSharesTest {
    private static final int CROWD = 30;

    private final Scenario story = new Scenario(3, 3, 3);
    private final Writers crowd = new Writers(story, CROWD);

    @Test
    void addsToABoundedCounterNeverLose() {
        playAndCount(
                (writer, tx) -> writer.share("share0")
                        .counter("lifts")
                        .bounded(0, 1_000_000)
                        .add(tx, 1),
                (share, view) -> share.counter("lifts").get(view));
    }

    @Test
    void appendsToAQueueNeverLose() {
        playAndCount(
                (writer, tx) ->
                        writer.share("share0").queue("work", String.class).append(tx, "lift"),
                (share, view) -> share.queue("work", String.class).size(view));
    }

    @Test
    void appendsToAListNeverLose() {
        playAndCount(
                (writer, tx) -> writer.share("share0")
                        .list("jobs", String.class)
                        .append(tx, writer.client.name() + "/" + writer.commits, "lift"),
                (share, view) -> share.list("jobs", String.class).size(view));
    }

    @Test
    void appendsThatHaveFallenBackOnTurnsFindTheirWayOut() {
        startMoves((writer, tx) -> {
            var jobs = writer.share("share0").list("jobs", String.class);
            jobs.remove(tx, writer.client.name());
            jobs.append(tx, writer.client.name(), "lift");
        });
        story.passMillis(100);
        story.leaderOf("share1").process().pause(Micros.ofMillis(300));
        story.passMillis(1_000);
        crowd.resetScore();

        story.passMillis(200);
        crowd.finish();

        assertThat(crowd.mostAttempts()).isEqualTo(1);
    }

    /** The group that votes last commits at the others' proposal, which lies ahead of every clock. */
    @Test
    void appendsDoNotMakeTheClustersTimeRunFast() {
        startMoves((writer, tx) ->
                writer.share("share0").queue("work", String.class).append(tx, "lift"));
        story.passMillis(500);
        SimulatedClient watcher = crowd.all.get(0).client;
        long before = watcher.hawser().snapshot().time();

        story.passMillis(2_000);

        assertThat(watcher.hawser().snapshot().time() - before).isLessThan(Micros.ofMillis(2_020));
    }

    @ParameterizedTest
    @CsvSource({
        "append, append",
        "append, update",
        "update, append",
        "append, place",
        "append, set",
        "own, set append",
        "own, put append"
    })
    void appendsNeverLoseBesideABlindWriteInAnotherGroup(String first, String second) {
        assertThatAllCommitAtOnce(first, second);
    }

    @Test
    @ExpectedToFail(
            value = "journal/bugs/blind-writes-across-groups-abort-each-other.md",
            withExceptions = AssertionError.class)
    void updatesOfAnObjectInEachOfTwoGroupsNeverLose() {
        assertThatAllCommitAtOnce("update", "update");
    }

    @Test
    void aReaderDoesNotMakeAddsGoOneAtATimeFromThenOn() {
        story.cluster.network().setWeather(Weather.calm(3_000));
        SimulatedClient reader = story.connect();
        var options = TransactionOptions.DEFAULT.withDeadline(Duration.ofSeconds(1));
        List<CompletableFuture<Outcome<Void>>> calls = new ArrayList<>();
        for (int i = 0; i < 200; i++) {
            Writer writer = crowd.all.get(i % CROWD);
            calls.add(writer.client
                    .hawser()
                    .runAsync(options, tx -> story.shares.forEach(share -> write("add", writer, share, tx))));
            if (i % 50 == 20) {
                calls.add(reader.hawser().runAsync(options, tx -> {
                    reader.share("share1").counter("lifts").get(tx);
                    reader.share("share1").queue("work", String.class).size(tx);
                }));
            }
            story.passMillis(4);
        }

        assertThat(calls.stream().map(story::await)).allMatch(Outcome.Committed.class::isInstance);
    }

    /** The votes of group 2 come ever later, and in the end take a third of a second. */
    @Test
    void updatesNeverLoseBesideAGroupThatIsAlwaysLate() {
        putTotals();
        List<CompletableFuture<Outcome<Void>>> calls = new ArrayList<>();
        for (int i = 0; i < 90; i++) {
            Writer writer = crowd.all.get(i % CROWD);
            calls.add(writer.client.hawser().runAsync(tx -> {
                write("update", writer, "share0", tx);
                write("append", writer, "share1", tx);
            }));
            story.cluster.network().setWeather(Weather.calm(1_000 * (20 + i)));
            story.passMillis(20);
        }

        assertThat(calls.stream().map(story::await))
                .allMatch(outcome -> outcome instanceof Outcome.Committed<?> commit && commit.attempts() == 1);
    }

    /** A group that has waited in vain for the other's vote prepares the update, and its mark blocks the crowd. */
    @Test
    void updatesThatHaveMetAMarkGoOnTogether() {
        putTotals();
        story.cluster.network().setWeather(Weather.calm(10_000));
        story.leaderOf("share1").process().pause(Micros.ofMillis(300));
        var options = TransactionOptions.DEFAULT.withDeadline(Duration.ofMillis(1_500));

        var outcomes = crowd.all.stream()
                .map(writer -> writer.client.hawser().runAsync(options, tx -> {
                    write("update", writer, "share0", tx);
                    write("append", writer, "share1", tx);
                }))
                .toList();

        assertThat(outcomes.stream().map(story::await)).allMatch(Outcome.Committed.class::isInstance);
    }

    @ParameterizedTest
    @CsvSource({"append, 0", "add, 0", "append, 7"})
    void steadyWritersDoNotStarveAFetch(String how, int largeItems) {
        SimulatedClient founder = crowd.all.get(0).client;
        for (int i = 0; i < largeItems; i++) {
            story.await(founder.hawser()
                    .runAsync(tx ->
                            founder.share("share1").queue("work", String.class).append(tx, "x".repeat(20_000))));
        }
        putTotals();
        SimulatedClient reader = story.cluster.connect(List.of());
        Share remote = story.await(reader.findRemote("share1"));
        story.cluster.network().setWeather(Weather.calm(30_000));
        List<CompletableFuture<Outcome<Void>>> calls = new ArrayList<>();
        Runnable writeOnce = () -> {
            Writer writer = crowd.all.get(calls.size() % CROWD);
            calls.add(writer.client.hawser().runAsync(tx -> {
                write("own", writer, "share0", tx);
                write(how, writer, "share1", tx);
            }));
            story.passMillis(6);
        };
        while (calls.size() < 50) {
            writeOnce.run();
        }
        long confirmed = calls.stream().filter(CompletableFuture::isDone).count();

        CompletableFuture<Long> fetch = reader.hawser()
                .fetchAsync(view -> how.equals("add")
                        ? remote.counter("lifts").get(view)
                        : remote.queue("work", String.class).size(view));
        while (!fetch.isDone() && calls.size() < 900) {
            writeOnce.run();
        }

        assertThat(fetch)
                .isCompletedWithValueMatching(
                        count -> count >= largeItems + confirmed && count <= largeItems + calls.size());
        assertThat(calls.stream().map(story::await))
                .allMatch(outcome -> outcome instanceof Outcome.Committed<?> commit && commit.attempts() == 1);
    }

    /** A leader paces large answers. Here the answers about the queue are late because the first copy of each is lost. */
    @Test
    void norDoTheyIfItsLastAnswerAlwaysComesLate() {
        Writer writer = crowd.all.get(0);
        Runnable append =
                () -> story.await(writer.client.hawser().runAsync(tx -> write("append", writer, "share1", tx)));
        append.run();
        SimulatedClient reader = story.cluster.connect(List.of());
        var quiet = story.await(reader.findRemote("share0")).queue("work", String.class);
        var busy = story.await(reader.findRemote("share1")).queue("work", String.class);
        Set<Long> lost = new HashSet<>();
        Wiretap.lose(
                story.cluster,
                (to, message) -> message instanceof ToHistory.Extracted page
                        && page.extract().objects().length() > 0
                        && lost.add(page.request()));

        CompletableFuture<Integer> size = reader.hawser().fetchAsync(view -> quiet.size(view) + busy.size(view));
        while (!size.isDone()) {
            append.run();
            story.passMillis(50);
        }

        assertThat(size).isCompletedWithValueMatching(count -> count >= 1);
    }

    record Total(long lifts) {}

    private static void write(String how, Writer writer, String share, Transaction tx) {
        switch (how) {
            case "append" -> writer.share(share).queue("work", String.class).append(tx, "lift");
            case "add" -> writer.share(share).counter("lifts").add(tx, 1);
            case "place" -> writer.share(share).list("jobs", String.class).append(tx, writer.client.name(), "lift");
            case "put" -> writer.share(share).map("totals", Total.class).put(tx, "all", new Total(1));
            case "own" ->
                writer.share(share)
                        .map("totals", Total.class)
                        .update(tx, writer.client.name(), Update.set("lifts", 1L));
            case "set" -> writer.share(share).map("totals", Total.class).update(tx, "all", Update.set("lifts", 1L));
            default -> writer.share(share).map("totals", Total.class).update(tx, "all", Update.add("lifts", 1));
        }
    }

    private void putTotals() {
        Writer founder = crowd.all.get(0);
        story.await(founder.client
                .hawser()
                .runAsync(tx -> story.shares.forEach(share -> {
                    var totals = founder.share(share).map("totals", Total.class);
                    totals.put(tx, "all", new Total(0));
                    crowd.all.forEach(writer -> totals.put(tx, writer.client.name(), new Total(0)));
                })));
        story.passMillis(500);
    }

    private void assertThatAllCommitAtOnce(String first, String second) {
        putTotals();
        var options = TransactionOptions.DEFAULT.withDeadline(Duration.ofMillis(100));

        var outcomes = crowd.all.stream()
                .map(writer -> writer.client.hawser().runAsync(options, tx -> {
                    write(first, writer, "share0", tx);
                    List.of(second.split(" ")).forEach(how -> write(how, writer, "share1", tx));
                }))
                .toList();

        assertThat(outcomes.stream().map(story::await))
                .allMatch(outcome -> outcome instanceof Outcome.Committed<?> commit && commit.attempts() == 1);
    }

    private void startMoves(BiConsumer<Writer, Transaction> edit) {
        crowd.repeat("move", (writer, tx) -> {
            writer.rewrite(tx, story.shares.get(1 + crowd.all.indexOf(writer) % 2), writer.client.name());
            edit.accept(writer, tx);
        });
    }

    private void playAndCount(BiConsumer<Writer, Transaction> edit, ToLongBiFunction<Share, Snapshot> count) {
        startMoves(edit);

        story.passMillis(500);
        crowd.finish();
        story.passMillis(100);

        var reader = crowd.all.get(0).client;
        assertThat(count.applyAsLong(reader.share("share0"), reader.hawser().snapshot()))
                .isEqualTo(crowd.commits());
        assertThat(crowd.mostAttempts()).isEqualTo(1);
        assertThat(crowd.longestWaitMillis()).as("a few rounds, and no queue").isLessThan(40);
    }
}
