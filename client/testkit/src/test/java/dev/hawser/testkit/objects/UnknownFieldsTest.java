package dev.hawser.testkit.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.AbortReason;
import dev.hawser.DroppedFields;
import dev.hawser.Identity;
import dev.hawser.MappingException;
import dev.hawser.Outcome;
import dev.hawser.Records;
import dev.hawser.Share;
import dev.hawser.SharedMap;
import dev.hawser.Transaction;
import dev.hawser.Update;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An old program moves and edits what a new one has stored. Only container "X" is hazardous, wherever it goes. */
class UnknownFieldsTest extends TwoProcesses {
    record NewBox(String number, int weight, @Nullable String hazmat) {}

    record OldBox(String number, int weight) {}

    record KnownBox(@Identity String number, int weight) {}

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
        OldBox taken = us.transact(tx -> yard.queue("gate", OldBox.class).take(tx));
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
    void soIsOneThatIsRebuiltFromAnEarlierTransactionButNotANewOne() throws Exception {
        OldBox taken = us.transact(tx -> older(yard).require(tx, "a"));

        assertRefused(tx -> older(berth).put(tx, "bay", new OldBox(taken.number(), 5)));
        us.run(tx -> older(berth).put(tx, "bay", Records.with(taken, "weight", 5)));
        us.run(tx -> older(berth).put(tx, "deck", new OldBox("Z", 7)));

        assertThat(newer(berth).values(us.snapshot()))
                .containsExactly(new NewBox("X", 5, "class 3"), new NewBox("Z", 7, null));
    }

    @Test
    void aCopyFromARequestIsNewAndNeitherTakesNorDestroysAField() throws Exception {
        var copy = new KnownBox("X", 5);
        SharedMap<String, KnownBox> slots = known(yard);
        us.run(tx -> newer(yard).put(tx, "b", HAZARDOUS_Y));

        assertThatThrownBy(() -> us.run(tx -> older(yard).put(tx, "b", new OldBox("X", 5))))
                .isInstanceOf(MappingException.class);
        us.run(tx -> slots.put(tx, "c", copy));
        assertThat(newer(yard).values(us.snapshot())).containsExactly(X, HAZARDOUS_Y, new NewBox("X", 5, null));

        us.run(tx -> slots.delete(tx, "c"));
        us.run(tx -> {
            slots.delete(tx, "a");
            slots.put(tx, "c", copy);
        });
        assertThat(newer(yard).values(us.snapshot())).containsExactly(HAZARDOUS_Y, new NewBox("X", 5, "class 3"));
    }

    /** These are also the calls for a container that leaves, and comes back with other cargo. */
    @Test
    void aDeleteAndALaterPutOfSuchACopyAreADepartureAndAnArrival() throws Exception {
        SharedMap<String, KnownBox> slots = known(yard);

        us.run(tx -> slots.delete(tx, "a"));
        us.run(tx -> slots.put(tx, "c", new KnownBox("X", 5)));

        assertThat(newer(yard).values(us.snapshot())).containsExactly(Y, new NewBox("X", 5, null));
    }

    @Test
    void aMoveInTwoTransactionsIsRefusedIfTheCopyHoldsAnyPartOfItsOriginal() throws Exception {
        record Job(String id, String crane, int priority) {}
        record KnownJob(@Identity String id, String crane) {}
        us.run(tx -> yard.queue("jobs", Job.class).append(tx, new Job("J1", "north", 9)));
        KnownJob taken = us.transact(yard.queue("jobs", KnownJob.class)::take);
        SharedMap<String, KnownJob> running = yard.map("running", KnownJob.class);

        assertRefused(tx -> running.put(tx, "a", new KnownJob(taken.id(), "south")));
        assertRefused(tx -> running.put(tx, "a", new KnownJob("J1", taken.crane())));
        us.run(tx -> running.put(tx, "a", taken));
        us.run(tx -> running.put(tx, "b", new KnownJob("J2", taken.crane())));

        assertThat(yard.map("running", Job.class).values(us.snapshot()))
                .containsExactly(new Job("J1", "north", 9), new Job("J2", "north", 0));
    }

