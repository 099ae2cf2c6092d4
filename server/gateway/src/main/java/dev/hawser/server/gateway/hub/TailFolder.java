package dev.hawser.server.gateway.hub;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.objects.LogEntry;
import dev.hawser.kernel.runtime.Loop;
import dev.hawser.server.shares.ChangeQueue;
import dev.hawser.server.shares.ShareObjects;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Moves old entries from tails into bases. The hub's loop calls it, and the work is done on the loop for copies, so that no feed and no
 * frame waits behind it. A share is folded in batches because each new base copies the pages that it touches.
 */
final class TailFolder {
    private final Loop hub;
    private final Loop copies;
    private final Map<HeldShare, Fold> folds = new HashMap<>();
    private final Workbench onHub = new Workbench();
    private final Workbench onCopies = new Workbench();

    TailFolder(Loop hub, Loop copies) {
        this.hub = hub;
        this.copies = copies;
    }

    /** Folds the share's entries up to one time. It then takes those up to a second off the tail, and forgets its deletes up to a third. */
    void fold(HeldShare share, long through, long dropThrough, long forgetThrough) {
        Entries entries = share.unfoldedThrough(through);
        if (folds.containsKey(share) || (entries.isEmpty() && !share.remembersDeletes())) {
            return;
        }
        var fold = new Fold(share, entries, dropThrough, forgetThrough);
        folds.put(share, fold);
        copies.execute(() -> {
            HeldShare.Base base = fold.runOnce(onCopies);
            hub.execute(() -> end(fold, base));
        });
    }

    /**
     * Finishes the share's fold at once if so many bytes have come behind it. The hub can take in a feed faster than it can be folded.
     * This makes the feed wait instead, and the leader then stops it.
     */
    void finishIfOvertaken(HeldShare share, int limitBytes) {
        Fold fold = folds.get(share);
        if (fold != null && share.entryBytes() - fold.tailBytesAtStart > limitBytes) {
            end(fold, fold.runOnce(onHub));
        }
    }

    private void end(Fold fold, HeldShare.@Nullable Base base) {
        if (folds.remove(fold.share, fold) && base != null && !fold.share.isDiscarded()) {
            fold.share.folded(fold.entries, base);
            fold.share.dropThrough(fold.dropThrough);
        }
    }

    /** While it lasts, nothing else touches the share's objects. */
    private static final class Fold {
        private final HeldShare share;
        private final ShareObjects objects;
        private final Entries entries;
        private final long dropThrough;
        private final long forgetThrough;
        private final long tailBytesAtStart;
        private HeldShare.@Nullable Base result;

        Fold(HeldShare share, Entries entries, long dropThrough, long forgetThrough) {
            this.dropThrough = dropThrough;
            this.share = share;
            this.objects = share.objects();
            this.entries = entries;
            this.forgetThrough = forgetThrough;
            this.tailBytesAtStart = share.entryBytes();
        }

        /** Returns the new base, or null if it is no longer wanted. Whichever loop comes first does the work. */
        synchronized HeldShare.@Nullable Base runOnce(Workbench bench) {
            if (result == null && !share.isDiscarded()) {
                bench.apply(entries, objects);
                objects.forgetDeletesThrough(forgetThrough);
                result = HeldShare.Base.of(objects);
            }
            return result;
        }
    }

    /** What one loop needs to apply entries. */
    private static final class Workbench {
        private @Nullable ShareObjects target;
        private final ChangeQueue queue = new ChangeQueue(unused -> Objects.requireNonNull(target));

        void apply(Entries entries, ShareObjects objects) {
            target = objects;
            for (ByteReader log = entries.encoded().reader(); log.hasMore(); ) {
                long time = LogEntry.readTime(log);
                for (int next = log.skipBytes(); next < log.position(); ) {
                    next = queue.add(0, time, log.array(), next, log.position());
                }
            }
            queue.flush();
            target = null;
        }
    }
}
