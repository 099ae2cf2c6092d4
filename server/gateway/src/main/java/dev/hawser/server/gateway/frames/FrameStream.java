package dev.hawser.server.gateway.frames;

import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.runtime.Timer;
import dev.hawser.kernel.wire.Bookmark;
import dev.hawser.kernel.wire.ResumePoint;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.kernel.wire.ToProcess.FrameEnd;
import dev.hawser.server.directory.ShareEntry;
import dev.hawser.server.gateway.lane.Bookmarks;
import dev.hawser.server.gateway.lane.Counts;
import dev.hawser.server.gateway.lane.OpenShare;
import dev.hawser.server.gateway.lane.Outlet;
import dev.hawser.server.gateway.lane.Routes;
import dev.hawser.server.gateway.safety.Capture;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The frames of one session. There is no queue of them: the stream remembers only the view of the last, and makes the
 * next from whatever the hub has when the link is ready for it.
 */
public final class FrameStream {

    private static final long SLOW_DOWNLOAD_MICROS = Micros.ofSeconds(10);

    private final Routes routes;
    private final Outlet outlet;
    private final Counts counts;
    private final Bookmarks bookmarks;
    private final ShareSet open = new ShareSet();

    /** Shares that the process wants back once their group answers again. No frame waits for them, or mentions them. */
    private final ShareSet aside = new ShareSet();

    /** By share, the points of the hello that no frame has had the chance to use. The size of a hello bounds them. */
    private final Map<Integer, ResumePoint> resumePoints = new HashMap<>();

    private final MovedCopies movedCopies;
    private final Joins joins;
    private final SessionShares held;
    private final Excerpts excerpts;
    private final DeletionNotices deletions;
    private final Hurry hurry;
    private final KeepingUp keepingUp;
    private final Cadence cadence;
    private final Probes probes = new Probes();
    private final TimeQueue afterFrames = new TimeQueue();
    private final FrameMaker maker;
    private final FrameWriter writer;

    private final boolean watches;
    private final long startTime;
    private final Timer beat;

    /** Where the next frame starts: at the last that was written in full, or at what the process has from elsewhere. */
    private long view;

    private long viewFromElsewhere;

    private boolean stirred;
    private boolean hurriesOnceTold;
    private long viewUnderWay;
    private long probeUnderWay;
    private int lostGroups;

    /**
     * Starts with shares of which the process has a copy at the view, and takes over the holds on them.
     *
     * @param watches whether it gets frames on the beat. A shortcut gets only those that are hurried.
     */
    public FrameStream(
            Routes routes,
            Pacer pacer,
            Outlet outlet,
            Counts counts,
            Bookmarks bookmarks,
            long view,
            List<OpenShare> shares,
            List<ResumePoint> resumePoints,
            boolean watches) {
        this.routes = routes;
        this.outlet = outlet;
        this.counts = counts;
        this.bookmarks = bookmarks;
        this.view = view;
        this.movedCopies = new MovedCopies(routes, bookmarks);
        this.joins =
                new Joins(routes, outlet, open, aside, pacer.beatMicros(), this::stir, this::areHistoriesKnownToAgree);
        this.held = new SessionShares(routes, open, aside, joins, watches);
        this.excerpts = new Excerpts(routes, outlet, bookmarks, movedCopies, open);
        this.deletions = new DeletionNotices(routes.hub(), open, aside, this::hurry);
        this.hurry = new Hurry(routes, pacer, open, this::stir);
        this.keepingUp = new KeepingUp(routes, pacer, open, this::hurry);
        this.cadence = new Cadence(routes.loop(), pacer, !shares.isEmpty(), routes.silence(), open, joins);
        this.maker = new FrameMaker(routes, counts, open, joins, movedCopies, hurry, cadence, probes, this::hurry);
        this.writer = new FrameWriter(routes.loop(), pacer, outlet, this::tellProgress, this::finish);
        resumePoints.forEach(point -> this.resumePoints.put(point.share(), point));
        shares.forEach(open::add);
        movedCopies.add(shares, Collections.nCopies(shares.size(), view));
        open.moved().forEach(outlet::send);
        this.watches = watches;
        this.startTime = routes.clock().now();
        this.beat = watches ? pacer.onBeat(cadence, this::onBeat) : Timer.NONE;
    }

