package dev.hawser.client.feed;

import dev.hawser.client.copy.Pages;
import dev.hawser.client.raw.KeyNames;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.history.HistoryPage;
import dev.hawser.kernel.history.HistoryPosition;
import dev.hawser.kernel.history.HistoryRecord;
import dev.hawser.kernel.history.ListedShare;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.values.CollectionKey;
import dev.hawser.kernel.values.KeyType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One reader's copy of the {@linkplain KeyNames notes on keys}. A share's are fetched when the reader first meets a tuple key in it, and
 * later ones come with its commits. They are fetched ahead, since a key may be read where nothing may block, as in a transaction's body.
 */
final class KeyNotes {
    private static final int MAX_SHARES = 16_384;

    private final Feeds feeds;
    private final Map<Integer, Pages> byShare = new HashMap<>();

    /** The deleted shares whose notes are only those that the reader has passed. */
    private final Map<Integer, ListedShare> deleted = new HashMap<>();

    private final LastNotes lastNotes;

    KeyNotes(Feeds feeds, String pattern) {
        this.feeds = feeds;
        lastNotes = new LastNotes(feeds, pattern);
    }

    /** Waits for the notes that the page after a position needs. It may be repeated if it fails, or returns false because the time is up. */
    boolean fetchFor(HistoryPage page, HistoryPosition after, long untilMicros) {
        fetchPresentOnes(page);
        for (ListedShare share : deleted.isEmpty() ? List.<ListedShare>of() : deletedWithoutNotes(page)) {
            Pages last = lastNotes.find(share, after, untilMicros);
            if (last == null) {
                return false;
            }
            // A note that the reader has passed may since have been replaced.
            Pages passed = Objects.requireNonNull(byShare.get(share.id()));
            List<Change> kept = new ArrayList<>();
            passed.diff(
                    Pages.EMPTY,
                    KeyNames.KEYS,
                    key -> kept.add(new Change.Put(key, Objects.requireNonNull(passed.get(key)))));
            byShare.put(share.id(), last.with(kept));
            deleted.remove(share.id());
        }
        return true;
    }

    /** Returns the deleted shares of which the page has a key whose note is neither known nor in the page. */
    private List<ListedShare> deletedWithoutNotes(HistoryPage page) {
        Map<Integer, Set<Key>> needed = new LinkedHashMap<>();
        Map<Integer, Set<Key>> given = new HashMap<>();
        for (HistoryRecord record : HistoryRecord.readAll(page.records())) {
            for (HistoryRecord.Changes next = record.changes(); next.advance(); ) {
                if (!deleted.containsKey(next.share()) || next.deletesShare()) {
                    continue;
                }
                Key note = KeyNames.noteOn(next.key());
                if (note != null
                        && Objects.requireNonNull(byShare.get(next.share())).get(note) == null) {
                    needed.computeIfAbsent(next.share(), any -> new HashSet<>()).add(note);
                } else if (KeyNames.KEYS.contains(next.key()) && next.before() == null) {
                    given.computeIfAbsent(next.share(), any -> new HashSet<>()).add(next.key());
                }
            }
        }
        return needed.entrySet().stream()
                .filter(notes -> !given.getOrDefault(notes.getKey(), Set.of()).containsAll(notes.getValue()))
                .map(notes -> Objects.requireNonNull(deleted.get(notes.getKey())))
                .toList();
    }

    private void fetchPresentOnes(HistoryPage page) {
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
        Map<Integer, ListedShare> gone = new HashMap<>();
        var sink = new ShareScan.Sink() {
            @Override
            public void onPiece(ListedShare share, Slice puts) {
                found.put(
                        share.id(), found.getOrDefault(share.id(), Pages.EMPTY).with(puts));
            }

            @Override
            public void onDeleted(ListedShare share) {
                found.put(share.id(), Pages.EMPTY);
                gone.put(share.id(), share);
            }
        };
        var scan = new ShareScan(feeds, List.copyOf(missing.values()), KeyNames.KEYS, time, sink, Runnable::run);
        while (!scan.isDone()) {
            feeds.waiter().await(scan::step);
        }
        byShare.putAll(found);
        deleted.putAll(gone);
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
        deleted.clear();
        lastNotes.forget();
    }
}
