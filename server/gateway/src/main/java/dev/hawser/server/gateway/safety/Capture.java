package dev.hawser.server.gateway.safety;

import static dev.hawser.kernel.runtime.Invariants.invariant;

import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.server.gateway.hub.GroupProgress;
import dev.hawser.server.gateway.hub.ShareTap;
import dev.hawser.server.gateway.hub.ShareWindow;
import dev.hawser.server.gateway.lane.OpenShare;
import dev.hawser.server.peers.ClosedTimes;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * All that a process's next frame would be made of, and the range of times that the frame may bring its view to.
 *
 * <p><b>Why a view is never torn.</b> A commit has one time in all its shares, and nothing enters a share's log at or below its closed
 * time. A frame carries every change to every open share up to one time, which all of them have closed. So it holds each commit whole
 * or not at all, and the process applies it whole or not at all. A parked commit is the exception: a frame may bring it to one share while
 * another still has its doubt, and the process then waits for a later frame before it publishes a view.
 *
 * <p>The gateway keeps a share as a <em>base</em>, which has the objects as of some time, and a <em>tail</em> of later entries. A base
 * cannot be wound back, so a frame may reach no lower than any base that it needs. Nor may it reach lower than the process's last view.
 */
public final class Capture {
    /** Stands for the view of a copy that the process does not have. */
    public static final long NO_COPY = -1;

    /** What one share adds to the frame: all that has changed since the view of the process's copy. */
    public record Source(int share, ShareWindow window, long oldView) {}

    private final List<Source> sources = new ArrayList<>();
    private final Predicate<OpenShare> needsFreshCopy;
    private long lowest;
    private long highest;
    private long newestEntry;

    private Capture(long oldView, long closed, Predicate<OpenShare> needsFreshCopy) {
        this.needsFreshCopy = needsFreshCopy;
        this.lowest = oldView;
        this.highest = closed;
    }

    /**
     * Captures the shares of which a process has a copy at the view, or returns null if the hub lacks one.
     *
     * @param needsFreshCopy picks the shares whose copies must be replaced, among these and those that join
     * @param needsBase picks other shares for which entries alone will not do
     */
    public static @Nullable Capture of(
            OpenShare[] open,
            GroupProgress[] groups,
            long view,
            Predicate<OpenShare> needsFreshCopy,
            Predicate<OpenShare> needsBase) {
        return by(
                open,
                groups,
                view,
                needsFreshCopy,
                share -> needsFreshCopy.test(share) || needsBase.test(share)
                        ? share.tap().window()
                        : share.tap().windowFrom(view));
    }

    /** Captures only the shares' entries after the view, or returns null if a tail does not reach back so far. */
    public static @Nullable Capture ofTails(OpenShare[] open, GroupProgress[] groups, long view) {
        return by(open, groups, view, share -> false, share -> tailAfter(share.tap(), view));
    }

    /** Returns a window whose tail has all the share's entries after the time, or null. */
    public static @Nullable ShareWindow tailAfter(ShareTap tap, long time) {
        ShareWindow window = tap.tailWindow();
        return window == null ? null : window.withTailAfter(time);
    }

    /** Captures each share by the window that the function gives, which it calls once for each. */
    private static @Nullable Capture by(
            OpenShare[] open,
            GroupProgress[] groups,
            long view,
            Predicate<OpenShare> needsFreshCopy,
            Function<OpenShare, @Nullable ShareWindow> windows) {
        // The closed time must be read before the windows, for them to be complete up to it.
        var capture = new Capture(view, closedTimeOf(open, groups), needsFreshCopy);
        for (OpenShare share : open) {
            ShareWindow window = windows.apply(share);
            if (window == null) {
                return null;
            }
            boolean isReplaced = needsFreshCopy.test(share);
            if (isReplaced || window.lastTime() > view) {
                capture.sources.add(new Source(share.tap().share(), window, isReplaced ? NO_COPY : view));
                capture.lowest = Math.max(capture.lowest, window.baseTime());
                capture.newestEntry = Math.max(capture.newestEntry, window.lastTime());
            }
        }
        return capture;
    }

    /** Returns the lowest closed time among the shares, or the highest of all times if there are none. */
    public static long closedTimeOf(OpenShare[] shares, GroupProgress[] theirGroups) {
        long closed = Long.MAX_VALUE;
        for (GroupProgress group : theirGroups) {
            ClosedTimes times = group.closed();
            if (times.heldCount() > 0) {
                return closedTimeOfEach(shares);
            }
            closed = Math.min(closed, times.last());
        }
        return closed;
    }

    private static long closedTimeOfEach(OpenShare[] shares) {
        long closed = Long.MAX_VALUE;
        for (OpenShare share : shares) {
            closed = Math.min(closed, share.tap().closed());
        }
        return closed;
    }

    /** Returns all of one share's closed entries after a time, or null if its tail does not reach back so far. */
    public static ToProcess.Excerpt.@Nullable Run runOf(OpenShare share, long time) {
        long closed = share.tap().closed();
        ShareWindow window = tailAfter(share.tap(), time);
        if (window == null) {
            return null;
        }
        return new ToProcess.Excerpt.Run(
                share.id(), closed, window.tail().through(closed).after(time).encoded());
    }

    /**
     * Adds new shares, if there is a view that suits them as well.
     *
     * @param viewsOfCopies by id, the views at which the process has left its old copies of some of them
     * @param earliest the lowest view at which they may join
     * @param latest the highest such view, which they must all have closed
     * @return 0 if they were added; or else the time that all groups must close first, which may be {@link
     *     GroupProgress#UNKNOWN}
     */
    public long tryJoin(OpenShare[] joining, Map<Integer, Long> viewsOfCopies, long earliest, long latest) {
        long newHighest = Math.min(highest, latest);
        long newLowest = Math.max(lowest, earliest);
        Map<Integer, Source> added = new LinkedHashMap<>();
        for (OpenShare share : joining) {
            ShareWindow window = share.tap().window();
            // The share was found by name in a copy of the directory that may be old, so only its group can say that it
            // is still there.
            if (window == null || share.tap().isDeleted()) {
                return GroupProgress.UNKNOWN;
            }
            long oldView = viewsOfCopies.getOrDefault(share.id(), NO_COPY);
            newLowest = Math.max(newLowest, Math.max(oldView, window.baseTime()));
            added.put(share.id(), new Source(share.id(), window, needsFreshCopy.test(share) ? NO_COPY : oldView));
        }
        if (newLowest > newHighest || newLowest == GroupProgress.UNKNOWN) {
            return newLowest;
        }
        sources.removeIf(source -> added.containsKey(source.share));
        sources.addAll(added.values());
        lowest = newLowest;
        highest = newHighest;
        return 0;
    }

    public long lowest() {
        return lowest;
    }

    public long highest() {
        return highest;
    }

    /** Returns the time of the newest entry that the process lacks, or 0. */
    public long newestEntry() {
        return newestEntry;
    }

    /** Returns the shares that have something for a frame to this view, which must lie in the allowed range. */
    public List<Source> sourcesThrough(long view) {
        invariant(view >= lowest, "a frame to %s lies below a base or the last view, at %s", view, lowest);
        invariant(view <= highest, "a frame to %s passes the closed time %s", view, highest);
        return sources;
    }
}
