package dev.hawser.server.gateway.frames;

import dev.hawser.kernel.commit.Claim;
import dev.hawser.kernel.runtime.Timer;
import dev.hawser.kernel.wire.NextWrite;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.server.gateway.hub.GroupProgress;
import dev.hawser.server.gateway.lane.OpenShare;
import dev.hawser.server.gateway.lane.RecentWrites;
import dev.hawser.server.gateway.lane.Routes;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Hurries frames for a process whose turn is next. It does not know yet which time it will need, and a question would take two hops. So it
 * gets one frame, with the write that it names. If it names none, it gets one with each step of the feed, for which no group is asked to close
 * a time.
 */
final class KeepingUp {
    /** For so long after a request, a follower's hub is fed by its own replica. Turns on a hot key are much closer together. */
    private static final int OWN_FEED_TICKS = 20;

    private final Routes routes;
    private final Pacer pacer;
    private final ShareSet open;
    private final LongConsumer hurryTo;
    private long through;
    private @Nullable NextWrite awaited;
    private long lookedThrough;
    private long untilMicros;
    private Timer nextStep = Timer.NONE;

    KeepingUp(Routes routes, Pacer pacer, ShareSet open, LongConsumer hurryTo) {
        this.routes = routes;
        this.pacer = pacer;
        this.open = open;
        this.hurryTo = hurryTo;
    }

    /** Goes on until the request has been met, or for a tick. */
    void start(ToGateway.KeepUp request) {
        long nowMicros = routes.loop().nowMicros();
        through = request.through() == 0 ? Long.MAX_VALUE : request.through();
        awaited = request.awaited();
        // The search is not to go further back, whatever a process says.
        lookedThrough = Math.max(open.closed() - routes.silence().tickMicros(), awaited == null ? 0 : awaited.after());
        untilMicros = nowMicros + routes.silence().tickMicros();
        for (GroupProgress group : open.groups()) {
            group.preferFollowerUntil(nowMicros + routes.silence().microsOf(OWN_FEED_TICKS));
        }
        step();
    }

    Timer afterClosed(long time, Runnable task) {
        return open.size() == 0 || open.closed() >= time
                ? routes.loop().schedule(0, task)
                : pacer.whenClosed(open.hindmost(), time, task);
    }

    void stop() {
        nextStep.cancel();
        nextStep = Timer.NONE;
    }

    private void step() {
        stop();
        if (open.size() > 0 && routes.loop().nowMicros() < untilMicros) {
            long closed = open.closed();
            if (!(awaited == null ? hurryAll(closed) : hurryIfWritten(awaited, closed))) {
                nextStep = pacer.whenClosed(open.hindmost(), closed + 1, this::step);
            }
        }
    }

    /** Tells whether the request has been met. */
    private boolean hurryAll(long closed) {
        hurryTo.accept(Math.min(closed, through));
        return closed >= through;
    }

    /** Tells the same. */
    private boolean hurryIfWritten(NextWrite write, long closed) {
        OpenShare share = open.get(write.share());
        if (share == null) {
            return true;
        }
        var claim = new Claim(write.share(), write.key(), Claim.Mode.READ);
        long written = RecentWrites.latest(share, List.of(claim), lookedThrough);
        if (written > lookedThrough) {
            hurryTo.accept(Math.max(written, closed));
            return true;
        }
        lookedThrough = Math.max(lookedThrough, closed);
        return false;
    }
}
