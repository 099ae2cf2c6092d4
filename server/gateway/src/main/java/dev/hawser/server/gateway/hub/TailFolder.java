package dev.hawser.server.gateway.hub;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.keys.Prefetcher;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.LogEntry;
import dev.hawser.kernel.runtime.Loop;
import dev.hawser.server.shares.ShareObjects;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * Moves old entries from tails into bases, a slice at a time, so that feeds never wait long behind it. A share is
 * folded in batches because each new base copies the nodes of the tree that it touches.
 */
final class TailFolder {
    private static final int CHANGES_PER_SLICE = 32;

    private final Loop loop;
    private final Deque<Fold> folds = new ArrayDeque<>();
    private final Prefetcher prefetcher = new Prefetcher();

    TailFolder(Loop loop) {
        this.loop = loop;
    }

    /** Folds the share's entries up to one time, and forgets its deletes up to another. */
    void fold(HeldShare share, long through, long forgetThrough) {
        Entries entries = share.tail().through(through);
        if (share.folding || (entries.isEmpty() && !share.remembersDeletes())) {
            return;
        }
        share.folding = true;
        folds.add(new Fold(share, entries, forgetThrough));
        if (folds.size() == 1) {
            loop.execute(this::runSlice);
        }
    }

    private void runSlice() {
        if (folds.element().runSlice(prefetcher)) {
            folds.remove();
        }
        if (!folds.isEmpty()) {
            loop.execute(this::runSlice);
        }
    }

    private record Timed(Change change, long time) {}

    private static final class Fold {
        private final HeldShare share;
        private final Entries entries;
        private final long forgetThrough;
        private final ByteReader log;
        private ByteReader changes = new ByteReader(new byte[0]);
        private long time;

        Fold(HeldShare share, Entries entries, long forgetThrough) {
            this.share = share;
            this.entries = entries;
            this.forgetThrough = forgetThrough;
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
            share.folding = false;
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
