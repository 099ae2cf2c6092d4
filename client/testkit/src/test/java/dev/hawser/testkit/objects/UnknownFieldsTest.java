package dev.hawser.testkit.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.AbortReason;
import dev.hawser.DroppedFields;
import dev.hawser.Hawser;
import dev.hawser.MappingException;
import dev.hawser.Outcome;
import dev.hawser.Records;
import dev.hawser.Share;
import dev.hawser.SharedList;
import dev.hawser.SharedMap;
import dev.hawser.SharedQueue;
import dev.hawser.Transaction;
import dev.hawser.TransactionOptions;
import dev.hawser.Update;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An old program moves and edits what a new one has stored. Only container "X" is hazardous, wherever it goes. */
class UnknownFieldsTest extends TwoProcesses {
    record NewBox(String number, int weight, @Nullable String hazmat) {}

    record OldBox(String number, int weight) {}

    record NewSlot(@Nullable NewBox box) {}

    record OldSlot(@Nullable OldBox box) {}

    private static final NewBox X = new NewBox("X", 1, "class 3");
    private static final NewBox Y = new NewBox("Y", 2, null);
    private static final NewBox HAZARDOUS_Y = new NewBox("Y", 2, "class 8");

    @BeforeEach
    void stock() throws Exception {
        us.run(tx -> {
            newer(yard).put(tx, "a", X);
            newer(yard).put(tx, "b", Y);
        });
    }

    @Test
    void aSwapTakesEachContainersFieldsAlong() throws Exception {
        us.run(tx -> {
            OldBox first = older(yard).require(tx, "a");
            older(yard).put(tx, "a", older(yard).require(tx, "b"));
            older(yard).put(tx, "b", first);
        });
        assertThat(newer(yard).values(us.snapshot())).containsExactly(Y, X);
    }

    @Test
    void soDoesASwapOfValuesFromAnEarlierSnapshot() throws Exception {
        List<OldBox> shown = older(yard).values(us.snapshot());
        System.gc();
        us.run(tx -> {
            older(yard).put(tx, "a", shown.get(1));
            older(yard).put(tx, "b", shown.get(0));
        });
        assertThat(newer(yard).values(us.snapshot())).containsExactly(Y, X);
    }

    @Test
    void soDoesASwapOfNestedRecords() throws Exception {
        SharedMap<String, NewSlot> newer = berth.map("bays", NewSlot.class);
        SharedMap<String, OldSlot> older = berth.map("bays", OldSlot.class);
        us.run(tx -> {
            newer.put(tx, "a", new NewSlot(X));
            newer.put(tx, "b", new NewSlot(Y));
        });
        us.run(tx -> {
            OldBox first = older.require(tx, "a").box();
            older.put(tx, "a", new OldSlot(older.require(tx, "b").box()));
            older.put(tx, "b", new OldSlot(first));
        });
        assertThat(newer.values(us.snapshot())).containsExactly(new NewSlot(Y), new NewSlot(X));
    }

    @Test
    void aContainerKeepsItsFieldsThroughAQueueAListAndAnotherShare() throws Exception {
        us.run(tx -> yard.queue("gate", OldBox.class).append(tx, older(yard).require(tx, "a")));
        assertRefused(tx -> yard.queue("gate", OldBox.class).take(tx));
        OldBox taken = us.transact(tx -> {
            OldBox head =
                    Objects.requireNonNull(yard.queue("gate", OldBox.class).peek(tx));
            yard.queue("gate", OldBox.class).discard(tx);
            return head;
        });
        us.run(tx -> berth.list("jobs", OldBox.class).append(tx, "1", taken));
        us.run(tx -> older(berth)
                .put(tx, "bay", berth.list("jobs", OldBox.class).values(tx).get(0)));

        assertThat(newer(berth).get(us.snapshot(), "bay")).isEqualTo(X);
    }

    @Test
    void aBuiltRecordIsRefusedUnlessItOverwrites() throws Exception {
        assertRefused(tx -> older(yard).put(tx, "a", new OldBox("X", 5)));

        us.run(tx -> older(yard).overwrite(tx, "a", new OldBox("Z", 7)));
        assertThat(newer(yard).get(us.snapshot(), "a")).isEqualTo(new NewBox("Z", 7, null));
    }

