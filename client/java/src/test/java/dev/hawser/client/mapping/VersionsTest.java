package dev.hawser.client.mapping;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.MappingException;
import dev.hawser.Update;
import dev.hawser.client.copy.Pages;
import dev.hawser.client.raw.ShareCopy;
import dev.hawser.client.raw.ShareWriter;
import dev.hawser.client.values.Tag;
import dev.hawser.client.values.Values;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Fields;
import java.lang.ref.WeakReference;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An old program reads and writes what a new one has stored. */
class VersionsTest {
    private static final Key KEY = Key.of("container");

    enum NewStatus {
        LOADED,
        EMPTY,
        QUARANTINED
    }

    enum OldStatus {
        LOADED,
        EMPTY
    }

    record NewStop(String port, int berth) {}

    record OldStop(String port) {}

    record NewBox(
            int weight,
            @Nullable String owner,
            NewStatus status,
            NewStop next,
            List<NewStop> route,
            Set<NewStatus> history,
            Map<NewStatus, NewStop> where) {}

    record OldBox(
            int weight,
            @Nullable OldStatus status,
            OldStop next,
            List<OldStop> route,
            Set<OldStatus> history,
            Map<OldStatus, OldStop> where) {}

    record Defaulting(int weight, OldStatus status) {
        Defaulting {
            status = Objects.requireNonNullElse(status, OldStatus.EMPTY);
        }
    }

    private static final NewBox STORED = new NewBox(
            1,
            "Harborline",
            NewStatus.QUARANTINED,
            new NewStop("Oslo", 4),
            List.of(new NewStop("Riga", 1), new NewStop("Kiel", 2)),
            Set.of(NewStatus.LOADED, NewStatus.QUARANTINED),
            Map.of(NewStatus.LOADED, new NewStop("Riga", 1), NewStatus.QUARANTINED, new NewStop("Kiel", 2)));

    private final ObjectMapper<OldBox> old = ObjectMapper.of(OldBox.class);
    private final ShareWriter share = shareWith(ObjectMapper.of(NewBox.class).encode(STORED));

    @Test
    void puttingWhatWasReadSendsNothing() {
        old.put(share, KEY, read());
        assertThat(share.toPart(1).writes()).isEmpty();
    }

    @Test
    void aSmallObjectThatWasReadIsSentWholeWithTheFieldsThatThisVersionLacks() {
        ObjectMapper<NewStop> newer = ObjectMapper.of(NewStop.class);
        ObjectMapper<OldStop> older = ObjectMapper.of(OldStop.class);
        ShareWriter afterRead = shareWith(newer.encode(new NewStop("Oslo", 4)));
        ShareWriter blind = shareWith(newer.encode(new NewStop("Oslo", 4)));

        older.get(afterRead, KEY);
        older.put(afterRead, KEY, new OldStop("Bergen"));
        older.put(blind, KEY, new OldStop("Bergen"));

        assertThat(afterRead.toPart(1).writes()).singleElement().isInstanceOf(Change.Put.class);
        assertThat(newer.get(afterRead, KEY)).isEqualTo(new NewStop("Bergen", 4));
        assertThat(blind.toPart(1).writes()).singleElement().isInstanceOf(Change.Patch.class);
    }

    @Test
    void changingOneFieldSendsOnlyThatField() {
        OldBox box = read();
        old.put(share, KEY, new OldBox(2, box.status(), box.next(), box.route(), box.history(), box.where()));

        assertThat(share.toPart(1).writes())
                .singleElement()
                .isInstanceOfSatisfying(
                        Change.Patch.class,
                        patch -> assertThat(patch.fields()).isEqualTo(Fields.of("weight", Values.ofLong(2))));
    }

    @Test
    void unknownConstantsAreNullOrHidden() {
        OldBox box = read();
        assertThat(box.status()).isNull();
        assertThat(box.history()).containsExactly(OldStatus.LOADED);
        assertThat(box.where()).containsOnlyKeys(OldStatus.LOADED);
    }

    @Test
    void unknownPartsSurviveEditsAtEveryDepth() {
        read();
        old.put(share, KEY, edited(null));
        assertThat(stored()).isEqualTo(afterEdit(NewStatus.QUARANTINED));
    }

    @Test
    void blindPutThatKeepsNestedPartsBecomesARead() {
        old.put(share, KEY, edited(OldStatus.EMPTY));
        assertThat(share.hasRead(KEY)).isTrue();
        assertThat(stored()).isEqualTo(afterEdit(NewStatus.EMPTY));
    }

    @Test
    void blindPutKeepsUnknownFieldsWithoutReading() {
        record Bare(int weight) {}
        ObjectMapper.of(Bare.class).put(share, KEY, new Bare(9));

        assertThat(share.hasRead(KEY)).isFalse();
        assertThat(stored().weight()).isEqualTo(9);
        assertThat(stored().owner()).isEqualTo("Harborline");
    }

    @Test
    void blindPutOfNullRemovesTheField() {
        record Owned(@Nullable String owner) {}
        ObjectMapper.of(Owned.class).put(share, KEY, new Owned(null));
        assertThat(stored().owner()).isNull();
    }

    @Test
    void constantNamedUnknownStandsInAndIsNotWrittenBack() {
        enum Tolerant {
            LOADED,
            UNKNOWN
        }
        record Box(int weight, Tolerant status) {}
        ObjectMapper<Box> mapper = ObjectMapper.of(Box.class);

        assertThat(mapper.get(share, KEY)).isEqualTo(new Box(1, Tolerant.UNKNOWN));
        mapper.put(share, KEY, new Box(2, Tolerant.UNKNOWN));
        assertThat(stored().status()).isEqualTo(NewStatus.QUARANTINED);
    }

    @Test
    void anElementThatMayHaveBeenRebuiltIsRefusedRatherThanStripped() {
        record Routed(List<OldStop> route) {}
        ObjectMapper<Routed> mapper = ObjectMapper.of(Routed.class);
        var rebuilt = new Routed(List.of(new OldStop("Hull"), new OldStop("Kiel")));

        assertThatThrownBy(() -> mapper.put(share, KEY, rebuilt)).isInstanceOf(MappingException.class);
        assertThat(stored()).isEqualTo(STORED);

        List<OldStop> read = Objects.requireNonNull(mapper.get(share, KEY)).route();
        mapper.put(
                share,
                KEY,
                new Routed(read.stream().filter(new OldStop("Kiel")::equals).toList()));
        mapper.put(share, KEY, rebuilt);
        assertThat(stored().route()).containsExactly(new NewStop("Hull", 0), new NewStop("Kiel", 2));
    }

    @Test
    void soIsOneOfASet() {
        record NewTour(Set<NewStop> stops) {}
        record OldTour(Set<OldStop> stops) {}
        ShareWriter tours =
                shareWith(ObjectMapper.of(NewTour.class).encode(new NewTour(Set.of(new NewStop("Oslo", 4)))));

        assertThatThrownBy(
                        () -> ObjectMapper.of(OldTour.class).put(tours, KEY, new OldTour(Set.of(new OldStop("Hull")))))
                .isInstanceOf(MappingException.class);
    }