    @Test
    @ExpectedToFail(
            value = "journal/bugs/a-move-in-two-transactions-loses-unknown-fields.md",
            withExceptions = AssertionError.class)
    void aMoveInTwoTransactionsOfTwoProcessesKeepsTheUnknownFieldsOrThrows() throws Exception {
        try {
            us.run(tx -> known(yard).delete(tx, "a"));
            them.run(tx -> known(yard).put(tx, "c", new KnownBox("X", 5)));
        } catch (MappingException refusal) {
            assertThat(refusal).hasMessageContaining("hazmat");
        }

        assertThat(us.<List<NewBox>>transact(newer(yard)::values)).doesNotContain(new NewBox("X", 5, null));
    }

    @Test
    void soIsOneOfNumbersAloneThatMayBeRebuiltFromOne() throws Exception {
        record Job(long id, String crane) {}
        record OldJob(long id) {}
        record KnownJob(@Identity long id) {}
        us.run(tx -> List.of(1, 2).forEach(id -> yard.queue("jobs", Job.class).append(tx, new Job(id, "north"))));
        OldJob first = us.transact(yard.queue("jobs", OldJob.class)::take);
        KnownJob second = us.transact(yard.queue("jobs", KnownJob.class)::take);

        assertRefused(tx -> yard.queue("jobs", OldJob.class).append(tx, new OldJob(first.id())));
        assertRefused(tx -> yard.queue("jobs", KnownJob.class).append(tx, new KnownJob(second.id())));
        us.run(tx -> yard.queue("jobs", KnownJob.class).append(tx, new KnownJob(3)));
    }

    @Test
    void rebuiltRecordsWithAnIdentityAreSwappedWithTheirOwnFields() throws Exception {
        us.run(tx -> {
            KnownBox first = known(yard).require(tx, "a");
            known(yard).put(tx, "a", new KnownBox(known(yard).require(tx, "b").number(), 5));
            known(yard).put(tx, "b", new KnownBox(first.number(), 6));
        });
        assertThat(newer(yard).values(us.snapshot()))
                .containsExactly(new NewBox("Y", 5, null), new NewBox("X", 6, "class 3"));
    }

    @Test
    void aKeyThatIsReusedForAnotherIdentityKeepsNothing() throws Exception {
        us.run(tx -> known(yard).put(tx, "a", new KnownBox("Z", 7)));
        assertThat(newer(yard).get(us.snapshot(), "a")).isEqualTo(new NewBox("Z", 7, null));
    }

    @Test
    void anIdentityThatNamesTwoDifferentRecordsSettlesNothing() throws Exception {
        us.run(tx -> newer(berth).put(tx, "bay", new NewBox("X", 1, null)));

        assertRefused(tx -> {
            KnownBox planned = known(berth).require(tx, "bay");
            known(yard).put(tx, "a", new KnownBox(planned.number(), 5));
        });
    }

    @Test
    void aMoveToAnotherKeyCanBeFollowedByAnEdit() throws Exception {
        us.run(tx -> {
            known(yard).delete(tx, "b");
            known(yard).moveTo(tx, "a", known(yard), "b");
            known(yard).put(tx, "b", new KnownBox("X", 9));
        });
        assertThat(newer(yard).entries(us.snapshot())).containsOnly(Map.entry("b", new NewBox("X", 9, "class 3")));
    }

    @Test
    void aBlindPutConflictsOnlyWithFieldsThatItDoesNotKnow() throws Exception {
        assertNoConflict(
                tx -> known(yard).put(tx, "b", new KnownBox("Y", 8)),
                tx -> newer(yard).put(tx, "b", new NewBox("Y", 3, null)));
        assertConflict(
                tx -> known(yard).put(tx, "b", new KnownBox("Y", 9)),
                tx -> newer(yard).put(tx, "b", new NewBox("Y", 4, "class 8")));

        assertThat(us.<NewBox>transact(tx -> newer(yard).require(tx, "b"))).isEqualTo(new NewBox("Y", 9, "class 8"));
    }

