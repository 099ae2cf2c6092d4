package dev.hawser.server.store.log;

import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Denial;
import dev.hawser.kernel.commit.Part;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Effects;
import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.objects.Workspace;
import dev.hawser.kernel.objects.Write;
import dev.hawser.kernel.values.LeaseNote;
import dev.hawser.kernel.values.SealNote;
import dev.hawser.server.peers.PlainAttempts;
import dev.hawser.server.shares.ObjectEditor;
import dev.hawser.server.shares.ShareObjects;
import dev.hawser.server.shares.ShareView;
import java.util.HashSet;
import java.util.Set;
import java.util.function.IntFunction;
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
 *
 * <p>An attempt whose patches might make an object too large is tried too, as only merging them can tell. And while
 * the cluster is full, so is every attempt that does more than delete, to see whether it would grow the data. So is one that
 * might take a share beyond its quota.
 */
public final class Rehearsal {
    private static final long MAX_ATTEMPT_BYTES = 8 << 20;
    private static final long MAX_BATCH_BYTES = 4 << 20;
    private static final int BYTES_PER_CHANGE = 64;

    /** An estimate allows each object some growth, which alone would take a commit of the most items to the limit. */
    private static final long MAX_ESTIMATED_BYTES = 2 * MAX_ATTEMPT_BYTES;

    /** This many patches are not worth trying first, however large their objects. */
    private static final int FEW_PATCHES = 64;

    /** The object that a patch copies is neither logged nor sent, and replaces one of its own size. */
    private static final int COPIED_BYTES_PER_BYTE = 16;

    /** An append or a place adds no more than two objects with the longest keys. */
    private static final long ORDER_BYTES = 2 * ShareObjects.heldBytes(Key.MAX_DERIVED_BYTES, Key.MAX_DERIVED_BYTES);

    private final IntFunction<ShareView> shares;
    private final boolean estimates;
    private GrowthLimits limits = GrowthLimits.NONE;
    private GrowthUnderWay underWay = new GrowthUnderWay(() -> 0);
    private boolean isAnyShareLimited;
    private long rehearsedBytes;
    private boolean growthForbidden;

    /** Whether the write that is being tried is one whose cost counts. */
    private boolean charging;

    /** Takes whether it may count too much for patches of small objects, rather than try them. Replicas would not agree on that count. */
    public Rehearsal(IntFunction<ShareView> shares, boolean estimates) {
        this.shares = shares;
        this.estimates = estimates;
    }

    public void forbidGrowth() {
        growthForbidden = true;
    }

    public void limitGrowth(GrowthLimits given, GrowthUnderWay ofTheTerm) {
        limits = given;
        underWay = ofTheTerm;
        isAnyShareLimited = given.limitAnyShare();
        underWay.beginAttempt();
    }

    /** Returns false only if a plain attempt is sure to have room. */
    public boolean mayStopGrowth(PlainAttempts attempts, int attempt) {
        if (growthForbidden || !isAnyShareLimited) {
            return growthForbidden;
        } else if (limits.stopsGrowthBy(attempts.owner(attempt))) {
            return true;
        }
        underWay.beginAttempt();
        for (int part = attempts.firstPart(attempt); part < attempts.partsThrough(attempt); part++) {
            long mostBytes = 0;
            for (int write = attempts.firstWrite(part); write < attempts.itemsThrough(part); write++) {
                mostBytes += ShareObjects.heldBytes(
                        attempts.keyEnd(write) - attempts.keyStart(write),
                        attempts.writeEnd(write) - attempts.writeStart(write) + Growth.COUNTER_BYTES);
            }
            if (!tryExpect(attempts.share(part), mostBytes)) {
                return true;
            }
        }
        return false;
    }

    private boolean mayPassQuota(Attempt attempt) {
        if (limits.stopsGrowthBy(attempt.id().owner())) {
            return true;
        }
        for (Part part : attempt.parts()) {
            long mostBytes = 0;
            for (Write write : part.writes()) {
                mostBytes += write.changesAnOrder()
                        ? ORDER_BYTES + ShareObjects.heldBytes(0, write.fieldBytes())
                        : ShareObjects.heldBytes(write.key().length(), Growth.bytesOf(write));
            }
            if (!tryExpect(part.share(), mostBytes)) {
                return true;
            }
        }
        return false;
    }

    /** Expects the share to grow by so much at most, unless it may lack the room. */
    private boolean tryExpect(int share, long mostBytes) {
        ShareRoom room = limits.roomIn(share);
        if (room != null) {
            underWay.expect(share, mostBytes);
        }
        return room == null || room.isAmpleFor(mostBytes, underWay.in(share));
    }

    /**
     * Returns an obstacle if the attempt costs too much, or must wait for a batch that has cost less so far.
     *
     * @param fedBytes the size of the entries that this batch has made
     */
    public @Nullable Obstacle tryOut(Attempt attempt, int fedBytes) {
        underWay.beginAttempt();
        int places = 0;
        int patches = 0;
        boolean mayGrow = false;
        for (Part part : attempt.parts()) {
            for (Write write : part.writes()) {
                places += write instanceof Write.Place ? 1 : 0;
                patches += write.isPatch() ? 1 : 0;
                mayGrow |= !(write instanceof Change.Delete || write instanceof Write.Unplace);
            }
        }
        if ((places > 0 || patches > FEW_PATCHES) && rehearsedBytes + fedBytes > MAX_BATCH_BYTES) {
            return new Obstacle(Denial.of(Denial.Reason.ABANDONED), true);
        }
        for (int i = 0; patches > 0 && i < attempt.parts().size(); i++) {
            Part part = attempt.parts().get(i);
            Key key = Growth.patchPastLimitInAnOrder(shares.apply(part.share()), part, attempt.snapshot());
            if (key != null) {
                return Obstacle.lasting(Denial.Reason.OBJECT_TOO_LARGE, part.share(), key);
            }
        }
        return (mayGrow && (growthForbidden || (isAnyShareLimited && mayPassQuota(attempt))))
                        || places > 1
                        || (patches > FEW_PATCHES
                                ? !(estimates && tryEstimate(attempt))
                                : patches > 0 && mayOutgrowLimit(attempt))
                ? rehearse(attempt)
                : null;
    }