    @Test
    void soIsOneThatHasAnEqualBesideIt() {
        record NewTour(List<NewStop> stops) {}
        record OldTour(List<OldStop> stops) {}
        var twice = new NewTour(List.of(new NewStop("Oslo", 4), new NewStop("Oslo", 4)));
        ShareWriter tours = shareWith(ObjectMapper.of(NewTour.class).encode(twice));
        var rebuilt = new OldTour(List.of(new OldStop("Oslo"), new OldStop("Hull")));

        assertThatThrownBy(() -> ObjectMapper.of(OldTour.class).put(tours, KEY, rebuilt))
                .isInstanceOf(MappingException.class);
    }

    @Test
    void anElementCanBeAddedBesideOnesThatHaveAnUnknownFieldAndLackAKnownOne() {
        record Halt(String port, int hours) {}
        record Routed(List<Halt> route) {}
        ObjectMapper<Routed> mapper = ObjectMapper.of(Routed.class);
        List<Halt> route =
                new ArrayList<>(Objects.requireNonNull(mapper.get(share, KEY)).route());
        route.add(new Halt("Hull", 3));

        mapper.put(share, KEY, new Routed(route));

        assertThat(stored().route())
                .containsExactly(new NewStop("Riga", 1), new NewStop("Kiel", 2), new NewStop("Hull", 0));
    }

    @Test
    void aConstructorThatAssertsItsEnumDoesNotFailAPut() {
        record Strict(OldStatus status) {
            Strict {
                assertThat(status).isNotNull();
            }
        }

        assertThat(putReads(Strict.class, new Strict(OldStatus.LOADED))).isFalse();
    }

    @Test
    void anUnknownConstantThatIsCopiedAloneIsRefusedRatherThanReplaced() {
        enum Lone {
            LOADED,
            UNKNOWN
        }
        ObjectMapper<Lone> mapper = ObjectMapper.of(Lone.class);
        ObjectMapper<NewStatus> newer = ObjectMapper.of(NewStatus.class);
        ShareWriter statuses = shareWith(newer.encode(NewStatus.QUARANTINED));
        Key other = Key.of("other");
        mapper.put(statuses, Key.of("meant"), Lone.UNKNOWN);

        Lone read = Objects.requireNonNull(mapper.get(statuses, KEY));

        assertThatThrownBy(() -> mapper.put(statuses, other, read)).isInstanceOf(MappingException.class);
        assertThatThrownBy(() -> mapper.encode(read)).isInstanceOf(MappingException.class);
        mapper.put(statuses, KEY, read);
        assertThat(newer.get(statuses, KEY)).isEqualTo(NewStatus.QUARANTINED);
        mapper.overwrite(statuses, other, Lone.UNKNOWN);
        assertThat(mapper.get(statuses, other)).isEqualTo(Lone.UNKNOWN);
    }

    enum Place {
        YARD,
        CUSTOMS,
        RAIL
    }

    enum OldPlace {
        YARD,
        UNKNOWN
    }

    record Trip(Place next, List<Place> later, Map<String, Place> named) {}

    record OldTrip(OldPlace next, List<OldPlace> later, Map<String, OldPlace> named) {}

    @Test
    void anEditThatMayDropTheWrongUnknownConstantFromAListIsRefused() {
        var stored = new Trip(Place.YARD, List.of(Place.CUSTOMS, Place.YARD, Place.RAIL), Map.of());

        assertThatThrownBy(() ->
                        edited(stored, trip -> withLater(trip, trip.later().subList(1, 3))))
                .isInstanceOf(MappingException.class);
        assertThat(edited(stored, trip -> withLater(trip, List.of(OldPlace.UNKNOWN, OldPlace.UNKNOWN)))
                        .later())
                .containsExactly(Place.CUSTOMS, Place.RAIL);
        assertThat(edited(stored, trip -> withLater(trip, List.of(OldPlace.YARD)))
                        .later())
                .containsExactly(Place.YARD);
    }

    @Test
    void anEditThatMayMoveAnUnknownConstantWithinItsObjectIsRefused() {
        var inList = new Trip(Place.YARD, List.of(Place.RAIL), Map.of());
        var inMap = new Trip(Place.YARD, List.of(), Map.of("a", Place.RAIL));

        assertThatThrownBy(() -> edited(inList, trip -> new OldTrip(trip.later().get(0), List.of(), Map.of())))
                .isInstanceOf(MappingException.class);
        assertThatThrownBy(() ->
                        edited(inMap, trip -> new OldTrip(trip.next(), List.of(), Map.of("b", OldPlace.UNKNOWN))))
                .isInstanceOf(MappingException.class);
        assertThatThrownBy(() -> ObjectMapper.of(OldTrip.class)
                        .update(
                                shareWith(ObjectMapper.of(Trip.class).encode(inList)),
                                KEY,
                                Update.set("next", OldPlace.UNKNOWN).andSet("later", List.of())))
                .isInstanceOf(MappingException.class);
    }

    @Test
    void anEditThatMayMoveOneUnknownConstantOverAnotherIsRefusedButAnUpdateIsNot() {
        var stored = new Trip(Place.CUSTOMS, List.of(Place.RAIL), Map.of());
        ShareWriter trips = shareWith(ObjectMapper.of(Trip.class).encode(stored));

        assertThatThrownBy(() -> edited(stored, trip -> new OldTrip(trip.later().get(0), List.of(), Map.of())))
                .isInstanceOf(MappingException.class);
        ObjectMapper.of(OldTrip.class).update(trips, KEY, Update.set("later", List.of()));

        assertThat(ObjectMapper.of(Trip.class).get(trips, KEY)).isEqualTo(new Trip(Place.CUSTOMS, List.of(), Map.of()));
    }

    @Test
    void anEditThatReordersAListWithSeveralUnknownConstantsIsRefused() {
        var stored = new Trip(Place.YARD, List.of(Place.CUSTOMS, Place.YARD, Place.RAIL), Map.of());
        List<OldPlace> rotated = List.of(OldPlace.YARD, OldPlace.UNKNOWN, OldPlace.UNKNOWN);

        assertThatThrownBy(() -> edited(stored, trip -> withLater(trip, rotated)))
                .isInstanceOf(MappingException.class);
    }

    @Test
    void soIsOneThatMovesAnUnknownConstantAsANullOrIntoAKey() {
        record Leg(NewStatus from, NewStatus to, Map<Place, Integer> seen, Place next) {}
        record OldLeg(@Nullable OldStatus from, @Nullable OldStatus to, Map<OldPlace, Integer> seen, OldPlace next) {}
        byte[] object = ObjectMapper.of(Leg.class)
                .encode(new Leg(NewStatus.EMPTY, NewStatus.QUARANTINED, Map.of(), Place.RAIL));

        for (OldLeg moved : List.of(
                new OldLeg(null, OldStatus.LOADED, Map.of(), OldPlace.UNKNOWN),
                new OldLeg(OldStatus.EMPTY, null, Map.of(OldPlace.UNKNOWN, 1), OldPlace.YARD))) {
            assertThatThrownBy(() -> ObjectMapper.of(OldLeg.class).put(shareWith(object), KEY, moved))
                    .isInstanceOf(MappingException.class);
        }
    }

    record Stay(String port, Place place) {}

    record OldStay(String port, OldPlace place) {}

    record Plan(Stay first, List<Stay> rest) {}

    record OldPlan(OldStay first, List<OldStay> rest) {}

