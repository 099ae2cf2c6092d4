package dev.hawser.testkit.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.AbortReason;
import dev.hawser.Expression;
import dev.hawser.Hawser;
import dev.hawser.MappingException;
import dev.hawser.Share;
import dev.hawser.SharedMap;
import dev.hawser.Update;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An update stores nothing that the record's constructor rejects in the local copy, and stays blind otherwise. */
class UpdateTrialTest extends TwoProcesses {
    record Window(int from, int to) {
        Window {
            if (from < 0 || to < from) {
                throw new IllegalArgumentException("no window");
            }
        }
    }

    record Lax(int from, int to) {}

    @BeforeEach
    void stock() throws Exception {
        us.run(tx -> windows(yard).put(tx, "a", new Window(1, 2)));
    }

    @Test
    void whatTheConstructorRejectsIsNotStored() throws Exception {
        try (Hawser stranger = cluster.connect()) {
            for (Update update : List.of(
                    Update.set("from", -1),
                    Update.add("from", 5),
                    Update.add("to", -5).returning("to"))) {
                assertThatThrownBy(() -> us.run(tx -> windows(yard).update(tx, "a", update)))
                        .isInstanceOf(MappingException.class)
                        .hasMessageContainingAll("windows/a", "no window");
                assertThatThrownBy(() -> stranger.run(
                                tx -> windows(stranger.remote(yard.name())).update(tx, "a", update)))
                        .isInstanceOf(MappingException.class);
            }
        }
        assertThat(stored()).isEqualTo(new Window(1, 2));
    }

    /** A built float in a nested record has the key count as read, and fetches nothing. */
    @Test
    void alsoIfTheUpdateRestsOnAnObjectThatWasNotFetched() throws Exception {
        record Place(float latitude) {}
        record Stop(int berth, Place place) {
            @SuppressWarnings("UnusedMethod") // The mapper calls it.
            Stop {
                if (berth < 0) {
                    throw new IllegalArgumentException("no berth");
                }
            }
        }
        us.run(tx -> yard.map("stops", Stop.class).put(tx, "a", new Stop(1, new Place(1))));

        try (Hawser stranger = cluster.connect()) {
            SharedMap<String, Stop> stops = stranger.remote(yard.name()).map("stops", Stop.class);
            Update move = Update.set("place", new Place(2));

            assertThatThrownBy(() -> stranger.run(tx -> stops.update(tx, "a", move.andSet("berth", -1))))
                    .hasMessageContainingAll("stops/a", "no berth");
            stranger.run(tx -> stops.update(tx, "a", move));
            assertThat(stranger.<Stop>transact(tx -> stops.require(tx, "a"))).isEqualTo(new Stop(1, new Place(2)));
        }
    }

    @Test
    void alsoIfTheObjectIsNewerThanTheSnapshot() {
        assertThatThrownBy(() -> race(
                        tx -> windows(yard).update(tx, "b", Update.set("from", 3)),
                        tx -> windows(yard).put(tx, "b", new Window(1, 2))))
                .isInstanceOf(MappingException.class);
    }

    @Test
    void alsoIfItIsComputedOrComesInStepsOrTheShareIsNotOpen() {
        try (Hawser stranger = cluster.connect()) {
            int number = 0;
            for (Share share : List.of(yard, stranger.remote(yard.name()))) {
                for (List<Update> updates : List.of(
                        List.of(Update.set("from", 3)),
                        List.of(Update.add("from", 2)),
                        List.of(Update.add("from", 1), Update.add("from", 1)))) {
                    String key = "new" + number++;
                    Hawser process = share.equals(yard) ? us : stranger;
                    assertThatThrownBy(() -> race(
                                    process,
                                    tx -> updates.forEach(
                                            update -> windows(share).update(tx, key, update)),
                                    tx -> windows(yard).put(tx, key, new Window(1, 2))))
                            .isInstanceOf(MappingException.class);
                }
            }
        }
    }

    @Test
    void anObjectThatIsNewerThanTheSnapshotTakesAValidUpdateAndAnAbsentOneNone() {
        attempts(race(
                tx -> windows(yard).update(tx, "b", Update.add("to", 3)),
                tx -> windows(yard).put(tx, "b", new Window(1, 2))));

        assertThat(windows(yard).get(us.snapshot(), "b")).isEqualTo(new Window(1, 5));
        assertAborted(
                us.runAsync(tx -> windows(yard).update(tx, "c", Update.add("to", 3)))
                        .join(),
                AbortReason.GUARD_FAILED);
    }

    @Test
    void updatesThatOverlapThePutOfTheirObjectKeepTheirOrder() {
        for (int round = 0; round < 20; round++) {
            String key = "new" + round;
            var calls = List.of(
                    us.runAsync(tx -> windows(yard).put(tx, key, new Window(1, 2))),
                    us.runAsync(tx -> windows(yard).update(tx, key, Update.set("to", 5))),
                    us.runAsync(tx -> windows(yard).update(tx, key, Update.set("to", 7))));

            calls.forEach(call -> attempts(call.join()));
            assertThat(windows(yard).get(us.snapshot(), key)).isEqualTo(new Window(1, 7));
        }
    }

    @Test
    void whatItTakesStaysBlind() throws Exception {
        assertNoConflict(
                tx -> windows(yard).update(tx, "a", Update.add("to", 1)),
                tx -> windows(yard).update(tx, "a", Update.add("to", 1)));

        assertThat(stored()).isEqualTo(new Window(1, 4));
    }

    @Test
    void aStaleCopyRefusesNothing() throws Exception {
        assertConflict(
                tx -> windows(yard).update(tx, "a", Update.set("from", 5)),
                tx -> windows(yard).update(tx, "a", Update.set("to", 9)));

        assertThat(stored()).isEqualTo(new Window(5, 9));
    }

    @Test
    void aFalseGuardIsStillAnAbort() {
        for (Update update : List.of(
                Update.set("from", 5).onlyIf("to", 9),
                Update.add("from", -5).onlyIf(Expression.field("from").atLeast(5)))) {
            assertAborted(
                    us.runAsync(tx -> windows(yard).update(tx, "a", update)).join(), AbortReason.GUARD_FAILED);
        }
    }

    @Test
    void aChangeMayTakeSeveralUpdatesAndARepairSeveralTransactions() throws Exception {
        us.run(tx -> {
            windows(yard).update(tx, "a", Update.set("from", 5));
            windows(yard).update(tx, "a", Update.set("to", 9));
        });
        assertThat(stored()).isEqualTo(new Window(5, 9));

        us.run(tx -> yard.map("windows", Lax.class).put(tx, "a", new Lax(-1, -2)));
        us.run(tx -> windows(yard).update(tx, "a", Update.set("from", 1)));
        us.run(tx -> windows(yard).update(tx, "a", Update.set("to", 3)));
        assertThat(stored()).isEqualTo(new Window(1, 3));
    }

    private Window stored() throws Exception {
        return us.transact(tx -> windows(yard).require(tx, "a"));
    }

    private static SharedMap<String, Window> windows(Share share) {
        return share.map("windows", Window.class);
    }
}
