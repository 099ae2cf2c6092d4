package dev.hawser.server.gateway.hub;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.keys.Prefetcher;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.LogEntry;
import dev.hawser.kernel.runtime.Loop;
import dev.hawser.server.shares.ShareObjects;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Moves old entries from tails into bases, a slice at a time, so that feeds never wait long behind it. A share is
 * folded in batches because each new base copies the nodes of the tree that it touches.
 */
final class TailFolder {
    private static final int CHANGES_PER_SLICE = 32;

    private final Loop loop;
    private final Map<HeldShare, Fold> folds = new LinkedHashMap<>();
    private final Prefetcher prefetcher = new Prefetcher();
    private boolean isSlicePosted;

    TailFolder(Loop loop) {
        this.loop = loop;
    }

    /** Folds the share's entries up to one time, and forgets its deletes up to another. */
    void fold(HeldShare share, long through, long forgetThrough) {
        Entries entries = share.tail().through(through);
        if (folds.containsKey(share) || (entries.isEmpty() && !share.remembersDeletes())) {
            return;
        }
        folds.put(share, new Fold(share, entries, forgetThrough));
        postSlice();
    }

    /**
     * Finishes the share's fold at once if so many bytes have come behind it. A busy loop takes in any amount of feed for each slice that
     * it runs. This makes the feed wait instead, and the leader then stops it.
     */
    void finishIfOvertaken(HeldShare share, int limitBytes) {
        Fold fold = folds.get(share);
        if (fold != null && share.entryBytes() - fold.tailBytesAtStart > limitBytes) {
            while (folds.containsKey(share)) {
                runSliceOf(fold);
            }
        }
    }

    private void postSlice() {
        if (!isSlicePosted && !folds.isEmpty()) {
            isSlicePosted = true;
            loop.execute(() -> {
                isSlicePosted = false;
                folds.values().stream().findFirst().ifPresent(this::runSliceOf);
                postSlice();
            });
        }
    }

    private void runSliceOf(Fold fold) {
        if (fold.runSlice(prefetcher)) {
            folds.remove(fold.share);
        }
    }

    private record Timed(Change change, long time) {}

    private static final class Fold {
        private final HeldShare share;
        private final Entries entries;
        private final long forgetThrough;
        private final long tailBytesAtStart;
        private final ByteReader log;
        private ByteReader changes = new ByteReader(new byte[0]);
        private long time;

        Fold(HeldShare share, Entries entries, long forgetThrough) {
            this.share = share;
            this.entries = entries;
            this.forgetThrough = forgetThrough;
            this.tailBytesAtStart = share.entryBytes();
            this.log = entries.encoded().reader();
        }

        /** Does some of the work, and tells whether that was the last of it. */
        boolean runSlice(Prefetcher prefetcher) {
            if (share.isDiscarded()) {
                return true;
            }
            ShareObjects objects = share.objects();
            foldSome(objects, prefetcher);
            if (changes.hasMore() || log.hasMore()) {
                return false;
            }
            objects.forgetDeletesThrough(forgetThrough);
            share.folded(entries);
            return true;
        }

        private void foldSome(ShareObjects objects, Prefetcher prefetcher) {
            List<Timed> slice = new ArrayList<>(CHANGES_PER_SLICE);
            while (slice.size() < CHANGES_PER_SLICE && (changes.hasMore() || log.hasMore())) {
                if (changes.hasMore()) {
                    Change change = Change.read(changes);
                    objects.prefetchFor(change, prefetcher);
                    slice.add(new Timed(change, time));
                } else {
                    LogEntry entry = LogEntry.read(log);
                    time = entry.time();
                    changes = entry.changes().reader();
                }
            }
            prefetcher.run();
            slice.forEach(next -> objects.apply(next.change(), next.time()));
        }
    }
}
