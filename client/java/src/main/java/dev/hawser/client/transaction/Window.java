package dev.hawser.client.transaction;

import dev.hawser.kernel.runtime.Micros;

/**
 * Decides how many attempts a process may have in flight, from how long they take to come back in its view.
 *
 * <p>That time takes in every queue on the way, whether at a lane, a leader, a hub or in the process itself. It is also
 * how stale the process's next snapshot is, so letting it grow makes conflicts, whose reruns make it grow more. Work
 * that waits outside the window has no snapshot yet, and costs the cluster nothing.
 */
final class Window {
    /** Just under what a gateway takes from one session by default, so that a burst waits here and is not refused. */
    static final int MAX_SIZE = 8_000;

    static final int MIN_SIZE = 4;

    private static final long ROUND_MICROS = Micros.ofMillis(100);

    /** The queueing that is put up with, beyond twice the time that a commit takes on an idle cluster. */
    private static final long TARGET_MICROS = Micros.ofMillis(120);

    /** For so long after a cut the window is near the right size. A convoy takes a second to show, so a large step would overshoot. */
    private static final long CAUTION_MICROS = Micros.ofSeconds(2);

    /** So many calls may await turns merely because some hot keys are behind, which holding back would not cure. */
    private static final int TURNS_FOR_HOT_KEYS = 100;

    private static final double DEEPEST_CUT = 0.5;
    private static final double LIGHTEST_CUT = 0.85;

    private static final long RATE_PERIOD_MICROS = Micros.ofSeconds(1);
    private static final double BEST_RATE_DECAY = 0.95;
    private static final double REMEMBERED_RATE_DECAY = 0.99;

    /** With less than this part of the rate that it remembers, a process is held back too hard. */
    private static final double STARVED = 0.7;

    /** One bad second may be a pause of a collector, and accepting its delay would open the window in the midst of an overload. */
    private static final int PERIODS_TO_GIVE_UP = 2;

    private int size = MAX_SIZE;
    private long idleMicros = Micros.ofSeconds(10);

    /** Attempts sent before then say nothing new. So a stall makes one slow round, however many it held up. */
    private long slowAtMicros = Long.MIN_VALUE;

    private long cautiousUntilMicros = Long.MIN_VALUE;
    private boolean lastRoundWasSlow;
    private long lastMeanMicros;
    private long roundStartMicros;
    private int samples;
    private int slowSamples;
    private long totalMicros;
    private int mostInFlight;

    private long periodStartMicros;
    private int backInPeriod;

    /** One quick attempt shows that the way is short. Processes that took each other's queues for a longer way would bid the delay up. */
    private boolean anyWasQuick;

    private boolean turnsTookRoom;
    private int periodsHeldBackInVain;
    private double bestPerMicro;
    private double rememberedPerMicro;

    /** Tells whether a new call may begin, beside so many attempts in flight and so many calls that await turns. */
    boolean hasRoom(int inFlight, int awaitingTurns) {
        return inFlight + roomOf(awaitingTurns) < size;
    }

    /** Returns how long attempts have lately taken to come back. */
    long recentMicros() {
        return lastMeanMicros;
    }

    /** Notes that an attempt has come back, while so many were in flight and so many calls awaited turns. */
    void onBack(long sentMicros, long nowMicros, int inFlight, int awaitingTurns) {
        anyWasQuick |= nowMicros - sentMicros <= allowedMicros();
        countForRate(nowMicros);
        if (sentMicros < slowAtMicros) {
            return;
        }
        if (samples++ == 0) {
            roundStartMicros = nowMicros;
        }
        long tookMicros = nowMicros - sentMicros;
        totalMicros += tookMicros;
        slowSamples += tookMicros > allowedMicros() ? 1 : 0;
        mostInFlight = Math.max(mostInFlight, inFlight + roomOf(awaitingTurns));
        if (nowMicros - roundStartMicros >= ROUND_MICROS) {
            endRound(nowMicros, isConvoy(inFlight, awaitingTurns));
        }
    }

    /** A window that has never been cut is far from full, so a convoy is also told by what is in flight. */
    private boolean isConvoy(int inFlight, int awaitingTurns) {
        return awaitingTurns > Math.min(size / 2, Math.max(inFlight, TURNS_FOR_HOT_KEYS));
    }

    /** A quarter is always left for new work, most of which may have nothing to do with the contended keys. */
    private int roomOf(int awaitingTurns) {
        return Math.min(awaitingTurns, size - size / 4);
    }

    private void countForRate(long nowMicros) {
        backInPeriod++;
        long periodMicros = nowMicros - periodStartMicros;
        if (periodMicros < RATE_PERIOD_MICROS) {
            return;
        }
        double perMicro = (double) backInPeriod / periodMicros;
        boolean starved = size == MIN_SIZE || perMicro < STARVED * rememberedPerMicro;
        boolean inVain = starved && lastRoundWasSlow && size <= leastSize() && !turnsTookRoom && !anyWasQuick;
        periodsHeldBackInVain = inVain ? periodsHeldBackInVain + 1 : 0;
        turnsTookRoom = false;
        anyWasQuick = false;
        if (periodsHeldBackInVain >= PERIODS_TO_GIVE_UP) {
            // Holding back has cost throughput and not cured the delay, so the way itself has become longer.
            long toAllowMicros = Math.min(lastMeanMicros + lastMeanMicros / 4, 3 * allowedMicros());
            idleMicros = Math.max(idleMicros, (toAllowMicros - TARGET_MICROS) / 2);
            rememberedPerMicro = 0;
        }
        rememberedPerMicro = Math.max(perMicro, REMEMBERED_RATE_DECAY * rememberedPerMicro);
        bestPerMicro = Math.max(perMicro, BEST_RATE_DECAY * bestPerMicro);
        periodStartMicros = nowMicros;
        backInPeriod = 0;
    }

    private void endRound(long nowMicros, boolean mostAwaitTurns) {
        long meanMicros = totalMicros / samples;
        boolean slow = slowSamples > samples / 2;
        if (!slow && !mostAwaitTurns) {
            size = Math.min(MAX_SIZE, size + 1 + size / (nowMicros < cautiousUntilMicros ? 32 : 4));
        } else if (mostAwaitTurns || lastRoundWasSlow) {
            shrink(meanMicros);
            cautiousUntilMicros = nowMicros + CAUTION_MICROS;
        }
        idleMicros = Math.min(idleMicros, meanMicros);
        slowAtMicros = slow ? nowMicros : slowAtMicros;
        lastRoundWasSlow = slow;
        turnsTookRoom |= mostAwaitTurns;
        lastMeanMicros = meanMicros;
        samples = 0;
        slowSamples = 0;
        totalMicros = 0;
        mostInFlight = 0;
    }

    private void shrink(long meanMicros) {
        double cut = Math.max(DEEPEST_CUT, Math.min(LIGHTEST_CUT, (double) allowedMicros() / meanMicros));
        size = Math.max(leastSize(), (int) (cut * Math.min(size, mostInFlight)));
    }

    /** What carries the best recent rate. Without it, a busy process gives way to the quiet ones until it has nothing. */
    private int leastSize() {
        return (int) Math.max(MIN_SIZE, Math.min(MAX_SIZE, bestPerMicro * allowedMicros()));
    }

    private long allowedMicros() {
        return 2 * idleMicros + TARGET_MICROS;
    }
}
