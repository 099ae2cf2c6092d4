package dev.hawser.client.transaction;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Finds the {@link Line} of a key. A busy loop mostly waits for memory, and unlike a {@code HashMap} this takes a line out
 * without loading its key. It is kept sparse, since most look-ups find nothing and then load no line at all.
 */
final class LineTable {
    private static final int BUCKETS_PER_LINE = 4;
    private static final int MAX_BUCKETS = 1 << 17;

    private @Nullable Line[] buckets = new Line[16];
    private int size;

    @Nullable
    Line get(Spot spot) {
        int hash = spot.hashCode();
        Line line = buckets[bucketOf(hash)];
        while (line != null && !(line.hash == hash && line.spot.equals(spot))) {
            line = line.nextInBucket;
        }
        return line;
    }

    /** Adds the line of a key that has none. */
    void add(Line line) {
        if (++size > buckets.length / BUCKETS_PER_LINE && buckets.length < MAX_BUCKETS) {
            grow();
        }
        link(line);
    }

    /** Takes out a line that is in the table. */
    void remove(Line line) {
        size--;
        Line before = Objects.requireNonNull(buckets[bucketOf(line.hash)]);
        if (before.equals(line)) {
            buckets[bucketOf(line.hash)] = line.nextInBucket;
            return;
        }
        while (!line.equals(before.nextInBucket)) {
            before = Objects.requireNonNull(before.nextInBucket);
        }
        before.nextInBucket = line.nextInBucket;
    }

    private void link(Line line) {
        line.nextInBucket = buckets[bucketOf(line.hash)];
        buckets[bucketOf(line.hash)] = line;
    }

    private void grow() {
        @Nullable Line[] old = buckets;
        buckets = new Line[2 * old.length];
        for (Line first : old) {
            for (Line line = first; line != null; ) {
                Line next = line.nextInBucket;
                link(line);
                line = next;
            }
        }
    }

    private int bucketOf(int hash) {
        return hash & (buckets.length - 1);
    }
}
