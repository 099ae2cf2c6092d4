package dev.hawser.server.store.turns;

import dev.hawser.kernel.runtime.Micros;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * Decides when the late holder of a turn is <em>raced</em>: the next in its queue gets a turn too, and whichever attempt
 * comes first wins. The loser queues again at its old rank, with twice the lease, and so is raced later each time.
 *
 * <p>The way to a process and back is mostly short, but now and then a thread or a link stalls. Those few turns make up much
 * of the mean, and a long queue grows or drains by the mean. See {@code journal/racing-turns.md}.
 */
final class Races {
    private static final double MEDIANS_UNTIL_LATE = 1.5;

    /**
     * A lease is twice what its holder expects to need, and 10 ms to spare. Only the spare part is cut, so a slow body or a
     * long link is never taken for a late one.
     */
    private static final long LEASE_CUT_MICROS = Micros.ofMillis(8);

    private static final double MEDIAN_STEP = 1 + 1.0 / 16;

    /** Each race wastes one run of a body. So many turns of any kind earn one. */
    private static final int TURNS_PER_RACE = 6;

    private static final int MOST_TURNS_SAVED = 64 * TURNS_PER_RACE;

    private final TreeSet<Ticket> watched = new TreeSet<>(
            Comparator.<Ticket>comparingLong(ticket -> ticket.lateAtMicros).thenComparing(ticket -> ticket.seniority));

    /** Of the turns that a queue has waited for, or 0 until there has been one. */
    private double medianMicros;

    private int turnsSaved;

    /** Starts to watch a granted ticket, if a queue waits for it and no other group has a say in it. */
    void onGranted(Ticket ticket) {
        turnsSaved = Math.min(turnsSaved + 1, MOST_TURNS_SAVED);
        long leaseMicros = ticket.request.leaseMicros();
        if (leaseMicros > 0 && ticket.leadsQueue()) {
            long usualMicros = medianMicros == 0 ? leaseMicros : (long) (MEDIANS_UNTIL_LATE * medianMicros);
            ticket.lateAtMicros = ticket.grantedAtMicros + Math.max(usualMicros, leaseMicros - LEASE_CUT_MICROS);
            watched.add(ticket);
        }
    }

    /** Learns from a turn that has ended, whether or not it was raced. */
    void onEnded(Ticket ticket, long nowMicros) {
        if (ticket.lateAtMicros == Ticket.NEVER) {
            return;
        }
        watched.remove(ticket);
        long heldMicros = Math.max(1, nowMicros - ticket.grantedAtMicros);
        if (medianMicros == 0) {
            medianMicros = heldMicros;
        } else {
            medianMicros = heldMicros > medianMicros ? medianMicros * MEDIAN_STEP : medianMicros / MEDIAN_STEP;
        }
    }

    /**
     * Returns the granted tickets that are to be raced from now on.
     *
     * @param olderIsNext tells that the rival would be older, as the loser of the last race is. An older turn holds a
     *     younger attempt off, so that would be no race but a fresh start, and would make the next loser.
     */
    List<Ticket> takeLate(long nowMicros, Predicate<Ticket> olderIsNext) {
        List<Ticket> late = new ArrayList<>(0);
        while (turnsSaved >= TURNS_PER_RACE && !watched.isEmpty() && watched.first().lateAtMicros <= nowMicros) {
            Ticket ticket = watched.first();
            watched.remove(ticket);
            if (ticket.stage == Ticket.Stage.GRANTED && !olderIsNext.test(ticket)) {
                turnsSaved -= TURNS_PER_RACE;
                late.add(ticket);
            }
        }
        return late;
    }
}
