package dev.hawser.testkit.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.AbortReason;
import dev.hawser.Conflict;
import dev.hawser.Index;
import dev.hawser.MappingException;
import dev.hawser.Outcome;
import dev.hawser.Ref;
import dev.hawser.SharedMap;
import dev.hawser.Snapshot;
import dev.hawser.Transaction;
import dev.hawser.Update;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class MapTest extends TwoProcesses {
    enum Status {
        IN_YARD,
        ON_CRANE,
        LOADED
    }

    record Box(Status status, long weight, @Nullable Ref<Slot> slot) {}

    record Slot(@Nullable Ref<Box> holds) {}

    private static final Box LIGHT = new Box(Status.IN_YARD, 1, null);
    private static final Box HEAVY = new Box(Status.IN_YARD, 30, null);

    @Test
    void referencesLeadAcrossSharesInAnotherProcess() throws Exception {
        Ref<Box> box = boxes().ref("MSKU1");
        Ref<Slot> slot = berth.map("slots", Integer.class, Slot.class).ref(7);
        us.run(tx -> {
            box.set(tx, new Box(Status.LOADED, 5, slot));
            slot.set(tx, new Slot(box));
        });

        Ref<Box> roundTrip = them.transact(tx -> {
            Box found = box.get(tx);
            return found == null
                    ? null
                    : Objects.requireNonNull(found.slot()).require(tx).holds();
        });
        assertThat(roundTrip).isEqualTo(box);
        assertThat(List.of(slot.share(), slot.map(), slot.key())).containsExactly(berth.name(), "slots", 7L);
    }

    @Test
    void scanKeepsNaturalOrderAndSeesOwnWrites() throws Exception {
        SharedMap<Long, String> names = yard.map("names", Long.class, String.class);
        us.run(tx -> List.of(300L, -5L, 2L, 10L, -300L).forEach(key -> names.put(tx, key, "n" + key)));

        Map<Long, String> seen = us.transact(tx -> {
            names.delete(tx, 2L);
            names.put(tx, 3L, "new");
            return names.scan(tx, -5L, 300L, 10);
        });
        assertThat(seen).containsExactly(Map.entry(-5L, "n-5"), Map.entry(3L, "new"), Map.entry(10L, "n10"));
        assertThat(names.scan(us.snapshot(), null, null, 2)).containsOnlyKeys(-300L, -5L);
        assertThat(names.scan(us.snapshot(), 5L, 5L, 2)).isEmpty();
        assertThat(names.size(us.snapshot())).isEqualTo(5);
    }

    @Test
    void phantomIsAConflictOnlyWithinWhatAScanReached() throws Exception {
        us.run(tx -> List.of("b", "d", "f").forEach(key -> boxes().put(tx, key, LIGHT)));
        Consumer<Transaction> scanTwo = tx ->
                berth.counter("seen").set(tx, boxes().scan(tx, null, null, 2).size());

        assertNoConflict(scanTwo, tx -> boxes().put(tx, "e", LIGHT));
        assertConflict(scanTwo, tx -> boxes().put(tx, "c", LIGHT));
    }

    @Test
    void blindUpdatesOfDifferentFieldsBothHold() throws Exception {
        us.run(tx -> boxes().put(tx, "a", LIGHT));
        assertNoConflict(
                tx -> boxes().update(
                                tx, "a", Update.set("status", Status.ON_CRANE).onlyIf("status", Status.IN_YARD)),
                tx -> boxes().update(tx, "a", Update.set("weight", 9)));

        assertThat(boxes().get(us.snapshot(), "a")).isEqualTo(new Box(Status.ON_CRANE, 9, null));
    }

    @Test
    void oneUpdateSetsSeveralFields() throws Exception {
        us.run(tx -> boxes().put(tx, "a", LIGHT));
        Update liftAndWeigh = Update.set("status", Status.ON_CRANE).andSet("weight", 9);
        us.run(tx -> boxes().update(tx, "a", liftAndWeigh));

        assertThat(boxes().get(us.snapshot(), "a")).isEqualTo(new Box(Status.ON_CRANE, 9, null));
    }

    @Test
    void failedGuardAbortsTheWholeTransactionAndNamesTheObject() throws Exception {
        us.run(tx -> boxes().put(tx, "a", LIGHT));
        Update lift = Update.set("status", Status.ON_CRANE).onlyIf("status", Status.IN_YARD);
        Outcome<Boolean> outcome = race(
                tx -> {
                    berth.counter("lifts").add(tx, 1);
                    boxes().update(tx, "a", lift);
                },
                tx -> boxes().update(tx, "a", lift));

        assertThat(outcome)
                .isEqualTo(new Outcome.Aborted<>(
                        outcome.id(), AbortReason.GUARD_FAILED, 1, new Conflict(yard.name(), "boxes/a", "ours")));
        assertThat(us.<Long>transact(berth.counter("lifts")::get)).isZero();
    }

    @Test
    void updateOfAnAbsentObjectAborts() {
        assertAborted(
                us.runAsync(tx -> boxes().update(tx, "a", Update.set("weight", 2)))
                        .join(),
                AbortReason.GUARD_FAILED);
    }

    @Test
    void guardSeesTheTransactionsOwnWrites() throws Exception {
        us.run(tx -> {
            boxes().put(tx, "a", LIGHT);
            boxes().update(tx, "a", Update.set("weight", 2).onlyIf("weight", 1).onlyIf("slot", null));
        });
        Outcome<?> outcome = us.runAsync(tx -> {
                    boxes().update(tx, "a", Update.set("weight", 3));
                    boxes().update(tx, "a", Update.set("weight", 4).onlyIf("weight", 2));
                })
                .join();

        assertAborted(outcome, AbortReason.GUARD_FAILED);
        assertThat(us.<Long>transact(tx -> boxes().require(tx, "a").weight())).isEqualTo(2);
    }

    @Test
    void guardThatFailsOnlyOnAStaleReadIsTriedAgain() throws Exception {
        us.run(tx -> boxes().put(tx, "a", LIGHT));
        assertConflict(
                tx -> {
                    boxes().update(tx, "a", Update.set("status", Status.ON_CRANE));
                    boxes().update(tx, "a", Update.set("status", Status.LOADED).onlyIf("weight", 30));
                },
                tx -> boxes().put(tx, "a", HEAVY));
    }

    @Test
    void mistakenUpdateSaysWhatIsWrong() {
        assertThatThrownBy(() -> us.run(tx -> boxes().update(tx, "a", Update.set("wieght", 2))))
                .isInstanceOf(MappingException.class)
                .hasMessageContainingAll("wieght", "weight");
        assertThatThrownBy(() -> us.run(tx -> boxes().update(tx, "a", Update.set("status", "LOADED"))))
                .isInstanceOf(MappingException.class)
                .hasMessageContaining("Box.status");
    }

    @Test
    void oldProgramMovesAndEditsAnObjectWithoutLosingNewFields() throws Exception {
        record OldBox(Status status) {}
        us.run(tx -> boxes().put(tx, "a", HEAVY));
        SharedMap<String, OldBox> source = yard.map("boxes", OldBox.class);
        SharedMap<String, OldBox> target = berth.map("boxes", OldBox.class);
        them.run(tx -> {
            if (source.moveTo(tx, "a", target)) {
                target.update(tx, "a", Update.set("status", Status.LOADED));
            } else {
                tx.awaitChange();
            }
        });

        assertThat(us.<Box>transact(tx -> berth.map("boxes", Box.class).get(tx, "a")))
                .isEqualTo(new Box(Status.LOADED, 30, null));
        assertThat(us.<Boolean>transact(tx -> boxes().containsKey(tx, "a"))).isFalse();
    }

    @Test
    void indexAgreesWithEverySnapshotAndWithOwnWrites() throws Exception {
        Index<Long, String, Box> byWeight = boxes().index(Box::weight);
        us.run(tx -> List.of("a", "b").forEach(key -> boxes().put(tx, key, LIGHT)));
        Snapshot before = us.snapshot();
        Set<String> inTransaction = us.transact(tx -> {
            boxes().put(tx, "a", HEAVY);
            boxes().put(tx, "c", LIGHT);
            return byWeight.find(tx, 1L).keySet();
        });

        assertThat(inTransaction).containsExactly("b", "c");
        assertThat(byWeight.find(before, 1L)).containsOnlyKeys("a", "b");
        assertThat(byWeight.findAny(us.snapshot(), 30L)).isEqualTo(Map.entry("a", HEAVY));
        assertThat(byWeight.findAny(before, 30L)).isNull();
    }

    @Test
    void indexMissConflictsWithANewMatchButAHitIgnoresOtherEntries() {
        Index<Long, String, Box> byWeight = boxes().index(Box::weight);
        Consumer<Transaction> addUnlessHeavyExists = tx -> {
            berth.counter("checks").add(tx, 1);
            if (byWeight.findAny(tx, 30L) == null) {
                boxes().put(tx, "ours", HEAVY);
            }
        };

        assertConflict(addUnlessHeavyExists, tx -> boxes().put(tx, "theirs", HEAVY));
        assertThat(boxes().keys(us.snapshot())).containsExactly("theirs");
        assertNoConflict(addUnlessHeavyExists, tx -> boxes().put(tx, "other", LIGHT));
    }

    private SharedMap<String, Box> boxes() {
        return yard.map("boxes", Box.class);
    }
}
