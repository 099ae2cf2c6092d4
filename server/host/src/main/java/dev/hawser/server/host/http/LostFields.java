package dev.hawser.server.host.http;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.MalformedException;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.values.KnownFields;
import dev.hawser.kernel.values.Tag;
import dev.hawser.kernel.values.Values;
import dev.hawser.server.json.TypedJson;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Finds the fields of a stored object that its successor lacks, and that the write does not know. A stored null counts, since its reader may give a missing field a default. */
final class LostFields {
    private static final Slice NOTHING = Slice.of(Fields.NONE);
    private static final Comparator<Slice> BY_BYTES = (a, b) -> Arrays.compareUnsigned(
            a.array(), a.offset(), a.offset() + a.length(), b.array(), b.offset(), b.offset() + b.length());

    private final List<String> path = new ArrayList<>();
    private final List<List<String>> lost = new ArrayList<>();
    private final int limit;

    private LostFields(int limit) {
        this.limit = limit;
    }

    /** Returns the paths of the first so many. */
    static List<List<String>> of(byte[] stored, byte @Nullable [] successor, FieldNames known, int limit) {
        var search = new LostFields(limit);
        search.inValue(valueOf(stored), successor == null ? NOTHING : valueOf(successor), known, 0);
        return search.lost;
    }

    private static Slice valueOf(byte[] object) {
        Slice plain = Fields.find(object, "");
        return plain != null ? plain : Slice.of(Tag.RECORD.with(object));
    }

    private void inValue(Slice stored, Slice fresh, FieldNames known, int depth) {
        if (!hasParts(stored) || depth > TypedJson.MAX_DEPTH || Values.same(stored, fresh)) {
            return;
        }
        Tag tag = Tag.of(stored);
        Slice successors = tag.marks(fresh) ? tag.payload(fresh) : NOTHING;
        try {
            if (tag == Tag.RECORD) {
                inRecord(tag.payload(stored), successors, known, depth + 1);
            } else {
                inElements(tag.payload(stored), successors, known, depth + 1);
            }
        } catch (MalformedException unreadable) {
            // No program can read a field in there.
        }
    }

    /** The records of a sealed type may have fields of one name that have nothing to do with each other. */
    private void inRecord(Slice stored, Slice fresh, FieldNames known, int depth) {
        String member = KnownFields.memberIn(stored);
        if (member == null) {
            inFields(stored.reader(), fresh.reader(), known, false, depth);
            return;
        }
        boolean isReplaced = !member.equals(KnownFields.memberIn(fresh));
        path.addAll(List.of(KnownFields.TYPE_FIELD, member));
        if (isReplaced && !known.members().has(member) && !lost.contains(path)) {
            lost.add(List.copyOf(path));
        }
        inFields(stored.reader(), fresh.reader(), known.members().inside(member), isReplaced, depth);
        path.subList(path.size() - 2, path.size()).clear();
    }

    private void inFields(ByteReader stored, ByteReader fresh, FieldNames known, boolean isReplaced, int depth) {
        Slice freshName = null;
        Slice freshValue = NOTHING;
        while (stored.hasMore() && lost.size() < limit) {
            Slice name = stored.readSlice();
            Slice value = stored.readSlice();
            while ((freshName == null || BY_BYTES.compare(freshName, name) < 0) && fresh.hasMore()) {
                freshName = fresh.readSlice();
                freshValue = fresh.readSlice();
            }
            boolean isKept = !isReplaced && freshName != null && Values.same(freshName, name);
            String text = Values.text(name);
            if (isReplaced && text.equals(KnownFields.TYPE_FIELD)) {
                continue;
            }
            path.add(text);
            if (!isKept && !known.has(text) && !lost.contains(path)) {
                lost.add(List.copyOf(path));
            }
            inValue(value, isKept ? freshValue : NOTHING, known.inside(text), depth);
            path.remove(path.size() - 1);
        }
    }

    /** Each equal copy excuses one element. If as many of the rest go as come, they are taken for edits of each other, in their order. */
    private void inElements(Slice stored, Slice fresh, FieldNames known, int depth) {
        List<Slice> gone = without(stored, fresh);
        List<Slice> come = without(fresh, stored);
        for (int i = 0; i < gone.size() && lost.size() < limit; i++) {
            inValue(gone.get(i), gone.size() == come.size() ? come.get(i) : NOTHING, known, depth);
        }
    }

    private static List<Slice> without(Slice elements, Slice others) {
        Map<Slice, Integer> copies = new TreeMap<>(BY_BYTES);
        for (ByteReader in = others.reader(); in.hasMore(); ) {
            Slice other = in.readSlice();
            if (hasParts(other)) {
                copies.merge(other, 1, Integer::sum);
            }
        }
        List<Slice> rest = new ArrayList<>();
        for (ByteReader in = elements.reader(); in.hasMore(); ) {
            Slice element = in.readSlice();
            Integer left = hasParts(element) ? copies.computeIfPresent(element, (same, count) -> count - 1) : null;
            if (hasParts(element) && (left == null || left < 0)) {
                rest.add(element);
            }
        }
        return rest;
    }

    private static boolean hasParts(Slice value) {
        return value.length() > 1
                && (Tag.RECORD.marks(value) || Tag.LIST.marks(value) || Tag.SET.marks(value) || Tag.MAP.marks(value));
    }
}