    /**
     * Has the shares join at one frame, or fails the request. It takes over the holds on them.
     *
     * @param views for each share, the view of the old copy that the process has. It is empty if there are no such copies
     * @param directory the version in which the shares were found, or a later one
     */
    public void join(int request, List<OpenShare> shares, List<Long> views, Bookmark directory) {
        bookmarks.tellDirectory(directory);
        if (!views.isEmpty()) {
            movedCopies.add(shares, views);
        } else if (shares.stream().anyMatch(share -> resumePoints.containsKey(share.id()))) {
            // What the process has kept may be from a former group too, though no attempt has read it.
            movedCopies.add(shares, Collections.nCopies(shares.size(), Capture.NO_COPY));
        }
        joins.add(request, shares, views);
    }

    /** Has each section from now on leave out all but the ranges that the function then gives for its share's name. Frames also answer the questions. */
    public void narrowBy(Function<String, RangeFilter> ranges, FormQuestions questions) {
        maker.narrowBy(ranges, questions);
        writer.narrowBy(id -> {
            OpenShare share = held.get(id);
            return share == null ? RangeFilter.ALL : ranges.apply(share.entry().name());
        });
    }

    public SessionShares shares() {
        return held;
    }

    /** See {@link Excerpts}. */
    public ToProcess.Excerpt excerptAfter(long time) {
        return excerpts.after(time);
    }

    public void closeShare(int id) {
        if (open.get(id) != null) {
            writer.leaveOut(id);
        }
        open.remove(id);
        aside.remove(id);
        movedCopies.remove(id);
        stir();
    }

    /** Lets the frames go on without the shares. The next one is not left to the beat, as the view has stood still for them. */
    public void setAside(List<Integer> ids) {
        ids.forEach(id -> open.moveTo(aside, id));
        // With no share left the view goes to this very time. One from the clock could be lost if all servers restart.
        hurry(routes.hub().loggedTime());
    }

    /** Follows a share to its new group, if the session holds it, and goes on with whatever has waited for it. */
    public void onMove(int id) {
        OpenShare before = held.get(id);
        for (ShareSet joining : joins.shareSets()) {
            joining.followMove(id);
        }
        boolean moved = open.followMove(id);
        moved |= aside.followMove(id);
        OpenShare share = held.get(id);
        if (share != null) {
            if (moved) {
                outlet.send(share.placement());
            }
            if (before != null && before.tap().missesASeal()) {
                movedCopies.add(List.of(share), List.of(Math.max(Math.max(view, viewUnderWay), viewFromElsewhere)));
            }
            stir();
        }
    }

    /** See {@link dev.hawser.server.gateway.lane.Caller#isInDoubt}. */
    public boolean isInDoubt(OpenShare share, long snapshot) {
        return movedCopies.isInDoubt(share, snapshot);
    }

    public void probed(long number) {
        probes.arrived(number, routes.hub().poll());
    }

    /** Hears that the process is short of time, and would rather have fewer and larger frames. */
    public void onBusy() {
        cadence.onBusy();
    }

    /** Tells whether frames are flowing, and the beat will flush the outlet within so long. */
    public boolean expectsFrameWithin(long micros) {
        return watches && cadence.isFlowingWithin(micros);
    }

    /** A new process has the view 0 until its first copy has arrived, so the lag counts from no earlier than the session's start. */
    public long lagMicros() {
        return open.size() == 0 || !watches ? 0 : Math.max(0, open.closed() - Math.max(view, startTime));
    }

    /** Tells whether the view lags by more than so long, and not because of the link or the process. */
    public boolean waitsForTheLane(long micros) {
        return lagMicros() > micros && !outlet.isTheBottleneck();
    }