    private static final Plan PLAN = new Plan(
            new Stay("Oslo", Place.YARD), List.of(new Stay("Riga", Place.CUSTOMS), new Stay("Kiel", Place.RAIL)));

    @Test
    void aMoveOverAnotherUnknownConstantIsRefusedInANestedMapOrList() {
        var inMap = new Trip(Place.YARD, List.of(), Map.of("a", Place.CUSTOMS, "b", Place.RAIL));
        var inList = new Trip(Place.RAIL, List.of(Place.CUSTOMS), Map.of());

        assertRefused(() -> edited(inMap, trip -> new OldTrip(trip.next(), List.of(), Map.of("a", OldPlace.UNKNOWN))));
        assertRefused(() -> edited(inList, trip -> new OldTrip(OldPlace.YARD, List.of(trip.next()), Map.of())));
    }

    @Test
    void soIsOneInANestedRecord() {
        var stored = new Plan(new Stay("Oslo", Place.CUSTOMS), List.of(new Stay("Kiel", Place.RAIL)));

        assertRefused(() -> edited(
                stored,
                OldPlan.class,
                plan -> new OldPlan(new OldStay("Oslo", plan.rest().get(0).place()), List.of())));
    }

    record History(NewStatus status, @Nullable NewStatus previous) {}

    @Test
    void soIsOneIntoAFieldThatLookedTheSameBefore() {
        record OldHistory(
                @Nullable OldStatus status, @Nullable OldStatus previous) {}

        assertRefused(() -> edited(
                new History(NewStatus.QUARANTINED, null),
                OldHistory.class,
                read -> new OldHistory(OldStatus.LOADED, read.status())));
    }

    @Test
    void soIsOneOfAConstantThatAConstructorHasReplacedByADefault() {
        record OldHistory(OldStatus status, OldStatus previous) {
            OldHistory {
                status = Objects.requireNonNullElse(status, OldStatus.EMPTY);
            }
        }
        var stored = new History(NewStatus.QUARANTINED, NewStatus.LOADED);
        ObjectMapper<OldHistory> older = ObjectMapper.of(OldHistory.class);
        byte[] object = ObjectMapper.of(History.class).encode(stored);
        ShareWriter blind = shareWith(object);

        assertRefused(() -> edited(stored, OldHistory.class, read -> new OldHistory(OldStatus.LOADED, read.status())));
        assertRefused(() -> older.put(shareWith(object), KEY, new OldHistory(OldStatus.LOADED, OldStatus.EMPTY)));
        assertRefused(() ->
                older.update(blind, KEY, Update.set("status", OldStatus.LOADED).andSet("previous", OldStatus.EMPTY)));
        assertThat(blind.hasRead(KEY)).as("a refusal rests on a read").isTrue();

        assertThat(edited(stored, OldHistory.class, read -> new OldHistory(OldStatus.LOADED, read.previous())))
                .isEqualTo(new History(NewStatus.LOADED, NewStatus.LOADED));
        older.update(blind, KEY, Update.set("status", OldStatus.EMPTY));
        assertThat(ObjectMapper.of(History.class).get(blind, KEY))
                .isEqualTo(new History(NewStatus.EMPTY, NewStatus.LOADED));
    }

    @Test
    void soIsOneIntoAPlaceWhereAConstructorGivesADefault() {
        record Log(NewStatus status, NewStatus previous, List<NewStatus> steps) {}
        record OldLog(OldStatus status, OldStatus previous, List<OldStatus> steps) {
            OldLog {
                previous = Objects.requireNonNullElse(previous, OldStatus.EMPTY);
                steps = steps.stream()
                        .map(step -> Objects.requireNonNullElse(step, OldStatus.EMPTY))
                        .toList();
            }
        }
        var stored = new Log(NewStatus.QUARANTINED, NewStatus.LOADED, List.of());
        OldStatus loaded = OldStatus.LOADED;

        assertRefused(() -> edited(stored, OldLog.class, log -> new OldLog(loaded, log.status(), List.of())));
        assertRefused(() -> edited(
                stored, OldLog.class, log -> new OldLog(loaded, loaded, Collections.singletonList(log.status()))));
        assertThat(edited(stored, OldLog.class, log -> new OldLog(loaded, loaded, List.of(loaded))))
                .isEqualTo(new Log(NewStatus.LOADED, NewStatus.LOADED, List.of(NewStatus.LOADED)));
    }

    @Test
    void anEditOfAListWhoseConstructorReplacesOrRemovesUnknownConstantsIsRefused() {
        record Log(int weight, List<NewStatus> steps) {}
        record Replacing(int weight, List<OldStatus> steps) {
            Replacing {
                steps = steps.stream()
                        .map(step -> Objects.requireNonNullElse(step, OldStatus.EMPTY))
                        .toList();
            }
        }
        record Removing(int weight, List<OldStatus> steps) {
            Removing {
                steps = steps.stream().filter(Objects::nonNull).toList();
            }
        }
        var stored = new Log(1, List.of(NewStatus.QUARANTINED));
        var heavier = new Log(2, stored.steps());

        assertRefused(() -> edited(
                stored,
                Replacing.class,
                log -> new Replacing(1, List.of(log.steps().get(0), OldStatus.LOADED))));
        assertRefused(() -> edited(stored, Removing.class, log -> new Removing(1, List.of(OldStatus.LOADED))));
        assertThat(edited(stored, Replacing.class, log -> new Replacing(2, log.steps())))
                .isEqualTo(heavier);
        assertThat(edited(stored, Removing.class, log -> new Removing(2, log.steps())))
                .isEqualTo(heavier);
    }

    @Test
    void recordsThatWereReadAreDroppedAndMovedFreelyWithTheirUnknownConstants() {
        assertThat(edited(
                        PLAN,
                        OldPlan.class,
                        plan -> new OldPlan(plan.first(), plan.rest().subList(1, 2))))
                .isEqualTo(new Plan(PLAN.first(), PLAN.rest().subList(1, 2)));
        assertThat(edited(PLAN, OldPlan.class, plan -> new OldPlan(plan.rest().get(1), List.of())))
                .isEqualTo(new Plan(PLAN.rest().get(1), List.of()));
        assertThat(edited(PLAN, OldPlan.class, plan -> new OldPlan(plan.first(), plan.rest())))
                .isEqualTo(PLAN);
    }

    @Test
    void aSwapOfTwoUnknownConstantsIsRefusedButAnEditBesideThemIsNot() {
        var stored = new Trip(Place.CUSTOMS, List.of(Place.RAIL), Map.of());

        assertRefused(() -> edited(stored, trip -> new OldTrip(trip.later().get(0), List.of(trip.next()), Map.of())));

        assertThat(edited(stored, trip -> new OldTrip(trip.next(), trip.later(), Map.of("a", OldPlace.YARD))))
                .isEqualTo(new Trip(Place.CUSTOMS, List.of(Place.RAIL), Map.of("a", Place.YARD)));
        assertThat(edited(stored, trip -> trip)).isEqualTo(stored);
    }

    @Test
    void aSwapIsRefusedAlsoIfTheStoredObjectLacksAFieldThatThisVersionWrites() {
        record Leg(Place from, Place to) {}
        record OldLeg(OldPlace from, OldPlace to, int priority) {}

        assertRefused(() -> edited(
                new Leg(Place.CUSTOMS, Place.RAIL),
                OldLeg.class,
                leg -> new OldLeg(leg.to(), leg.from(), leg.priority())));
    }

