package dev.hawser.client.transaction;

/**
 * Learns whether the process's reruns need the keys on which they have lost.
 *
 * <p>A turn is for the keys of the run that lost. A body that picks any free slot has no use for them, and while it queues for them it
 * holds off others, who lose and queue too. A first loss cannot show which kind a body is, so it is taken to be like the last few.
 */
final class Reruns {
    /** A body that picks at random sometimes picks the same key again, which must not undo what has been learned. */
    private static final int MEMORY = 4;

    private int withOtherKeys;

    void onRerun(boolean usesLostKey) {
        withOtherKeys = usesLostKey ? Math.max(0, withOtherKeys - 1) : Math.min(MEMORY, withOtherKeys + 1);
    }

    boolean pickOtherKeys() {
        return withOtherKeys > 0;
    }
}
