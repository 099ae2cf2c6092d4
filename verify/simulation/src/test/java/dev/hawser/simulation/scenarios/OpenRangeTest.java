package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.InDoubtException;
import dev.hawser.MappingException;
import dev.hawser.Outcome;
import dev.hawser.Range;
import dev.hawser.RangeNotOpenException;
import dev.hawser.Share;
import dev.hawser.SharedMap;
import dev.hawser.Snapshot;
import dev.hawser.Subscription;
import dev.hawser.Transaction;
import dev.hawser.kernel.wire.Section;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.cluster.Wiretap;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A console opens a few of the 4,000 slots of a share, which have 1 KB each. */
class OpenRangeTest {
    private static final int SLOTS = 4_000;

    private final Scenario story = new Scenario(3, 3, 2);
    private final SimulatedClient office = story.connect();
    private final SimulatedClient console = story.connect("share1");
    private final SharedMap<Integer, String> slots = office.share("share0").map("slots", Integer.class, String.class);
    private final Set<Section.Kind> kindsReceived = EnumSet.noneOf(Section.Kind.class);
    private long receivedBytes;

    @BeforeEach
    void fillAndListen() {
        fill("a");
        story.cluster.links().setTap((from, to, fromProcess, packet) -> {
            if (to.equals(console.name())) {
                receivedBytes += packet.length;
                for (var message : Wiretap.unpack(false, packet)) {
                    if (message instanceof ToProcess.FramePart part) {
                        kindsReceived.add(part.section().kind());
                    }
                }
            }
        });
    }

    @Test
    void aLiveQueryWhoseScanHasLeftTheRangeRunsAgainOnceItWouldEndWithinIt() {
        open(5_000, 5_010);
        List<Object> results = new ArrayList<>();
        for (boolean isBackwards : List.of(false, true)) {
            console.hawser()
                    .liveQuery(
                            console.loop(),
                            now -> {
                                try {
                                    return (isBackwards
                                                    ? slots.scanBackwards(now, null, 5_010, 1)
                                                    : slots.scan(now, 5_000, null, 1))
                                            .keySet();
                                } catch (RangeNotOpenException outside) {
                                    return "outside";
                                }
                            },
                            results::add);
        }
        story.passMillis(100);

        run(office, tx -> slots.put(tx, 5_005, "new"));
        story.passMillis(500);

        assertThat(results).containsExactly("outside", "outside", Set.of(5_005), Set.of(5_005));
    }

    @Test
    void onlyTheRangeComesInACopyInCommitsAndInACatchUp() {
        open(2_000, 2_010);
        assertThat(letters(2_000, 2_010)).isEqualTo("a".repeat(10));
        assertThat(receivedBytes).isLessThan(12_000);

        fill("b");
        story.passMillis(500);
        assertThat(letters(2_000, 2_010)).isEqualTo("b".repeat(10));
        assertThat(receivedBytes).isLessThan(24_000);

        Runnable mend = story.cluster.network().partition(console.name()::equals, SimulatedServer::isServer);
        story.passMillis(12_000);
        fill("c");
        run(office, tx -> slots.delete(tx, 2_003));
        story.passMillis(15_000);
        mend.run();
        story.passMillis(5_000);
        assertThat(letters(2_000, 2_010)).isEqualTo("c".repeat(9));
        assertThat(receivedBytes).isLessThan(100_000);
    }

    @Test
    void whateverReachesOutsideItThrows() {
        Share share = open(10, 20);

        assertThat(slots.scan(now(), 18, null, 2)).containsOnlyKeys(18, 19);
        assertThat(List.<Consumer<Transaction>>of(
                        tx -> slots.get(tx, 20),
                        tx -> slots.containsKey(tx, -1),
                        tx -> slots.scan(tx, 18, null, 3),
                        tx -> slots.scanBackwards(tx, null, 12, 3),
                        tx -> slots.ref(9).get(tx),
                        tx -> slots.delete(tx, 9),
                        slots::size,
                        share.counter("visits")::get))
                .allSatisfy(body -> assertThat(story.<Throwable>await(
                                console.hawser().runAsync(body).handle((outcome, failure) -> failure)))
                        .isInstanceOf(RangeNotOpenException.class));
        assertThatThrownBy(() -> slots.keys(now())).isInstanceOf(RangeNotOpenException.class);
        assertThatThrownBy(() -> share.inspector().collections(now())).isInstanceOf(RangeNotOpenException.class);
        assertThatThrownBy(() -> letters(15, 25)).hasMessageContaining("share0:slots/20");
        assertThat(story.<String>await(console.hawser().fetchAsync(context -> slots.require(context, 20))))
                .startsWith("a");
    }