    @Test
    void andInAnUpdateThatNamesOnlySomeOfThoseFields() {
        record Leg(Place from, Place to) {}
        record OldLeg(OldPlace from, OldPlace to, int priority, int weight) {}
        ShareWriter legs = shareWith(ObjectMapper.of(Leg.class).encode(new Leg(Place.CUSTOMS, Place.RAIL)));
        ObjectMapper<OldLeg> older = ObjectMapper.of(OldLeg.class);
        OldLeg leg = Objects.requireNonNull(older.get(legs, KEY));
        Update swap = Update.set("from", leg.to()).andSet("to", leg.from()).andSet("priority", leg.priority());

        assertRefused(() -> older.update(legs, KEY, swap));
    }

    @Test
    @ExpectedToFail(
            withExceptions = AssertionError.class,
            value = "The call is the same as that of the edit above, which must keep both where they are")
    void twoUnknownConstantsCanBeSwappedInAnEditThatAlsoChangesSomethingElse() {
        var stored = new Trip(Place.CUSTOMS, List.of(Place.RAIL), Map.of());

        assertThat(edited(
                        stored,
                        trip -> new OldTrip(trip.later().get(0), List.of(trip.next()), Map.of("a", OldPlace.YARD))))
                .isEqualTo(new Trip(Place.RAIL, List.of(Place.CUSTOMS), Map.of("a", Place.YARD)));
    }

    @Test
    void aNestedSetThatIsWrittenBackKeepsAllTheElementsThatAreReadAsOne() {
        record Seal(int id, @Nullable String sealer) {}
        record Box(Set<Seal> seals) {}
        record OtherSeal(int id, int kg) {}
        record OtherBox(Set<OtherSeal> seals) {}
        var stored = new Box(Set.of(new Seal(1, null), new Seal(1, "Bob")));
        ShareWriter boxes = shareWith(ObjectMapper.of(Box.class).encode(stored));
        ObjectMapper<OtherBox> other = ObjectMapper.of(OtherBox.class);

        other.put(boxes, KEY, Objects.requireNonNull(other.get(boxes, KEY)));

        assertThat(ObjectMapper.of(Box.class).get(boxes, KEY)).isEqualTo(stored);
    }

    @Test
    void aGuardHoldsForAFieldWithUnknownPartsAsItWasReadBesideOneThatIsMissing() {
        record Ranked(OldStop next, int rank) {}
        byte[] object = Objects.requireNonNull(share.peek(KEY));
        Ranked read = Objects.requireNonNull(ObjectMapper.of(Ranked.class).get(share, KEY));

        ObjectMapper.of(Ranked.class)
                .update(
                        share,
                        KEY,
                        Update.set("rank", 1).onlyIf("next", read.next()).onlyIf("rank", read.rank()));

        assertThat(share.toPart(1).guards()).allMatch(guard -> guard.holdsFor(object));
    }

    private static OldTrip withLater(OldTrip trip, List<OldPlace> later) {
        return new OldTrip(trip.next(), later, trip.named());
    }

    private static Trip edited(Trip stored, UnaryOperator<OldTrip> edit) {
        return edited(stored, OldTrip.class, edit);
    }

    private static <N, O> N edited(N stored, Class<O> oldType, UnaryOperator<O> edit) {
        @SuppressWarnings("unchecked")
        ObjectMapper<N> newer = ObjectMapper.of((Class<N>) stored.getClass());
        ObjectMapper<O> older = ObjectMapper.of(oldType);
        ShareWriter objects = shareWith(newer.encode(stored));
        older.put(objects, KEY, edit.apply(Objects.requireNonNull(older.get(objects, KEY))));
        return newer.decode(Objects.requireNonNull(objects.peek(KEY)));
    }

    private static void assertRefused(ThrowingCallable edit) {
        assertThatThrownBy(edit).isInstanceOf(MappingException.class).hasMessageStartingWith("This edit");
    }

    @Test
    void anElementOfANestedSetThatWasReadElsewhereBringsItsOwnUnknownFields() {
        record Calls(Set<NewStop> stops) {}
        record OldCalls(Set<OldStop> stops) {}
        ObjectMapper<Calls> newer = ObjectMapper.of(Calls.class);
        ObjectMapper<OldCalls> older = ObjectMapper.of(OldCalls.class);
        var source = new Calls(Set.of(new NewStop("Oslo", 1), new NewStop("Oslo", 2)));
        ShareWriter calls = shareWith(newer.encode(source));
        Key other = Key.of("other");
        newer.put(calls, other, new Calls(Set.of(new NewStop("Oslo", 3))));

        Set<OldStop> read = Objects.requireNonNull(older.get(calls, KEY)).stops();
        older.put(calls, other, new OldCalls(read));
        older.put(calls, KEY, new OldCalls(read));

        assertThat(newer.get(calls, other)).isEqualTo(new Calls(Set.of(new NewStop("Oslo", 1))));
        assertThat(newer.get(calls, KEY)).isEqualTo(source);
    }

    @Test
    void aGuardDoesNotPassOverAnUnknownConstant() {
        byte[] object = Objects.requireNonNull(share.peek(KEY));
        ShareWriter defaulting = shareWith(object);

        old.update(share, KEY, Update.set("weight", 2).onlyIf("history", Set.of(OldStatus.LOADED)));
        ObjectMapper.of(Defaulting.class)
                .update(defaulting, KEY, Update.set("weight", 2).onlyIf("status", OldStatus.EMPTY));

        assertThat(share.toPart(1).guards()).anyMatch(guard -> !guard.holdsFor(object));
        assertThat(defaulting.toPart(1).guards()).anyMatch(guard -> !guard.holdsFor(object));
    }

    @Test
    void aGuardHoldsForWhatAMissingFieldIsReadAs() {
        byte[] object = ObjectMapper.of(OldStop.class).encode(new OldStop("Oslo"));
        ShareWriter current = shareWith(object);
        ShareWriter stale = shareWith(ObjectMapper.of(NewStop.class).encode(new NewStop("Oslo", 4)));
        ShareWriter failing = shareWith(object);

        ObjectMapper.of(NewStop.class)
                .update(current, KEY, Update.set("berth", 1).onlyIf("berth", 0));
        ObjectMapper.of(NewStop.class).update(stale, KEY, Update.set("berth", 1).onlyIf("berth", 0));
        ObjectMapper.of(NewStop.class)
                .update(failing, KEY, Update.set("berth", 1).onlyIf("berth", 0).onlyIf("port", "Riga"));

        assertThat(current.toPart(1).guards()).allMatch(guard -> guard.holdsFor(object));
        assertThat(current.hasRead(KEY)).isTrue();
        assertThat(stale.hasRead(KEY))
                .as("a newer object makes it run again, and does not fail the guard")
                .isTrue();
        assertThat(failing.toPart(1).guards()).anyMatch(guard -> !guard.holdsFor(object));
    }

