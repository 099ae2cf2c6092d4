package dev.hawser.server.store.safety;

import static dev.hawser.server.store.safety.ScriptedGroup.SHARE;
import static dev.hawser.server.store.safety.ScriptedGroup.put;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Part;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.objects.Guard;
import dev.hawser.kernel.objects.Write;
import dev.hawser.kernel.values.CollectionKey;
import dev.hawser.kernel.values.CollectionKind;
import dev.hawser.kernel.values.KeyForm;
import dev.hawser.kernel.values.Tag;
import dev.hawser.kernel.values.Values;
import dev.hawser.server.store.log.Command;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** Clients that check the type of key only against their snapshots cannot give a map two types. */
class UnseenWritesTest {
    private static final CollectionKey TUPLES = CollectionKey.of("jobs", CollectionKind.TUPLE_MAP);
    private static final List<Key> KEYS = List.of(
            CollectionKey.of("jobs", CollectionKind.STRING_MAP).keyOf("7"),
            CollectionKey.of("jobs", CollectionKind.INTEGER_MAP).keyOf(7L),
            TUPLES.keyOf(List.of(7L)),
            TUPLES.keyOf(List.of(7L, 8L)));

    @Test
    void whateverIsPreparedOrBatchedAndWheneverTheLeaderChanges() {
        int filledSteps = 0;
        for (int seed = 0; seed < 100; seed++) {
            var random = new Random(seed);
            var group = new ScriptedGroup();
            GroupState state = group.state();
            var decider = new Decider(state, 1);
            List<Attempt> underWay = new ArrayList<>();
            for (int step = 0; step < 40; step++) {
                decider = random.nextInt(8) == 0 ? new Decider(state, state.term + 2) : decider;
                for (int i = 0; i < 2; i++) {
                    List<Key> held = keysIn(state);
                    underWay.add(
                            held.isEmpty()
                                    ? filling(group, KEYS.get(random.nextInt(KEYS.size())))
                                    : group.attempt(new Change.Delete(held.get(0))));
                }
                Decider.Draft draft = decider.begin(state.last() + 10, 0, 0);
                for (Prepared prepared : List.copyOf(state.undecided().all())) {
                    if (random.nextBoolean()) {
                        draft.decide(new Command.Commit(prepared.id(), prepared.earliestTime()));
                    }
                }
                for (int i = random.nextInt(4); i > 0 && !underWay.isEmpty(); i--) {
                    List<Integer> groups = random.nextInt(3) == 0 ? List.of(1, 2) : List.of(1);
                    var command = new Command.Validate(groups, underWay.remove(random.nextInt(underWay.size())), false);
                    if (random.nextBoolean() || ScriptedGroup.tryCommit(draft, command) == 0) {
                        draft.decide(ScriptedGroup.asReceived(command));
                    }
                }
                decider.onApplied(Applier.apply(state, state.index() + 1, draft.finish()));

                assertThat(keysIn(state)).as("seed %d", seed).hasSizeLessThan(2);
                filledSteps += keysIn(state).size();
            }
        }
        assertThat(filledSteps).isGreaterThan(1_000);
    }

    @Test
    void theBacklogThatANewLeaderInheritsStaysOnTheFastPath() {
        var group = new ScriptedGroup();
        CollectionKey jobs = CollectionKey.of("jobs", CollectionKind.INTEGER_MAP);
        List<Attempt> backlog = new ArrayList<>();
        for (long job = 0; job < 100; job++) {
            backlog.add(group.attempt(put(jobs.keyOf(job))));
        }
        backlog.add(group.attempt(put(KEYS.get(0))));
        group.commit(group.attempt(put(jobs.keyOf(-1L))));
        GroupState state = group.state();
        Decider.Draft draft = new Decider(state, state.term + 2).begin(state.last() + 10, 0, 0);

        List<Attempt> leavers = backlog.stream()
                .filter(old -> ScriptedGroup.tryCommit(draft, new Command.Validate(List.of(1), old, false)) == 0)
                .toList();

        assertThat(leavers).as("only the key of another type").containsExactly(backlog.get(100));
    }

