package dev.hawser.kernel.values;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.MalformedException;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.objects.Fields;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Recognises a value that may be a stored one without its type: a float for a decimal, another kind of collection, or what JSON makes of a value that it cannot hold. */
public final class LostTypes {
    /** A writer could nest lists until the stack overflows. */
    private static final int MAX_DEPTH = 16;

    private LostTypes() {}

    /** Tells whether the fields have such a value in a place where the object has none. */
    public static boolean mayBeIn(byte[] fields, byte[] object) {
        return mayBeIn(List.of(fields), object, Fields.NONE);
    }

    /** Tells the same of any of several writes, but passes over the types that their writer has seen in the same places. */
    public static boolean mayBeIn(List<byte[]> writes, byte[] object, byte[] seen) {
        try {
            return mayHaveTypedValue(object)
                    && writes.stream().anyMatch(LostTypes::mayHaveLostType)
                    && mayBeIn(asRecords(writes), asRecords(List.of(object)), asRecords(List.of(seen)), 0);
        } catch (MalformedException unreadable) {
            return false;
        }
    }

    private static List<Slice> asRecords(List<byte[]> objects) {
        return objects.stream().map(fields -> Slice.of(Tag.RECORD.with(fields))).toList();
    }

    /** Most objects have only numbers and texts, and need not be taken apart. */
    private static boolean mayHaveTypedValue(byte[] object) {
        for (ByteReader in = new ByteReader(object); in.hasMore(); ) {
            in.skipBytes();
            int value = in.skipBytes();
            if (value < in.position() && object[value] > Tag.STRING.ordinal()) {
                return true;
            }
        }
        return false;
    }

    /** Most updates write only whole numbers. */
    private static boolean mayHaveLostType(byte[] fields) {
        for (ByteReader in = new ByteReader(fields); in.hasMore(); ) {
            in.skipBytes();
            int value = in.skipBytes();
            if (value < in.position() && fields[value] != Tag.INTEGER.ordinal()) {
                return true;
            }
        }
        return false;
    }

    /** Takes the values of one place. All elements of a collection have the same place. */
    private static boolean mayBeIn(List<Slice> written, List<Slice> stored, List<Slice> seen, int depth) {
        if (written.isEmpty() || stored.isEmpty() || depth > MAX_DEPTH) {
            return false;
        }
        if (replaces(written, Tag.FLOAT, stored, seen, Tag.DECIMAL)
                || replaces(written, Tag.STRING, stored, seen, Tag.DECIMAL, Tag.UUID, Tag.INSTANT, Tag.DURATION)
                || replaces(written, Tag.RECORD, stored, seen, Tag.BYTES, Tag.SET, Tag.MAP)
                || replaces(written, Tag.LIST, stored, seen, Tag.SET, Tag.MAP)
                || replaces(written, Tag.SET, stored, seen, Tag.LIST, Tag.MAP)
                || replaces(written, Tag.MAP, stored, seen, Tag.LIST, Tag.SET)) {
            return true;
        }
        List<Slice> elements = elementsOf(written);
        if (!elements.isEmpty() && mayBeIn(elements, elementsOf(stored), elementsOf(seen), depth + 1)) {
            return true;
        }
        NavigableMap<byte[], List<Slice>> storedFields = fieldsOf(stored);
        NavigableMap<byte[], List<Slice>> seenFields = fieldsOf(seen);
        for (Map.Entry<byte[], List<Slice>> field : fieldsOf(written).entrySet()) {
            if (mayBeIn(
                    field.getValue(),
                    storedFields.getOrDefault(field.getKey(), List.of()),
                    seenFields.getOrDefault(field.getKey(), List.of()),
                    depth + 1)) {
                return true;
            }
        }
        return false;
    }

    private static boolean replaces(
            List<Slice> written, Tag plain, List<Slice> stored, List<Slice> seen, Tag... typed) {
        return has(written, plain)
                && !has(stored, plain)
                && Stream.of(typed).anyMatch(tag -> has(stored, tag) && !has(seen, tag));
    }

    private static boolean has(List<Slice> values, Tag tag) {
        for (Slice value : values) {
            if (tag.marks(value)) {
                return true;
            }
        }
        return false;
    }

    private static List<Slice> elementsOf(List<Slice> values) {
        List<Slice> elements = new ArrayList<>();
        for (Slice value : values) {
            if (Tag.LIST.marks(value) || Tag.SET.marks(value) || Tag.MAP.marks(value)) {
                elements.addAll(Values.toParts(Tag.of(value), value));
            }
        }
        return elements;
    }

    private static NavigableMap<byte[], List<Slice>> fieldsOf(List<Slice> values) {
        NavigableMap<byte[], List<Slice>> fields = new TreeMap<>(Arrays::compare);
        for (Slice value : values) {
            if (Tag.RECORD.marks(value)) {
                for (ByteReader in = Tag.RECORD.payload(value).reader(); in.hasMore(); ) {
                    fields.computeIfAbsent(in.readBytes(), name -> new ArrayList<>(1))
                            .add(in.readSlice());
                }
            }
        }
        return fields;
    }
}