    @Test
    void anUnknownConstantThatIsCopiedOverAnotherIsRefusedRatherThanDropped() {
        enum Bare {
            UNKNOWN
        }
        ObjectMapper<Bare> mapper = ObjectMapper.of(Bare.class);
        ObjectMapper<NewStatus> newer = ObjectMapper.of(NewStatus.class);
        ShareWriter statuses = shareWith(newer.encode(NewStatus.QUARANTINED));
        Key other = Key.of("other");
        newer.put(statuses, other, NewStatus.EMPTY);
        Key meant = Key.of("meant");
        mapper.put(statuses, meant, Bare.UNKNOWN);

        Bare read = Objects.requireNonNull(mapper.get(statuses, KEY));

        assertThatThrownBy(() -> mapper.put(statuses, meant, read)).isInstanceOf(MappingException.class);
        assertThatThrownBy(() -> mapper.put(statuses, other, read)).isInstanceOf(MappingException.class);
    }

    @Test
    void theConstantUnknownItselfIsRefusedRatherThanDroppedOverAnUnknownConstant() {
        enum Unread {
            UNKNOWN
        }
        enum Copied {
            UNKNOWN
        }
        ShareWriter statuses = shareWith(ObjectMapper.of(NewStatus.class).encode(NewStatus.QUARANTINED));
        ObjectMapper<Copied> mapper = ObjectMapper.of(Copied.class);
        Key meant = Key.of("meant");
        mapper.put(statuses, meant, Copied.UNKNOWN);
        Copied read = Objects.requireNonNull(mapper.get(statuses, meant));
        assertThat(mapper.get(statuses, KEY)).isEqualTo(Copied.UNKNOWN);

        assertThatThrownBy(() -> mapper.put(statuses, KEY, read)).isInstanceOf(MappingException.class);
        for (int run = 0; run < 2; run++) {
            assertThatThrownBy(() -> ObjectMapper.of(Unread.class).put(statuses, KEY, Unread.UNKNOWN))
                    .isInstanceOf(MappingException.class);
        }
    }

    @Test
    void aPutOfWhatWasReadKeepsAnUnknownConstantAndAnOverwriteReplacesIt() {
        enum Seen {
            UNKNOWN
        }
        ObjectMapper<Seen> mapper = ObjectMapper.of(Seen.class);
        byte[] quarantined = ObjectMapper.of(NewStatus.class).encode(NewStatus.QUARANTINED);
        ShareWriter statuses = shareWith(quarantined);
        assertThat(mapper.get(statuses, KEY)).isEqualTo(Seen.UNKNOWN);

        mapper.put(statuses, KEY, Seen.UNKNOWN);
        assertThat(statuses.get(KEY)).isEqualTo(quarantined);

        mapper.overwrite(statuses, KEY, Seen.UNKNOWN);
        assertThat(ObjectMapper.of(String.class).get(statuses, KEY)).isEqualTo("UNKNOWN");
    }

    @Test
    void anUpdateOfANestedRecordKeepsItsUnknownFields() {
        old.update(share, KEY, Update.set("weight", 2));
        assertThat(share.hasRead(KEY)).isFalse();

        old.update(share, KEY, Update.set("next", new OldStop("Bergen")));

        assertThat(share.hasRead(KEY)).isTrue();
        assertThat(stored().next()).isEqualTo(new NewStop("Bergen", 4));
    }

    @Test
    void aPutThatCouldKeepANestedPartReadsThoughItsSnapshotShowsNone() {
        record Bound(OldStop next) {}
        record Marked(@Nullable OldStatus status) {}
        record Past(Set<OldStatus> history) {}

        assertThat(putReads(Bound.class, new Bound(new OldStop("Hull")))).isTrue();
        assertThat(putReads(Past.class, new Past(Set.of()))).isTrue();
        assertThat(putReads(Marked.class, new Marked(null))).isTrue();
        assertThat(putReads(Marked.class, new Marked(OldStatus.LOADED))).isFalse();
        assertThat(putReads(Defaulting.class, new Defaulting(1, OldStatus.EMPTY)))
                .isTrue();
        assertThat(putReads(Defaulting.class, new Defaulting(1, OldStatus.LOADED)))
                .isFalse();
    }

    @Test
    void anUnknownConstantSurvivesAConstructorThatGivesADefault() {
        ObjectMapper<Defaulting> mapper = ObjectMapper.of(Defaulting.class);
        Defaulting box = Objects.requireNonNull(mapper.get(share, KEY));

        assertThat(ObjectMapper.of(NewBox.class).decode(mapper.encode(box))).isEqualTo(STORED);
        mapper.put(share, KEY, new Defaulting(2, box.status()));
        assertThat(stored().status()).isEqualTo(NewStatus.QUARANTINED);
        mapper.put(share, KEY, new Defaulting(2, OldStatus.LOADED));
        assertThat(stored().status()).isEqualTo(NewStatus.LOADED);
    }

    @Test
    void aNumberThatWasWidenedIsReadWhereItFits() {
        byte[] five = ObjectMapper.of(BigDecimal.class).encode(new BigDecimal("5.00"));
        byte[] half = ObjectMapper.of(BigDecimal.class).encode(new BigDecimal("0.5"));

        assertThat(ObjectMapper.of(Integer.class).decode(five)).isEqualTo(5);
        assertThat(ObjectMapper.of(Double.class).decode(half)).isEqualTo(0.5);
        assertThatThrownBy(() -> ObjectMapper.of(Integer.class).decode(half)).isInstanceOf(MappingException.class);
    }

    record Charge(String port, BigDecimal fee) {}

    record OldCharge(String port, int fee) {}

    record Bill(int weight, BigDecimal fee, List<BigDecimal> extras, Charge last) {}

    record OldBill(int weight, int fee, List<Integer> extras, OldCharge last) {}

    private static final BigDecimal FIVE = new BigDecimal("5.00");
    private static final Bill BILL = new Bill(1, FIVE, List.of(FIVE), new Charge("Oslo", FIVE));

    @Test
    void aWidenedNumberKeepsItsScaleUntilItIsChanged() {
        assertThat(edited(BILL, OldBill.class, bill -> new OldBill(2, 5, List.of(6, 5), new OldCharge("Hull", 5))))
                .isEqualTo(new Bill(2, FIVE, List.of(new BigDecimal(6), FIVE), new Charge("Hull", FIVE)));
        assertThat(edited(BILL, OldBill.class, bill -> new OldBill(1, 6, bill.extras(), bill.last())))
                .isEqualTo(new Bill(1, new BigDecimal(6), BILL.extras(), BILL.last()));
    }

    @Test
    void alsoInAMoveABlindPutAndAnUpdateOfItsList() {
        ObjectMapper<Charge> newer = ObjectMapper.of(Charge.class);
        ObjectMapper<OldCharge> older = ObjectMapper.of(OldCharge.class);
        ShareWriter charges = shareWith(newer.encode(BILL.last()));
        ShareWriter bills = shareWith(ObjectMapper.of(Bill.class).encode(BILL));

        older.put(charges, KEY, new OldCharge("Hull", 5));
        ObjectMapper.of(OldBill.class).update(bills, KEY, Update.set("extras", List.of(5, 6)));

        assertThat(newer.decode(older.encode(older.decode(newer.encode(BILL.last())))))
                .isEqualTo(BILL.last());
        assertThat(charges.hasRead(KEY)).isTrue();
        assertThat(newer.get(charges, KEY)).isEqualTo(new Charge("Hull", FIVE));
        assertThat(ObjectMapper.of(Bill.class).get(bills, KEY))
                .isEqualTo(new Bill(1, FIVE, List.of(FIVE, new BigDecimal(6)), BILL.last()));
    }

