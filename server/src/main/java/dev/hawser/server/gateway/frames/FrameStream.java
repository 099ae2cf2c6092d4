package dev.hawser.server.gateway.frames;

import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.runtime.Timer;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.kernel.wire.ToProcess.FrameEnd;
import dev.hawser.server.gateway.hub.GroupProgress;
import dev.hawser.server.gateway.lane.Counts;
import dev.hawser.server.gateway.lane.OpenShare;
import dev.hawser.server.gateway.lane.Outlet;
import dev.hawser.server.gateway.lane.Routes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The frames of one session. There is no queue of them: the stream remembers only the view of the last, and makes the
 * next from whatever the hub has when the link is ready for it.
 */
public final class FrameStream {

    /** A frame of less than this is not worth sending ahead of a turn. */
    private static final long FAR_BEHIND_MICROS = Micros.ofMillis(10);

    private final Routes routes;
    private final Pacer pacer;
    private final Outlet outlet;
    private final Counts counts;
    private final ShareSet open = new ShareSet();
    private final Joins joins;
    private final Hurry hurry;
    private final Cadence cadence;
    private final Probes probes = new Probes();
    private final TimeQueue afterFrames = new TimeQueue();

    private final boolean watches;
    private final Timer beat;

    /** Where the next frame starts: at the last that was written in full, or at what the process has from elsewhere. */
    private long view;

    private long viewFromElsewhere;

