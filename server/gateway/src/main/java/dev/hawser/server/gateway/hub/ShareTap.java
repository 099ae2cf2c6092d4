package dev.hawser.server.gateway.hub;

import static dev.hawser.kernel.runtime.Invariants.invariant;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceFieldUpdater;
import org.jspecify.annotations.Nullable;

/**
 * Where lanes find the hub's copy of a share. The hub keeps the copy while anybody holds the tap.
 *
 * <p>A tap belongs to one group for good, so a lane never pairs one group's closed time with another's entries. When the share moves, the
 * tap loses its window and gets a <em>successor</em>, to which the holds carry over.
 */
public final class ShareTap {
    private static final AtomicReferenceFieldUpdater<ShareTap, @Nullable ShareWindow> WINDOW =
            AtomicReferenceFieldUpdater.newUpdater(ShareTap.class, ShareWindow.class, "window");

    static final long NO_VIEW = Long.MAX_VALUE;

    private static final int NO_OBJECTS = -1;

    private final int share;
    private final GroupProgress progress;
    private final int move;
    private final long sealTime;
    private final AtomicInteger holders;
    private final AtomicInteger applications;

    /** How many of the holders need the objects, or {@link #NO_OBJECTS} while the hub keeps only the tail. */
    private final AtomicInteger readers;

    private volatile @Nullable ShareTap successor;

    /** The group that the share has left, until there is a window. The share may have yet to come from there. */
    private volatile @Nullable GroupProgress source;

    private volatile @Nullable ShareWindow window;
    private volatile @Nullable ShareWindow bridge;

    /** The oldest view that has waited for the copy since the hub last looked. */
    private final AtomicLong waitingView = new AtomicLong(NO_VIEW);

    private volatile long deletedAt = GroupProgress.UNKNOWN;
    private volatile boolean lacksRoom;
    private volatile long slowDownloadAt = Long.MIN_VALUE;
    private volatile long hotUntilMicros = Long.MIN_VALUE;

    ShareTap(int share, GroupProgress progress, int move) {
        this(share, progress, move, 0, new AtomicInteger(), new AtomicInteger(), new AtomicInteger(NO_OBJECTS));
    }

    private ShareTap(
            int share,
            GroupProgress progress,
            int move,
            long sealTime,
            AtomicInteger holders,
            AtomicInteger applications,
            AtomicInteger readers) {
        this.readers = readers;
        this.applications = applications;
        this.share = share;
        this.progress = progress;
        this.move = move;
        this.sealTime = sealTime;
        this.holders = holders;
    }

    /** Ends this tap, and returns its successor. It must be called before the old group's closed time passes the seal. */
    ShareTap moveTo(GroupProgress group, int nextMove, long nextSealTime) {
        publish(null);
        var next = new ShareTap(share, group, nextMove, nextSealTime, holders, applications, readers);
        next.source = progress;
        successor = next;
        return next;
    }

    /** Returns this tap, or its last successor. */
    public ShareTap latest() {
        ShareTap latest = this;
        for (ShareTap next = successor; next != null; next = next.successor) {
            latest = next;
        }
        return latest;
    }

    /** Tells whether the hub has copied the share afresh on the way to the last successor, so that the copies need not be of one history. */
    public boolean missesASeal() {
        for (ShareTap next = successor; next != null; next = next.successor) {
            if (next.sealTime == 0) {
                return true;
            }
        }
        return false;
    }

    /** Returns the number of the move that has brought the share to this tap's group, or 0. */
    public int move() {
        return move;
    }

    /** Returns the time up to which the window has entries from the group before, of which this group's rounds know nothing. */
    public long sealTime() {
        return sealTime;
    }

    /** Returns a group that cannot be reached, and without which the share stands still, or null. */
    public @Nullable GroupProgress unreachableGroup() {
        GroupProgress awaited = source;
        if (progress.isUnreachable()) {
            return progress;
        }
        return awaited != null && awaited.isUnreachable() ? awaited : null;
    }

    public int share() {
        return share;
    }

    public GroupProgress progress() {
        return progress;
    }