    @Test
    void aGuardHoldsForAWidenedNumberWhateverItsScale() {
        byte[] object = ObjectMapper.of(Bill.class).encode(BILL);
        ShareWriter bills = shareWith(object);
        Update update = Update.set("weight", 2)
                .onlyIf("fee", 5)
                .onlyIf("extras", List.of(5))
                .onlyIf("last", new OldCharge("Oslo", 5));

        ObjectMapper.of(OldBill.class).update(bills, KEY, update);

        assertThat(bills.toPart(1).guards()).allMatch(guard -> guard.holdsFor(object));
    }

    @Test
    void aNumberThatIsReadRoundedIsKeptUntilItIsChanged() {
        record Exact(int weight, double tilt, double far, long serial) {}
        record Rough(int weight, float tilt, float far, double serial) {}
        var stored = new Exact(1, 0.1, 1e300, Long.MAX_VALUE - 1);

        assertThat(edited(stored, Rough.class, read -> read)).isEqualTo(stored);
        assertThat(edited(stored, Rough.class, read -> new Rough(2, 0.5f, read.far(), read.serial())))
                .isEqualTo(new Exact(2, 0.5, 1e300, Long.MAX_VALUE - 1));
    }

    /** Another program may have stored that record in another form since the snapshot. */
    @Test
    void aGuardOnANestedRecordThatTheCopyDoesNotShowReadsItsKey() {
        ShareWriter bills = shareWith(ObjectMapper.of(Bill.class).encode(BILL));

        ObjectMapper.of(Bill.class)
                .update(bills, KEY, Update.set("weight", 2).onlyIf("last", new Charge("Hull", FIVE)));

        assertThat(bills.hasRead(KEY)).isTrue();
    }

    @Test
    void andSoDoesOneThatTheCopyShows() {
        ShareWriter bills = shareWith(ObjectMapper.of(Bill.class).encode(BILL));

        ObjectMapper.of(Bill.class).update(bills, KEY, Update.set("weight", 2).onlyIf("last", BILL.last()));

        assertThat(bills.hasRead(KEY)).isTrue();
    }

    @Test
    void andOneOnARecordOrAListOfRecordsThatWasRead() {
        record Route(int weight, NewStop last, List<NewStop> stops) {}
        ObjectMapper<Route> mapper = ObjectMapper.of(Route.class);
        byte[] stored = mapper.encode(new Route(1, new NewStop("Oslo", 1), List.of(new NewStop("Hull", 2))));
        Route read = mapper.decode(stored);

        Map.of("last", read.last(), "stops", read.stops()).forEach((field, value) -> {
            ShareWriter routes = shareWith(stored);
            mapper.update(routes, KEY, Update.set("weight", 2).onlyIf(field, value));
            assertThat(routes.hasRead(KEY)).as(field).isTrue();
        });
    }

    @Test
    void andOneOnAFloat() {
        record Box(int weight, float tons) {}
        ShareWriter boxes = shareWith(ObjectMapper.of(Box.class).encode(new Box(1, 7)));

        ObjectMapper.of(Box.class).update(boxes, KEY, Update.set("weight", 2).onlyIf("tons", 12.3f));

        assertThat(boxes.hasRead(KEY)).isTrue();
    }

    @Test
    void andOneOnADecimal() {
        ShareWriter bills = shareWith(ObjectMapper.of(Bill.class).encode(BILL));

        ObjectMapper.of(Bill.class).update(bills, KEY, Update.set("weight", 2).onlyIf("fee", new BigDecimal("7")));

        assertThat(bills.hasRead(KEY)).isTrue();
    }

    @Test
    void aBuiltElementDoesNotTakeTheFieldsOfAnEqualOneThatWasReadAndStays() {
        record Route(List<NewStop> stops) {}
        record OldRoute(List<OldStop> stops) {}
        var stored = new Route(List.of(new NewStop("Hull", 1), new NewStop("Kiel", 2)));

        assertRefused(() -> edited(
                stored,
                OldRoute.class,
                read -> new OldRoute(List.of(new OldStop("Kiel"), read.stops().get(1)))));
        assertThat(edited(
                        stored,
                        OldRoute.class,
                        read -> new OldRoute(List.of(
                                new OldStop("Hull"),
                                read.stops().get(0),
                                read.stops().get(1)))))
                .isEqualTo(new Route(List.of(new NewStop("Hull", 0), new NewStop("Hull", 1), new NewStop("Kiel", 2))));
    }

    @Test
    void droppingOneElementAndRenumberingTheOthersIsRefused() {
        record Lift(int number, String container) {}
        record Plan(List<Lift> list, Set<Lift> set) {}
        record OldLift(int number) {}
        record OldPlan(List<OldLift> list, Set<OldLift> set) {}
        List<Lift> lifts = List.of(new Lift(1, "MSKU1"), new Lift(2, "TGHU2"));
        var stored = new Plan(lifts, Set.copyOf(lifts));

        assertRefused(() -> edited(stored, OldPlan.class, read -> new OldPlan(List.of(new OldLift(1)), read.set())));
        assertRefused(() -> edited(stored, OldPlan.class, read -> new OldPlan(read.list(), Set.of(new OldLift(1)))));
        assertThat(edited(stored, OldPlan.class, read -> new OldPlan(read.list().subList(1, 2), read.set())))
                .isEqualTo(new Plan(lifts.subList(1, 2), stored.set()));
    }

    @Test
    void soIsRebuildingAnElementInAnotherList() {
        record Plan(List<NewStop> ahead, Map<String, Set<NewStop>> done) {}
        record OldPlan(List<OldStop> ahead, Map<String, Set<OldStop>> done) {}
        var hull = new NewStop("Hull", 1);
        var stored = new Plan(List.of(hull), Map.of());
        Map<String, Set<OldStop>> rebuilt = Map.of("May", Set.of(new OldStop("Hull")));

        assertRefused(() -> edited(stored, OldPlan.class, read -> new OldPlan(List.of(), rebuilt)));
        assertRefused(() -> ObjectMapper.of(OldPlan.class)
                .update(
                        shareWith(ObjectMapper.of(Plan.class).encode(stored)),
                        KEY,
                        Update.set("ahead", List.of()).andSet("done", rebuilt)));
        assertThat(edited(
                        stored, OldPlan.class, read -> new OldPlan(List.of(), Map.of("May", Set.copyOf(read.ahead())))))
                .isEqualTo(new Plan(List.of(), Map.of("May", Set.of(hull))));
        assertThat(edited(stored, OldPlan.class, read -> new OldPlan(read.ahead(), rebuilt)))
                .isEqualTo(new Plan(List.of(hull), Map.of("May", Set.of(new NewStop("Hull", 0)))));
    }

    @Test
    void alsoBesideAnEqualOneThatHasNoUnknownFields() {
        record Lift(String state, @Nullable String container) {}
        record Plan(List<Lift> waiting, List<Lift> done) {}
        record OldLift(String state) {}
        record OldPlan(List<OldLift> waiting, List<OldLift> done) {}
        var stored = new Plan(List.of(new Lift("waiting", "MSKU1")), List.of(new Lift("done", null)));

        assertRefused(() -> edited(
                stored,
                OldPlan.class,
                read -> new OldPlan(List.of(), List.of(read.done().get(0), new OldLift("done")))));
    }