    @Test
    void boundsOfTheWrongTypeDoNotMakeTheMapLookEmpty() {
        Share share = story.await(console.hawser().openAsync("share0", Range.of("slots", "1", "2")));

        assertThatThrownBy(() -> share.map("slots", String.class).get(now(), "10"))
                .isInstanceOf(MappingException.class);
        assertThatThrownBy(() -> open(2, 1)).hasMessageContaining("ends before it starts");
    }

    @Test
    void aCatchUpRemovesAllKeysOfAnotherFormThatHaveGone() {
        record Bay(int row, int tier) {}
        record Cell(int row, int tier, int depth) {}
        SharedMap<Bay, String> bays = office.share("share0").map("places", Bay.class, String.class);
        SharedMap<Cell, String> cells = office.share("share0").map("places", Cell.class, String.class);
        story.await(console.hawser().openAsync("share0", Range.of("places", new Bay(-2, 0), new Bay(-1, 0))));
        run(office, tx -> cells.put(tx, new Cell(SLOTS, 0, 0), "x"));
        story.passMillis(500);
        assertThatThrownBy(() -> bays.get(now(), new Bay(-2, 0))).isInstanceOf(MappingException.class);

        Runnable mend = story.cluster.network().partition(console.name()::equals, SimulatedServer::isServer);
        story.passMillis(12_000);
        run(office, tx -> cells.delete(tx, new Cell(SLOTS, 0, 0)));
        run(office, tx -> IntStream.range(0, SLOTS).forEach(row -> bays.put(tx, new Bay(row, 0), "x".repeat(1_000))));
        story.passMillis(15_000);
        mend.run();
        story.passMillis(5_000);

        assertThat(bays.get(now(), new Bay(-2, 0))).isNull();
        assertThat(receivedBytes).isLessThan(100_000);
    }

    @Test
    void aFreshCopyShowsStrayKeysWrongClassesAndOtherSpellingsOnEitherSideOfItsRange() {
        record Visit(int berth, Instant at) {}
        record Text(int berth, String at) {}
        var noon = new Visit(1, Instant.parse("2027-01-05T12:00:00Z"));
        var later = new Visit(1, noon.at.plusSeconds(1));
        Share yard = office.share("share0");
        run(office, tx -> {
            for (int hours : List.of(-18, 0, 18)) {
                SharedMap<Text, String> texts = yard.map("visits" + hours, Text.class, String.class);
                String odd = DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(noon.at.atOffset(ZoneOffset.ofHours(hours)));
                for (int i = 0; i < 500; i++) {
                    texts.put(tx, new Text(1, "2027-01-05T13:00:00.%09dZ".formatted(i)), "x".repeat(500));
                }
                texts.put(tx, new Text(1, hours == 0 ? "default" : odd), "x");
            }
            yard.map("wrong", Text.class, String.class).put(tx, new Text(0, "north"), "x");
        });
        fill("b");
        story.passMillis(30_000);

        for (String name : List.of("visits-18", "visits0", "visits18", "wrong")) {
            try (Share part = story.await(console.hawser().openAsync("share0", Range.of(name, noon, later)))) {
                SharedMap<Visit, String> visits = part.map(name, Visit.class, String.class);
                if (name.equals("visits0")) {
                    assertThat(visits.get(now(), noon)).isNull();
                } else {
                    assertThatThrownBy(() -> visits.get(now(), noon), name).isInstanceOf(MappingException.class);
                }
            }
        }
        assertThat(receivedBytes).isLessThan(100_000);
    }

    @Test
    void theCopyFollowsItsHandlesAndAWatcherHearsOfNoDeletion() {
        Share first = open(0, 2);
        List<Integer> changed = watchKeys();

        open(2, 4);
        assertThat(letters(0, 4)).isEqualTo("aaaa");
        first.close();
        open(4, 6);
        story.passMillis(100);

        assertThat(changed).containsExactly(2, 3, 4, 5);
        story.await(console.open(List.of("share0")));
        assertThat(slots.size(now())).isEqualTo(SLOTS);
    }

    @Test
    void aRangeWithoutAHandleIsDroppedOnceNobodyWatches() {
        Share first = open(0, 2);
        open(2, 4);
        first.close();
        mirror(new TreeMap<>()).close();

        open(4, 6);

        assertThatThrownBy(() -> slots.get(now(), 1)).isInstanceOf(RangeNotOpenException.class);
    }

    @Test
    void aWatchersOwnCopyHasNoContainerTwiceAfterItsRangeWasClosedAndOpenedAgain() {
        Share first = open(0, 2);
        open(-2, 0);
        Map<Integer, String> own = new TreeMap<>();
        mirror(own);
        first.close();
        open(4, 6);

        run(office, tx -> slots.moveTo(tx, 1, slots, -1));
        open(0, 2);
        story.passMillis(100);

        assertThat(own.keySet()).containsExactly(-1, 0, 4, 5);
    }