    /** Returns the time at or below which nothing more will enter the share's log. */
    public long closed() {
        return progress.closed().ofShare(share);
    }

    /**
     * Returns a window that is complete up to any closed time that was read before this call, or null
     * while the hub has no usable copy.
     */
    public @Nullable ShareWindow window() {
        ShareWindow present = window;
        return present == null || present.isTailOnly() ? null : present;
    }

    /** Does the same for a caller that will read only the tail. */
    public @Nullable ShareWindow tailWindow() {
        return window;
    }

    /**
     * Returns a window for a process that has the share at the view, or null. It is as complete as {@link #window}, but if its tail reaches
     * back to the view, it may be a {@link Bridge}'s, whose base means nothing.
     */
    public @Nullable ShareWindow windowFrom(long view) {
        ShareWindow own = window();
        if (own != null && Math.max(own.tailAfter(), own.horizon()) <= view) {
            return own;
        }
        ShareWindow early = bridge;
        return early != null && early.tailAfter() <= view ? early : own;
    }

    /** Asks for a {@link Bridge} that reaches back to the view, if the share lacks its copy. */
    public void noteWaitingView(long view) {
        if (window() == null) {
            waitingView.accumulateAndGet(view, Math::min);
        }
    }

    long takeWaitingView() {
        return waitingView.get() == NO_VIEW ? NO_VIEW : waitingView.getAndSet(NO_VIEW);
    }

    void publishBridge(@Nullable ShareWindow next) {
        bridge = next;
    }

    boolean needsObjects() {
        return readers.get() != NO_OBJECTS;
    }

    /** Notes that a holder needs more than the tail, and tells whether it is the first. */
    boolean askForObjects() {
        return readers.getAndUpdate(count -> Math.max(count, 0) + 1) == NO_OBJECTS;
    }

    boolean areObjectsUnused() {
        return readers.get() == 0;
    }

    /** Goes back to needing only the tail, unless a holder needs more, and tells whether it did. */
    boolean tryForgoObjects() {
        return readers.compareAndSet(0, NO_OBJECTS);
    }

    /** Tells whether the share has been deleted. It says so before the closed time passes the deletion. */
    public boolean isDeleted() {
        return deletedAt != GroupProgress.UNKNOWN;
    }

    /** Returns a time after all the entries of a deleted share, or 0 if its last entries will not come. */
    public long deletedAt() {
        return deletedAt;
    }

    void markDeleted(long time) {
        deletedAt = time;
    }

    /** Tells whether the hub has given up copying the share for now, because the copy does not fit into the heap. */
    public boolean lacksRoom() {
        return lacksRoom;
    }

    void setLacksRoom(boolean lacks) {
        lacksRoom = lacks;
    }

    /** Notes that a process is taking long to get the share, and will then need all the deletes that it has missed meanwhile. */
    public void noteSlowDownload() {
        slowDownloadAt = closed();
    }

    boolean hasHadSlowDownloadSince(long time) {
        return slowDownloadAt >= time;
    }

    /** Tells whether the leader has lately said that processes queue for one of the share's keys. */
    public boolean hasHotKeyAt(long nowMicros) {
        return nowMicros < hotUntilMicros;
    }

    void setHotUntil(long micros) {
        hotUntilMicros = micros;
    }

    /** Undoes one {@link Hub#hold}. */
    public void release(boolean neededObjects) {
        if (neededObjects) {
            readers.decrementAndGet();
        }
        invariant(holders.decrementAndGet() >= 0, "share %s is released more often than held", share);
    }

    void hold() {
        holders.incrementAndGet();
    }

    /** Counts a hold by a session that is not an operator's, or with -1 its end. */
    public void countApplications(int change) {
        applications.addAndGet(change);
    }

    boolean isHeldByApplications() {
        return applications.get() > 0;
    }

    int holders() {
        return holders.get();
    }

    boolean isHeld() {
        return holders.get() > 0;
    }

    /** The closed time follows, and that store waits for all earlier ones. This one need not, so their waits for memory overlap. */
    void publish(@Nullable ShareWindow next) {
        WINDOW.lazySet(this, next);
        if (next != null && source != null) {
            source = null;
        }
    }
}
