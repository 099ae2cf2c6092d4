package dev.hawser.client.raw;

import dev.hawser.client.copy.Contents;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.keys.Span;
import dev.hawser.kernel.lookup.Selection;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The keys and ranges that have been read in one share. Ranges that touch are joined. */
final class ReadSet {
    private final KeyTable keys = new KeyTable();
    private @Nullable NavigableMap<Key, KeyRange> rangesByStart;

    void add(Span span) {
        if (span instanceof KeyRange range) {
            addRange(range);
        } else if (!inRange(span.from())) {
            keys.add(span.from());
        }
    }

    boolean contains(Key key) {
        return keys.find(key) >= 0 || inRange(key);
    }

    List<Span> spans() {
        List<Span> spans = new ArrayList<>(keys.size());
        for (int i = 0; i < keys.size(); i++) {
            spans.add(keys.get(i));
        }
        if (rangesByStart != null) {
            spans.addAll(rangesByStart.values());
        }
        return spans;
    }

    /** Returns a key that has been read and differs between the two, or null if there is none. */
    @Nullable
    Key firstChanged(Contents before, Contents after) {
        for (int i = 0; i < keys.size(); i++) {
            if (!before.isSameIn(after, keys.get(i))) {
                return keys.get(i);
            }
        }
        if (rangesByStart == null) {
            return null;
        }
        List<Key> changed = new ArrayList<>(1);
        for (KeyRange range : rangesByStart.values()) {
            before.pages().diff(after.pages(), range, key -> !changed.add(key));
            if (!changed.isEmpty()) {
                return changed.get(0);
            }
        }
        return null;
    }

    /** Returns what is left of a selection's range beyond the range of this set in which it starts, or null if nothing is. */
    @Nullable
    KeyRange restOf(Selection selection) {
        KeyRange range = selection.range();
        if (rangesByStart == null) {
            return range;
        }
        var near =
                selection.backwards() ? rangesByStart.lowerEntry(range.to()) : rangesByStart.floorEntry(range.from());
        if (near == null) {
            return range;
        }
        KeyRange held = near.getValue();
        boolean holdsStart = selection.backwards() ? held.to().compareTo(range.to()) >= 0 : held.contains(range.from());
        return holdsStart ? selection.after(held) : range;
    }

    private boolean inRange(Key key) {
        Map.Entry<Key, KeyRange> below = rangesByStart == null ? null : rangesByStart.floorEntry(key);
        return below != null && below.getValue().contains(key);
    }

    private void addRange(KeyRange range) {
        rangesByStart = rangesByStart == null ? new TreeMap<>() : rangesByStart;
        Key from = range.from();
        Key to = range.to();
        for (var other = rangesByStart.floorEntry(to);
                other != null && other.getValue().to().compareTo(from) >= 0;
                other = rangesByStart.floorEntry(to)) {
            KeyRange touching = other.getValue();
            rangesByStart.remove(touching.from());
            from = touching.from().compareTo(from) < 0 ? touching.from() : from;
            to = touching.to().compareTo(to) > 0 ? touching.to() : to;
        }
        rangesByStart.put(from, new KeyRange(from, to));
    }
}