    /** See {@link dev.hawser.server.gateway.lane.Caller#confirm}. */
    public void confirm(ToProcess.Committed commit) {
        if (hurry.addBehindAnother(commit.time())) {
            // An earlier commit's frame is about to leave, and a busy process would else cost two packets for each.
            outlet.sendWithNext(commit);
        } else if (commit.time() > view && open.groups().length == 1) {
            // No other group can hold the view back, so the frame is as near as the verdict. The beat bounds the wait.
            outlet.sendWithNext(commit);
            hurry.add(commit.time());
            if (hurry.pursue()) {
                stir();
            }
        } else {
            outlet.send(commit);
            hurry(commit.time());
        }
    }

    /** Leaves out of later frames what the process already has. The time is the process's own, so no group is asked for it. */
    public void skipTo(long time) {
        viewFromElsewhere = Math.max(viewFromElsewhere, time);
        if (!writer.isUnderWay() && time > view) {
            moveOn(time);
            outlet.release();
        }
        if (hurriesOnceTold) {
            hurryAllThatIsClosed();
        }
    }

    /** Says what the frame that is under way keeps alive, or returns null if there is none. */
    public OldCopies.@Nullable Claim claim(long session) {
        return writer.claim(session);
    }

    /** Without a beat, this is what retries a frame that could not be made. */
    public void tick() {
        if (!watches && hurry.isOn()) {
            onBeat(true);
        }
        if (writer.isUnderWay() && writer.hasBegunBefore(open.closed() - SLOW_DOWNLOAD_MICROS)) {
            Arrays.stream(open.shares()).forEach(share -> share.tap().noteSlowDownload());
        }
        tellOfDeletions();
    }

    /** A shortcut keeps a deleted share, as its frames speak for all the shares of its hello. */
    public void tellOfDeletions() {
        if (watches && !writer.isUnderWay()) {
            deletions.due(view).forEach(this::drop);
        }
    }

    /** Takes shares that the process has named, and those of them that the directory still has. */
    public void tellOfDeleted(List<Integer> named, List<ShareEntry> found) {
        var deleted = new TreeSet<>(named);
        found.forEach(share -> deleted.remove(share.id()));
        drop(new ToProcess.Deleted(List.copyOf(deleted), 0));
    }

    private void drop(ToProcess.Deleted notice) {
        if (!notice.shares().isEmpty()) {
            notice.shares().forEach(this::closeShare);
            outlet.send(notice);
        }
    }

    /** Sends a frame that reaches the time as soon as there can be one. The time must be a server's. */
    public void hurry(long time) {
        if (time > view) {
            hurry.add(time);
            stir();
        }
    }

    /** See {@link KeepingUp}. The time is the process's own, so no group is asked for it. */
    public void keepUp(ToGateway.KeepUp request) {
        keepingUp.start(request);
    }

    /** Tells whether the hub lacks some of the session's shares up to the time. */
    public boolean awaitsFeed(long time) {
        return open.closed() < time;
    }

    /** Sends a frame that reaches as far as the hub has all the shares. A shortcut with an old view first waits to be told a newer one. */
    public void hurryAllThatIsClosed() {
        hurriesOnceTold = !watches && open.closed() - view > routes.silence().tickMicros();
        if (open.size() > 0 && !hurriesOnceTold) {
            hurry(open.closed());
        }
    }

    /** See {@link dev.hawser.server.gateway.lane.Caller#afterFrame}. */
    public Timer afterFrame(long time, Runnable task) {
        cadence.onTurn();
        hurriesOnceTold = false;
        if (time <= view) {
            task.run();
            return Timer.NONE;
        }
        hurry(time);
        return afterFrames.add(time, task);
    }

    /** See {@link dev.hawser.server.gateway.lane.Caller#afterClosed}. */
    public Timer afterClosed(long time, Runnable task) {
        return keepingUp.afterClosed(time, task);
    }

