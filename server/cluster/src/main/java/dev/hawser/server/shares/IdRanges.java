package dev.hawser.server.shares;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An immutable set of share ids, kept as ranges. Ids are given out in order, so the ids of all deleted shares make at most one range
 * more than there are shares left, however many have been deleted.
 */
public final class IdRanges {
    public static final IdRanges NONE = new IdRanges(new int[0]);

    /** Rising. Each range starts at an even index, and ends just before the id at the next. */
    private final int[] bounds;

    private IdRanges(int[] bounds) {
        this.bounds = bounds;
    }

    public static IdRanges of(int id) {
        return new IdRanges(new int[] {id, Math.addExact(id, 1)});
    }

    /** Takes ids in rising order. */
    public static IdRanges of(List<Integer> ids) {
        int[] bounds = new int[2 * ids.size()];
        int count = 0;
        for (int id : ids) {
            if (count == 0 || bounds[count - 1] != id) {
                bounds[count] = id;
                count += 2;
            }
            bounds[count - 1] = Math.addExact(id, 1);
        }
        return new IdRanges(Arrays.copyOf(bounds, count));
    }

    /** Returns so many ids, from the first on. */
    public static IdRanges from(int first, int count) {
        return count == 0 ? NONE : new IdRanges(new int[] {first, Math.addExact(first, count)});
    }

    public boolean contains(int id) {
        int found = Arrays.binarySearch(bounds, id);
        int boundsUpToId = found >= 0 ? found + 1 : -found - 1;
        return boundsUpToId % 2 == 1;
    }

    /** Returns how many ids there are. */
    public int size() {
        return IntStream.range(0, rangeCount())
                .map(range -> bounds[2 * range + 1] - bounds[2 * range])
                .sum();
    }

    /** Returns the highest id, or 0 if there is none. */
    public int highest() {
        return bounds.length == 0 ? 0 : bounds[bounds.length - 1] - 1;
    }

    public int rangeCount() {
        return bounds.length / 2;
    }

    /** Joins what the function makes of each range's first and last id. */
    public <T> Stream<T> flatMap(BiFunction<Integer, Integer, Stream<T>> ofRange) {
        return IntStream.range(0, rangeCount())
                .boxed()
                .flatMap(range -> ofRange.apply(bounds[2 * range], bounds[2 * range + 1] - 1));
    }

    public IdRanges plus(IdRanges other) {
        return merge(other, true);
    }

    public IdRanges minus(IdRanges other) {
        return merge(other, false);
    }

    private IdRanges merge(IdRanges other, boolean adding) {
        int[] merged = new int[bounds.length + other.bounds.length];
        int count = 0;
        int ours = 0;
        int theirs = 0;
        while (ours < bounds.length || theirs < other.bounds.length) {
            int bound = Math.min(boundAt(ours), other.boundAt(theirs));
            ours += ours < bounds.length && bounds[ours] == bound ? 1 : 0;
            theirs += theirs < other.bounds.length && other.bounds[theirs] == bound ? 1 : 0;
            boolean inside = theirs % 2 == 1 ? adding : ours % 2 == 1;
            if (inside != (count % 2 == 1)) {
                merged[count++] = bound;
            }
        }
        return new IdRanges(Arrays.copyOf(merged, count));
    }

    private int boundAt(int index) {
        return index < bounds.length ? bounds[index] : Integer.MAX_VALUE;
    }

    /** Writes each bound as its distance from the one before. */
    public void write(ByteWriter out) {
        out.writeVarint(rangeCount());
        for (int i = 0; i < bounds.length; i++) {
            out.writeVarint(bounds[i] - (i == 0 ? 0 : bounds[i - 1]));
        }
    }

    public static IdRanges read(ByteReader in) {
        List<int[]> steps = in.readList(range -> new int[] {range.readInt(), range.readInt()});
        int[] bounds = new int[2 * steps.size()];
        long bound = 0;
        for (int i = 0; i < bounds.length; i++) {
            int step = steps.get(i / 2)[i % 2];
            bound += step;
            ByteReader.require(step > 0 && bound <= Integer.MAX_VALUE, "ranges of ids are out of order");
            bounds[i] = (int) bound;
        }
        return new IdRanges(bounds);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof IdRanges that && Arrays.equals(bounds, that.bounds);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(bounds);
    }

    @Override
    public String toString() {
        return IntStream.range(0, rangeCount())
                .mapToObj(range -> bounds[2 * range] + "-" + (bounds[2 * range + 1] - 1))
                .toList()
                .toString();
    }
}
