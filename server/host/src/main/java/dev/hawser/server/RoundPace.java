package dev.hawser.server;

/**
 * Finds how far apart leaders should keep their time rounds, so that a keeper's questions do not grow with the cluster. Every keeper is asked
 * by every leader, so all come to about the same gap.
 */
final class RoundPace {
    /** So many take up to half of a thread where packets are dear. */
    private static final long QUESTIONS_PER_SECOND = 15_000;

    /** A shorter gap would join hardly any rounds. */
    private static final long LEAST_GAP_MICROS = 250;

    /** A commit waits for two rounds. This gap is enough for 300 busy askers. */
    private static final long MOST_GAP_MICROS = 20_000;

    private long questions;
    private long gapMicros = LEAST_GAP_MICROS;

    void onQuestion() {
        questions++;
    }

    /** It goes only half of the way in each tick, as the askers take a moment to follow. */
    void tick(long tickMicros) {
        double excess = questions * 1e6 / tickMicros / QUESTIONS_PER_SECOND;
        gapMicros = Math.max(LEAST_GAP_MICROS, Math.min(Math.round(gapMicros * (1 + excess) / 2), MOST_GAP_MICROS));
        questions = 0;
    }

    /** Returns 0 while the keeper has time to spare. */
    int gapMicros() {
        return gapMicros == LEAST_GAP_MICROS ? 0 : (int) gapMicros;
    }
}