    private boolean stirred;
    private @Nullable Frame underWay;
    private long probeUnderWay;
    private boolean stepPosted;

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
            long view,
            List<OpenShare> shares,
            boolean watches) {
        this.routes = routes;
        this.pacer = pacer;
        this.outlet = outlet;
        this.counts = counts;
        this.view = view;
        this.joins = new Joins(routes, outlet, open, pacer.beatMicros(), this::stir);
        this.hurry = new Hurry(routes, pacer, open, this::stir);
        this.cadence = new Cadence(routes.loop(), pacer, !shares.isEmpty());
        shares.forEach(open::add);
        this.watches = watches;
        this.beat = watches ? pacer.onBeat(this::onBeat) : Timer.NONE;
    }

    /** Has the shares join at one frame, or fails the request. It takes over the holds on them. */
    public void join(int request, List<OpenShare> shares) {
        joins.add(request, shares);
    }

    public void closeShare(int id) {
        open.remove(id);
        stir();
    }

    public @Nullable OpenShare share(int id) {
        return open.get(id);
    }

    public List<GroupProgress> groups() {
        return List.of(open.groups());
    }

    /** Returns the shares that are open or waiting to join. */
    public List<OpenShare> heldShares() {
        List<OpenShare> held = new ArrayList<>(Arrays.asList(open.shares()));
        joins.shareSets().forEach(set -> held.addAll(Arrays.asList(set.shares())));
        return held;
    }

    /** Returns how many shares are open or waiting to join. */
    public int heldCount() {
        return open.size() + joins.shareSets().stream().mapToInt(ShareSet::size).sum();
    }

    public void allowWriting(Predicate<String> writable) {
        open.allowWriting(writable);
        joins.shareSets().forEach(set -> set.allowWriting(writable));
    }

    public void probed(long number) {
        probes.arrived(number, routes.hub().round());
    }

    /** A shortcut has the main session to fall back on, so it is told of anything that could make a turn wait. */
    public List<Integer> unavailableShares() {
        if (!watches) {
            return open.idsOf(share -> share.tap().window() == null || routes.seemsLeaderless(share.group()));
        }
        return open.unreachableGroup() == null
                ? List.of()
                : open.idsOf(share -> share.tap().progress().isUnreachable());
    }

    public long lagMicros() {
        return open.size() == 0 || !watches ? 0 : Math.max(0, open.closed() - view);
    }

    /** See {@link dev.hawser.server.gateway.lane.Caller#confirm}. */
    public void confirm(ToProcess.Committed commit) {
        if (hurry.addBehindAnother(commit.time())) {
            // An earlier commit's frame is about to leave, and a busy process would else cost two packets for each.
            outlet.sendWithNext(commit);
        } else {
            outlet.send(commit);
            hurry(commit.time());
        }
    }

    /** Leaves out of later frames what the process already has. The time is the process's own, so no group is asked for it. */
    public void skipTo(long time) {
        viewFromElsewhere = Math.max(viewFromElsewhere, time);
        if (underWay == null && time > view) {
            moveOn(time);
            outlet.release();
        }
    }

    /** Brings a shortcut up to date while its turn is queued, which leaves less for the frame that others wait behind. */
    public void prepareForTurn() {
        if (!watches && open.size() > 0 && open.closed() > view + FAR_BEHIND_MICROS) {
            hurry(open.closed());
        }
    }

    /** Without a beat, this is what retries a frame that could not be made. */
    public void tick() {
        if (!watches && (hurry.isOn() || !joins.isEmpty())) {
            onBeat();
        }
    }

    /** Sends a frame that reaches the time as soon as there can be one. The time must be a server's. */
    public void hurry(long time) {
        if (time > view) {
            hurry.add(time);
            stir();
        }
    }

    /** See {@link dev.hawser.server.gateway.lane.Caller#afterFrame}. */
    public Timer afterFrame(long time, Runnable task) {
        cadence.onTurn();
        if (time <= view) {
            task.run();
            return Timer.NONE;
        }
        hurry(time);
        return afterFrames.add(time, task);
    }

    /** Has the stream look for work at the end of this turn of the loop, when it can join the turn's replies. */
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
        underWay = null;
        joins.clear();
        open.clear();
    }

    private void onBeat() {
        if (!joins.isEmpty()) {
            joins.failHopeless();
        }
        outlet.release();
        if (!joins.isEmpty() || underWay != null || !cadence.canSkipBeat()) {
            advance(true);
        }
    }

    private void advance(boolean onBeat) {
        if (stepPosted || outlet.isCongested()) {
            return;
        }
        if (underWay == null) {
            underWay = nextFrame(onBeat);
        }
        if (underWay != null && underWay.isBulky()) {
            postStep(underWay);
        } else {
            writePart();
        }
    }

    private @Nullable Frame nextFrame(boolean onBeat) {
        boolean hurried = hurry.pursue();
        if (!hurried && !onBeat && joins.isEmpty()) {
            return null;
        }
        Capture capture = Capture.of(open, view);
        if (capture == null) {
            return null;
        }
        boolean joined = !joins.isEmpty() && joins.admit(capture, probes.namedRound());
        if (!joined && (joins.holdsViewBack() || !(onBeat || hurried))) {
            return null;
        }
        if (capture.highest() < capture.lowest()) {
            open.wantIfPast(routes, capture.lowest());
            return null;
        }
        Frame frame = capture.toFrame(open.size() == 0 ? viewWithoutShares() : capture.highest(), counts);
        if (onBeat && capture.newestEntry() > frame.view()) {
            fetchHeldBack(capture.newestEntry(), frame);
        }
        if (!joined && !hurried && !isWorthSending(frame)) {
            return null;
        }
        probeUnderWay = probes.advance(open, frame.view());
        return frame;
    }

    /** Any time would be true, but one that no group has logged could hold up the next open. */
    private long viewWithoutShares() {
        return Math.max(view, Math.max(hurry.highest(), routes.hub().loggedTime()));
    }

    /** One group has entries that another's closed time keeps from the process. */
    private void fetchHeldBack(long newestEntry, Frame frame) {
        if (frame.isEmpty()) {
            // The process has had nothing of this beat, so it need not wait for the next.
            hurry(newestEntry);
        } else {
            open.want(routes, newestEntry);
        }
    }

    private boolean isWorthSending(Frame frame) {
        return !frame.isEmpty() || probes.canAdvance(open, frame.view()) || cadence.hasBeenQuiet();
    }

    private void writePart() {
        Frame frame = underWay;
        if (frame == null) {
            return;
        }
        if (frame.writePart(outlet)) {
            finish(frame);
        } else {
            postStep(frame);
        }
    }

    /** Goes on with the frame in a later task, by when the link has the last part and can tell if it is congested. */
    private void postStep(Frame frame) {
        stepPosted = true;
        Runnable step = () -> {
            stepPosted = false;
            if (!outlet.isCongested()) {
                writePart();
            }
        };
        if (frame.isBulky()) {
            pacer.inBulkRotation(step);
        } else {
            routes.loop().execute(step);
        }
    }

    private void finish(Frame frame) {
        underWay = null;
        cadence.onFrame();
        counts.frames++;
        outlet.send(new FrameEnd(frame.view(), probeUnderWay));
        moveOn(Math.max(frame.view(), viewFromElsewhere));
    }

    private void moveOn(long newView) {
        view = newView;
        afterFrames.runThrough(view);
        hurry.onView(view);
    }
}
