package dev.hawser.server.store.history;

import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.history.HistoryPage;
import dev.hawser.kernel.history.HistoryPosition;
import dev.hawser.kernel.history.HistoryRecord;
import dev.hawser.kernel.history.ListedShare;
import dev.hawser.kernel.keys.IntMap;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Counter;
import dev.hawser.server.directory.NamePatterns;
import dev.hawser.server.directory.OfflineDirectory;
import dev.hawser.server.peers.ToHistory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads one page from a run. A commit across groups may be applied after one with a later time, and a parked one long after. So the page
 * takes in every extent that has a record within its reach, wherever that lies, and sorts.
 */
final class PageReader {
    private static final int LARGE_EXTENT_BYTES = 256 << 10;
    private static final Comparator<HistoryRecord> ORDER = Comparator.comparing(HistoryRecord::position);

    private final GroupHistory.Run run;
    private final HistoryPosition after;
    private final List<HistoryRecord> records = new ArrayList<>();
    private HistoryPosition through;
    private HistoryPosition lastBefore;
    private long bytes;

    private record CounterKey(int share, Key key) {}

    /** What a scan has seen of one counter. Each start is the value before one of the page's adds, less all adds that were applied before. */
    private static final class Adds {
        final List<Map.Entry<HistoryPosition, Long>> starts = new ArrayList<>();
        long sumAsApplied;
        long sumInOrder;
        int corrected;
    }

    private interface Visitor {
        void visit(Segment segment, Segment.Extent extent) throws IOException;
    }

    PageReader(GroupHistory.Run run, HistoryPosition after) {
        this.run = run;
        this.after = after;
        through = HistoryPosition.after(run.settled()).max(after);
        lastBefore = HistoryPosition.after(run.startTime());
    }

    /** Returns the {@link ToHistory.Page#trail} of the page that has been read. */
    List<HistoryPosition> trail() {
        return Stream.concat(Stream.of(lastBefore), records.stream().map(HistoryRecord::position))
                .toList();
    }

    /** Tells, without reading it, whether the page begins in an extent that some large commit has swollen. */
    boolean beginsInLargeExtent() throws IOException {
        for (Segment segment : run.segments()) {
            if (isWithinReach(segment.summary())) {
                for (Segment.Extent extent : segment.extents()) {
                    if (isWithinReach(extent.summary())) {
                        return extent.plainBytes() >= LARGE_EXTENT_BYTES;
                    }
                }
            }
        }
        return false;
    }

    private boolean isWithinReach(Summary summary) {
        return through.isAfter(after)
                && summary.highest().isAfter(after)
                && !summary.lowest().isAfter(through);
    }

    /** The page ends before any record with a share whose name is not known, since that might match. Before a recovery's gap, that goes for a made-up name too. */
    HistoryPage read(String pattern, int maxBytes, IntFunction<@Nullable String> nameOf, boolean precedesHole)
            throws IOException {
        visit(
                summary -> {
                    noteIfBefore(summary.highest());
                    return isWithinReach(summary);
                },
                (segment, extent) -> {
                    for (HistoryRecord record : segment.records(extent)) {
                        noteIfBefore(record.position());
                        if (isInPage(record.position())) {
                            records.add(record);
                            bytes += record.bytes().length();
                        }
                    }
                    shortenTo(maxBytes);
                });
        records.sort(ORDER);
        correctCounters();

        NavigableMap<Integer, String> names = new TreeMap<>();
        var matches = new IntMap<Boolean>();
        var out = new ByteWriter((int) bytes);
        HistoryPosition reached = after;
        for (HistoryRecord record : records) {
            for (HistoryRecord.Changes next = record.changes(); next.advance(); ) {
                if (matches.get(next.share()) == null) {
                    String name = nameOf.apply(next.share());
                    if (name == null) {
                        return new HistoryPage(reached, names, out.toSlice());
                    }
                    boolean isWanted = NamePatterns.matches(
                            pattern, ListedShare.of(next.share(), name).name());
                    if (!isWanted && precedesHole && OfflineDirectory.isMadeUp(next.share(), name)) {
                        HistoryPosition before =
                                HistoryPosition.after(record.position().wholeTime());
                        return new HistoryPage(reached.max(before), names, out.toSlice());
                    }
                    matches.put(next.share(), isWanted);
                    if (isWanted) {
                        names.put(next.share(), name);
                    }
                }
            }
            record.writeOnly(share -> Objects.requireNonNull(matches.get(share)), out);
            reached = record.position();
        }
        return new HistoryPage(through, names, out.toSlice());
    }