    @Test
    void orInAFieldOrAMap() {
        record Plan(List<NewStop> ahead, Optional<NewStop> now, Map<String, NewStop> done) {}
        record OldPlan(List<OldStop> ahead, Optional<OldStop> now, Map<String, OldStop> done) {}
        var hull = new NewStop("Hull", 1);
        var listed = new Plan(List.of(hull), Optional.empty(), Map.of());
        var current = new Plan(List.of(), Optional.of(hull), Map.of());
        var toField = new OldPlan(List.of(), Optional.of(new OldStop("Hull")), Map.of());
        var toMap = new OldPlan(List.of(), Optional.empty(), Map.of("May", new OldStop("Hull")));

        assertRefused(() -> edited(listed, OldPlan.class, read -> toField));
        assertRefused(() -> edited(listed, OldPlan.class, read -> toMap));
        assertRefused(() -> edited(current, OldPlan.class, read -> toMap));
        assertThat(edited(
                        current,
                        OldPlan.class,
                        read -> new OldPlan(List.of(new OldStop("Oslo")), Optional.of(new OldStop("Kiel")), Map.of())))
                .as("an edit in place beside a new element")
                .isEqualTo(new Plan(List.of(new NewStop("Oslo", 0)), Optional.of(new NewStop("Kiel", 1)), Map.of()));
    }

    @Test
    void aRebuiltElementDoesNotTakeTheDigitsOfItsNeighbour() {
        record Exact(String id, String state, double latitude) {}
        record ExactLoad(List<Exact> boxes) {}
        record Box(String id, String state, float latitude) {}
        record Load(List<Box> boxes) {}
        UnaryOperator<Load> lift = load -> new Load(load.boxes().stream()
                .map(box -> new Box(box.id(), "out", box.latitude()))
                .toList());

        assertThat(edited(
                        new ExactLoad(List.of(new Exact("a", "in", 51.5), new Exact("b", "in", 51.500001))),
                        Load.class,
                        lift))
                .isEqualTo(new ExactLoad(List.of(new Exact("a", "out", 51.5), new Exact("b", "out", 51.500001))));
        assertRefused(() -> edited(
                new ExactLoad(List.of(new Exact("a", "in", 51.5), new Exact("a", "in", 51.500001))), Load.class, lift));
    }

    /** TypeScript has stored the one, and Java the other. */
    @Test
    void butAFloatAndItsOwnDecimalAreNoRivals() {
        record Exact(String id, double height) {}
        record ExactLoad(List<Exact> boxes) {}
        record Box(String id, float height) {}
        record Load(List<Box> boxes) {}
        var stored = new ExactLoad(List.of(new Exact("a", 2.6), new Exact("b", 2.6f)));

        assertThat(edited(stored, Load.class, load -> new Load(List.of(new Box("c", 2.6f)))))
                .isEqualTo(new ExactLoad(List.of(new Exact("c", 2.6))));
    }

    /** Release 0.2.0 left that value there when it put the record. */
    @Test
    void anUpdateMatchesARecordBesideAPlainValue() {
        ObjectMapper<NewStop> mapper = ObjectMapper.of(NewStop.class);
        byte[] stored =
                Fields.merge(ObjectMapper.of(String.class).encode("Oslo"), mapper.encode(new NewStop("Oslo", 1)));
        ShareWriter stops = shareWith(stored);

        mapper.update(stops, KEY, Update.set("berth", 2).onlyIf("berth", 1));

        assertThat(stops.toPart(1).guards()).isNotEmpty().allMatch(guard -> guard.holdsFor(stored));
        assertThat(mapper.get(stops, KEY)).isEqualTo(new NewStop("Oslo", 2));
    }

    @Test
    void rebuiltElementsMayShareTheValueOfAFloat() {
        record Exact(String state, double tons, double height) {}
        record ExactLoad(List<Exact> boxes) {}
        record Box(String state, float tons, float height) {}
        record Load(List<Box> boxes) {}
        var stored = new ExactLoad(List.of(new Exact("in", 12.3, 2.6), new Exact("in", 7.1, 2.6)));

        assertThat(edited(
                        stored,
                        Load.class,
                        load -> new Load(load.boxes().stream()
                                .map(box -> new Box("out", box.tons(), box.height()))
                                .toList())))
                .isEqualTo(new ExactLoad(List.of(new Exact("out", 12.3, 2.6), new Exact("out", 7.1, 2.6))));
    }

    /** TypeScript has only doubles. */
    @Test
    void aRebuiltElementKeepsTheDigitsOfItsFloats() {
        record Exact(String state, double tons) {}
        record ExactLoad(List<Exact> boxes, Set<Exact> spares) {}
        record Box(String state, float tons) {}
        record Load(List<Box> boxes, Set<Box> spares) {}
        var stored = new ExactLoad(
                List.of(new Exact("in", 12.3), new Exact("in", 0.1 + 0.2)), Set.of(new Exact("in", 12345.678)));
        UnaryOperator<Box> lift = box -> new Box("lifted", box.tons());

        assertThat(edited(
                        stored,
                        Load.class,
                        load -> new Load(
                                load.boxes().stream().map(lift).toList(),
                                Set.of(lift.apply(load.spares().iterator().next())))))
                .isEqualTo(new ExactLoad(
                        List.of(new Exact("lifted", 12.3), new Exact("lifted", 0.1 + 0.2)),
                        Set.of(new Exact("lifted", 12345.678))));

        var alike = new ExactLoad(List.of(new Exact("in", 0.3), new Exact("out", 0.1 + 0.2)), Set.of());
        assertRefused(() -> edited(
                alike,
                Load.class,
                load -> new Load(load.boxes().stream().map(lift).toList(), Set.of())));
    }

    /** To a version that gives a missing field a default, a null is another value. */
    @Test
    void aStoredNullIsKeptUntilItsFieldIsChanged() {
        record Noted(@Nullable String note, int rank, int weight) {}
        record Holder(Noted box) {}
        ObjectMapper<Noted> mapper = ObjectMapper.of(Noted.class);
        byte[] nulls = Fields.merge(Fields.of("note", Values.NULL), Fields.of("rank", Values.NULL));
        byte[] object = Fields.merge(nulls, Fields.of("weight", Values.ofLong(1)));
        byte[] holder = Fields.of("box", Tag.RECORD.with(object));
        ShareWriter afterRead = shareWith(object);
        ShareWriter blind = shareWith(object);
        ShareWriter updated = shareWith(object);
        ShareWriter guarded = shareWith(holder);

        Noted read = Objects.requireNonNull(mapper.get(afterRead, KEY));
        mapper.put(afterRead, KEY, new Noted(read.note(), read.rank(), 2));
        mapper.put(blind, KEY, new Noted(null, 0, 2));
        mapper.update(
                updated,
                KEY,
                Update.set("note", null)
                        .andSet("weight", 2)
                        .onlyIf("note", null)
                        .onlyIf("rank", 0));
        ObjectMapper.of(Holder.class)
                .update(guarded, KEY, Update.set("box", read).onlyIf("box", new Noted(null, 0, 1)));

        assertThat(mapper.encode(read)).isEqualTo(object);
        for (ShareWriter edited : List.of(afterRead, blind, updated)) {
            assertThat(edited.peek(KEY)).isEqualTo(Fields.merge(nulls, Fields.of("weight", Values.ofLong(2))));
        }
        assertThat(updated.toPart(1).guards()).allMatch(guard -> guard.holdsFor(object));
        assertThat(guarded.toPart(1).guards()).allMatch(guard -> guard.holdsFor(holder));
    }

