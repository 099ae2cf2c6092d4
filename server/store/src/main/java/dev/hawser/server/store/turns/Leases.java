package dev.hawser.server.store.turns;

import dev.hawser.kernel.runtime.Micros;
import org.jspecify.annotations.Nullable;

/**
 * Takes turns back that are not used in time. The lane does so too, but cannot when it is the one that has stalled,
 * and counts only from when it has sent the view. Meanwhile all who queue behind would wait.
 *
 * <p>Being wrong costs little. The late holder still wins if its attempt comes before the next one's. If not, it
 * queues again at its old rank, with twice the lease.
 */
final class Leases {
    private static final double SMOOTHING = 1.0 / 16;

    /** A lease is what the process needs. For the way there and back, it is given so many usual turns on top. */
    private static final int USUAL_TURNS = 2;

    /** One holder with a long body says nothing of the way. */
    private static final long SLOWEST_TURN_MICROS = Micros.ofMillis(200);

    private final TurnTimers timers = new TurnTimers(Leases::nextMean);

    void start(Ticket ticket) {
        if (ticket.request.leaseMicros() > 0) {
            timers.start(ticket, ticket.request.leaseMicros() + slackMicros());
        }
    }

    void end(Ticket ticket, long nowMicros) {
        timers.stop(ticket, nowMicros);
    }

    /** Returns a time within which most turns are used. */
    long slackMicros() {
        return (long) (USUAL_TURNS * timers.usualMicros());
    }

    /** Returns a ticket whose lease has run out, or null. */
    @Nullable
    Ticket takeOverdue(long nowMicros) {
        return timers.takeOverdue(nowMicros);
    }

    boolean isEmpty() {
        return timers.isEmpty();
    }

    private static double nextMean(double meanMicros, long heldMicros, boolean inTime) {
        return inTime ? meanMicros + SMOOTHING * (Math.min(heldMicros, SLOWEST_TURN_MICROS) - meanMicros) : meanMicros;
    }
}