    @Test
    void aRebuiltRecordKeepsAFieldThatItsDeletedOriginalGainedAfterTheSnapshot() {
        assertKeptInARace(tx -> known(yard).delete(tx, "b"), tx -> newer(yard).put(tx, "b", HAZARDOUS_Y));
    }

    @Test
    void alsoIfARecordThatWasReadTakesTheOriginalsPlace() {
        assertKeptInARace(
                tx -> known(yard).put(tx, "b", known(yard).require(tx, "a")),
                tx -> newer(yard).put(tx, "b", HAZARDOUS_Y));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void alsoIfTheOriginalIsNested(boolean byUpdate) throws Exception {
        record KnownSlot(@Nullable KnownBox box) {}
        SharedMap<String, KnownSlot> bays = yard.map("bays", KnownSlot.class);
        us.run(tx -> bays.put(tx, "a", new KnownSlot(null)));

        assertKeptInARace(
                byUpdate
                        ? tx -> bays.update(tx, "a", Update.set("box", null))
                        : tx -> bays.put(tx, "a", new KnownSlot(null)),
                tx -> yard.map("bays", NewSlot.class).put(tx, "a", new NewSlot(HAZARDOUS_Y)));
    }

    @Test
    void aDeleteAfterTheRebuiltRecordIsRefusedInSuchARace() {
        assertThatThrownBy(() -> race(
                        tx -> {
                            older(berth).put(tx, "bay", new OldBox("Y", 9));
                            older(yard).delete(tx, "b");
                        },
                        tx -> newer(yard).put(tx, "b", HAZARDOUS_Y)))
                .isInstanceOf(MappingException.class);
    }

    @Test
    void aDeleteBesideABuiltRecordOfAnotherTypeStaysBlind() {
        record Departure(String number) {}
        assertNoConflict(
                tx -> {
                    older(yard).delete(tx, "b");
                    yard.queue("log", Departure.class).append(tx, new Departure("Y"));
                },
                tx -> newer(yard).put(tx, "b", HAZARDOUS_Y));
    }

    @Test
    void aNestedRecordThatAConstructorHasRebuiltIsNotTakenAsNew() throws Exception {
        record Tidy(int bay, KnownBox box) {
            @SuppressWarnings("UnusedMethod") // The mapper calls it.
            Tidy {
                box = new KnownBox("no. " + box.number().charAt(box.number().length() - 1), box.weight());
            }
        }
        SharedMap<String, Tidy> bays = berth.map("bays", Tidy.class);
        us.run(tx -> {
            berth.map("bays", NewSlot.class).put(tx, "a", new NewSlot(X));
            berth.map("bays", NewSlot.class).put(tx, "b", new NewSlot(Y));
        });
        Tidy shown = bays.require(us.snapshot(), "a");

        assertRefused(tx -> bays.put(tx, "c", bays.require(tx, "a")));
        assertRefused(tx -> bays.put(tx, "a", Records.with(shown, "bay", 2)));
        assertRefused(tx -> known(berth).put(tx, "bay", shown.box()));
        us.run(tx -> bays.put(tx, "c", bays.require(tx, "b")));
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

    private void assertKeptInARace(Consumer<Transaction> removal, Consumer<Transaction> theirs) {
        assertConflict(removal.andThen(tx -> known(berth).put(tx, "bay", new KnownBox("Y", 9))), theirs);
        assertThat(newer(berth).get(us.snapshot(), "bay")).isEqualTo(new NewBox("Y", 9, "class 8"));
    }

    private void assertRefused(Consumer<Transaction> body) {
        assertThatThrownBy(() -> us.run(body)).isInstanceOf(MappingException.class);
        assertThat(newer(yard).values(us.snapshot())).containsExactly(X, Y);
    }

    private static SharedMap<String, KnownBox> known(Share share) {
        return share.map("slots", KnownBox.class);
    }

    private static SharedMap<String, NewBox> newer(Share share) {
        return share.map("slots", NewBox.class);
    }

    private static SharedMap<String, OldBox> older(Share share) {
        return share.map("slots", OldBox.class);
    }
}
