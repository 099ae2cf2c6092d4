package dev.hawser.kernel.wire;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRanges;
import dev.hawser.kernel.objects.ChangeCursor;
import dev.hawser.kernel.objects.LogEntry;
import dev.hawser.kernel.values.KeyForm;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A piece of a frame that concerns one share. A share's sections are applied in the order that they come. */
public record Section(int share, Kind kind, Slice data) {
    /** What the data holds. */
    public enum Kind {
        /** Log entries, in order. */
        ENTRIES,
        /** Changes that stand for any number of commits, or that continue a fresh copy. */
        NET_CHANGE,
        /** Puts that start a fresh copy: whatever the process had of the share is dropped first. */
        FRESH_COPY,
        /** Changes that start from what the process had at the share's {@link ResumePoint} in the hello, in place of its copy. */
        RESUMED_COPY
    }

    /** Leaves out the changes to other keys, and the entries that have no others. */
    public Section within(KeyRanges ranges) {
        if (ranges.isAll()) {
            return this;
        }
        var out = new ByteWriter();
        var cursor = new ChangeCursor();
        if (kind != Kind.ENTRIES) {
            copyChanges(data, ranges, cursor, out);
        }
        for (ByteReader in = data.reader(); kind == Kind.ENTRIES && in.hasMore(); ) {
            int start = in.position();
            LogEntry.readTime(in);
            int headEnd = in.position();
            Slice changes = in.readSlice();
            int keptBytes = copyChanges(changes, ranges, cursor, null);
            if (keptBytes > 0) {
                copyChanges(
                        changes,
                        ranges,
                        cursor,
                        out.writeRaw(data.array(), start, headEnd - start).writeVarint(keptBytes));
            }
        }
        return out.size() == data.length() ? this : new Section(share, kind, out.toSlice());
    }

    /** Returns the size of the changes that lie in the ranges. Without a writer it only measures them. */
    private static int copyChanges(Slice changes, KeyRanges ranges, ChangeCursor change, @Nullable ByteWriter out) {
        int bytes = 0;
        int end = changes.offset() + changes.length();
        for (int at = changes.offset(); at < end; at = change.end()) {
            change.moveTo(changes.array(), at, end);
            if (ranges.takes(changes.array(), change.keyStart(), change.keyEnd())) {
                bytes += change.end() - at;
                if (out != null) {
                    out.writeRaw(changes.array(), at, change.end() - at);
                }
            }
        }
        return bytes;
    }

    /** Returns the first key that gets an object here, for each of the ranges' forms that is sought. It may lie outside the ranges. */
    public Map<KeyForm, Key> samples(KeyRanges ranges, Predicate<KeyForm> isSought) {
        if (!ranges.hasForms()) {
            return Map.of();
        }
        Map<KeyForm, Key> found = new LinkedHashMap<>();
        forEachChange(ranges, (form, change) -> {
            if (!change.isDelete() && isSought.test(form) && !found.containsKey(form) && form.admits(change.key())) {
                found.put(form, change.key());
            }
        });
        return found;
    }

    /** Returns those of the ranges' forms whose collections lose a key here, or get one of another form outside the ranges. */
    public Set<KeyForm> formsInQuestion(KeyRanges ranges) {
        if (!ranges.hasForms()) {
            return Set.of();
        }
        Set<KeyForm> found = new LinkedHashSet<>();
        forEachChange(ranges, (form, change) -> {
            if (change.isDelete() || (ranges.firstOutside(change.key()) != null && !form.admits(change.key()))) {
                found.add(form);
            }
        });
        return found;
    }

    /** Visits each change with each form that is expected of its collection. */
    private void forEachChange(KeyRanges ranges, BiConsumer<KeyForm, ChangeCursor> visitor) {
        if (kind != Kind.ENTRIES) {
            forEachChange(data, ranges, visitor);
        }
        for (ByteReader in = data.reader(); kind == Kind.ENTRIES && in.hasMore(); ) {
            LogEntry.readTime(in);
            forEachChange(in.readSlice(), ranges, visitor);
        }
    }

    private static void forEachChange(Slice changes, KeyRanges ranges, BiConsumer<KeyForm, ChangeCursor> visitor) {
        var change = new ChangeCursor();
        int end = changes.offset() + changes.length();
        for (int at = changes.offset(); at < end; at = change.end()) {
            for (KeyForm form :
                    ranges.formsFor(change.moveTo(changes.array(), at, end).key())) {
                visitor.accept(form, change);
            }
        }
    }
}