    /** Goes on with whatever has waited for the process's receipt. */
    public void onReceipt(long bytes) {
        boolean waited = outlet.isCongested();
        outlet.onReceipt(bytes);
        if (waited && !outlet.isCongested()) {
            stir();
        }
    }

    /** Has the stream look for work at the end of this pass of the loop, when it can join that pass's replies. */
    public void stir() {
        stirred = true;
        outlet.flushSoon();
    }

    /** Must be called before each flush of the outlet. */
    public void beforeFlush() {
        if (stirred) {
            stirred = false;
            advance(false);
        }
    }

    public void close() {
        beat.cancel();
        hurry.cancel();
        keepingUp.stop();
        writer.abandon();
        joins.clear();
        open.clear();
        aside.clear();
    }

    /** The view stands still until the process has heard that a group is lost, so that news does not wait for its next probe. */
    private void tellOfLostGroups() {
        int lost = open.countUnreachableGroups();
        if (lost > lostGroups) {
            outlet.send(new ToProcess.Pulse(0, routes.hub().loggedTime(), held.unavailable()));
        }
        lostGroups = lost;
    }

    private void onBeat(boolean isFrameDue) {
        if (watches) {
            tellOfLostGroups();
        }
        if (!joins.isEmpty() && joins.failHopeless()) {
            movedCopies.keepOnly(held.all());
        }
        if (isFrameDue || !joins.isEmpty() || writer.isUnderWay()) {
            outlet.flushAfter(() -> advance(true));
        } else {
            outlet.release();
        }
    }

    private void advance(boolean onBeat) {
        outlet.setForTurn(!afterFrames.isEmpty());
        if (!writer.canGoOn()) {
            return;
        }
        if (!writer.isUnderWay()) {
            if (!areHistoriesKnownToAgree(open)) {
                return;
            }
            Frame next = watches
                    ? maker.next(view, onBeat, this::usableResumePoint)
                    : maker.nextOnDemand(view, writer.mostOwnBytes(), this::tellOfGap);
            if (next == null) {
                return;
            }
            if (!next.isEmpty()) {
                cadence.onChanges();
            }
            movedCopies.onFrame(open);
            if (!resumePoints.isEmpty()) {
                resumePoints.keySet().removeIf(share -> open.get(share) != null);
            }
            viewUnderWay = next.view();
            probeUnderWay = probes.advance(open, next.view());
            writer.begin(next);
        }
        writer.goOn();
    }

    /** Has the process take whatever waits for this shortcut to its main session. */
    private void tellOfGap() {
        hurry.clear();
        outlet.send(new ToProcess.Pulse(0, routes.hub().loggedTime(), open.idsOf(share -> true)));
    }

    private boolean areHistoriesKnownToAgree(ShareSet shares) {
        return bookmarks.allow(shares.groups()) && !movedCopies.awaitAnswer(shares.shares());
    }

    private @Nullable ResumePoint usableResumePoint(int id) {
        OpenShare share = open.get(id);
        return share == null || movedCopies.needsFreshCopy(share) ? null : resumePoints.get(id);
    }

    /** The bookmarks go first, or the process could keep something of a history that is then lost, and never learn of it. */
    private void tellProgress(Frame frame) {
        List<ToProcess.Progress> news = frame.takeProgress();
        if (watches && !news.isEmpty()) {
            bookmarks.tell();
            news.forEach(outlet::send);
        }
    }

    private void finish(Frame frame) {
        cadence.onFrame();
        counts.frames++;
        bookmarks.tell();
        outlet.send(new FrameEnd(frame.view(), probeUnderWay));
        moveOn(Math.max(frame.view(), viewFromElsewhere));
        tellOfDeletions();
    }

    private void moveOn(long newView) {
        view = newView;
        afterFrames.runThrough(view);
        outlet.setForTurn(!afterFrames.isEmpty());
        hurry.onView(view);
    }
}
