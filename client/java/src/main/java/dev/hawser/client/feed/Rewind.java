package dev.hawser.client.feed;

import dev.hawser.HawserException;
import dev.hawser.NoSuchShareException;
import dev.hawser.Snapshot;
import dev.hawser.client.copy.ContentsEditor;
import dev.hawser.client.copy.PageCursor;
import dev.hawser.client.copy.Pages;
import dev.hawser.client.raw.Notes;
import dev.hawser.client.raw.ShareCopy;
import dev.hawser.client.view.PastSnapshot;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.history.HistoryPage;
import dev.hawser.kernel.history.HistoryPosition;
import dev.hawser.kernel.history.HistoryRecord;
import dev.hawser.kernel.history.ListedShare;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Counter;
import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.values.CollectionKey;
import dev.hawser.kernel.values.CollectionKind;
import dev.hawser.kernel.values.Values;
import dev.hawser.kernel.wire.ToProcess;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Makes a snapshot of the past from copies of the present. Each key that has changed since gets the object that its first later change found. */
public final class Rewind implements ShareScan.Sink {
    private final Feeds feeds;
    private final long time;
    private final String pattern;
    private final Executor worker;
    private final Map<Integer, Rewound> byId = new TreeMap<>();

    private final Set<String> listed = new TreeSet<>();

    /** The names of shares that may have existed at the moment, and of which there is no copy. */
    private final Set<String> deleted = new TreeSet<>();

    private record Rewound(ListedShare share, ContentsEditor copy, Map<Key, Change> undoings) {}

    private Rewind(Feeds feeds, long time, String pattern, Executor worker) {
        this.feeds = feeds;
        this.time = time;
        this.pattern = pattern;
        this.worker = worker;
    }

    public static CompletableFuture<Snapshot> to(long time, String pattern, Feeds feeds, Executor worker) {
        return feeds.present(pattern, 0).thenCompose(present -> {
            if (time < 0 || time - present.latest() > Feeds.MAX_CLOCK_ERROR_MICROS) {
                throw new HawserException(
                        "%d is no cluster time so far, as it is now %d. For a time of day, pass an Instant."
                                .formatted(time, present.latest()));
            }
            var rewind = new Rewind(feeds, Math.min(time, present.latest()), pattern, worker);
            // The feed has a restore's writes, but what they found is not what the shares once held.
            return time >= present.latest()
                    ? rewind.copy(present, false)
                    : feeds.startBy(time).thenCompose(start -> rewind.copy(present, false));
        });
    }

    /**
     * Copies the shares that no earlier list had. Until every group has passed the moment, a new share can still get a commit before it.
     *
     * @param isLastList whether every group had passed the moment before this list was made
     */
    private CompletableFuture<Snapshot> copy(ToProcess.Present present, boolean isLastList) {
        List<ListedShare> news = new ArrayList<>(present.shares());
        news.removeIf(share -> !listed.add(share.name()));
        if (isLastList && news.isEmpty()) {
            return read(HistoryPosition.after(time), present.latest());
        }
        return scan(new ShareScan(feeds, news, time, this, worker))
                .thenCompose(done -> feeds.present(pattern, 0))
                .thenCompose(next -> isLastList
                        ? read(HistoryPosition.after(time), next.latest())
                        : copy(next, present.earliest() >= time));
    }

    private static CompletableFuture<Void> scan(ShareScan scan) {
        return scan.isDone()
                ? CompletableFuture.completedFuture(null)
                : scan.step().thenCompose(done -> scan(scan));
    }

    @Override
    public void onPiece(ListedShare share, Slice puts) {
        byId.computeIfAbsent(
                        share.id(),
                        id -> new Rewound(share, new ContentsEditor(Pages.EMPTY, 0, Runnable::run), new TreeMap<>()))
                .copy
                .applyInBulk(puts);
    }

    @Override
    public void onDeleted(ListedShare share) {
        byId.remove(share.id());
        deleted.add(share.name());
    }

    private CompletableFuture<Snapshot> read(HistoryPosition after, long present) {
        if (after.wholeTime() >= present) {
            return CompletableFuture.supplyAsync(() -> finish(present), worker);
        }
        return feeds.page(pattern, after)
                .thenComposeAsync(
                        page -> {
                            HistoryRecord.readAll(page.records()).forEach(record -> undo(record, page));
                            return read(page.through(), present);
                        },
                        worker);
    }

    private void undo(HistoryRecord record, HistoryPage page) {
        for (HistoryRecord.Changes next = record.changes(); next.advance(); ) {
            Rewound share = byId.get(next.share());
            if (share == null && next.deletesShare()) {
                deleted.add(ListedShare.of(
                                next.share(),
                                Objects.requireNonNull(page.names().get(next.share())))
                        .name());
            } else if (share != null && !next.deletesShare()) {
                share.undoings.putIfAbsent(next.change().key(), undoing(next));
            }
        }
    }

    /** Returns what gives a key the object that this change found. */
    public static Change undoing(HistoryRecord.Changes made) {
        Key key = made.change().key();
        byte[] before = made.before();
        // The history has a counter that did not exist as one at 0, and both read alike.
        return before == null || (made.isAdd() && Counter.valueOf(before) == 0)
                ? new Change.Delete(key)
                : new Change.Put(key, before);
    }

    /**
     * Applications could not read a share while an import or a restore had it closed. Its opening has changed the note that says so. One that
     * is unchanged in a share that could be copied is forged, or a recovery has lost that change.
     */
    private static boolean wasClosed(Pages share, Set<Key> changedSince) {
        KeyRange keys =
                CollectionKey.of(Notes.OF_IMPORTS, CollectionKind.STRING_MAP).range();
        for (PageCursor notes = share.scan(keys); notes.next(); ) {
            Slice filler = Fields.find(notes.value(), Notes.FILLER);
            if (changedSince.contains(notes.key())
                    && filler != null
                    && !Arrays.equals(filler.reader().readRaw(filler.length()), Values.ofLong(0))) {
                return true;
            }
        }
        return false;
    }

    private Snapshot finish(long present) {
        if (byId.isEmpty() && deleted.isEmpty() && !pattern.contains("*")) {
            throw new NoSuchShareException(pattern);
        }
        Map<String, ShareCopy> copies = new TreeMap<>();
        List<String> closed = new ArrayList<>();
        for (Rewound each : byId.values()) {
            Pages objects = each.copy.fold().with(List.copyOf(each.undoings.values()));
            if (!wasClosed(objects, each.undoings.keySet())) {
                copies.put(each.share.name(), ShareCopy.of(each.share.name(), each.share.generation(), objects));
            } else if (!deleted.contains(each.share.name())) {
                closed.add(each.share.name());
            }
        }
        copies.keySet().removeAll(deleted);
        return new PastSnapshot(
                time,
                copies,
                List.copyOf(deleted),
                List.copyOf(closed),
                feeds.loop(),
                feeds.loop().nowMicros() - (present - time),
                feeds.origin());
    }
}
