package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Outcome;
import dev.hawser.Share;
import dev.hawser.SharedMap;
import dev.hawser.Snapshot;
import dev.hawser.Transaction;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.wire.Section;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.cluster.Wiretap;
import dev.hawser.simulation.world.Dice;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A process has a link of 256 kbit/s that breaks more often than its shares take to arrive. */
class ResumedDownloadTest {
    private static final List<String> BOTH = List.of("share0", "share1");

    private final Scenario story = new Scenario(3, 3, 2);
    private final SimulatedClient office = story.connect();
    private final SimulatedClient cab = story.connect("share1");

    /** What the office has seen after each of its commits, by the commit's time. Nobody else writes. */
    private final TreeMap<Long, Map<String, Object>> history = new TreeMap<>();

    record Item(int version, String text) {}

    @Test
    void oneOpenOutlastsManyBreaks() {
        store("share0", 1_000, 1_000);
        slowDown();
        var opening = cab.open(List.of("share0"));

        breakUntilDone(opening, 12, 5_000, () -> {});

        assertThat(opening).isCompleted();
        assertThat(contents(cab, cab.hawser().snapshot()))
                .isEqualTo(history.lastEntry().getValue());
    }

    @Test
    void soDoesOneOfObjectsThatLeaveInFragments() {
        store("share0", 20, 50_000);
        slowDown();
        var opening = cab.open(List.of("share0"));

        breakUntilDone(opening, 12, 8_000, () -> {});

        assertThat(opening).isCompleted();
    }

    @Test
    void soDoesOneOfManySmallShares() {
        List<String> names = IntStream.range(0, 500).mapToObj(i -> "bay" + i).toList();
        for (Share share : story.await(office.hawser().createAsync(names))) {
            commit(tx -> items(share).put(tx, 1, new Item(0, "x".repeat(1_000))));
        }
        slowDown();
        var opening = cab.open(names);

        breakUntilDone(opening, 12, 8_000, () -> {});

        assertThat(opening).isCompleted();
    }

    @Test
    void soDoesOneWhoseTriesOutlastTheUsualMemoryOfDeletes() {
        store("share0", 700, 10_000);
        slowDown();
        var opening = cab.open(List.of("share0"));
        var dice = new Dice(1);

        breakUntilDone(opening, 4, 90_000, () -> {
            story.passMillis(3_000);
            commit(tx -> items(office.share("share0")).delete(tx, dice.between(0, 699)));
        });

        assertThat(opening).isCompleted();
    }

    @Test
    void anOpenThatFailedInAnOutageLeavesItsDownloadToTheNext() {
        store("share0", 1_000, 1_000);
        slowDown();
        var opening = cab.open(List.of("share0"));
        story.passMillis(25_000);
        Runnable mend = story.cluster.network().partition(cab.name()::equals, SimulatedServer::isServer);
        story.passMillis(30_000);
        assertThat(opening).isCompletedExceptionally();
        mend.run();
        story.passMillis(10_000);

        var again = cab.open(List.of("share0"));
        story.passMillis(15_000);

        assertThat(again).isCompleted();
    }

    @Test
    void aCatchUpOutlastsManyBreaks() {
        store("share1", 1_000, 1_000);
        slowDown();
        Runnable mend = story.cluster.network().partition(cab.name()::equals, SimulatedServer::isServer);
        store("share1", 1_000, 999);
        story.passMillis(15_000);
        mend.run();

        breakUntilDone(new CompletableFuture<>(), 14, 5_000, () -> {});
        story.passMillis(3_000);

        assertThat(cab.hawser().snapshot().age()).isLessThan(Duration.ofSeconds(2));
        assertThat(items(cab.share("share1")).get(cab.hawser().snapshot(), 999))
                .isEqualTo(new Item(0, "x".repeat(999)));
    }

    @Test
    void anOpenEndsIfTheShareChangesFasterThanTheLinkCarriesIt() {
        store("share0", 500, 1_000);
        slowDown();
        var opening = cab.open(List.of("share0"));

        breakUntilDone(opening, 10, 5_000, () -> store("share0", 500, 1_000 + history.size()));

        assertThat(opening).isCompletedExceptionally();
    }

