package dev.hawser.server.gateway.hub;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.objects.LogEntry;
import dev.hawser.kernel.runtime.Loop;
import dev.hawser.server.memory.Size;
import dev.hawser.server.memory.Sizes;
import dev.hawser.server.shares.ChangeQueue;
import dev.hawser.server.shares.ShareObjects;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Moves old entries from tails into bases, a slice at a time, so that feeds never wait long behind it. A share is
 * folded in batches because each new base copies the pages that it touches.
 */
final class TailFolder {

    private final Loop loop;
    private final Sizes sizes;
    private final Map<HeldShare, Fold> folds = new LinkedHashMap<>();
    private final ChangeQueue queue =
            new ChangeQueue(unused -> Objects.requireNonNull(this.folding).objects());
    private @Nullable HeldShare folding;
    private boolean isSlicePosted;

    TailFolder(Loop loop, Sizes sizes) {
        this.sizes = sizes;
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
        folding = fold.share;
        if (fold.runSlice(queue, sizes.of(Size.CHANGES_PER_FOLD_SLICE))) {
            folds.remove(fold.share);
        }
        folding = null;
    }

    private static final class Fold {
        private final HeldShare share;
        private final Entries entries;
        private final long forgetThrough;
        private final long tailBytesAtStart;
        private final ByteReader log;

        // What is left of the entry in hand.
        private int position;
        private int end;
        private long time;

        Fold(HeldShare share, Entries entries, long forgetThrough) {
            this.share = share;
            this.entries = entries;
            this.forgetThrough = forgetThrough;
            this.tailBytesAtStart = share.entryBytes();
            this.log = entries.encoded().reader();
        }

        /** Does some of the work, and tells whether that was the last of it. */
        boolean runSlice(ChangeQueue queue, int mostChanges) {
            if (share.isDiscarded()) {
                return true;
            }
            ShareObjects objects = share.objects();
            foldSome(queue, mostChanges);
            if (position < end || log.hasMore()) {
                return false;
            }
            objects.forgetDeletesThrough(forgetThrough);
            share.folded(entries);
            return true;
        }

        private void foldSome(ChangeQueue queue, int mostChanges) {
            byte[] array = entries.encoded().array();
            for (int changes = 0; changes < mostChanges && (position < end || log.hasMore()); ) {
                if (position < end) {
                    position = queue.add(share.tap().share(), time, array, position, end);
                    changes++;
                } else {
                    LogEntry entry = LogEntry.read(log);
                    time = entry.time();
                    position = entry.changes().offset();
                    end = log.position();
                }
            }
            queue.flush();
        }
    }
}
