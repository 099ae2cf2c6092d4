package dev.hawser.server.gateway.frames;

import static dev.hawser.kernel.runtime.Invariants.invariant;

import dev.hawser.server.gateway.hub.Entries;
import dev.hawser.server.gateway.hub.GroupProgress;
import dev.hawser.server.gateway.hub.ShareWindow;
import dev.hawser.server.gateway.lane.Counts;
import dev.hawser.server.gateway.lane.OpenShare;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The windows that the next frame would be made of, and the range of views that it could have: no lower than any base,
 * and no higher than any closed time.
 */
final class Capture {
    private record Source(int share, ShareWindow window, boolean joining) {}

    private final long oldView;
    private final List<Source> sources = new ArrayList<>();
    private long lowest;
    private long highest;
    private long newestEntry;

    private Capture(long oldView, long closed) {
        this.oldView = oldView;
        this.lowest = oldView;
        this.highest = closed;
    }

    /** Captures the open shares, or returns null if the hub lacks one. */
    static @Nullable Capture of(ShareSet open, long view) {
        // The closed time must be read before the windows, for them to be complete up to it.
        var capture = new Capture(view, open.closed());
        for (OpenShare share : open.shares()) {
            ShareWindow window = share.tap().window();
            if (window == null) {
                return null;
            }
            if (window.lastTime() > view) {
                capture.sources.add(new Source(share.id(), window, false));
                capture.lowest = Math.max(capture.lowest, window.baseTime());
                capture.newestEntry = Math.max(capture.newestEntry, window.lastTime());
            }
        }
        return capture;
    }

    /**
     * Adds new shares, if there is a view that suits them as well.
     *
     * @param earliest the lowest view at which they may join
     * @return 0 if they were added; or else the time that all groups must close first, which may be {@link
     *     GroupProgress#UNKNOWN}
     */
    long tryJoin(ShareSet joining, long earliest) {
        long newHighest = Math.min(highest, joining.closed());
        long newLowest = Math.max(lowest, earliest);
        List<Source> added = new ArrayList<>();
        for (OpenShare share : joining.shares()) {
            ShareWindow window = share.tap().window();
            if (window == null) {
                return GroupProgress.UNKNOWN;
            }
            newLowest = Math.max(newLowest, window.baseTime());
            added.add(new Source(share.id(), window, true));
        }
        if (newLowest > newHighest || newLowest == GroupProgress.UNKNOWN) {
            return newLowest;
        }
        sources.removeIf(source -> joining.get(source.share) != null);
        sources.addAll(added);
        lowest = newLowest;
        highest = newHighest;
        return 0;
    }

    long lowest() {
        return lowest;
    }

    long highest() {
        return highest;
    }

    /** Returns the time of the newest entry that the process lacks, or 0. */
    long newestEntry() {
        return newestEntry;
    }

    Frame toFrame(long view, Counts counts) {
        invariant(lowest <= view && view <= highest, "no frame can have the view %s", view);
        var frame = new Frame(view);
        for (Source source : sources) {
            ShareWindow window = source.window;
            Entries entries = window.tail().through(view);
            if (source.joining || oldView < window.base().horizon()) {
                counts.freshCopies++;
                frame.addBase(BasePiece.freshCopy(source.share, window.base()));
            } else if (oldView < window.baseTime()) {
                counts.netChanges++;
                frame.addBase(BasePiece.netChange(source.share, window.base(), oldView));
            } else {
                entries = entries.after(oldView);
            }
            frame.addTail(source.share, entries);
        }
        return frame;
    }
}
