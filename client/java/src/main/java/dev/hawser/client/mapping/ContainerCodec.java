package dev.hawser.client.mapping;

import dev.hawser.MappingException;
import dev.hawser.client.values.Tag;
import dev.hawser.client.values.Values;
import dev.hawser.kernel.bytes.Slice;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What the mappings of lists, sets and maps have in common. */
interface ContainerCodec extends Codec {
    /** A missing field is read as an empty container, so a null must be stored to come back as one. */
    @Override
    default boolean omitsNull() {
        return false;
    }

    /**
     * Refuses an edit that drops an element with hidden parts, and writes one that may be a changed copy of it. Such a copy may happen to
     * equal another stored element, as when all are renumbered.
     */
    static void requireNoneRebuilt(Codec element, List<Slice> stored, List<byte[]> written, Collection<?> items) {
        Map<byte[], Integer> kept = new TreeMap<>(Arrays::compareUnsigned);
        written.forEach(part -> kept.merge(part, 1, Integer::sum));
        for (Slice old : stored) {
            // An element that is unchanged may yet be written differently, as when it gains a field of this version.
            if (element.hides(old)
                    && !hidesOnlyDigits(element, old)
                    && !takeOne(kept, Values.copy(old))
                    && !takeOne(kept, element.encodeOver(element.decodeNullable(old), old))
                    && items.stream().anyMatch(item -> element.mayBeRebuiltFrom(item, old))) {
                throw new MappingException(
                        "This edit of a nested list or set drops an element with fields that this "
                                + "version does not know, and writes one that was built. If that is a changed copy, it would lose "
                                + "those fields: keep such elements in a Map, a SharedList or a SharedMap. If it is another "
                                + "thing, remove the old element in a put of those that you read, and add the new one in a second.");
            }
        }
    }

    /**
     * Encodes an element that was added, and may be a changed copy of one that was dropped. Its floats keep the digits of that one's, which
     * does no harm if it is another thing. TypeScript stores such digits in most fractions.
     */
    static byte[] encodeAdded(Codec element, @Nullable Object item, List<Slice> dropped) {
        byte[] fresh = element.encodeNullable(item);
        Set<byte[]> forms = new TreeSet<>(Arrays::compareUnsigned);
        forms.add(fresh);
        for (Slice old : dropped) {
            if (hidesOnlyDigits(element, old) && element.mayBeRebuiltFrom(item, old)) {
                forms.add(element.encodeOver(item, old));
            }
        }
        Set<byte[]> closest = forms.size() > 1 ? formsAsClosest(element, item, dropped) : Set.of();
        // Java's 2.6f and TypeScript's 2.6 mean the same.
        if (closest.size() > 1
                && closest.stream().noneMatch(form -> ScalarCodec.hasLongDoubles(changes(fresh, form)))) {
            closest.remove(fresh);
        }
        Optional<byte[]> chosen = closest.isEmpty()
                ? forms.stream()
                        .filter(form -> forms.stream().allMatch(other -> keepsAllOf(other, form, fresh)))
                        .findFirst()
                : closest.stream().filter(form -> closest.size() == 1).findFirst();
        return chosen.orElseThrow(() -> new MappingException("This edit of a nested list or set adds " + item
                + ", which may be a changed copy of several elements whose numbers have more digits than a float. "
                + "Declare those as double, or change one element in each put."));
    }

    /** Returns what a record becomes as an edit of the dropped ones that have all its floats, and differ from it in the fewest fields. */
    private static Set<byte[]> formsAsClosest(Codec element, @Nullable Object item, List<Slice> dropped) {
        TreeMap<Integer, Set<byte[]>> formsByDistance = new TreeMap<>();
        for (Slice old : dropped) {
            if (element instanceof FieldsCodec
                    && Tag.RECORD.marks(old)
                    && element.mayBeRebuiltFrom(item, old)
                    && !element.hides(ScalarCodec.withZerosForDoubles(old))) {
                byte[] form = element.encodeOver(item, old);
                Slice changes = changes(Values.copy(old), form);
                if (Values.same(changes, ScalarCodec.withZerosForDoubles(changes))) {
                    formsByDistance
                            .computeIfAbsent(
                                    Values.toParts(Tag.RECORD, changes).size(),
                                    any -> new TreeSet<>(Arrays::compareUnsigned))
                            .add(form);
                }
            }
        }
        return formsByDistance.isEmpty()
                ? Set.of()
                : formsByDistance.firstEntry().getValue();
    }

    /** Returns the fields in which one record differs from another, as a record. */
    private static Slice changes(byte[] before, byte[] after) {
        return Slice.of(Tag.RECORD.with(FieldCursor.difference(
                Values.copy(Tag.RECORD.payload(Slice.of(before))), Values.copy(Tag.RECORD.payload(Slice.of(after))))));
    }

    /** Returns whether a form of an element differs from the fresh one wherever another does, and in the same way. */
    private static boolean keepsAllOf(byte[] other, byte[] form, byte[] fresh) {
        if (other.length != fresh.length || form.length != fresh.length) {
            return Arrays.equals(other, form) || Arrays.equals(other, fresh);
        }
        return IntStream.range(0, fresh.length).allMatch(i -> other[i] == fresh[i] || other[i] == form[i]);
    }

    private static boolean hidesOnlyDigits(Codec element, Slice stored) {
        return element.hides(stored) && !element.hides(ScalarCodec.withZerosForDoubles(stored));
    }

    /** Groups the elements or keys that this version knows by what they are read as. Several are read as one if they differ only in hidden parts. */
    static Map<@Nullable Object, List<Slice>> byValue(Codec element, List<Slice> stored) {
        Map<@Nullable Object, List<Slice>> groups = new HashMap<>();
        for (Slice part : stored) {
            if (element.knows(part)) {
                groups.computeIfAbsent(element.decodeNullable(part), any -> new ArrayList<>())
                        .add(part);
            }
        }
        return groups;
    }

    /** Returns whether an element or key was read from none of the equal stored ones, and so brings its own hidden parts. */
    static boolean wasReadElsewhere(Codec element, @Nullable Object item, List<Slice> equal) {
        if (item == null || !ReadRecords.wasRead(item)) {
            return false;
        }
        byte[] readFrom = ReadRecords.hiddenFrom(item);
        return readFrom == null
                ? equal.stream().allMatch(element::hides)
                : equal.stream().noneMatch(part -> Values.same(part, Slice.of(Tag.RECORD.with(readFrom))));
    }

    /** Returns what the equal stored elements or keys become, in their order. Only a record with an {@code equals} of its own can change them. */
    static List<byte[]> encodeOverEqual(Codec element, @Nullable Object item, List<Slice> equal) {
        if (equal.stream().anyMatch(part -> element.isReadFrom(item, part))) {
            return equal.stream().map(Values::copy).toList();
        } else if (equal.size() > 1) {
            throw new MappingException(
                    "This edit of a nested set or map changes " + item + ", which stands for several "
                            + "elements or keys that only a newer version can tell apart. Edit it with that version.");
        }
        return List.of(element.encodeOver(item, equal.get(0)));
    }

    private static boolean takeOne(Map<byte[], Integer> counts, byte[] part) {
        return counts.merge(part, -1, Integer::sum) >= 0;
    }
}
