package dev.hawser.server.gateway.hub;

import static dev.hawser.kernel.runtime.Invariants.invariant;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceFieldUpdater;
import org.jspecify.annotations.Nullable;

/** Where lanes find the hub's copy of a share. The hub keeps the copy while anybody holds the tap. */
public final class ShareTap {
    private static final AtomicReferenceFieldUpdater<ShareTap, @Nullable ShareWindow> WINDOW =
            AtomicReferenceFieldUpdater.newUpdater(ShareTap.class, ShareWindow.class, "window");

    private final int share;
    private final GroupProgress progress;
    private final AtomicInteger holders = new AtomicInteger();
    private volatile @Nullable ShareWindow window;

    ShareTap(int share, GroupProgress progress) {
        this.share = share;
        this.progress = progress;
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
        return window;
    }

    /** Undoes one {@link Hub#hold}. */
    public void release() {
        invariant(holders.decrementAndGet() >= 0, "share %s is released more often than held", share);
    }

    void hold() {
        holders.incrementAndGet();
    }

    boolean isHeld() {
        return holders.get() > 0;
    }

    /** The closed time follows, and that store waits for all earlier ones. This one need not, so their waits for memory overlap. */
    void publish(@Nullable ShareWindow next) {
        WINDOW.lazySet(this, next);
    }
}
