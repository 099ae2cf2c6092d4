package dev.hawser.server.store.state;

import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Denial;
import dev.hawser.kernel.commit.Part;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.keys.TreeEditor;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Effects;
import dev.hawser.kernel.objects.Workspace;
import dev.hawser.kernel.objects.Write;
import dev.hawser.server.shares.ShareObjects;
import dev.hawser.server.shares.Stored;
import org.jspecify.annotations.Nullable;

/**
 * Bounds what the writes of one batch may cost, in memory and in time.
 *
 * <p>Most writes cost what they weigh, and the limits on an attempt cover them. But a place in a list may move any number
 * of neighbours, and a patch copies its object. So an attempt with many such writes is first tried on a copy of its shares.
 * That must come before the vote, as a prepared attempt cannot be turned down.
 *
 * <p>The last of those writes may pass the limit. It costs at most one pass over its list, and so a transaction that is
 * denied here can always be split.
 */
final class Rehearsal {
    private static final long MAX_ATTEMPT_BYTES = 8 << 20;
    private static final long MAX_BATCH_BYTES = 4 << 20;
    private static final int BYTES_PER_CHANGE = 64;

    /** This many patches are not worth trying first, however large their objects. */
    private static final int FEW_PATCHES = 64;

    /** The object that a patch copies is neither logged nor sent, and replaces one of its own size. */
    private static final int COPIED_BYTES_PER_BYTE = 64;

    private final GroupState state;
    private long rehearsedBytes;

    Rehearsal(GroupState state) {
        this.state = state;
    }

    /**
     * Returns an obstacle if the attempt costs too much, or must wait for a batch that has cost less so far.
     *
     * @param fedBytes the size of the entries that this batch has made
     */
    @Nullable
    Obstacle tryOut(Attempt attempt, int fedBytes) {
        int places = 0;
        int patches = 0;
        for (Part part : attempt.parts()) {
            for (Write write : part.writes()) {
                places += write instanceof Write.Place ? 1 : 0;
                patches += isPatch(write) ? 1 : 0;
            }
        }
        if ((places > 0 || patches > FEW_PATCHES) && rehearsedBytes + fedBytes > MAX_BATCH_BYTES) {
            return new Obstacle(Denial.of(Denial.Reason.ABANDONED), true);
        }
        return places > 1 || patches > FEW_PATCHES ? rehearse(attempt) : null;
    }

    private @Nullable Obstacle rehearse(Attempt attempt) {
        long limitBytes = rehearsedBytes + MAX_ATTEMPT_BYTES;
        for (Part part : attempt.parts()) {
            var copy = new Copy(state.share(part.share()));
            var effects = new Effects(copy, Long.MAX_VALUE, attempt.id());
            for (Write write : part.writes()) {
                copy.charging = write instanceof Write.Place || isPatch(write);
                if (copy.charging && rehearsedBytes > limitBytes) {
                    return Obstacle.lasting(Denial.Reason.TOO_MUCH_WORK, part.share(), write.key());
                }
                effects.apply(write);
            }
        }
        return null;
    }

    private static boolean isPatch(Write write) {
        return write instanceof Change.Patch || write instanceof Write.PatchIfPresent;
    }

    private final class Copy implements Workspace {
        private final TreeEditor<Stored> objects;
        private boolean charging;

        Copy(ShareObjects share) {
            objects = share.freeze().objects().edit();
        }

        @Override
        public byte @Nullable [] get(Key key) {
            Stored stored = objects.get(key);
            return stored == null ? null : stored.object();
        }

        @Override
        public @Nullable Key firstIn(KeyRange range) {
            return objects.firstIn(range);
        }

        @Override
        public @Nullable Key lastIn(KeyRange range) {
            return objects.lastIn(range);
        }

        @Override
        public void apply(Change change) {
            byte[] after = change.applyTo(get(change.key()));
            if (after == null) {
                objects.remove(change.key());
            } else {
                objects.put(change.key(), new Stored(0, after));
            }
            if (charging) {
                int objectBytes = after == null ? 0 : after.length;
                rehearsedBytes += change instanceof Change.Patch
                        ? objectBytes / COPIED_BYTES_PER_BYTE
                        : BYTES_PER_CHANGE + change.key().length() + objectBytes;
            }
        }
    }
}
