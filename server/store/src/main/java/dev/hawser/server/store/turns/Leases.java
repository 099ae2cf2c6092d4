package dev.hawser.server.store.turns;

import dev.hawser.kernel.wire.ToGateway.AskTurn;
import java.util.Comparator;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Takes turns in one group back if they are not used in time, as all who queue behind would wait.
 *
 * <p>Being wrong costs little. The late holder still wins if its attempt comes before the next one's, unless that is long. If not, it
 * queues again at its old rank, with twice the lease.
 */
final class Leases {
    private static final double SMOOTHING = 1.0 / 16;

    /** A lease is what the process needs. For the way there and back, it is given so many usual turns on top. */
    private static final int USUAL_TURNS = 2;

    private final TreeSet<Ticket> running =
            new TreeSet<>(Comparator.<Ticket>comparingLong(ticket -> ticket.leaseEndsAtMicros)
                    .thenComparing(ticket -> ticket.seniority));
    private double usualTurnMicros;

    void start(Ticket ticket) {
        if (ticket.isInOneGroup()) {
            long lengthMicros = Math.min(ticket.request.leaseMicros() + slackMicros(), ticket.request.limitMicros());
            ticket.leaseEndsAtMicros = ticket.grantedAtMicros + lengthMicros;
            running.add(ticket);
        }
    }

    void end(Ticket ticket, long nowMicros) {
        if (running.remove(ticket) && nowMicros < ticket.leaseEndsAtMicros) {
            // One slow holder says nothing of the way, and must not lengthen everybody's lease.
            long heldMicros = Math.min(nowMicros - ticket.grantedAtMicros, slackMicros() + AskTurn.SPARE_LEASE_MICROS);
            usualTurnMicros += SMOOTHING * (heldMicros - usualTurnMicros);
        }
    }

    /** Returns a time within which most turns are used. */
    long slackMicros() {
        return (long) (USUAL_TURNS * usualTurnMicros);
    }

    /** Returns a ticket whose lease has run out, each only once, or null. */
    @Nullable
    Ticket takeOverdue(long nowMicros) {
        return running.isEmpty() || running.first().leaseEndsAtMicros > nowMicros ? null : running.pollFirst();
    }

    boolean isEmpty() {
        return running.isEmpty();
    }
}
