package dev.hawser.server.store.ledger;

import dev.hawser.kernel.commit.Acknowledgement.Births;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A set of births, as ranges of which no two touch. Only the highest few grow as a rule, so those are in an array, and the rest in a tree. */
final class BirthRanges {
    private static final int MAX_TOP_EDGES = 64;

    /** The end of each lower range, by its start. */
    private final NavigableMap<Long, Long> lower = new TreeMap<>();

    /** No lower range ends above this, and all top ones start above it. */
    private long lowerEnd = -1;

    /** The start and the end of each top range, rising. */
    private long[] edges = new long[4];

    private int edgeCount;

    int count() {
        return (lowerEnd < 0 ? 0 : lower.size()) + edgeCount / 2;
    }

    /** Reads from the memory that the next acknowledgement will need. */
    long load() {
        return edges[0];
    }

    boolean contains(long birth) {
        return endOfRangeAt(birth) > birth;
    }

    /** Returns the lowest birth from this one on that it lacks. */
    long endOfRangeAt(long birth) {
        if (birth > lowerEnd) {
            int passed = edgesThrough(birth);
            return passed % 2 == 0 ? birth : edges[passed];
        }
        Map.Entry<Long, Long> range = lower.floorEntry(birth);
        return range == null ? birth : Math.max(birth, range.getValue());
    }

    void add(long from, long to) {
        if (edgeCount > 0 && edges[edgeCount - 2] <= from && from <= edges[edgeCount - 1]) {
            edges[edgeCount - 1] = Math.max(edges[edgeCount - 1], to);
            return;
        }
        if (from > lowerEnd) {
            addToTop(from, to);
            sink(edgeCount > MAX_TOP_EDGES ? 2 : 0);
            return;
        }
        sink((edgesThrough(to) + 1) / 2 * 2);
        Map.Entry<Long, Long> first = lower.floorEntry(from);
        long start = first != null && first.getValue() >= from ? first.getKey() : from;
        NavigableMap<Long, Long> joined = lower.subMap(start, true, to, true);
        long end = joined.isEmpty() ? to : Math.max(to, joined.lastEntry().getValue());
        joined.clear();
        if (end >= lowerEnd && edgeCount < MAX_TOP_EDGES) {
            lowerEnd = lower.isEmpty() ? -1 : lower.lastEntry().getValue();
            addToTop(start, end);
        } else {
            lower.put(start, end);
            lowerEnd = Math.max(lowerEnd, end);
        }
    }

    private void addToTop(long from, long to) {
        // An odd number of edges before a birth means that it lies in a range, or touches one.
        int before = edgesThrough(from - 1);
        int through = edgesThrough(to);
        long start = before % 2 == 0 ? from : edges[--before];
        long end = through % 2 == 0 ? to : edges[through++];
        if (edgeCount == edges.length && before == through) {
            edges = Arrays.copyOf(edges, 2 * edgeCount);
        }
        System.arraycopy(edges, through, edges, before + 2, edgeCount - through);
        edgeCount += before + 2 - through;
        edges[before] = start;
        edges[before + 1] = end;
    }

    /** Moves so many of the lowest edges into the tree. */
    private void sink(int count) {
        for (int edge = 0; edge < count; edge += 2) {
            lowerEnd = edges[edge + 1];
            lower.put(edges[edge], lowerEnd);
        }
        dropEdges(count);
    }

    private void dropEdges(int count) {
        edgeCount -= count;
        System.arraycopy(edges, count, edges, 0, edgeCount);
    }

    private int edgesThrough(long birth) {
        int count = edgeCount;
        while (count > 0 && edges[count - 1] > birth) {
            count--;
        }
        return count;
    }

    /** Drops the ranges that lie wholly below the birth. */
    void forgetBelow(long birth) {
        while (lowerEnd >= 0 && !lower.isEmpty() && lower.firstEntry().getValue() <= birth) {
            lower.pollFirstEntry();
        }
        dropEdges(edgesThrough(birth) / 2 * 2);
    }

    List<Births> toList() {
        List<Births> all = new ArrayList<>();
        lower.forEach((from, to) -> all.add(new Births(from, to)));
        for (int edge = 0; edge < edgeCount; edge += 2) {
            all.add(new Births(edges[edge], edges[edge + 1]));
        }
        return all;
    }
}