    /** Objects are put, patched, added to and deleted on both sides of the point, while the link breaks and gateways restart. */
    @ParameterizedTest
    @MethodSource("seeds")
    void everyViewIsOneThatExisted(long seed) {
        var dice = new Dice(seed);
        history.put(0L, contents(office, office.hawser().snapshot()));
        story.cluster.addServer(false, true).start();
        BOTH.forEach(share -> store(share, 150, 1_000));
        slowDown();
        List<Snapshot> seen = new ArrayList<>();
        cab.hawser().watch(cab.loop(), (snapshot, changes) -> seen.add(snapshot));
        List<Object> resumptions = new ArrayList<>();
        story.cluster
                .links()
                .setTap((from, to, fromProcess, packet) -> Wiretap.unpack(fromProcess, packet).stream()
                        .filter(message -> message instanceof ToProcess.FramePart part
                                && part.section().kind() == Section.Kind.RESUMED_COPY)
                        .forEach(resumptions::add));

        var opening = cab.open(List.of("share0"));
        for (int round = 0; round < 40; round++) {
            opening = opening.isCompletedExceptionally() ? cab.open(List.of("share0")) : opening;
            boolean isAway = opening.isDone() && dice.chance(0.3);
            Runnable mend = story.cluster
                    .network()
                    .partition(host -> isAway && host.equals(cab.name()), SimulatedServer::isServer);
            changeSome(dice, isAway ? 200 : dice.between(1, 10));
            story.passMillis(isAway ? dice.oneOf(11_000, 11_000, 75_000) : 0);
            mend.run();
            story.passMillis(dice.between(500, 4_000));
            story.cluster.links().reset(cab.name());
            if (dice.chance(0.1)) {
                SimulatedServer gateway = dice.pick(story.cluster.gateways());
                gateway.cutPower();
                gateway.start();
                story.passMillis(2_000);
            }
        }
        story.passMillis(30_000);
        story.await(cab.open(List.of("share0")));
        seen.add(cab.hawser().snapshot());

        for (Snapshot snapshot : seen) {
            List<String> shares = cab.sharesIn(snapshot);
            var expected = new TreeMap<>(history.floorEntry(snapshot.time()).getValue());
            expected.keySet().removeIf(key -> shares.stream().noneMatch(key::startsWith));
            assertThat(contents(cab, snapshot))
                    .as("the view at %d", snapshot.time())
                    .isEqualTo(expected);
        }
        assertThat(resumptions).isNotEmpty();
    }

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("download.seeds", 3));
    }

    private void changeSome(Dice dice, int count) {
        long seed = dice.between(0, 1_000_000);
        commit(tx -> {
            var again = new Dice(seed);
            for (int i = 0; i < count; i++) {
                Share share = office.share(again.pick(BOTH));
                int key = again.between(0, 199);
                Item item = items(share).get(tx, key);
                switch (again.between(0, 4)) {
                    case 0 -> items(share).delete(tx, key);
                    case 1 -> share.counter(again.pick(List.of("a", "z"))).add(tx, 1);
                    case 2 ->
                        items(share)
                                .put(
                                        tx,
                                        key,
                                        item == null ? new Item(0, "") : new Item(item.version() + 1, item.text()));
                    default -> items(share).put(tx, key, new Item(0, (again.between(100, 999) + " ").repeat(250)));
                }
            }
        });
    }

    private void breakUntilDone(CompletableFuture<?> opening, int breaks, long lastsMillis, Runnable beforeEach) {
        for (int i = 0; i < breaks && !opening.isDone(); i++) {
            story.passMillis(100);
            beforeEach.run();
            story.cluster.timeline().runUntil(opening::isDone, Micros.ofMillis(lastsMillis));
            story.cluster.links().reset(cab.name());
        }
    }

    private void store(String share, int count, int bytes) {
        commit(tx -> IntStream.range(0, count)
                .forEach(key -> items(office.share(share)).put(tx, key, new Item(0, "x".repeat(bytes)))));
    }

    private void commit(Consumer<Transaction> body) {
        var committed = (Outcome.Committed<?>) story.await(office.hawser().runAsync(body));
        assertThat(committed.inView()).isTrue();
        history.put(committed.time(), contents(office, office.hawser().snapshot()));
    }

    private static Map<String, Object> contents(SimulatedClient client, Snapshot snapshot) {
        Map<String, Object> contents = new TreeMap<>();
        for (String name : client.sharesIn(snapshot)) {
            Share share = client.share(name);
            items(share).entries(snapshot).forEach((key, item) -> contents.put(name + "/" + key, item.hashCode()));
            List.of("a", "z")
                    .forEach(counter -> contents.put(
                            name + "/" + counter, share.counter(counter).get(snapshot)));
        }
        return contents;
    }

    private static SharedMap<Integer, Item> items(Share share) {
        return share.map("items", Integer.class, Item.class);
    }

    private void slowDown() {
        story.cluster.links().lengthen(cab.name(), Micros.ofMillis(50));
        story.cluster.links().throttle(cab.name(), 32_000);
        story.cluster.links().reset(cab.name());
        story.passMillis(3_000);
    }
}
