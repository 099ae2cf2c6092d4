package dev.hawser.server.host.http;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.MalformedException;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.values.Tag;
import dev.hawser.kernel.values.Values;
import dev.hawser.server.json.TypedJson;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the stored fields that a request's values would drop. A script declares no types, so a field is kept only if each new record in its
 * place names it, or if the request carries it on unchanged, as in a move. A record that goes as a whole, with none in its place, loses nothing.
 */
final class LostFields {
    private final List<byte[]> sent;
    private @Nullable PartList sentFields;

    LostFields(List<byte[]> sent) {
        this.sent = sent;
    }

    /** Returns the name of a field that would be lost if the object replaced the stored one, or null if there is none. */
    @Nullable
    String firstOf(byte[] stored, byte[] object) {
        PartList old = valuesOf(List.of(stored));
        PartList fresh = valuesOf(List.of(object));
        PartList unnamed = PartList.ofFieldsIn(old.array());
        findUnnamed(old, fresh, 0, unnamed);
        if (unnamed.size() == 0) {
            return null;
        }
        PartList before = allFieldsIn(old);
        PartList after = allFieldsIn(fresh);
        for (int i = 0; i < unnamed.size(); i++) {
            int left = after.count(unnamed, i);
            if (left < before.count(unnamed, i) && sentFields().count(unnamed, i) == left) {
                return Values.text(unnamed.name(i));
            }
        }
        return null;
    }

    static boolean isRecord(byte[] object) {
        return Fields.find(object, "") == null;
    }

    /** Tells whether there is a record below the object's own fields. */
    static boolean hasNestedRecord(byte[] object) {
        PartList level = new Level(valuesOf(List.of(object))).below();
        for (int depth = 0; level.size() > 0 && depth < TypedJson.MAX_DEPTH; depth++) {
            var parts = new Level(level);
            if (parts.records > 0) {
                return true;
            }
            level = parts.below();
        }
        return false;
    }

    private static void findUnnamed(PartList stored, PartList fresh, int depth, PartList unnamed) {
        if (stored.size() == 0 || fresh.size() == 0 || depth == TypedJson.MAX_DEPTH) {
            return;
        }
        var before = new Level(stored.sort().without(fresh.sort()));
        var after = new Level(fresh.without(stored));
        before.fields.sort();
        after.fields.sort();
        for (int next = 0; next < before.fields.size(); ) {
            Slice name = before.fields.name(next);
            PartList fields = before.fields.named(name);
            PartList successors = after.fields.named(name);
            if (successors.size() < after.records) {
                unnamed.addAll(fields.without(successors), value -> !Tag.NULL.marks(value));
            }
            findUnnamed(fields.values(), successors.values(), depth + 1, unnamed);
            next += fields.size();
        }
        findUnnamed(before.elements, after.elements, depth + 1, unnamed);
    }

    private synchronized PartList sentFields() {
        if (sentFields == null) {
            sentFields = allFieldsIn(valuesOf(sent));
        }
        return sentFields;
    }

    /** Returns the fields at every depth, sorted. */
    private static PartList allFieldsIn(PartList values) {
        PartList all = PartList.ofFieldsIn(values.array());
        PartList level = values;
        for (int depth = 0; level.size() > 0 && depth < TypedJson.MAX_DEPTH; depth++) {
            var parts = new Level(level);
            all.addAll(parts.fields, value -> true);
            level = parts.below();
        }
        return all.sort();
    }

    private static PartList valuesOf(List<byte[]> objects) {
        var out = new ByteWriter(
                objects.stream().mapToInt(object -> object.length + Long.BYTES).sum());
        for (byte[] object : objects) {
            Slice plain = Fields.find(object, "");
            out.writeSlice(plain != null ? plain : Slice.of(Tag.RECORD.with(object)));
        }
        PartList values = PartList.ofValuesIn(out.array());
        for (ByteReader in = out.toSlice().reader(); in.hasMore(); in.skipBytes()) {
            values.add(in.position());
        }
        return values;
    }

    /** The parts of all values that stand in one place, such as the elements of a list. */
    private static final class Level {
        final PartList fields;
        final PartList elements;
        int records;

        Level(PartList values) {
            fields = PartList.ofFieldsIn(values.array());
            elements = PartList.ofValuesIn(values.array());
            for (int i = 0; i < values.size(); i++) {
                Slice value = values.value(i);
                records += Tag.RECORD.marks(value) ? 1 : 0;
                if (hasParts(value) && isReadable(value)) {
                    add(Tag.of(value), value);
                }
            }
        }

        private void add(Tag tag, Slice value) {
            for (ByteReader in = tag.payload(value).reader(); in.hasMore(); ) {
                int offset = in.position();
                Slice part = in.readSlice();
                if (tag == Tag.RECORD) {
                    fields.add(offset);
                    in.skipBytes();
                } else if (hasParts(part)) {
                    elements.add(offset);
                }
            }
        }

        /** No program can read a field in a value that is not. */
        private static boolean isReadable(Slice value) {
            Tag tag = Tag.of(value);
            int parts = 0;
            try {
                for (ByteReader in = tag.payload(value).reader(); in.hasMore(); in.skipBytes()) {
                    parts++;
                }
            } catch (MalformedException unreadable) {
                return false;
            }
            return tag == Tag.LIST || tag == Tag.SET || parts % 2 == 0;
        }

        private static boolean hasParts(Slice value) {
            return Tag.RECORD.marks(value) || Tag.LIST.marks(value) || Tag.SET.marks(value) || Tag.MAP.marks(value);
        }

        PartList below() {
            return fields.values().addAll(elements, value -> true);
        }
    }
}
