package dev.hawser.server.store.turns;

import dev.hawser.kernel.wire.ToGateway;
import java.util.ArrayList;
import java.util.List;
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

    /** Only from the spare part of a lease, so a slow body or a long link is never taken for a late one. */
    private static final long LEASE_CUT_MICROS = ToGateway.AskTurn.SPARE_LEASE_MICROS * 4 / 5;

    private static final double MEDIAN_STEP = 1 + 1.0 / 16;

    /** Each race wastes one run of a body. So many turns of any kind earn one. */
    private static final int TURNS_PER_RACE = 6;

    private static final int MOST_TURNS_SAVED = 64 * TURNS_PER_RACE;

    /** Of the turns that a queue waits for. */
    private final TurnTimers timers =
            new TurnTimers((medianMicros, heldMicros, inTime) -> nextMedian(medianMicros, heldMicros));

    private int turnsSaved;

    /** Starts to watch a granted ticket, if a queue waits for it and no other group has a say in it. */
    void onGranted(Ticket ticket) {
        turnsSaved = Math.min(turnsSaved + 1, MOST_TURNS_SAVED);
        long leaseMicros = ticket.request.leaseMicros();
        if (leaseMicros > 0 && ticket.leadsQueue()) {
            double medianMicros = timers.usualMicros();
            long usualMicros = medianMicros == 0 ? leaseMicros : (long) (MEDIANS_UNTIL_LATE * medianMicros);
            timers.start(ticket, Math.max(usualMicros, leaseMicros - LEASE_CUT_MICROS));
        }
    }

    /** Learns from a turn that has ended, whether or not it was raced. */
    void onEnded(Ticket ticket, long nowMicros) {
        timers.stop(ticket, nowMicros);
    }

    /**
     * Returns the granted tickets that are to be raced from now on.
     *
     * @param olderIsNext tells that the rival would be older, as the loser of the last race is. An older turn holds a
     *     younger attempt off, so that would be no race but a fresh start, and would make the next loser.
     */
    List<Ticket> takeLate(long nowMicros, Predicate<Ticket> olderIsNext) {
        List<Ticket> late = new ArrayList<>(0);
        while (turnsSaved >= TURNS_PER_RACE) {
            Ticket ticket = timers.takeOverdue(nowMicros);
            if (ticket == null) {
                break;
            }
            if (ticket.stage == Ticket.Stage.GRANTED && !olderIsNext.test(ticket)) {
                turnsSaved -= TURNS_PER_RACE;
                late.add(ticket);
            }
        }
        return late;
    }

    private static double nextMedian(double medianMicros, long heldMicros) {
        long atLeastOne = Math.max(1, heldMicros);
        if (medianMicros == 0) {
            return atLeastOne;
        }
        return atLeastOne > medianMicros ? medianMicros * MEDIAN_STEP : medianMicros / MEDIAN_STEP;
    }
}
