package dev.hawser.server.store.turns;

import dev.hawser.kernel.wire.ToGateway.AskTurn;
import java.util.Comparator;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Takes turns in one group back if they are not used in time, as all who queue behind would wait.
 *
 * <p>Being wrong costs little. The late holder still wins if its attempt comes before the next one's, unless that is long. If not, it
 * queues again at its old rank, and asks for twice the lease.
 *
 * <p>An ordinary turn lasts for the lease that it has asked for and two usual turns. A holder of a hot key is <b>raced</b>: it gets only the
 * longer of those two, and none of the time that its lease has to spare. That spare time doubles with each loss too, and all but the first
 * part of it counts, so a slow process soon has a turn that is long enough.
 */
final class Leases {
    private final TreeSet<Ticket> running =
            new TreeSet<>(Comparator.<Ticket>comparingLong(ticket -> ticket.leaseEndsAtMicros)
                    .thenComparing(ticket -> ticket.seniority));
    private final Usual direct;
    private final Usual byGateway;
    private final Usual others;

    /** How long turns of some kind have lately taken. */
    private static final class Usual {
        private static final int REMEMBERED_TURNS = 16;

        /** Most turns are used within so many usual ones. */
        private static final int SLACK_TURNS = 2;

        private final long firstSlackMicros;
        private int turns;
        private double micros;

        Usual(long firstSlackMicros) {
            this.firstSlackMicros = firstSlackMicros;
        }

        /** A new leader knows nothing of its turns, and just after a failover they are at their slowest. */
        long slackMicros() {
            return turns == 0 ? firstSlackMicros : measuredSlackMicros();
        }

        long measuredSlackMicros() {
            return (long) (SLACK_TURNS * micros);
        }

        /** One slow holder says little of the way, and must not lengthen everybody's lease by much. Many in a row do. */
        void add(long heldMicros) {
            long counted = Math.min(heldMicros, slackMicros() + AskTurn.SPARE_LEASE_MICROS);
            turns = Math.min(turns + 1, REMEMBERED_TURNS);
            micros += (counted - micros) / turns;
        }
    }

    /** Until a turn has ended, each gets the given time for its way. */
    Leases(long firstSlackMicros) {
        direct = new Usual(firstSlackMicros);
        byGateway = new Usual(firstSlackMicros);
        others = new Usual(firstSlackMicros);
    }

    static boolean isRaced(Ticket ticket) {
        return ticket.kind != TurnKind.ORDINARY
                && !ticket.request.isLong()
                && ticket.request.leaseMicros() < ticket.request.limitMicros();
    }

    void start(Ticket ticket) {
        if (ticket.isInOneGroup()) {
            long askedMicros = ticket.request.leaseMicros();
            long slackMicros = usualFor(ticket).slackMicros();
            long lengthMicros = isRaced(ticket)
                    ? Math.max(askedMicros - AskTurn.SPARE_LEASE_MICROS, slackMicros)
                    : askedMicros + slackMicros;
            ticket.leaseEndsAtMicros = ticket.grantedAtMicros + Math.min(lengthMicros, ticket.request.limitMicros());
            running.add(ticket);
        }
    }

    void end(Ticket ticket, long nowMicros) {
        if (running.remove(ticket)) {
            usualFor(ticket).add(nowMicros - ticket.grantedAtMicros);
        }
    }

    /** Ends a lease, and learns nothing from its length. */
    void cancel(Ticket ticket) {
        running.remove(ticket);
    }

    private Usual usualFor(Ticket ticket) {
        return ticket.kind == TurnKind.HOT_AND_DIRECT ? direct : ticket.kind == TurnKind.HOT ? byGateway : others;
    }

    /** Returns a time within which most turns have been used, or 0 if none has ended yet. */
    long slackMicros() {
        return others.measuredSlackMicros();
    }

    /** Returns a ticket whose lease has run out and has not been ended, or null. */
    @Nullable
    Ticket firstOverdue(long nowMicros) {
        return running.isEmpty() || running.first().leaseEndsAtMicros > nowMicros ? null : running.first();
    }

    long firstEndMicros() {
        return running.first().leaseEndsAtMicros;
    }

    boolean isEmpty() {
        return running.isEmpty();
    }
}