    @Test
    void soIsOneInAnotherShareWhicheverWriteComesFirst() {
        assertRefused(tx -> {
            older(yard).delete(tx, "a");
            older(berth).put(tx, "bay", new OldBox("X", 5));
        });
        assertRefused(tx -> {
            berth.queue("gate", OldBox.class).append(tx, new OldBox("X", 5));
            older(yard).ref("a").delete(tx);
        });
    }

    @Test
    void soIsOneThatIsRebuiltFromAnEarlierTransactionButNotOneThatIsDeclaredNew() throws Exception {
        OldBox taken = us.transact(tx -> older(yard).require(tx, "a"));

        assertRefused(tx -> older(berth).put(tx, "bay", new OldBox(taken.number(), 5)));
        us.run(tx -> older(berth).put(tx, "bay", Records.with(taken, "weight", 5)));
        us.run(tx -> older(berth).put(tx, "deck", Records.asNew(new OldBox("Z", 7))));

        assertThat(newer(berth).values(us.snapshot()))
                .containsExactly(new NewBox("X", 5, "class 3"), new NewBox("Z", 7, null));
    }

    /** This is what no rule can refuse. It removes nothing. */
    @Test
    void aProcessThatHasNeverMetTheFieldStoresABuiltRecordButReplacesNothingWithIt() throws Exception {
        record Unaware(String number, int weight) {}
        SharedMap<String, Unaware> slots = yard.map("slots", Unaware.class);

        us.run(tx -> slots.put(tx, "c", new Unaware("X", 5)));
        us.run(tx -> slots.delete(tx, "c"));

        assertRefused(tx -> slots.put(tx, "a", new Unaware("X", 5)));
        assertRefused(tx -> slots.put(tx, "c", new Unaware("Z", 5)));
    }

    @Test
    void aMoveInTwoTransactionsIsRefusedAtItsDelete() {
        record Unaware(String number, int weight) {}

        assertThatThrownBy(() -> us.run(tx -> yard.map("slots", Unaware.class).delete(tx, "a")))
                .isInstanceOf(MappingException.class)
                .hasMessageContainingAll("slots/a", "[hazmat]", "discard");

        assertThat(newer(yard).values(us.snapshot())).containsExactly(X, Y);
    }

    @Test
    void overwriteAndDiscardMeetTheFieldsThatTheyDropInOpenSharesAndOthers() throws Exception {
        record First(String number, int weight) {}
        record Second(String number, int weight) {}
        record Third(String number, int weight) {}
        record Fourth(String number, int weight) {}
        try (Hawser stranger = cluster.connect()) {
            Share remote = stranger.remote(yard.name());
            assertMeets(us, yard, new First("X", 1), (tx, slots) -> slots.discard(tx, "a"));
            assertMeets(us, yard, new Second("X", 1), (tx, slots) -> slots.overwrite(tx, "a", new Second("Z", 1)));
            assertMeets(stranger, remote, new Third("X", 1), (tx, slots) -> slots.discard(tx, "a"));
            assertMeets(
                    stranger, remote, new Fourth("X", 1), (tx, slots) -> slots.overwrite(tx, "a", new Fourth("Z", 1)));
        }
    }

    @SuppressWarnings("unchecked")
    private <T> void assertMeets(
            Hawser process, Share share, T copy, BiConsumer<Transaction, SharedMap<String, T>> drop) throws Exception {
        SharedMap<String, T> slots = share.map("slots", (Class<T>) copy.getClass());
        process.run(tx -> newer(share).put(tx, "a", X));

        process.run(tx -> drop.accept(tx, slots));

        assertThatThrownBy(() -> process.run(tx -> slots.put(tx, "c", copy))).hasMessageContaining("hazmat");
    }

    @Test
    void aPolledJobIsStoredAgainAndEachCopyExcusesOneRemoval() throws Exception {
        SharedQueue<OldBox> gate = yard.queue("gate", OldBox.class);
        us.run(tx ->
                List.of(X, X).forEach(box -> yard.queue("gate", NewBox.class).append(tx, box)));

        assertRefused(tx -> {
            gate.take(tx);
            older(berth).put(tx, "bay", gate.take(tx));
        });
        us.run(tx -> older(berth).put(tx, "bay", Records.with(gate.take(tx), "weight", 5)));

        assertThat(newer(berth).values(us.snapshot())).containsExactly(new NewBox("X", 5, "class 3"));
        assertThat(gate.size(us.snapshot())).isOne();
    }

