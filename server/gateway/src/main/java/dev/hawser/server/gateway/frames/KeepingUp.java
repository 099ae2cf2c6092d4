package dev.hawser.server.gateway.frames;

import dev.hawser.kernel.runtime.Timer;
import dev.hawser.server.gateway.hub.GroupProgress;
import dev.hawser.server.gateway.lane.Routes;
import java.util.function.LongConsumer;

/**
 * Hurries a frame with each step of the feed, for a process whose turn is next. It does not know yet which time it will need, and a
 * question would take two hops. Unlike a {@link Hurry}, this asks no group to close a time.
 */
final class KeepingUp {
    /** For so long after a request, a follower's hub is fed by its own replica. Turns on a hot key are much closer together. */
    private static final int OWN_FEED_TICKS = 20;

    private final Routes routes;
    private final Pacer pacer;
    private final ShareSet open;
    private final LongConsumer hurryTo;
    private long through;
    private long untilMicros;
    private Timer nextStep = Timer.NONE;

    KeepingUp(Routes routes, Pacer pacer, ShareSet open, LongConsumer hurryTo) {
        this.routes = routes;
        this.pacer = pacer;
        this.open = open;
        this.hurryTo = hurryTo;
    }

    /** Goes on until the time is reached, or for a tick. */
    void start(long time) {
        long nowMicros = routes.loop().nowMicros();
        through = time;
        untilMicros = nowMicros + routes.silence().tickMicros();
        for (GroupProgress group : open.groups()) {
            group.preferFollowerUntil(nowMicros + routes.silence().microsOf(OWN_FEED_TICKS));
        }
        step();
    }

    void stop() {
        nextStep.cancel();
        nextStep = Timer.NONE;
    }

    private void step() {
        stop();
        if (open.size() > 0 && routes.loop().nowMicros() < untilMicros) {
            long closed = open.closed();
            hurryTo.accept(Math.min(closed, through));
            if (closed < through) {
                nextStep = pacer.whenClosed(open.hindmost(), closed + 1, this::step);
            }
        }
    }
}