    /** Counts the most that the attempt's patches could cost, if that is moderate and no object can grow too large, and tells whether it is. */
    private boolean tryEstimate(Attempt attempt) {
        long bytes = 0;
        for (Part part : attempt.parts()) {
            long largestBytes = shares.apply(part.share()).largestBytes();
            // Keys that hash alike count as one.
            int[] writtenBytes = new int[2 * part.writes().size()];
            for (Write write : part.writes()) {
                int slot = Math.floorMod(write.key().hashCode(), writtenBytes.length);
                writtenBytes[slot] += Growth.bytesOf(write);
                long patchedBytes = write.isPatch() ? largestBytes + writtenBytes[slot] : 0;
                bytes += patchedBytes / COPIED_BYTES_PER_BYTE;
                if (write.changesAnOrder() || patchedBytes > Fields.MAX_OBJECT_BYTES || bytes > MAX_ESTIMATED_BYTES) {
                    return false;
                }
            }
        }
        rehearsedBytes += bytes;
        return true;
    }

    private boolean mayOutgrowLimit(Attempt attempt) {
        for (Part part : attempt.parts()) {
            if (Growth.mayPassLimit(shares.apply(part.share()), part)) {
                return true;
            }
        }
        return false;
    }

    private @Nullable Obstacle rehearse(Attempt attempt) {
        long limitBytes = rehearsedBytes + MAX_ATTEMPT_BYTES;
        long grownBytes = 0;
        int leasing = 0;
        int growing = 0;
        underWay.beginAttempt();
        for (Part part : attempt.parts()) {
            ShareView share = shares.apply(part.share());
            var copy = new Trial(share.copyOfObjects());
            var effects = new Effects(copy, Long.MAX_VALUE, attempt.id());
            for (Write write : part.writes()) {
                charging = write instanceof Write.Place || write.isPatch();
                if (charging && rehearsedBytes > limitBytes) {
                    return Obstacle.lasting(Denial.Reason.TOO_MUCH_WORK, part.share(), write.key());
                }
                effects.apply(write);
                if (write.isPatch() && copy.objects.sizeOf(write.key()) > Fields.MAX_OBJECT_BYTES) {
                    return Obstacle.lasting(Denial.Reason.OBJECT_TOO_LARGE, part.share(), write.key());
                }
            }
            ShareRoom room = limits.roomIn(part.share());
            long partBytes = 0;
            long deleteBytes = 0;
            // Archiving is a way to make room.
            copy.changed.remove(SealNote.KEY);
            for (Key key : copy.changed) {
                if (LeaseNote.KEYS.contains(key) && copy.objects.sizeOf(key) >= 0) {
                    leasing = part.share();
                }
                int before = share.sizeOf(key);
                int after = copy.objects.sizeOf(key);
                partBytes += ShareObjects.heldBytes(key.length(), after) - ShareObjects.heldBytes(key.length(), before);
                deleteBytes += room == null ? 0 : room.deleteBytesFor(key, before, after);
            }
            if (room != null) {
                if (!room.fits(partBytes, deleteBytes, 0)) {
                    return Obstacle.lasting(Denial.Reason.QUOTA, part.share(), Key.EMPTY);
                } else if (!room.fits(partBytes, deleteBytes, underWay.in(part.share()))) {
                    // What is under way may yet be aborted, or turn out smaller.
                    return new Obstacle(Denial.of(Denial.Reason.ABANDONED), true);
                }
                underWay.expect(part.share(), partBytes + deleteBytes);
            }
            grownBytes += partBytes;
            growing = partBytes > 0 ? part.share() : growing;
        }
        boolean hasRoom = !(growthForbidden || limits.stopsGrowthBy(attempt.id().owner()))
                || grownBytes <= 0
                || (leasing != 0 && limits.tryTakeFromLeaseReserve(leasing, grownBytes));
        return hasRoom
                ? null
                : growthForbidden
                        ? new Obstacle(Denial.of(Denial.Reason.CLUSTER_FULL), false)
                        : Obstacle.lasting(Denial.Reason.QUOTA, growing, Key.EMPTY);
    }

    /** A copy of a share, which counts what the changes to it cost. */
    private final class Trial implements Workspace {
        final ObjectEditor objects;

        /** They are noted only while growth is limited. */
        final Set<Key> changed = new HashSet<>();

        Trial(ObjectEditor objects) {
            this.objects = objects;
        }

        @Override
        public byte @Nullable [] get(Key key) {
            return objects.get(key);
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
            objects.apply(change);
            if (charging) {
                int size = Math.max(0, objects.sizeOf(change.key()));
                rehearsedBytes += change instanceof Change.Patch
                        ? size / COPIED_BYTES_PER_BYTE
                        : BYTES_PER_CHANGE + change.key().length() + size;
            }
            if (growthForbidden || isAnyShareLimited) {
                changed.add(change.key());
            }
        }
    }
}
