package dev.hawser.server.gateway.frames;

import dev.hawser.kernel.runtime.Timer;
import dev.hawser.server.gateway.hub.Alarm;
import dev.hawser.server.gateway.lane.Routes;

/** The times above its view that a process waits for. It has the groups close them, and wakes the stream when they have. */
final class Hurry {
    private final Routes routes;
    private final Pacer pacer;
    private final ShareSet open;
    private final Runnable wake;
    private long lowest = Alarm.NEVER;
    private long highest;
    private Timer closedWait = Timer.NONE;

    Hurry(Routes routes, Pacer pacer, ShareSet open, Runnable wake) {
        this.routes = routes;
        this.pacer = pacer;
        this.open = open;
        this.wake = wake;
    }

    boolean isOn() {
        return lowest != Alarm.NEVER;
    }

    long highest() {
        return highest;
    }

    void add(long time) {
        lowest = Math.min(lowest, time);
        highest = Math.max(highest, time);
    }

    /** Adds the time only if one that is no later is waited for already, and tells whether it did. */
    boolean addBehindAnother(long time) {
        if (time < lowest) {
            return false;
        }
        if (time > highest) {
            highest = time;
            open.want(routes, time);
        }
        return true;
    }

    /** Tells whether a frame could reach the lowest time now. If not, the stream is woken when one can. */
    boolean pursue() {
        if (!isOn()) {
            return false;
        }
        open.want(routes, highest);
        boolean reachable = open.closed() >= lowest;
        if (!reachable) {
            awaitClosed();
        }
        return reachable;
    }

    /** Goes on with the times that the process's new view has not reached. */
    void onView(long view) {
        lowest = highest > view ? Math.max(lowest, view + 1) : Alarm.NEVER;
        if (!isOn()) {
            cancel();
        } else if (open.size() == 0) {
            routes.loop().execute(wake);
        } else {
            open.want(routes, highest);
            awaitClosed();
        }
    }

    /** Stops waiting for any time. */
    void clear() {
        onView(highest);
        highest = 0;
    }

    void cancel() {
        closedWait.cancel();
        closedWait = Timer.NONE;
    }

    private void awaitClosed() {
        closedWait.cancel();
        closedWait = pacer.whenClosed(open.hindmost(), lowest, wake);
    }
}