    /** After a freeze, the first write to each page of the share would copy that. */
    @Test
    void andFreezesNoShare() {
        var group = new ScriptedGroup();
        CollectionKey jobs = CollectionKey.of("jobs", CollectionKind.INTEGER_MAP);
        Attempt old = group.attempt(put(jobs.keyOf(1L)));
        group.commit(group.attempt(put(jobs.keyOf(1L))));
        GroupState state = group.state();
        long bytesBefore = state.share(SHARE).releasedBytes();
        group.commit(group.attempt(put(jobs.keyOf(1L))));
        long releasedBytes = state.share(SHARE).releasedBytes();
        var decider = new Decider(state, state.term + 2);
        Decider.Draft draft = decider.begin(state.last() + 10, 0, 0);

        assertThat(ScriptedGroup.tryCommit(draft, new Command.Validate(List.of(1), old, false)))
                .isPositive();
        decider.onApplied(Applier.apply(state, state.index() + 1, draft.finish()));

        assertThat(state.share(SHARE).releasedBytes() - releasedBytes).isEqualTo(releasedBytes - bytesBefore);
    }

    @Test
    void aMapWithTwoTypesCanStillBeRestored() {
        var group = new ScriptedGroup();

        KEYS.forEach(key -> group.commit(group.attempt(put(key))));

        assertThat(keysIn(group.state())).isEqualTo(KEYS);
    }

    @Test
    void onlyWhatMayBeACopyOfALaterValueConflicts() {
        Key key = KEYS.get(0);
        byte[] exact = position(0.1, 2.5);
        byte[] unset = Fields.of("held", Values.NULL);
        byte[] notHeld = Fields.of("held", Values.ofBoolean(false));

        assertThat(passesAfter(exact, new Write.PatchIfPresent(key, position(1, 2.5))))
                .isTrue();
        assertThat(passesAfter(exact, new Write.PatchIfPresent(key, position(0.1f, 3))))
                .isFalse();
        assertThat(passesAfter(unset, new Write.PatchIfPresent(key, notHeld))).isTrue();
        assertThat(passesAfter(unset, new Write.Replace(key, notHeld))).isFalse();
    }

    @Test
    void soDoesWhatMayBeALaterValueWithoutItsType() {
        Key key = KEYS.get(0);
        byte[] decimal = Values.ofDecimal(new BigDecimal("1.50"));
        byte[] instant = Values.ofInstant(Instant.EPOCH);
        List<Function<byte[], byte[]>> places = List.of(
                value -> Fields.of("", value),
                value -> Fields.of("all", Values.ofParts(Tag.LIST, List.of(value))),
                value -> Fields.of("inner", Tag.RECORD.with(Fields.of("one", value))));
        for (Function<byte[], byte[]> place : places) {
            for (Function<byte[], Write> write : List.of(
                    place.<Write>andThen(fields -> new Change.Put(key, fields)),
                    place.<Write>andThen(fields -> new Write.Replace(key, fields)),
                    place.<Write>andThen(fields -> new Write.PatchIfPresent(key, fields)))) {
                assertThat(passesAfter(place.apply(decimal), write.apply(Values.ofDouble(0.25))))
                        .isFalse();
                assertThat(passesAfter(place.apply(instant), write.apply(Values.ofString("1970"))))
                        .isFalse();
                assertThat(passesAfter(place.apply(decimal), write.apply(Values.ofLong(2))))
                        .isTrue();
                assertThat(passesAfter(place.apply(Values.ofDouble(0.25)), write.apply(decimal)))
                        .isTrue();
            }
        }
    }

    private static Attempt filling(ScriptedGroup group, Key key) {
        Attempt plain = group.attempt(put(key));
        if (!TUPLES.range().contains(key)) {
            return plain;
        }
        var form = new KeyForm(
                TUPLES.prefix(), Collections.nCopies(TUPLES.partsOf(key).size(), KeyForm.Part.INTEGER));
        var part = new Part(SHARE, List.of(), List.of(new Guard.KeysOfForm(form)), List.of(put(key)));
        return new Attempt(
                plain.id(),
                plain.number(),
                plain.rank(),
                plain.snapshot(),
                plain.acknowledgement(),
                List.of(part),
                plain.digest());
    }

    private static byte[] position(double x, double y) {
        return Fields.of("position", Values.ofParts(Tag.LIST, List.of(Values.ofDouble(x), Values.ofDouble(y))));
    }

    /** Tells whether the write commits though the object is stored after its snapshot. */
    private static boolean passesAfter(byte[] object, Write write) {
        var group = new ScriptedGroup();
        Attempt blind = group.attempt(write);
        group.commit(group.attempt(new Change.Put(write.key(), object)));
        group.commit(blind);
        return !Arrays.equals(group.state().share(SHARE).objectAt(write.key()), object);
    }

    private static List<Key> keysIn(GroupState state) {
        return KEYS.stream().filter(key -> state.share(SHARE).sizeOf(key) >= 0).toList();
    }
}
