package dev.hawser.server.host.http;

import dev.hawser.kernel.bytes.MalformedException;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.values.Tag;
import dev.hawser.kernel.values.Values;
import dev.hawser.server.json.TypedJson;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds the stored fields that a request's values would drop. A script declares no types, so it counts as knowing a field only if the new
 * value names that in the same place, or if some value of the request carries it on unchanged, as in a move. A record that goes as a whole,
 * with none in its place, loses nothing.
 */
final class LostFields {
    private record Field(String name, ByteBuffer value) {}

    private final List<byte[]> sent;
    private @Nullable Set<Field> carried;

    LostFields(List<byte[]> sent) {
        this.sent = sent;
    }

    /** Returns the name of a field that would be lost if the object replaced the stored one, or null if there is none. */
    @Nullable
    String firstOf(byte[] stored, byte[] object) {
        return firstOf(List.of(valueOf(stored)), List.of(valueOf(object)), 0);
    }

    static boolean isRecord(byte[] object) {
        return Fields.find(object, "") == null;
    }

    /** Tells whether there is a record below the object's own fields. */
    static boolean hasNestedRecord(byte[] object) {
        List<Slice> level = new Level(List.of(valueOf(object))).below();
        for (int depth = 0; !level.isEmpty() && depth < TypedJson.MAX_DEPTH; depth++) {
            var parts = new Level(level);
            if (parts.hasRecord) {
                return true;
            }
            level = parts.below();
        }
        return false;
    }

    private @Nullable String firstOf(List<Slice> stored, List<Slice> fresh, int depth) {
        if (stored.isEmpty() || fresh.isEmpty() || depth == TypedJson.MAX_DEPTH) {
            return null;
        }
        var before = new Level(without(stored, fresh));
        var after = new Level(without(fresh, stored));
        for (var field : before.fields.entrySet()) {
            String name = field.getKey();
            List<Slice> successors = after.fields.get(name);
            if (successors != null) {
                String lost = firstOf(field.getValue(), successors, depth + 1);
                if (lost != null) {
                    return lost;
                }
            } else if (after.hasRecord && !field.getValue().stream().allMatch(value -> isKept(name, value))) {
                return name;
            }
        }
        return firstOf(before.elements, after.elements, depth + 1);
    }

    private synchronized boolean isKept(String name, Slice value) {
        if (carried == null) {
            carried = fieldsAtAnyDepth();
        }
        return Tag.NULL.marks(value) || carried.contains(new Field(name, bytesOf(value)));
    }

    private Set<Field> fieldsAtAnyDepth() {
        Set<Field> all = new HashSet<>();
        List<Slice> level = sent.stream().map(LostFields::valueOf).toList();
        for (int depth = 0; !level.isEmpty() && depth < TypedJson.MAX_DEPTH; depth++) {
            var parts = new Level(level);
            parts.fields.forEach((name, values) -> values.forEach(value -> all.add(new Field(name, bytesOf(value)))));
            level = parts.below();
        }
        return all;
    }

    private static List<Slice> without(List<Slice> values, List<Slice> others) {
        Set<ByteBuffer> known = others.stream().map(LostFields::bytesOf).collect(Collectors.toSet());
        return values.stream().filter(value -> !known.contains(bytesOf(value))).toList();
    }

    private static ByteBuffer bytesOf(Slice value) {
        return ByteBuffer.wrap(value.array(), value.offset(), value.length());
    }

    private static Slice valueOf(byte[] object) {
        Slice plain = Fields.find(object, "");
        return plain != null ? plain : Slice.of(Tag.RECORD.with(object));
    }

    /** The parts of all values that stand in one place, such as the elements of a list. */
    private static final class Level {
        final Map<String, List<Slice>> fields = new LinkedHashMap<>();
        final List<Slice> elements = new ArrayList<>();
        boolean hasRecord;

        Level(List<Slice> values) {
            for (Slice value : values) {
                try {
                    add(value);
                } catch (MalformedException unreadable) {
                    // No program can read a field in it.
                }
            }
        }

        private void add(Slice value) {
            if (Tag.RECORD.marks(value)) {
                hasRecord = true;
                List<Slice> parts = Values.toParts(Tag.RECORD, value);
                for (int i = 0; i < parts.size(); i += 2) {
                    fields.computeIfAbsent(Values.text(parts.get(i)), name -> new ArrayList<>(1))
                            .add(parts.get(i + 1));
                }
            } else if (hasParts(value)) {
                Values.toParts(Tag.of(value), value).stream()
                        .filter(Level::hasParts)
                        .forEach(elements::add);
            }
        }

        private static boolean hasParts(Slice value) {
            return Tag.RECORD.marks(value) || Tag.LIST.marks(value) || Tag.SET.marks(value) || Tag.MAP.marks(value);
        }

        List<Slice> below() {
            List<Slice> all = new ArrayList<>(elements);
            fields.values().forEach(all::addAll);
            return all;
        }
    }
}
