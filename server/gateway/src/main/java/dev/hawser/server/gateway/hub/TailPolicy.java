package dev.hawser.server.gateway.hub;

import dev.hawser.kernel.commit.Attempt;
import dev.hawser.server.gateway.GatewaySettings;

/** Decides how much of the tails of one group's shares is old enough to fold. */
final class TailPolicy {
    /** No tail is longer, whatever the budget. It leaves room for the largest commits. */
    static final int HARD_LIMIT_BYTES = 3 * Attempt.MAX_BYTES;

    /**
     * No view may lie below a base, so a base must stay behind the closed times of the other groups, and those stand
     * still for up to two seconds before they park an attempt.
     */
    private static final int YOUNG_TICKS = 30;

    private final int tailBytes;
    private final int tailTicks;
    private final int youngTicks;

    /** The closed time at each of the last ticks at which it had moved. Cluster time itself can jump, so it does not measure age. */
    private final long[] closedAtTick;

    private int newest;

    TailPolicy(GatewaySettings settings, long tickMicros) {
        tailBytes = settings.tailBytes();
        tailTicks = (int) (settings.tailMicros() / tickMicros);
        youngTicks = Math.min(tailTicks, YOUNG_TICKS);
        closedAtTick = new long[tailTicks + 1];
    }

    /** Returns the size at which a tail is cut however young it is, while so many tails are over their usual size. */
    static int limitBytes(GatewaySettings settings, long swollenTails) {
        long fairBytes = settings.tailBudgetBytes() / Math.max(1, swollenTails);
        return (int) Math.min(HARD_LIMIT_BYTES, Math.max(settings.tailBytes(), fairBytes));
    }

    /**
     * A tail does not grow while its group is down, and does not age either. The views stopped a little short of its end, so to fold
     * it would leave each of them needing a net change, all at the moment when the group returns.
     */
    void tick(long closed) {
        if (closed != closedAtTick[newest]) {
            newest = (newest + 1) % closedAtTick.length;
            closedAtTick[newest] = closed;
        }
    }

    /** Returns the time up to which the tail should be folded. */
    long foldThrough(Entries tail, int limitBytes) {
        long forAge = closedAgo(tailTicks);
        long forSize = Math.min(tail.timeToKeep(tailBytes), closedAgo(youngTicks));
        return Math.max(Math.max(forAge, forSize), tail.timeToKeep(limitBytes));
    }

    private long closedAgo(int ticks) {
        return closedAtTick[Math.floorMod(newest - ticks, closedAtTick.length)];
    }
}
