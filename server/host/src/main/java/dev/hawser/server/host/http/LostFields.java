package dev.hawser.server.host.http;

import dev.hawser.kernel.bytes.MalformedException;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.values.Tag;
import dev.hawser.kernel.values.Values;
import dev.hawser.server.json.TypedJson;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds the stored fields that a request's values would drop. A script declares no types, so a field is kept only if each new record in its
 * place names it, or if the request carries it on unchanged, as in a move. A record that goes as a whole, with none in its place, loses nothing.
 */
final class LostFields {
    private record Field(String name, ByteBuffer value) {}

    private final List<byte[]> sent;
    private @Nullable Map<Field, Integer> sentCounts;

    LostFields(List<byte[]> sent) {
        this.sent = sent;
    }

    /** Returns the name of a field that would be lost if the object replaced the stored one, or null if there is none. */
    @Nullable
    String firstOf(byte[] stored, byte[] object) {
        List<Field> unnamed = new ArrayList<>();
        findUnnamed(List.of(valueOf(stored)), List.of(valueOf(object)), 0, unnamed);
        if (unnamed.isEmpty()) {
            return null;
        }
        Map<Field, Integer> before = count(List.of(stored));
        Map<Field, Integer> after = count(List.of(object));
        for (Field field : unnamed) {
            int left = after.getOrDefault(field, 0);
            if (left < before.getOrDefault(field, 0) && timesSent(field) == left) {
                return field.name();
            }
        }
        return null;
    }

    static boolean isRecord(byte[] object) {
        return Fields.find(object, "") == null;
    }

    /** Tells whether there is a record below the object's own fields. */
    static boolean hasNestedRecord(byte[] object) {
        List<Slice> level = new Level(List.of(valueOf(object))).below();
        for (int depth = 0; !level.isEmpty() && depth < TypedJson.MAX_DEPTH; depth++) {
            var parts = new Level(level);
            if (parts.records > 0) {
                return true;
            }
            level = parts.below();
        }
        return false;
    }

    private static void findUnnamed(List<Slice> stored, List<Slice> fresh, int depth, List<Field> unnamed) {
        if (stored.isEmpty() || fresh.isEmpty() || depth == TypedJson.MAX_DEPTH) {
            return;
        }
        var before = new Level(without(stored, fresh));
        var after = new Level(without(fresh, stored));
        before.fields.forEach((name, values) -> {
            List<Slice> successors = after.fields.getOrDefault(name, List.of());
            if (successors.size() < after.records) {
                without(values, successors).stream()
                        .filter(value -> !Tag.NULL.marks(value))
                        .forEach(value -> unnamed.add(new Field(name, bytesOf(value))));
            }
            findUnnamed(values, successors, depth + 1, unnamed);
        });
        findUnnamed(before.elements, after.elements, depth + 1, unnamed);
    }

    private synchronized int timesSent(Field field) {
        if (sentCounts == null) {
            sentCounts = count(sent);
        }
        return sentCounts.getOrDefault(field, 0);
    }

    /** Counts the objects' fields at every depth. */
    private static Map<Field, Integer> count(List<byte[]> objects) {
        Map<Field, Integer> counts = new HashMap<>();
        List<Slice> level = objects.stream().map(LostFields::valueOf).toList();
        for (int depth = 0; !level.isEmpty() && depth < TypedJson.MAX_DEPTH; depth++) {
            var parts = new Level(level);
            parts.fields.forEach((name, values) ->
                    values.forEach(value -> counts.merge(new Field(name, bytesOf(value)), 1, Integer::sum)));
            level = parts.below();
        }
        return counts;
    }

    /** Each of the others cancels one equal value. */
    private static List<Slice> without(List<Slice> values, List<Slice> others) {
        Map<ByteBuffer, Integer> counts = new HashMap<>();
        others.forEach(other -> counts.merge(bytesOf(other), 1, Integer::sum));
        List<Slice> rest = new ArrayList<>();
        for (Slice value : values) {
            if (counts.merge(bytesOf(value), -1, Integer::sum) < 0) {
                rest.add(value);
            }
        }
        return rest;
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
        int records;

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
                records++;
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
