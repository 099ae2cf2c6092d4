package dev.hawser.server.store.safety;

import static dev.hawser.server.store.safety.ScriptedGroup.SHARE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.objects.Guard;
import dev.hawser.kernel.objects.Write;
import dev.hawser.kernel.values.CollectionKey;
import dev.hawser.kernel.values.CollectionKind;
import dev.hawser.kernel.values.KnownFields;
import dev.hawser.kernel.values.Tag;
import dev.hawser.kernel.values.Values;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A blind write that names the fields which it knows removes no other that arrives after its snapshot. */
class UnknownFieldsTest {
    private static final CollectionKey BOXES = CollectionKey.of("boxes", CollectionKind.STRING_MAP);
    private static final Key KEY = BOXES.keyOf("A-1");
    private static final byte[] ONE = Values.ofLong(1);
    private static final byte[] SEAL = record("id", ONE);
    private static final byte[] NEWER_SEAL = record("colour", ONE);
    private static final Write DELETE = new Change.Delete(KEY);
    private static final Guard KNOWN = new Guard.OnlyKnownFields(BOXES.prefix(), box().encode());

    private static KnownFields box() {
        KnownFields lift = KnownFields.ofRecord().add("$type", null).add("crane", null);
        KnownFields pause = KnownFields.ofRecord().add("$type", null).add("minutes", null);
        KnownFields box = KnownFields.ofRecord();
        return box.add("kg", null)
                .add("notes", null)
                .add("seal", KnownFields.ofRecord().add("id", null))
                .add("job", KnownFields.ofChoice().add("Lift", lift).add("Pause", pause))
                .add("inner", box);
    }

    @Test
    void aLaterObjectWithOnlyKnownFieldsIsNoConflict() {
        for (byte[] object : List.of(
                Fields.of("kg", ONE),
                Fields.of("notes", NEWER_SEAL),
                Fields.of("seal", Values.ofParts(Tag.LIST, List.of(SEAL, SEAL))),
                Fields.of("seal", Values.ofParts(Tag.MAP, List.of(ONE, SEAL))),
                Fields.of("job", job("Lift", "crane")),
                Fields.of("inner", record("inner", record("seal", SEAL))))) {
            assertThat(passesAfter(object, KNOWN, DELETE)).isTrue();
            assertThat(passesAfter(object, KNOWN, new Change.Put(KEY, Fields.NONE)))
                    .isTrue();
        }
    }

    @Test
    void oneWithAnotherFieldAtAnyDepthIs() {
        for (byte[] object : List.of(
                Fields.of("owner", ONE),
                Fields.of("seal", NEWER_SEAL),
                Fields.of("seal", Values.ofParts(Tag.SET, List.of(SEAL, NEWER_SEAL))),
                Fields.of("seal", Values.ofParts(Tag.MAP, List.of(ONE, NEWER_SEAL))),
                Fields.of("seal", Values.ofParts(Tag.MAP, List.of(NEWER_SEAL, ONE))),
                Fields.of("job", job("Lift", "minutes")),
                Fields.of("job", job("Weigh", "crane")),
                Fields.of("inner", record("inner", record("seal", NEWER_SEAL))))) {
            assertThat(passesAfter(object, DELETE)).isTrue();
            assertThat(passesAfter(object, KNOWN, DELETE)).isFalse();
            assertThat(passesAfter(object, KNOWN, new Change.Put(KEY, Fields.NONE)))
                    .isFalse();
        }
    }

    @Test
    void aPatchRemovesOnlyTheFieldsThatItNames() {
        byte[] object = Fields.merge(Fields.of("seal", NEWER_SEAL), Fields.of("owner", ONE));

        assertThat(passesAfter(object, KNOWN, new Write.PatchIfPresent(KEY, Fields.of("kg", ONE))))
                .isTrue();
        assertThat(passesAfter(object, KNOWN, new Write.PatchIfPresent(KEY, Fields.of("seal", SEAL))))
                .isFalse();
    }

    @Test
    void digitsThatANestedCopyLacksCountAsUnknown() {
        byte[] exact = Fields.of("seal", record("id", Values.ofDecimal(new BigDecimal("1.00"))));

        assertThat(passesAfter(exact, KNOWN, new Change.Put(KEY, Fields.of("seal", SEAL))))
                .isFalse();
        assertThat(passesAfter(exact, KNOWN, new Change.Put(KEY, Fields.of("seal", record("id", Values.ofLong(2))))))
                .isTrue();
    }

    @Test
    void theSnapshotIsTheClientsToJudgeAndOtherCollectionsAreNotCovered() {
        var group = new ScriptedGroup();
        group.commit(group.attempt(new Change.Put(KEY, Fields.of("owner", ONE))));
        group.commit(group.attempt(KNOWN, DELETE));
        assertThat(group.state().share(SHARE).objectAt(KEY)).isNull();

        Key other = CollectionKey.of("cranes", CollectionKind.STRING_MAP).prefix();
        assertThat(passesAfter(Fields.of("owner", ONE), new Guard.OnlyKnownFields(other, box().encode()), DELETE))
                .isTrue();
    }

    @Test
    void aBrokenTreeOrAnObjectThatIsTooDeepOnlyConflicts() {
        byte[] tree = box().encode();
        for (int length = 0; length < tree.length; length++) {
            var broken = new Guard.OnlyKnownFields(BOXES.prefix(), Arrays.copyOf(tree, length));
            assertThat(passesAfter(Fields.of("kg", ONE), broken, DELETE)).isFalse();
        }
        byte[] deep = ONE;
        for (int depth = 0; depth < 10_000; depth++) {
            deep = record("inner", deep);
        }
        assertThat(passesAfter(Fields.of("inner", deep), KNOWN, DELETE)).isFalse();
    }

    @Test
    void soDoLaterObjectsThatAreTooLargeToSearch() {
        var group = new ScriptedGroup();
        List<Key> keys =
                IntStream.range(0, 10).mapToObj(i -> BOXES.keyOf("A-" + i)).toList();
        Object[] deletes = Stream.<Object>concat(Stream.of(KNOWN), keys.stream().map(Change.Delete::new))
                .toArray();
        Attempt blind = group.attempt(deletes);
        byte[] large = Fields.of("notes", Tag.BYTES.with(new byte[1_000_000]));
        keys.forEach(key -> group.commit(group.attempt(new Change.Put(key, large))));

        group.commit(blind);
        assertThat(group.state().share(SHARE).objectAt(KEY)).isNotNull();

        group.commit(group.attempt(deletes));
        assertThat(group.state().share(SHARE).objectAt(KEY)).isNull();
    }

    private static byte[] record(String name, byte[] value) {
        return Tag.RECORD.with(Fields.of(name, value));
    }

    private static byte[] job(String type, String field) {
        return Tag.RECORD.with(Fields.merge(Fields.of("$type", Values.ofString(type)), Fields.of(field, ONE)));
    }

    /** Tells whether the attempt commits though the object is stored after its snapshot. */
    private static boolean passesAfter(byte[] object, Object... steps) {
        var group = new ScriptedGroup();
        Attempt blind = group.attempt(steps);
        group.commit(group.attempt(new Change.Put(KEY, object)));
        group.commit(blind);
        return !Arrays.equals(group.state().share(SHARE).objectAt(KEY), object);
    }
}
