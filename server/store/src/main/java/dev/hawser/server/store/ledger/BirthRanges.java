package dev.hawser.server.store.ledger;

import dev.hawser.kernel.commit.Acknowledgement.Births;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A set of births. The highest range is kept apart, since it is nearly always the only one, and the only one that grows. */
final class BirthRanges {
    /** The end of each lower range, by its start. No two ranges touch. */
    private final NavigableMap<Long, Long> lower = new TreeMap<>();

    private long topFrom;
    private long topTo;

    int count() {
        return lower.size() + (topTo > topFrom ? 1 : 0);
    }

    boolean contains(long birth) {
        return birth < topTo && endOfRangeAt(birth) > birth;
    }

    /** Returns the lowest birth from this one on that it lacks. */
    long endOfRangeAt(long birth) {
        if (birth >= topFrom) {
            return Math.max(birth, topTo);
        }
        Map.Entry<Long, Long> range = lower.floorEntry(birth);
        return range == null ? birth : Math.max(birth, range.getValue());
    }

    void add(long from, long to) {
        if (from >= topFrom && from <= topTo) {
            topTo = Math.max(topTo, to);
            return;
        }
        if (topTo > topFrom) {
            lower.put(topFrom, topTo);
        }
        Map.Entry<Long, Long> first = lower.floorEntry(from);
        long start = first != null && first.getValue() >= from ? first.getKey() : from;
        NavigableMap<Long, Long> joined = lower.subMap(start, true, to, true);
        long end = joined.isEmpty() ? to : Math.max(to, joined.lastEntry().getValue());
        joined.clear();
        lower.put(start, end);
        Map.Entry<Long, Long> top = lower.pollLastEntry();
        topFrom = top.getKey();
        topTo = top.getValue();
    }

    /** Drops the ranges that lie wholly below the birth. */
    void forgetBelow(long birth) {
        while (!lower.isEmpty() && lower.firstEntry().getValue() <= birth) {
            lower.pollFirstEntry();
        }
        if (topTo <= birth) {
            topFrom = 0;
            topTo = 0;
        }
    }

    List<Births> toList() {
        var all = new TreeMap<>(lower);
        if (topTo > topFrom) {
            all.put(topFrom, topTo);
        }
        return all.entrySet().stream()
                .map(range -> new Births(range.getKey(), range.getValue()))
                .toList();
    }
}