    @Test
    void theOutlineOfALongTransactionNeedNotStoreWhatItRemoves() throws Exception {
        var options = TransactionOptions.DEFAULT.longRunning(
                Duration.ofSeconds(5), tx -> older(yard).delete(tx, "a"));

        us.run(options, tx -> older(yard).moveTo(tx, "a", older(berth)));

        assertThat(newer(berth).values(us.snapshot())).containsExactly(X);
    }

    @Test
    void anotherRecordWithTheSameUnknownFieldsExcusesNoRemoval() throws Exception {
        us.run(tx -> newer(berth).put(tx, "bay", new NewBox("Z", 1, "class 3")));

        assertRefused(tx -> older(yard).put(tx, "a", older(berth).require(tx, "bay")));
    }

    @Test
    void aMoveToAnotherKeyCanBeFollowedByAnEdit() throws Exception {
        us.run(tx -> {
            older(yard).delete(tx, "b");
            older(yard).moveTo(tx, "a", older(yard), "b");
            older(yard).put(tx, "b", Records.with(older(yard).require(tx, "b"), "weight", 9));
        });
        assertThat(newer(yard).entries(us.snapshot())).containsOnly(Map.entry("b", new NewBox("X", 9, "class 3")));
    }

    @Test
    void aBlindPutConflictsOnlyWithFieldsThatItDoesNotKnow() throws Exception {
        record Unaware(String number, int weight) {}
        Consumer<Transaction> put = tx -> yard.map("slots", Unaware.class).put(tx, "b", new Unaware("Y", 8));

        assertNoConflict(put, tx -> newer(yard).put(tx, "b", new NewBox("Y", 3, null)));
        assertKeptInARace(put);
    }

    @Test
    void soDoesABlindDelete() throws Exception {
        assertNoConflict(tx -> older(yard).delete(tx, "b"), tx -> newer(yard).put(tx, "b", new NewBox("Y", 3, null)));
        assertKeptInARace(tx -> older(yard).delete(tx, "b"));
    }

    @Test
    void andThePutOfARecordThatBringsTheSameUnknownField() {
        assertKeptInARace(tx -> older(yard).put(tx, "b", older(yard).require(tx, "a")));
    }

    @Test
    void overwriteAndDiscardConflictWithNothing() {
        assertNoConflict(tx -> older(yard).discard(tx, "b"), tx -> newer(yard).put(tx, "b", HAZARDOUS_Y));
        assertNoConflict(
                tx -> older(yard).overwrite(tx, "b", new OldBox("Z", 7)),
                tx -> newer(yard).put(tx, "b", HAZARDOUS_Y));
    }

    @ParameterizedTest
    @ValueSource(strings = {"put", "update", "delete"})
    void aBlindWriteOfANestedRecordConflictsOnlyWithFieldsThatItDoesNotKnow(String call) throws Exception {
        SharedMap<String, OldSlot> older = yard.map("bays", OldSlot.class);
        SharedMap<String, NewSlot> newer = yard.map("bays", NewSlot.class);
        OldBox box = Records.asNew(new OldBox("Z", 7));
        Consumer<Transaction> write = switch (call) {
            case "put" -> tx -> older.put(tx, "a", new OldSlot(box));
            case "update" -> tx -> older.update(tx, "a", Update.set("box", box));
            default -> tx -> older.delete(tx, "a");
        };

        assertNoConflict(write, tx -> newer.put(tx, "a", new NewSlot(Y)));
        assertThatThrownBy(() -> race(write, tx -> newer.put(tx, "a", new NewSlot(HAZARDOUS_Y))))
                .hasMessageContaining("hazmat");

        assertThat(newer.get(us.snapshot(), "a")).isEqualTo(new NewSlot(HAZARDOUS_Y));
    }

