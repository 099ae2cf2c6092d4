package dev.hawser.server.gateway.frames;

import dev.hawser.kernel.wire.ResumePoint;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.server.gateway.hub.ShareWindow;
import dev.hawser.server.gateway.lane.Counts;
import dev.hawser.server.gateway.lane.OpenShare;
import dev.hawser.server.gateway.lane.Routes;
import dev.hawser.server.gateway.safety.Capture;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Decides whether a session gets a frame now, and how far it reaches. */
final class FrameMaker {
    private final Routes routes;
    private final Counts counts;
    private final ShareSet open;
    private final Joins joins;
    private final MovedCopies movedCopies;
    private final Hurry hurry;
    private final Cadence cadence;
    private final Probes probes;
    private final LongConsumer hurryTo;
    private @Nullable Function<String, RangeFilter> filterOf;
    private @Nullable FormQuestions questions;

    /** The consumer is given a time that a frame should reach without waiting for the next beat. */
    FrameMaker(
            Routes routes,
            Counts counts,
            ShareSet open,
            Joins joins,
            MovedCopies movedCopies,
            Hurry hurry,
            Cadence cadence,
            Probes probes,
            LongConsumer hurryTo) {
        this.routes = routes;
        this.counts = counts;
        this.open = open;
        this.joins = joins;
        this.movedCopies = movedCopies;
        this.hurry = hurry;
        this.cadence = cadence;
        this.probes = probes;
        this.hurryTo = hurryTo;
    }

    void narrowBy(Function<String, RangeFilter> filters, FormQuestions asked) {
        filterOf = filters;
        questions = asked;
    }

    /** Returns the frame that follows the view, or null if none is due or can be made yet. */
    @Nullable
    Frame next(long view, boolean onBeat, Function<Integer, @Nullable ResumePoint> resumePoints) {
        boolean hurried = hurry.pursue();
        if (!hurried && !onBeat && joins.isEmpty()) {
            return null;
        }
        Capture capture =
                Capture.of(open.shares(), open.groups(), view, movedCopies::needsFreshCopy, this::hasFormsToCheck);
        if (capture == null) {
            for (OpenShare share : open.shares()) {
                share.tap().noteWaitingView(view);
            }
            return null;
        }
        boolean joined = !joins.isEmpty() && joins.admit(capture, probes.namedPoll());
        if (!joined && (joins.holdsViewBack() || !(onBeat || hurried))) {
            return null;
        }
        if (capture.highest() < capture.lowest()) {
            open.wantIfPast(routes, capture.lowest());
            return null;
        }
        Frame frame =
                Frame.of(capture, open.size() == 0 ? viewWithoutShares(view) : capture.highest(), resumePoints, counts);
        if (onBeat && capture.newestEntry() > frame.view()) {
            fetchHeldBack(capture.newestEntry(), frame);
        }
        if (filterOf != null) {
            addFormChecks(frame, capture, filterOf);
        }
        if (questions != null) {
            questions.forNextFrame().forEach(sought -> addAnswer(frame, capture, sought));
        }
        return joined || hurried || isWorthSending(frame) ? frame : null;
    }

    private boolean hasFormsToCheck(OpenShare share) {
        return (filterOf != null && filterOf.apply(share.entry().name()).ranges.hasForms())
                || (questions != null && questions.areAbout(share.id()));
    }

    /** A share that the frame does not change may have changed before it was narrowed, or in entries that the process had from elsewhere. */
    private void addFormChecks(Frame frame, Capture capture, Function<String, RangeFilter> filters) {
        for (OpenShare share : open.shares()) {
            RangeFilter filter = filters.apply(share.entry().name());
            ShareWindow window = filter.ranges.hasForms() ? windowOf(share, capture, frame.view()) : null;
            if (window != null
                    && (filter.checkedThrough < window.baseTime()
                            || !window.tail()
                                    .through(frame.view())
                                    .after(filter.checkedThrough)
                                    .isEmpty())) {
                frame.add(new FormCheck(share.id(), filter, window, frame.view()), window);
            }
        }
    }

    private void addAnswer(Frame frame, Capture capture, ToGateway.AskForms.Sought sought) {
        OpenShare share = open.get(sought.share());
        ShareWindow window = share == null ? null : windowOf(share, capture, frame.view());
        if (window != null) {
            frame.add(FormCheck.forOneFrame(sought.share(), sought.form(), window, frame.view()), window);
        }
    }

    /** The hub has a thread of its own, and may have moved the base past the view since the capture. */
    private static @Nullable ShareWindow windowOf(OpenShare share, Capture capture, long view) {
        ShareWindow latest = share.tap().window();
        return latest != null && latest.baseTime() <= view
                ? latest
                : capture.sourcesThrough(view).stream()
                        .filter(source -> source.share() == share.id())
                        .map(Capture.Source::window)
                        .findAny()
                        .orElse(null);
    }

    /**
     * Returns the next frame of a shortcut, or null. It stops at the time that is waited for, since the process can use it only once it has
     * all its other shares that far.
     *
     * @param onGap runs if a frame is due, but would need more than entries, or a larger copy of them than there is room for
     */
    @Nullable
    Frame nextOnDemand(long view, long mostOwnBytes, Runnable onGap) {
        if (!hurry.pursue()) {
            return null;
        }
        Capture capture = Capture.ofTails(open.shares(), open.groups(), view);
        if (capture == null || movedCopies.needFreshCopy(open.shares())) {
            onGap.run();
            return null;
        }
        if (capture.highest() < capture.lowest()) {
            return null;
        }
        Frame frame = Frame.of(
                capture,
                Math.max(capture.lowest(), Math.min(hurry.highest(), capture.highest())),
                share -> null,
                counts);
        if (frame.foldBytes() > mostOwnBytes) {
            onGap.run();
            return null;
        }
        return frame;
    }

    /** Any time would be true, but one that no group has logged could hold up the next open. */
    private long viewWithoutShares(long view) {
        return Math.max(view, Math.max(hurry.highest(), routes.hub().loggedTime()));
    }

    /** One group has entries that another's closed time keeps from the process. */
    private void fetchHeldBack(long newestEntry, Frame frame) {
        if (frame.isEmpty()) {
            // The process has had nothing of this beat, so it need not wait for the next.
            hurryTo.accept(newestEntry);
        } else {
            open.want(routes, newestEntry);
        }
    }

    private boolean isWorthSending(Frame frame) {
        return !frame.isEmpty() || probes.canAdvance(open, frame.view()) || cadence.hasBeenQuiet();
    }
}
