package dev.hawser.server.store.leader;

import dev.hawser.server.store.GroupContext;
import dev.hawser.server.store.turns.Turns;

/** Decides when a leader looks again at the attempts, turns and moves that wait for a turn or a mark, and lets those go on that can. */
final class Rechecks {
    /** When so much waits that rechecks are dear, those that messages cause take only such a part of the thread. */
    private static final int RECHECKS_TAKE_ONE_IN = 8;

    /** A quicker one needs no rest, which would make a turn wait for the timer. */
    private static final long DEAR_RECHECK_MICROS = 150;

    private final GroupContext context;
    private final Departures departures;
    private final Turns turns;
    private final AttemptScheduler scheduler;
    private long restsUntilMicros = Long.MIN_VALUE;
    private boolean isPosted;
    private boolean isScheduled;

    Rechecks(GroupContext context, Departures departures, Turns turns, AttemptScheduler scheduler) {
        this.context = context;
        this.departures = departures;
        this.turns = turns;
        this.scheduler = scheduler;
    }

    void run() {
        long startMicros = context.nowMicros();
        isPosted = false;
        departures.recheck();
        turns.endOverdue();
        scheduler.retryWaiting();
        turns.grantReady();
        runSoon();
        long tookMicros = context.nowMicros() - startMicros;
        restsUntilMicros = startMicros + (tookMicros > DEAR_RECHECK_MICROS ? RECHECKS_TAKE_ONE_IN * tookMicros : 0);
    }

    /** A recheck looks at all that waits for other groups, so one for each message of a burst would take the square of the load. */
    void runAfterMessages() {
        if (context.nowMicros() < restsUntilMicros && !turns.isHotTurnDue()) {
            runSoon();
        } else if (!isPosted) {
            isPosted = true;
            context.loop().execute(() -> {
                if (isPosted) {
                    run();
                }
            });
        }
    }

    /** Some waits end with time alone, so a timer runs while anything waits. */
    void runSoon() {
        if (!isScheduled && (scheduler.hasWaiting() || turns.needsRecheck())) {
            isScheduled = true;
            long delayMicros = Math.min(context.settings().lingerMicros(), turns.microsUntilLeaseEnds());
            context.loop().schedule(delayMicros, () -> {
                isScheduled = false;
                run();
            });
        }
    }
}