    @Test
    void soDoesTheRemovalOfAListsElement() throws Exception {
        SharedList<NewBox> plan = yard.list("plan", NewBox.class);
        us.run(tx -> plan.append(tx, "1", Y));

        assertThatThrownBy(() -> race(
                        tx -> yard.list("plan", OldBox.class).remove(tx, "1"),
                        tx -> plan.replace(tx, "1", HAZARDOUS_Y)))
                .hasMessageContaining("hazmat");

        assertThat(plan.values(us.snapshot())).containsExactly(HAZARDOUS_Y);
    }

    @Test
    void aNestedRecordThatAConstructorHasRebuiltIsNotTakenAsNew() throws Exception {
        record Tidy(int bay, OldBox box) {
            @SuppressWarnings("UnusedMethod") // The mapper calls it.
            Tidy {
                box = new OldBox("no. " + box.number().charAt(box.number().length() - 1), box.weight());
            }
        }
        SharedMap<String, Tidy> bays = berth.map("bays", Tidy.class);
        us.run(tx -> berth.map("bays", NewSlot.class).put(tx, "a", new NewSlot(X)));
        Tidy shown = bays.require(us.snapshot(), "a");

        assertRefused(tx -> bays.put(tx, "c", bays.require(tx, "a")));
        assertRefused(tx -> bays.put(tx, "a", Records.with(shown, "bay", 2)));
        assertRefused(tx -> bays.overwrite(tx, "c", shown));
        assertRefused(tx -> older(berth).put(tx, "bay", shown.box()));
        us.run(tx -> bays.update(tx, "a", Update.set("bay", 2)));
    }

    @Test
    void aGuardOnAFieldThatAConstructorWorksOutSeesTheOtherFieldsAsTheyAreAtCommit() throws Exception {
        record Lift(String status, int weight, int crane) {
            Lift {
                status = weight > 30_000 ? "TOO_HEAVY" : status;
            }
        }
        SharedMap<String, Lift> lifts = yard.map("lifts", Lift.class);
        Consumer<Transaction> claim =
                tx -> lifts.update(tx, "a", Update.set("crane", 7).onlyIf("status", "READY"));
        us.run(tx -> lifts.put(tx, "a", new Lift("READY", 1, 0)));

        assertThat(race(claim, tx -> lifts.update(tx, "a", Update.set("weight", 2))))
                .isInstanceOf(Outcome.Committed.class);
        assertAborted(race(claim, tx -> lifts.update(tx, "a", Update.set("weight", 40_000))), AbortReason.GUARD_FAILED);
    }

    @Test
    void aDroppedFieldIsDiscardedWithoutARead() throws Exception {
        @DroppedFields("hazmat")
        record Later(String number, int weight) {}

        assertNoConflict(
                tx -> yard.map("slots", Later.class).put(tx, "a", new Later("X", 5)),
                tx -> newer(yard).put(tx, "a", new NewBox("X", 2, "class 8")));

        assertThat(newer(yard).get(us.snapshot(), "a")).isEqualTo(new NewBox("X", 5, null));
    }

    @Test
    void aStandInIsNoKey() throws Exception {
        enum Hazard {
            UNKNOWN
        }
        record Labelled(Hazard hazmat) {}
        Hazard read =
                yard.map("slots", Labelled.class).require(us.snapshot(), "a").hazmat();

        assertRefused(tx -> yard.set("seen", Hazard.class).add(tx, read));
    }

    private void assertKeptInARace(Consumer<Transaction> removal) {
        assertThatThrownBy(() -> race(removal, tx -> newer(yard).put(tx, "b", HAZARDOUS_Y)))
                .isInstanceOf(MappingException.class)
                .hasMessageContaining("hazmat");
        assertThat(newer(yard).values(us.snapshot())).containsExactly(X, HAZARDOUS_Y);
    }

    private void assertRefused(Consumer<Transaction> body) {
        assertThatThrownBy(() -> us.run(body)).isInstanceOf(MappingException.class);
        assertThat(newer(yard).values(us.snapshot())).containsExactly(X, Y);
    }

    private static SharedMap<String, NewBox> newer(Share share) {
        return share.map("slots", NewBox.class);
    }

    private static SharedMap<String, OldBox> older(Share share) {
        return share.map("slots", OldBox.class);
    }
}
