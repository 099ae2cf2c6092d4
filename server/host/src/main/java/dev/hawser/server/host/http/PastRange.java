package dev.hawser.server.host.http;

import dev.hawser.NotRetainedException;
import dev.hawser.client.feed.Feeds;
import dev.hawser.client.feed.Rewind;
import dev.hawser.kernel.history.HistoryPage;
import dev.hawser.kernel.history.HistoryPosition;
import dev.hawser.kernel.history.HistoryRecord;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.lookup.Extract;
import dev.hawser.kernel.lookup.Selection;
import dev.hawser.kernel.objects.Change;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Finds in the history what takes one extract back to the moment of its listing. */
final class PastRange {
    /** Each page reads the share's history from that moment on, so an old listing must not go on for ever. */
    private static final int MAX_HISTORY_BYTES = 32 << 20;

    private final Feeds feeds;
    private final HttpRoom.Claim claim;
    private final String share;
    private final EntryScan.Moment moment;
    private final Extract extract;
    private final Selection walk;
    private final NavigableMap<Key, Change> undoings = new TreeMap<>();
    private KeyRange range;
    private long undoingBytes;
    private long historyBytes;

    PastRange(
            Feeds feeds,
            HttpRoom.Claim claim,
            String share,
            EntryScan.Moment moment,
            Extract extract,
            boolean backwards) {
        this.feeds = feeds;
        this.claim = claim;
        this.share = share;
        this.moment = moment;
        this.extract = extract;
        range = extract.range();
        walk = new Selection(range, Integer.MAX_VALUE, backwards);
    }

    CompletableFuture<EntryScan.Undoing> find() {
        return feeds.startBy(moment.time())
                .thenCompose(start -> read(HistoryPosition.after(moment.time())))
                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(
                        failure.getCause() instanceof NotRetainedException
                                ? new EntryScan.ChangedException()
                                : failure));
    }

    private CompletableFuture<EntryScan.Undoing> read(HistoryPosition after) {
        if (after.wholeTime() >= extract.since()) {
            return CompletableFuture.completedFuture(new EntryScan.Undoing(range, List.copyOf(undoings.values())));
        }
        if (historyBytes > MAX_HISTORY_BYTES) {
            throw new EntryScan.ChangedException();
        }
        return feeds.page(share, after)
                .thenComposeAsync(
                        page -> {
                            historyBytes += page.records().length();
                            claim.hold(extract.objects().length()
                                    + undoingBytes
                                    + page.records().length());
                            page.shares().stream()
                                    .filter(listed ->
                                            listed.name().equals(share) && listed.generation() == moment.generation())
                                    .forEach(listed -> undo(page, listed.id()));
                            return read(page.through());
                        },
                        claim);
    }

    private void undo(HistoryPage page, int shareId) {
        for (HistoryRecord record : HistoryRecord.readAll(page.records())) {
            for (HistoryRecord.Changes next = record.changes(); next.advance(); ) {
                if (next.share() == shareId
                        && !next.deletesShare()
                        && range.contains(next.change().key())) {
                    keep(Rewind.undoing(next));
                }
            }
        }
    }

    /** The range may have lost any number of entries, so it ends earlier once those fill a page. */
    private void keep(Change undoing) {
        if (undoings.putIfAbsent(undoing.key(), undoing) == null) {
            undoingBytes += bytesOf(undoing);
        }
        NavigableMap<Key, Change> inOrder = walk.backwards() ? undoings.descendingMap() : undoings;
        while (undoingBytes > Extract.FULL_BYTES && inOrder.size() > 1) {
            undoingBytes -= bytesOf(inOrder.pollLastEntry().getValue());
            range = walk.through(inOrder.lastKey());
        }
    }

    private static long bytesOf(Change undoing) {
        return (long) Reads.BYTES_PER_ITEM
                + undoing.key().length()
                + (undoing instanceof Change.Put put ? put.object().length : 0);
    }
}
