package dev.hawser.client.transaction;

import dev.hawser.kernel.runtime.Micros;

/**
 * Decides how much queueing a process's {@link Window} puts up with.
 *
 * <p>Queueing makes batches larger, and so is worth having as long as it costs only time. But it also makes snapshots stale.
 * Once many attempts lose, their turns hold off the next ones, which lose in turn, and the rate falls by half. Losses
 * grow in step with the delay, so a process that loses often keeps to the delay at which a tenth would.
 */
final class Tolerance {
    private static final long MOST_MICROS = Micros.ofMillis(120);

    /** Who loses often even then is after a hot key, and holding back would not help. */
    private static final long LEAST_MICROS = Micros.ofMillis(40);

    private static final double BEARABLE_LOSSES = 0.1;
    private static final int VERDICTS_PER_ESTIMATE = 200;

    /** A process that takes longer to get so many verdicts adds next to nothing to any queue. */
    private static final long LONGEST_ESTIMATE_MICROS = Micros.ofSeconds(2);

    private long micros = MOST_MICROS;
    private long countedSinceMicros;
    private int losses;
    private int wins;
    private long totalMicros;

    long micros() {
        return micros;
    }

    void onLost() {
        losses++;
    }

    void onWon(long tookMicros, long nowMicros) {
        wins++;
        totalMicros += tookMicros;
        if (nowMicros - countedSinceMicros > LONGEST_ESTIMATE_MICROS) {
            micros = MOST_MICROS;
            startCounting(nowMicros);
        } else if (wins + losses >= VERDICTS_PER_ESTIMATE) {
            micros += (bearableMicros() - micros) / 4;
            startCounting(nowMicros);
        }
    }

    private long bearableMicros() {
        double lostPart = (double) losses / (wins + losses);
        double bearable = losses == 0 ? MOST_MICROS : BEARABLE_LOSSES / lostPart * totalMicros / wins;
        return (long) Math.max(LEAST_MICROS, Math.min(MOST_MICROS, bearable));
    }

    private void startCounting(long nowMicros) {
        countedSinceMicros = nowMicros;
        losses = 0;
        wins = 0;
        totalMicros = 0;
    }
}
