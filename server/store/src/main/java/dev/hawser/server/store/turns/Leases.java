package dev.hawser.server.store.turns;

import dev.hawser.kernel.wire.ToGateway.AskTurn;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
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

    private record Lease(long endsAtMicros, Ticket ticket) {}

    private final Map<Seniority, Lease> byHolder = new HashMap<>();
    private final TreeSet<Lease> running =
            new TreeSet<>(Comparator.comparingLong(Lease::endsAtMicros).thenComparing(lease -> lease.ticket.seniority));
    private double usualTurnMicros;

    void start(Ticket ticket) {
        if (ticket.isInOneGroup()) {
            long lengthMicros = Math.min(ticket.request.leaseMicros() + slackMicros(), ticket.request.limitMicros());
            var lease = new Lease(ticket.grantedAtMicros + lengthMicros, ticket);
            byHolder.put(ticket.seniority, lease);
            running.add(lease);
        }
    }

    void end(Ticket ticket, long nowMicros) {
        Lease lease = byHolder.remove(ticket.seniority);
        if (lease != null && running.remove(lease) && nowMicros < lease.endsAtMicros) {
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
        if (running.isEmpty() || running.first().endsAtMicros > nowMicros) {
            return null;
        }
        return Objects.requireNonNull(running.pollFirst()).ticket;
    }

    boolean isEmpty() {
        return running.isEmpty();
    }
}