    @Test
    void anAbsentListStaysAbsentBetweenANullableFieldAndAnOptionalOne() {
        record WithNull(int weight, @Nullable List<String> seals) {}
        record WithOptional(int weight, Optional<List<String>> seals) {}

        assertThat(edited(new WithOptional(1, Optional.empty()), WithNull.class, box -> new WithNull(2, box.seals())))
                .isEqualTo(new WithOptional(2, Optional.empty()));
        assertThat(edited(new WithNull(1, null), WithOptional.class, box -> new WithOptional(2, box.seals())))
                .isEqualTo(new WithNull(2, null));
    }

    record Quay(int weight, Map<NewStop, String> boxes) {}

    record OldQuay(int weight, Map<OldStop, String> boxes) {}

    private static final Quay QUAY =
            new Quay(1, Map.of(new NewStop("Oslo", 1), "MSKU1", new NewStop("Oslo", 2), "TGHU2"));

    @Test
    void entriesOfANestedMapWhoseKeysAreReadAsOneKeepTheirOwnValues() {
        assertThat(edited(QUAY, OldQuay.class, quay -> quay)).isEqualTo(QUAY);
        assertThat(edited(QUAY, OldQuay.class, quay -> new OldQuay(2, quay.boxes())))
                .isEqualTo(new Quay(2, QUAY.boxes()));
    }

    @Test
    void noneOfThemCanBeChangedOrRemoved() {
        assertRefused(() -> edited(QUAY, OldQuay.class, quay -> {
            assertThat(quay.boxes()).containsValue("MSKU1");
            return new OldQuay(1, Map.of(new OldStop("Oslo"), "CMAU3"));
        }));
        assertRefused(() -> edited(QUAY, OldQuay.class, quay -> new OldQuay(1, Map.of())));
    }

    @Test
    void norCanAHiddenOneBeGivenTheValueThatIsShown() {
        OldStop second = ObjectMapper.of(OldStop.class)
                .decode(ObjectMapper.of(NewStop.class).encode(new NewStop("Oslo", 2)));

        assertRefused(() -> edited(QUAY, OldQuay.class, quay -> new OldQuay(1, Map.of(second, "MSKU1"))));
    }

    @Test
    void aKeyOfANestedMapThatWasReadElsewhereBringsItsOwnUnknownFields() {
        var source = new Quay(1, Map.of(new NewStop("Oslo", 3), "CMAU3"));
        var target = new Quay(1, Map.of(new NewStop("Oslo", 4), "MSKU1"));
        OldQuay read = ObjectMapper.of(OldQuay.class)
                .decode(ObjectMapper.of(Quay.class).encode(source));

        assertThat(edited(target, OldQuay.class, quay -> new OldQuay(1, read.boxes())))
                .isEqualTo(source);
    }

    @Test
    void anElementOrKeyThatIsEqualByItsIdAloneIsStillWritten() {
        record Seal(String id, String state, @Nullable String sealer) {}
        record OldSeal(String id, String state) {
            @Override
            public boolean equals(@Nullable Object other) {
                return other instanceof OldSeal that && id.equals(that.id);
            }

            @Override
            public int hashCode() {
                return id.hashCode();
            }
        }
        record Box(Set<Seal> seals, Map<Seal, Integer> checks) {}
        record SealedBox(Set<OldSeal> seals, Map<OldSeal, Integer> checks) {}
        var first = new Seal("s1", "intact", "Bob");
        var stored = new Box(Set.of(first, new Seal("s2", "intact", null)), Map.of(first, 1));
        var broken = new SealedBox(
                Set.of(new OldSeal("s1", "broken"), new OldSeal("s2", "broken")),
                Map.of(new OldSeal("s1", "broken"), 1));
        var firstBroken = new Seal("s1", "broken", "Bob");
        var alike = new Box(Set.of(first, new Seal("s1", "intact", "Eve")), Map.of());

        assertThat(edited(stored, SealedBox.class, box -> broken))
                .isEqualTo(new Box(Set.of(firstBroken, new Seal("s2", "broken", null)), Map.of(firstBroken, 1)));
        assertRefused(() ->
                edited(alike, SealedBox.class, box -> new SealedBox(Set.of(new OldSeal("s1", "broken")), Map.of())));
    }

    @Test
    void equalReadsShareTheirUnknownFieldsAndLetThemGoWithTheLastRecord() throws InterruptedException {
        record Scanned(String port, byte[] scan) {}
        byte[] object = ObjectMapper.of(Scanned.class).encode(new Scanned("Oslo", new byte[100_000]));
        ObjectMapper<OldStop> older = ObjectMapper.of(OldStop.class);
        List<OldStop> records = new ArrayList<>(List.of(older.decode(object), older.decode(object)));
        var fields = new WeakReference<>(ReadRecords.hiddenFrom(records.get(0)));
        assertThat(fields.refersTo(ReadRecords.hiddenFrom(records.get(1)))).isTrue();

        records.clear();
        for (int i = 0; i < 100 && !fields.refersTo(null); i++) {
            System.gc();
            Thread.sleep(10);
            read();
        }

        assertThat(fields.refersTo(null)).isTrue();
    }

    private static <T> boolean putReads(Class<T> type, T value) {
        ShareWriter blind = shareWith(ObjectMapper.of(type).encode(value));
        ObjectMapper.of(type).put(blind, KEY, value);
        return blind.hasRead(KEY);
    }

    private static OldBox edited(@Nullable OldStatus status) {
        return new OldBox(
                1,
                status,
                new OldStop("Bergen"),
                List.of(new OldStop("Hull"), new OldStop("Kiel"), new OldStop("Riga")),
                Set.of(OldStatus.EMPTY),
                Map.of(OldStatus.LOADED, new OldStop("Hull")));
    }

    private static NewBox afterEdit(NewStatus status) {
        return new NewBox(
                1,
                "Harborline",
                status,
                new NewStop("Bergen", 4),
                List.of(new NewStop("Hull", 0), new NewStop("Kiel", 2), new NewStop("Riga", 1)),
                Set.of(NewStatus.EMPTY, NewStatus.QUARANTINED),
                Map.of(NewStatus.LOADED, new NewStop("Hull", 1), NewStatus.QUARANTINED, new NewStop("Kiel", 2)));
    }

    private OldBox read() {
        return Objects.requireNonNull(old.get(share, KEY));
    }

    private NewBox stored() {
        return ObjectMapper.of(NewBox.class).decode(Objects.requireNonNull(share.peek(KEY)));
    }

    private static ShareWriter shareWith(byte[] object) {
        Pages objects = Pages.EMPTY.with(List.of(new Change.Put(KEY, object)));
        return new ShareWriter(ShareCopy.of("yard", 0, objects), key -> {});
    }
}
