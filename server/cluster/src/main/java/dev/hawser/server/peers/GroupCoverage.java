package dev.hawser.server.peers;

import dev.hawser.kernel.history.HistoryPosition;
import dev.hawser.server.directory.Lineage;
import dev.hawser.server.peers.Coverage.Span;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * Says where a group's history is whole, from what its stores have said of their {@link Coverage}. Readers, the status and planned changes
 * all go by this, and none by one store's conclusion, as that store may be cut off from the others.
 *
 * <p>The history is what the holders have between them, with whatever they will fetch from other stores. A hole in it is a <em>gap</em>,
 * unless most holders have given those blocks up. Then the history starts after it, whatever older files are still lying about.
 */
public final class GroupCoverage {
    /** The commits after one time, up to another, of which the stores that were heard may lack some. */
    public record Gap(long afterTime, long throughTime) {}

    private final int holderCount;
    private final List<Coverage> heardHolders;
    private final List<Span> allSpans;

    /** The oldest first, with a hole between each and the next. */
    private final List<Span> joined = new ArrayList<>();

    /** The last of those, with a gap between each and the next. */
    private final List<Span> history = new ArrayList<>();

    public GroupCoverage(List<Integer> holders, Map<Integer, Coverage> byStore) {
        holderCount = holders.size();
        heardHolders =
                holders.stream().map(byStore::get).filter(Objects::nonNull).toList();
        boolean isRecorded = heardHolders.stream().anyMatch(Coverage::isRecording);
        allSpans = byStore.entrySet().stream()
                .flatMap(store -> store.getValue().spans().stream()
                        // A store that keeps nothing tells how far the group has come, which may be beyond an earlier
                        // answer.
                        .filter(span -> span.after() < span.through()
                                || store.getValue().isRecording()
                                || !isRecorded)
                        .filter(span -> holders.contains(store.getKey())
                                || heardHolders.stream()
                                        .anyMatch(holder -> holder.wants(span.after(), span.through()))))
                .sorted(Comparator.comparingLong(Span::after))
                .toList();
        allSpans.forEach(this::join);
        for (Span next : joined) {
            if (!history.isEmpty() && isGivenUp(/* after= */ last().through(), /* through= */ next.after())) {
                history.clear();
            }
            history.add(next);
        }
    }

    private void join(Span next) {
        Span last = joined.isEmpty() ? null : joined.get(joined.size() - 1);
        if (last != null && next.after() <= last.through()) {
            joined.set(
                    joined.size() - 1,
                    new Span(
                            last.after(),
                            Math.max(last.through(), next.through()),
                            Math.min(last.startTime(), next.startTime()),
                            Math.max(last.settled(), next.settled())));
        } else {
            joined.add(next);
        }
    }

    private boolean isGivenUp(long after, long through) {
        return 2
                        * heardHolders.stream()
                                .filter(holder -> holder.hasReplayed(through) && !holder.wants(after, through))
                                .count()
                > heardHolders.size();
    }

    private Span last() {
        return history.get(history.size() - 1);
    }

    /** Returns the time after which the history starts, or the highest of all if there is none. */
    public long start() {
        return history.isEmpty() ? Long.MAX_VALUE : history.get(0).startTime();
    }

    /** Returns the time after which it has no gap, or the highest of all if there is no history. */
    public long wholeAfter() {
        return history.isEmpty() ? Long.MAX_VALUE : last().startTime();
    }

    /** Returns the gaps, the oldest first. */
    public List<Gap> gaps() {
        return IntStream.range(1, history.size())
                .mapToObj(next -> new Gap(
                        Math.max(
                                history.get(next - 1).startTime(),
                                history.get(next - 1).settled()),
                        history.get(next).startTime()))
                .toList();
    }

    /** Tells whether enough holders have been heard to rely on the {@link #start}. A majority has recorded each commit. */
    public boolean knowsStart() {
        long first = history.isEmpty() ? 0 : history.get(0).after();
        return start() == 0
                || 2
                                * heardHolders.stream()
                                        .filter(holder -> holder.hasReplayed(first))
                                        .count()
                        > holderCount;
    }

    /** Tells the same of {@link #wholeAfter}. Any one holder may have what the others lack. */
    public boolean knowsWhereWhole() {
        return knowsStart() && (history.size() <= 1 || haveAllReplayed(last().after()));
    }

    /**
     * Returns a time such that a reader from before it is sure to miss commits that the shares have. A hole counts only if every holder had passed it when it
     * answered, as all but one may have given it up.
     */
    public long lostBefore(Lineage lineage) {
        return Coverage.afterTrueHoles(joined, lineage)
                .filter(span -> haveAllReplayed(span.after()))
                .mapToLong(Span::startTime)
                .max()
                .orElse(0);
    }

    private boolean haveAllReplayed(long sequence) {
        return heardHolders.size() == holderCount
                && heardHolders.stream().allMatch(holder -> holder.hasReplayed(sequence));
    }

    /** Tells whether no holder keeps the group's new blocks, for want of room. */
    public boolean isBeingDropped() {
        return heardHolders.stream().anyMatch(Coverage::isDropping)
                && heardHolders.stream().noneMatch(Coverage::isRecording);
    }

    /** Tells whether a store has yet to fetch some blocks that another has. */
    public boolean isAwaitedBy(Coverage store) {
        return allSpans.stream().anyMatch(span -> store.wants(span.after(), span.through()));
    }

    /** Tells whether a reader is sure to miss commits. A store that has just given the group up sends no page, though nothing is missing. */
    public boolean isLostAfter(HistoryPosition position) {
        return knowsWhereWhole() && !position.covers(wholeAfter()) && !isBeingMendedAfter(position);
    }

    /** Tells whether the stores have what follows a position between them, and a holder is putting that together. */
    private boolean isBeingMendedAfter(HistoryPosition position) {
        return history.stream().anyMatch(span -> position.covers(span.startTime()) && !position.covers(span.settled()))
                && heardHolders.stream().anyMatch(this::isAwaitedBy);
    }

    /** Tells whether no holder has all of the history so far, though one will. */
    public boolean isBeingMended() {
        return heardHolders.stream().anyMatch(this::isAwaitedBy)
                && heardHolders.stream().allMatch(holder -> isAwaitedBy(holder) || holder.wholeAfter() > wholeAfter());
    }
}
