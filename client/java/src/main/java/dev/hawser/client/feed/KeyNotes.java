package dev.hawser.client.feed;

import dev.hawser.client.copy.Pages;
import dev.hawser.client.raw.KeyNames;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.history.HistoryPage;
import dev.hawser.kernel.history.HistoryRecord;
import dev.hawser.kernel.history.ListedShare;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.values.CollectionKey;
import dev.hawser.kernel.values.KeyType;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One reader's copy of the {@linkplain KeyNames notes on keys}. A share's are fetched when the reader first meets a tuple key in it, and
 * later ones come with its commits. They are fetched ahead, since a key may be read where nothing may block, as in a transaction's body.
 */
final class KeyNotes {
    private static final int MAX_SHARES = 16_384;

    private final Feeds feeds;
    private final Map<Integer, Pages> byShare = new HashMap<>();

    KeyNotes(Feeds feeds) {
        this.feeds = feeds;
    }

    /** Waits for the notes that the page needs. It may be repeated if it fails. */
    void fetchFor(HistoryPage page) {
        Map<Integer, ListedShare> missing = new HashMap<>();
        long time = 0;
        for (HistoryRecord record : HistoryRecord.readAll(page.records())) {
            time = record.position().time();
            for (HistoryRecord.Changes next = record.changes(); next.advance(); ) {
                if (!byShare.containsKey(next.share()) && isTuple(next.key())) {
                    missing.computeIfAbsent(
                            next.share(),
                            id -> ListedShare.of(
                                    id, Objects.requireNonNull(page.names().get(id))));
                }
            }
        }
        Map<Integer, Pages> found = new HashMap<>();
        var sink = new ShareScan.Sink() {
            @Override
            public void onPiece(ListedShare share, Slice puts) {
                found.put(
                        share.id(), found.getOrDefault(share.id(), Pages.EMPTY).with(puts));
            }

            @Override
            public void onDeleted(ListedShare share) {
                found.put(share.id(), Pages.EMPTY);
            }
        };
        var scan = new ShareScan(feeds, List.copyOf(missing.values()), KeyNames.KEYS, time, sink, Runnable::run);
        while (!scan.isDone()) {
            feeds.waiter().await(scan::step);
        }
        byShare.putAll(found);
    }

    private static boolean isTuple(Key key) {
        CollectionKey collection = CollectionKey.owning(key);
        return collection != null && collection.kind().keyType() == KeyType.TUPLE;
    }

    boolean isEmpty() {
        return byShare.isEmpty();
    }

    /** Takes the next change of the history, and returns the notes of its share, or null if none are needed. */
    @Nullable
    Pages follow(HistoryRecord.Changes next) {
        Pages notes = byShare.get(next.share());
        if (notes != null && KeyNames.KEYS.contains(next.key())) {
            byte[] note = next.change().applyTo(next.before());
            // A note that is deleted still tells of the entries that go with it.
            if (note != null) {
                notes = notes.with(List.of(new Change.Put(next.key(), note)));
                byShare.put(next.share(), notes);
            }
        }
        return notes;
    }

    /** Is called between commits. */
    void forgetIfFull() {
        if (byShare.size() > MAX_SHARES) {
            forget();
        }
    }

    void forget() {
        byShare.clear();
    }
}
