package dev.hawser.client.mapping;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.Added;
import dev.hawser.MappingException;
import dev.hawser.Records;
import dev.hawser.Update;
import dev.hawser.client.copy.Pages;
import dev.hawser.client.raw.ShareCopy;
import dev.hawser.client.raw.ShareWriter;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.objects.Write;
import dev.hawser.kernel.values.Tag;
import dev.hawser.kernel.values.Values;
import java.lang.ref.WeakReference;
import java.math.BigDecimal;
import java.time.LocalTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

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
        EMPTY,
        UNKNOWN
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
    void puttingWhatWasReadWritesTheSameBytes() {
        old.put(share, KEY, read());
        assertThat(share.toPart(1).writes())
                .singleElement()
                .isInstanceOfSatisfying(
                        Change.Put.class,
                        put -> assertThat(put.object())
                                .isEqualTo(ObjectMapper.of(NewBox.class).encode(STORED)));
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

    enum Place {
        YARD,
        CUSTOMS,
        RAIL
    }

    enum OldPlace {
        YARD,
        UNKNOWN
    }

    record Stay(String port, Place place) {}

    record OldStay(String port, OldPlace place) {}

    record Plan(Stay first, List<Stay> rest) {}

    record OldPlan(OldStay first, List<OldStay> rest) {}

    private static final Plan PLAN = new Plan(
            new Stay("Oslo", Place.YARD), List.of(new Stay("Riga", Place.CUSTOMS), new Stay("Kiel", Place.RAIL)));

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
    void aGuardHoldsForAFieldWithUnknownPartsAsItWasReadBesideOneThatIsMissing() {
        record Ranked(OldStop next, @Added int rank) {}
        byte[] object = Objects.requireNonNull(share.peek(KEY));
        Ranked read = Objects.requireNonNull(ObjectMapper.of(Ranked.class).get(share, KEY));

        ObjectMapper.of(Ranked.class)
                .update(
                        share,
                        KEY,
                        Update.set("rank", 1).onlyIf("next", read.next()).onlyIf("rank", read.rank()));

        assertThat(share.toPart(1).guards()).allMatch(guard -> guard.holdsFor(object));
    }

    private static <N, O> N edited(N stored, Class<O> oldType, UnaryOperator<O> edit) {
        @SuppressWarnings("unchecked")
        ObjectMapper<N> newer = ObjectMapper.of((Class<N>) stored.getClass());
        ObjectMapper<O> older = ObjectMapper.of(oldType);
        ShareWriter objects = shareWith(newer.encode(stored));
        older.put(objects, KEY, edit.apply(Objects.requireNonNull(older.get(objects, KEY))));
        ObjectMapper.checkWrites(objects.run());
        return newer.decode(Objects.requireNonNull(objects.peek(KEY)));
    }

    private static void assertRefused(ThrowingCallable edit, String... words) {
        assertThatThrownBy(edit).isInstanceOf(MappingException.class).hasMessageContainingAll(words);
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
        assertThat(stale.conditions().values())
                .as("a newer object makes it run again, and does not fail the guard")
                .singleElement()
                .matches(condition -> condition.test(object));
        assertThat(failing.toPart(1).guards()).anyMatch(guard -> !guard.holdsFor(object));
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

    @Test
    void aKeyOfANestedMapThatWasReadElsewhereBringsItsOwnUnknownFields() {
        var source = new Quay(1, Map.of(new NewStop("Oslo", 3), "CMAU3"));
        var target = new Quay(1, Map.of(new NewStop("Oslo", 4), "MSKU1"));
        OldQuay read = ObjectMapper.of(OldQuay.class)
                .decode(ObjectMapper.of(Quay.class).encode(source));

        assertThat(edited(new Quay(1, Map.of()), OldQuay.class, quay -> new OldQuay(1, read.boxes())))
                .isEqualTo(source);
        assertRefused(
                () -> edited(target, OldQuay.class, quay -> Records.with(quay, "boxes", read.boxes())),
                "removes the OldStop");
    }

    @Test
    void equalReadsShareTheirUnknownFieldsAndLetThemGoWithTheLastRecord() throws InterruptedException {
        record Scanned(String port, byte[] scan) {}
        byte[] object = ObjectMapper.of(Scanned.class).encode(new Scanned("Oslo", new byte[100_000]));
        ObjectMapper<OldStop> older = ObjectMapper.of(OldStop.class);
        List<OldStop> records = new ArrayList<>(List.of(older.decode(object), older.decode(object)));
        var fields = new WeakReference<>(
                Objects.requireNonNull(ReadRecords.originOf(records.get(0))).stored());
        assertThat(fields.refersTo(Objects.requireNonNull(ReadRecords.originOf(records.get(1)))
                        .stored()))
                .isTrue();

        records.clear();
        for (int i = 0; i < 100 && !fields.refersTo(null); i++) {
            System.gc();
            Thread.sleep(10);
            read();
        }

        assertThat(fields.refersTo(null)).isTrue();
    }

    @Test
    void changingOneFieldSendsOnlyThatField() {
        old.put(share, KEY, Records.with(read(), "weight", 2));

        assertThat(share.toPart(1).writes())
                .singleElement()
                .isInstanceOfSatisfying(
                        Change.Patch.class,
                        patch -> assertThat(patch.fields()).isEqualTo(Fields.of("weight", Values.ofLong(2))));
    }

    @Test
    void aCopyWithAnotherFieldIsCheckedAsTheConstructorWould() {
        record Load(long kg) {
            Load {
                Objects.checkIndex(kg, 100);
            }
        }

        assertThat(Records.with(new Load(1), "kg", 2)).isEqualTo(new Load(2));
        assertThatThrownBy(() -> Records.with(new Load(1), "kg", -1)).isInstanceOf(IndexOutOfBoundsException.class);
        assertRefused(() -> Records.with(new Load(1), "kg", "two"), "Load.kg");
        assertRefused(() -> Records.with(new Load(1), "tons", 2), "[kg]");
        assertRefused(() -> Records.with("text", "kg", 2), "no record");
    }

    @Test
    void aPutIsBlindUnlessItHoldsANestedFloatThatWasBuilt() {
        record Next(String port) {}
        record Bound(Next next) {}
        record Past(@Nullable OldStatus status, Set<OldStatus> history) {}
        record Place(float latitude) {}
        record Placed(Place place) {}

        assertThat(putReads(Bound.class, new Bound(new Next("Hull")))).isFalse();
        assertThat(putReads(Past.class, new Past(null, Set.of()))).isFalse();
        assertThat(putReads(Placed.class, new Placed(new Place(1)))).isTrue();
    }

    @Test
    void aBlindPutNamesItsNullFieldsAndSoRemovesThem() {
        record Owned(int weight, @Nullable String owner) {}
        ObjectMapper<Owned> mapper = ObjectMapper.of(Owned.class);
        ShareWriter boxes = shareWith(mapper.encode(new Owned(1, "Acme")));

        mapper.put(boxes, KEY, new Owned(2, null));

        assertThat(boxes.toPart(1).writes()).singleElement().isInstanceOf(Write.Replace.class);
        assertThat(boxes.peek(KEY)).isEqualTo(Fields.of("weight", Values.ofLong(2)));
    }

    @Test
    void aRefusalNamesTheObjectAndItsUnknownFieldsAndRestsOnARead() {
        record Bare(int weight) {}

        ObjectMapper.of(Bare.class).delete(share, KEY);

        assertRefused(() -> ObjectMapper.checkWrites(share.run()), "yard:container", "owner", "discard");
        assertThat(share.hasRead(KEY)).isTrue();
    }

    @Test
    void anUnknownConstantIsReadAsItsStandInEverywhereOrNotAtAll() {
        enum Strict {
            LOADED
        }
        record Single(Strict status) {}
        record Several(Set<Strict> history) {}
        record Replacing(OldStatus status) {
            @SuppressWarnings("UnusedMethod") // The mapper calls it.
            Replacing {
                status = status == OldStatus.UNKNOWN ? OldStatus.EMPTY : status;
            }
        }

        assertThat(read().status()).isEqualTo(OldStatus.UNKNOWN);
        assertThat(read().history()).containsOnly(OldStatus.LOADED, OldStatus.UNKNOWN);
        assertThat(read().where()).containsOnlyKeys(OldStatus.LOADED, OldStatus.UNKNOWN);
        assertRefused(() -> ObjectMapper.of(Single.class).get(share, KEY), "QUARANTINED", "UNKNOWN");
        assertRefused(() -> ObjectMapper.of(Several.class).get(share, KEY), "QUARANTINED");
        assertRefused(() -> ObjectMapper.of(Replacing.class).get(share, KEY), "constructor");
    }

    @Test
    void aStandInIsStoredOnlyWhereItWasRead() {
        record Leg(String id, Place from, Place to, List<Place> via) {}
        record OldLeg(String id, OldPlace from, OldPlace to, List<OldPlace> via) {}
        var stored = new Leg("a", Place.CUSTOMS, Place.RAIL, List.of(Place.RAIL, Place.YARD, Place.CUSTOMS));
        ShareWriter legs = shareWith(ObjectMapper.of(Leg.class).encode(stored));
        ObjectMapper<OldLeg> older = ObjectMapper.of(OldLeg.class);
        OldLeg leg = Objects.requireNonNull(older.get(legs, KEY));

        for (OldLeg moved : List.of(
                Records.asNew(new OldLeg("a", leg.to(), leg.from(), List.of())),
                Records.with(leg, "from", leg.to()),
                Records.with(leg, "via", leg.via().subList(1, 3)),
                Records.with(
                        leg,
                        "via",
                        List.of(leg.via().get(2), OldPlace.YARD, leg.via().get(0))))) {
            assertRefused(() -> older.put(legs, KEY, moved), "OldPlace.UNKNOWN");
            assertRefused(() -> older.overwrite(legs, KEY, moved), "OldPlace.UNKNOWN");
        }
        assertRefused(() -> older.update(legs, KEY, Update.set("from", leg.to())), "OldPlace.UNKNOWN");
        assertRefused(() -> ObjectMapper.of(OldPlace.class).put(legs, Key.of("alone"), leg.to()), "OldPlace.UNKNOWN");
        assertThat(edited(stored, OldLeg.class, read -> Records.with(read, "from", OldPlace.YARD)))
                .isEqualTo(new Leg("a", Place.YARD, Place.RAIL, stored.via()));
    }

    @Test
    void aProgramOfOneVersionStoresItsOwnUnknownAndCanStillMoveItLater() {
        enum Own {
            UNKNOWN
        }
        record Box(Own status) {}
        ObjectMapper<Box> mapper = ObjectMapper.of(Box.class);
        byte[] own = mapper.encode(new Box(Own.UNKNOWN));

        mapper.get(share, KEY);

        assertThat(mapper.encode(mapper.decode(own))).isEqualTo(own);
        assertRefused(() -> mapper.encode(Records.asNew(new Box(Own.UNKNOWN))), "Own.UNKNOWN");
    }

    @Test
    void aNestedRecordIsChangedByACopyAndIsRefusedOtherwise() {
        OldStop next = read().next();

        assertRefused(() -> old.update(share, KEY, Update.set("next", new OldStop("Oslo"))), "berth");
        assertThat(stored()).isEqualTo(STORED);

        old.update(share, KEY, Update.set("next", Records.with(next, "port", "Bergen")));
        ObjectMapper.checkWrites(share.run());
        assertThat(stored().next()).isEqualTo(new NewStop("Bergen", 4));

        old.update(share, KEY, Update.set("route", List.of(Records.asNew(new OldStop("Hull")), next)));
        assertThat(stored().route()).containsExactly(new NewStop("Hull", 0), new NewStop("Oslo", 4));
        assertRefused(() -> ObjectMapper.checkWrites(share.run()), "removes the OldStop", "berth");
    }

    @Test
    void aRecordIsStillItselfAfterSeveralChangesInOneRun() {
        OldBox first = read();

        old.put(share, KEY, Records.with(first, "weight", 2));
        old.update(share, KEY, Update.set("weight", 3));
        old.put(share, KEY, Records.with(first, "weight", 4));
        old.put(share, KEY, Records.with(read(), "weight", 5));

        ObjectMapper.checkWrites(share.run());
        assertThat(stored().owner()).isEqualTo("Harborline");
        old.delete(share, KEY);
        assertRefused(() -> ObjectMapper.checkWrites(share.run()), "owner");
    }

    @Test
    void aPutThatThrowsExcusesNoRemoval() {
        record Pair(OldStop first, OldStop second) {}
        ShareWriter stops = shareWith(ObjectMapper.of(NewStop.class).encode(new NewStop("Oslo", 4)));
        OldStop read = Objects.requireNonNull(ObjectMapper.of(OldStop.class).get(stops, KEY));

        assertRefused(
                () -> ObjectMapper.of(Pair.class).put(stops, Key.of("pair"), new Pair(read, new OldStop("Hull"))),
                "built");
        ObjectMapper.of(OldStop.class).delete(stops, KEY);

        assertRefused(() -> ObjectMapper.checkWrites(stops.run()), "berth");
    }

    @Test
    void aConstructorThatRebuildsANestedRecordDoesNotStripIt() {
        record Defensive(OldStop next) {
            @SuppressWarnings("UnusedMethod") // The mapper calls it.
            Defensive {
                next = new OldStop(next.port().toUpperCase(Locale.ROOT));
            }
        }
        ObjectMapper<Defensive> mapper = ObjectMapper.of(Defensive.class);
        Defensive read = mapper.decode(Objects.requireNonNull(share.peek(KEY)));

        assertRefused(() -> mapper.put(share, Key.of("other"), read), "berth");
        assertRefused(() -> mapper.overwrite(shareWith(Fields.NONE), KEY, read), "berth");
    }

    @Test
    void elementsOrKeysThatWouldBeReadAsOneAreNotRead() {
        record Calls(Set<NewStop> stops) {}
        record OldCalls(Set<OldStop> stops) {}
        var first = new NewStop("Oslo", 1);
        var second = new NewStop("Oslo", 2);

        assertRefused(() -> edited(new Calls(Set.of(first, second)), OldCalls.class, read -> read), "tell apart");
        assertRefused(
                () -> edited(new Quay(1, Map.of(first, "a", second, "b")), OldQuay.class, read -> read), "tell apart");
    }

    @Test
    void norAreNumbersOrTextsThatWouldBe() {
        record Fine(Map<Double, Integer> counts, Set<String> times) {}
        record Coarse(Map<Float, Integer> counts, Set<LocalTime> times) {}

        assertRefused(
                () -> edited(new Fine(Map.of(0.1, 1, Math.nextUp(0.1), 2), Set.of()), Coarse.class, read -> read),
                "tell apart");
        assertRefused(
                () -> edited(new Fine(Map.of(), Set.of("10:00", "10:00:00")), Coarse.class, read -> read),
                "tell apart");
    }

    @Test
    void keysThatWouldBeStoredAsOneAreRefused() {
        record Names(Map<Optional<String>, Integer> counts) {}
        Map<Optional<String>, Integer> counts = new HashMap<>(Map.of(Optional.empty(), 1));
        counts.put(null, 2);

        assertRefused(
                () -> ObjectMapper.of(Names.class).overwrite(shareWith(Fields.NONE), KEY, new Names(counts)),
                "two keys");
    }

    @Test
    void aWidenedNumberKeepsItsScaleUntilItIsChanged() {
        ShareWriter bills = shareWith(ObjectMapper.of(Bill.class).encode(BILL));
        ObjectMapper.of(OldBill.class).update(bills, KEY, Update.set("fee", 5).andSet("extras", List.of(5)));

        assertThat(ObjectMapper.of(Bill.class).get(bills, KEY)).isEqualTo(BILL);
        assertThat(edited(BILL, OldBill.class, bill -> Records.with(bill, "fee", 6)))
                .isEqualTo(new Bill(1, new BigDecimal(6), BILL.extras(), BILL.last()));
        assertThat(edited(BILL.last(), OldCharge.class, read -> Records.with(read, "fee", 5)))
                .isEqualTo(BILL.last());
        assertRefused(
                () -> edited(BILL.last(), OldCharge.class, read -> new OldCharge("Hull", 5)), "a stored null in fee ");
        assertRefused(() -> edited(BILL, OldBill.class, bill -> Records.with(bill, "extras", List.of(6, 5))), "scale");
    }

    @Test
    void soDoesANumberThatIsReadRoundedKeepItsDigits() {
        record Exact(String id, double tilt, double far, long serial) {}
        record Rough(String id, float tilt, float far, double serial) {}
        var stored = new Exact("a", 0.1, 1e300, Long.MAX_VALUE - 1);

        assertThat(edited(stored, Rough.class, read -> read)).isEqualTo(stored);
        assertThat(edited(stored, Rough.class, read -> Records.with(read, "tilt", 0.5f)))
                .isEqualTo(new Exact("a", 0.5, 1e300, Long.MAX_VALUE - 1));
        assertRefused(
                () -> edited(stored, Rough.class, read -> new Rough("a", 0.5f, read.far(), read.serial())),
                "use double");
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
        ShareWriter copied = shareWith(object);
        ShareWriter updated = shareWith(object);
        ShareWriter guarded = shareWith(holder);

        Noted read = Objects.requireNonNull(mapper.get(copied, KEY));
        mapper.put(copied, KEY, Records.with(read, "weight", 2));
        mapper.update(
                updated,
                KEY,
                Update.set("note", null)
                        .andSet("weight", 2)
                        .onlyIf("note", null)
                        .onlyIf("rank", 0));
        ObjectMapper.of(Holder.class)
                .update(guarded, KEY, Update.set("box", read).onlyIf("box", new Noted(null, 0, 1)));

        assertRefused(() -> mapper.put(shareWith(object), KEY, new Noted(null, 0, 2)), "a stored null in note, rank");
        for (ShareWriter edited : List.of(copied, updated)) {
            assertThat(edited.peek(KEY)).isEqualTo(Fields.merge(nulls, Fields.of("weight", Values.ofLong(2))));
        }
        assertThat(updated.toPart(1).guards()).allMatch(guard -> guard.holdsFor(object));
        assertThat(guarded.toPart(1).guards()).allMatch(guard -> guard.holdsFor(holder));
    }

    private static <T> boolean putReads(Class<T> type, T value) {
        ShareWriter blind = shareWith(ObjectMapper.of(type).encode(value));
        ObjectMapper.of(type).put(blind, KEY, value);
        return blind.hasRead(KEY);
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