    private void noteIfBefore(HistoryPosition position) {
        if (!position.isAfter(after)) {
            lastBefore = lastBefore.max(position);
        }
    }

    private boolean isInPage(HistoryPosition position) {
        return position.isAfter(after) && !position.isAfter(through);
    }

    private void shortenTo(int maxBytes) {
        if (bytes > maxBytes && records.size() > 1) {
            records.sort(ORDER);
            while (bytes > maxBytes && records.size() > 1) {
                HistoryRecord dropped = records.remove(records.size() - 1);
                bytes -= dropped.bytes().length();
                HistoryPosition last = records.get(records.size() - 1).position();
                // A consumer can keep only a position between two commits.
                through = dropped.position().isAfter(last.endOfCommit()) ? last.endOfCommit() : last;
            }
        }
    }

    /**
     * Adds commute, so they alone can be applied to one key out of the order of their times. Each is given the value that it would have
     * found in that order: less the adds that overtook it, and plus those that it overtook. All of those lie between the first extent
     * that reaches past the page's start and the last that begins before its end.
     */
    private void correctCounters() throws IOException {
        // Not a hash map, as a writer could choose keys that all hash alike.
        Map<CounterKey, Adds> counters =
                new TreeMap<>(Comparator.comparingInt(CounterKey::share).thenComparing(CounterKey::key));
        records.forEach(
                record -> forEachAdd(record, (key, next) -> counters.computeIfAbsent(key, unused -> new Adds())));
        if (counters.isEmpty()) {
            return;
        }
        long from = boundary(true);
        long to = boundary(false);
        visit(summary -> summary.through() > from && summary.after() < to, (segment, extent) -> {
            for (HistoryRecord record : segment.records(extent)) {
                forEachAdd(record, (key, next) -> {
                    Adds adds = counters.get(key);
                    if (adds != null) {
                        if (isInPage(record.position())) {
                            adds.starts.add(
                                    Map.entry(record.position(), Counter.valueOf(next.before()) - adds.sumAsApplied));
                        } else if (!record.position().isAfter(after)) {
                            adds.sumInOrder += deltaOf(next);
                        }
                        adds.sumAsApplied += deltaOf(next);
                    }
                });
            }
        });
        counters.values().forEach(adds -> adds.starts.sort(Map.Entry.comparingByKey()));
        records.forEach(record -> forEachAdd(record, (key, next) -> {
            Adds adds = Objects.requireNonNull(counters.get(key));
            next.setCounterBefore(adds.starts.get(adds.corrected++).getValue() + adds.sumInOrder);
            adds.sumInOrder += deltaOf(next);
        }));
    }

    /** Returns the sequence number before the first of those extents, or at the end of the last. */
    private long boundary(boolean first) throws IOException {
        Predicate<Summary> counts = summary ->
                first ? summary.highest().isAfter(after) : !summary.lowest().isAfter(through);
        List<Segment> segments = run.segments().stream()
                .filter(segment -> counts.test(segment.summary()))
                .toList();
        List<Summary> extents = segments.get(first ? 0 : segments.size() - 1).extents().stream()
                .map(Segment.Extent::summary)
                .filter(counts)
                .toList();
        return first ? extents.get(0).after() : extents.get(extents.size() - 1).through();
    }

    private static void forEachAdd(HistoryRecord record, BiConsumer<CounterKey, HistoryRecord.Changes> action) {
        for (HistoryRecord.Changes next = record.changes(); next.advance(); ) {
            if (next.isAdd()) {
                action.accept(new CounterKey(next.share(), next.change().key()), next);
            }
        }
    }

    private static long deltaOf(HistoryRecord.Changes add) {
        return ((Change.Add) add.change()).delta();
    }

    private void visit(Predicate<Summary> isWanted, Visitor visitor) throws IOException {
        for (Segment segment : run.segments()) {
            if (isWanted.test(segment.summary())) {
                for (Segment.Extent extent : segment.extents()) {
                    if (isWanted.test(extent.summary())) {
                        visitor.visit(segment, extent);
                    }
                }
            }
        }
    }
}