    @Test
    void norIfTheWatcherBeganWhileThatRangeWasBeingDropped() {
        Share first = open(0, 2);
        open(-2, 0);
        first.close();
        story.cluster.links().throttle(console.name(), 100_000);
        var opening = console.hawser().openAsync("share0", Range.of("slots", 100, 200));
        story.passMillis(400);
        assertThat(opening).isNotDone();
        var own = new TreeMap<Integer, String>();
        mirror(own);
        story.await(opening);

        run(office, tx -> slots.moveTo(tx, 1, slots, -1));
        open(0, 2);
        story.passMillis(100);

        assertThat(own.headMap(100).keySet()).containsExactly(-1, 0);
    }

    @Test
    void aBrokenDownloadIsResumed() {
        story.cluster.links().throttle(console.name(), 100_000);
        var opening = console.hawser().openAsync("share0", Range.of("slots", 1_000, 2_000));
        for (int breaks = 0; breaks < 8 && !opening.isDone(); breaks++) {
            story.passMillis(3_000);
            story.cluster.links().reset(console.name());
        }

        assertThat(opening).isCompleted();
        assertThat(kindsReceived).contains(Section.Kind.RESUMED_COPY);
        assertThat(letters(1_000, 2_000)).isEqualTo("a".repeat(1_000));
    }

    @Test
    void whatWasKeptOfOneRangeIsNotTakenForAnother() {
        Runnable speedUp = story.cluster.links().throttle(console.name(), 100_000);
        var opening = console.hawser().openAsync("share0", Range.of("slots", 1_000, 2_000));
        story.passMillis(3_000);
        Runnable mend = story.cluster.network().partition(console.name()::equals, SimulatedServer::isServer);
        story.passMillis(20_000);
        assertThat(opening).isCompletedExceptionally();
        mend.run();
        speedUp.run();
        story.passMillis(5_000);

        open(0, 10);

        assertThat(letters(0, 10)).isEqualTo("a".repeat(10));
    }

    @Test
    void aDoubtHidesItsKeysInTheRangeUntilTheCommitArrives() {
        open(0, 10);
        Runnable heal = story.loseBallotsOf("share0");
        var unused = office.hawser().runAsync(tx -> {
            slots.put(tx, 5, "z");
            slots.put(tx, 50, "z");
            office.share("share1").counter("moves").add(tx, 1);
        });
        story.passMillis(5_000);
        assertThatThrownBy(() -> slots.get(now(), 5)).isInstanceOf(InDoubtException.class);
        List<Integer> changed = watchKeys();
        open(50, 52);
        story.passMillis(100);
        assertThat(changed).containsExactly(50, 51);

        heal.run();
        story.passMillis(5_000);
        assertThat(letters(4, 7)).isEqualTo("aza");
    }

    @Test
    void aLeaseWorksOnAnEntryOfTheRange() {
        open(-5, 0);
        var lease = console.hawser().lease(slots, -1, Duration.ofSeconds(5));

        run(console, tx -> lease.tryAcquire(tx, "mine"));

        assertThat(lease.isHeld(now())).isTrue();
    }

    private Share open(int from, int to) {
        return story.await(console.hawser().openAsync("share0", Range.of("slots", from, to)));
    }

    private List<Integer> watchKeys() {
        List<Integer> changed = new ArrayList<>();
        console.hawser()
                .watch(
                        console.loop(),
                        (snapshot, changes) -> slots.changes(changes).forEach(change -> changed.add(change.key())));
        story.passMillis(100);
        changed.clear();
        return changed;
    }

    private Subscription mirror(Map<Integer, String> own) {
        return console.hawser()
                .watch(
                        console.loop(),
                        (snapshot, changes) -> slots.changes(changes)
                                .forEach(change -> own.compute(change.key(), (key, old) -> change.after())));
    }

    private Snapshot now() {
        return console.hawser().snapshot();
    }

    private String letters(int from, int to) {
        return slots.scan(now(), from, to, SLOTS).values().stream().reduce("", (all, text) -> all + text.charAt(0));
    }

    private void fill(String letter) {
        run(office, tx -> IntStream.range(0, SLOTS).forEach(key -> slots.put(tx, key, letter.repeat(1_000))));
    }

    private void run(SimulatedClient client, Consumer<Transaction> body) {
        assertThat(story.await(client.hawser().runAsync(body))).isInstanceOf(Outcome.Committed.class);
    }
}
