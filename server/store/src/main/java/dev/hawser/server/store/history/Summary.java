package dev.hawser.server.store.history;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.history.HistoryPage;
import dev.hawser.kernel.history.HistoryPosition;
import dev.hawser.server.directory.Lineage;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * What some consecutive blocks of a group's history hold. Every replica cuts and numbers its blocks alike, so one's can fill another's holes.
 *
 * <p><b>Why a reader meets no gap.</b> No commit that was applied before these blocks has a time above the start time, and every commit up to
 * the settled time was applied by their end. So they hold every commit between those two times, though not always in that order.
 *
 * @param after the sequence number of the block before the first
 * @param through that of the last block
 * @param expectedGroups how many groups the cluster may have had by then, as far as this group has been told
 * @param timeOfDayMicros that of the last batch
 * @param lowest the least position of any record, or the end of all positions if there is none
 * @param names of the shares that have left the group within these blocks, by id
 */
record Summary(
        long after,
        long through,
        long startTime,
        long settled,
        int expectedGroups,
        long timeOfDayMicros,
        HistoryPosition lowest,
        HistoryPosition highest,
        NavigableMap<Integer, String> names) {
    boolean isEmpty() {
        return !hasCommits() && names.isEmpty();
    }

    boolean hasCommits() {
        return !lowest.isAfter(highest);
    }

    /** Returns a time that is no lower than any commit up to its end. */
    long endTime() {
        return Math.max(Math.max(startTime, settled), highest.time());
    }

    /** Tells whether a recovery has made the time leap within it. */
    boolean hasLeap() {
        return endTime() - startTime >= Lineage.LEAP_MICROS;
    }

    /** Returns the summary of these blocks and those that follow them. */
    Summary plus(Summary next) {
        NavigableMap<Integer, String> all = names;
        if (!next.names.isEmpty()) {
            all = new TreeMap<>(names);
            all.putAll(next.names);
        }
        return new Summary(
                after,
                next.through,
                startTime,
                Math.max(settled, next.settled),
                next.expectedGroups,
                next.timeOfDayMicros,
                lowest.min(next.lowest),
                highest.max(next.highest),
                all);
    }

    /** Returns a part of an empty summary. Replicas join idle batches in different ways, so a hole may end in the middle of one. */
    Summary within(long from, long to) {
        return new Summary(
                Math.max(after, from),
                Math.min(through, to),
                startTime,
                to < through ? 0 : settled,
                expectedGroups,
                timeOfDayMicros,
                lowest,
                highest,
                names);
    }

    /** Returns a summary of no blocks, which only says how far the group has come. */
    Summary end() {
        return new Summary(
                through,
                through,
                endTime(),
                0,
                expectedGroups,
                timeOfDayMicros,
                HistoryPosition.END,
                HistoryPosition.START,
                new TreeMap<>());
    }

    void write(ByteWriter out) {
        out.writeVarint(after)
                .writeVarint(through)
                .writeVarint(startTime)
                .writeVarint(settled)
                .writeVarint(expectedGroups)
                .writeSigned(timeOfDayMicros);
        lowest.write(out);
        highest.write(out);
        HistoryPage.writeNames(names, out);
    }

    static Summary read(ByteReader in) {
        return new Summary(
                in.readVarint(),
                in.readVarint(),
                in.readVarint(),
                in.readVarint(),
                in.readInt(),
                in.readSigned(),
                HistoryPosition.read(in),
                HistoryPosition.read(in),
                HistoryPage.readNames(in));
    }
}
