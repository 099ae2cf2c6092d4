package dev.hawser.server.peers;

import dev.hawser.server.directory.Lineage;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What one store has of one group's history. All stores number a group's blocks alike. {@link GroupCoverage} draws the conclusions.
 *
 * @param spans the oldest first
 * @param wanted the holes that it fills if another store has their blocks. It does not want what it has no room for
 * @param replayedThrough its own log will bring no more blocks up to this one. It is 0 unless a running replica keeps the history, and the
 *     highest of all if none will be recorded any more
 */
public record Coverage(int group, List<Span> spans, List<Hole> wanted, long replayedThrough) {
    /** The blocks after one sequence number, through another. They hold every commit after the start time, up to the settled time. */
    public record Span(long after, long through, long startTime, long settled) {}

    /** The blocks after one sequence number, through another. */
    public record Hole(long after, long through) {
        boolean overlaps(long otherAfter, long otherThrough) {
            return Math.max(after, otherAfter) < Math.min(through, otherThrough);
        }
    }

    public static Coverage none(int group) {
        return new Coverage(group, List.of(), List.of(), 0);
    }

    /** Stands for a store of which only this is known: its history is whole after the time, which is the highest of all if it has nothing. */
    public static Coverage wholeAfter(int group, long time) {
        long end = Long.MAX_VALUE;
        return new Coverage(group, time == end ? List.of() : List.of(new Span(end, end, time, end)), List.of(), end);
    }

    /** Returns the time after which it has no hole, or the highest of all if it has nothing. */
    public long wholeAfter() {
        return spans.isEmpty() ? Long.MAX_VALUE : spans.get(spans.size() - 1).startTime;
    }

    /** Does the same, but passes over the marks of recoveries, which stand for no commit that any store has. */
    public long keptAfter(Lineage lineage) {
        return afterTrueHoles(spans, lineage)
                .reduce((earlier, later) -> later)
                .map(Span::startTime)
                .orElse(Long.MAX_VALUE);
    }

    /** Leaves out the spans that only a recovery's mark parts from the one before. */
    static Stream<Span> afterTrueHoles(List<Span> spans, Lineage lineage) {
        return IntStream.range(0, spans.size())
                .filter(i -> i == 0 || !lineage.marksLoss(spans.get(i - 1).settled, spans.get(i).startTime))
                .mapToObj(spans::get);
    }

    /** Returns the sequence number of its last block, or 0. */
    public long lastBlock() {
        return spans.isEmpty() ? 0 : spans.get(spans.size() - 1).through;
    }

    boolean isRecording() {
        return replayedThrough > 0 && replayedThrough < Long.MAX_VALUE;
    }

    /** Tells whether the group goes on, and the store has no room for its blocks. */
    boolean isDropping() {
        return replayedThrough == Long.MAX_VALUE
                && !spans.isEmpty()
                && spans.get(spans.size() - 1).settled < Long.MAX_VALUE;
    }

    boolean wants(long after, long through) {
        return wanted.stream().anyMatch(hole -> hole.overlaps(after, through));
    }

    boolean hasReplayed(long sequence) {
        return replayedThrough >= Math.max(1, sequence);
    }
}
