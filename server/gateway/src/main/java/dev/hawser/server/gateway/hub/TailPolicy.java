package dev.hawser.server.gateway.hub;

import dev.hawser.kernel.commit.Attempt;
import dev.hawser.server.gateway.GatewaySettings;
import java.util.Arrays;

/** Decides how much of the tails of one group's shares is old enough to fold, and to drop. */
final class TailPolicy {
    /** No tail is longer, whatever the budget. It leaves room for the largest commits. */
    static final int HARD_LIMIT_BYTES = 3 * Attempt.MAX_BYTES;

    /**
     * No view may lie below a base, so a base must stay behind the closed times of the other groups, and those stand
     * still for up to two seconds before they park an attempt.
     */
    private static final int YOUNG_TICKS = 30;

    /** The tails of the usual size may take as much again as those that are over it. */
    private static final int BUDGETS_IN_ALL = 2;

    private static final int RECENT_STEPS_BYTES = 24 << 20;

    private final long recentStepsBytes;
    private final int tailBytes;
    private final int tailTicks;
    private final int youngTicks;

    /** The closed time at each of the last ticks at which it had moved. Cluster time itself can jump, so it does not measure age. */
    private final long[] closedAtTick;

    private int newest;

    TailPolicy(GatewaySettings settings, long tickMicros) {
        recentStepsBytes = Math.min(RECENT_STEPS_BYTES, Math.max(settings.tailBytes(), settings.tailBudgetBytes() / 2));
        tailBytes = settings.tailBytes();
        tailTicks = (int) (settings.tailMicros() / tickMicros);
        youngTicks = Math.min(tailTicks, YOUNG_TICKS);
        closedAtTick = new long[tailTicks + 1];
    }

    /** Returns the size at which a tail is cut however young it is, given the sizes of all the gateway's tails. */
    static int limitBytes(GatewaySettings settings, long[] sizes) {
        long swollenTails =
                Arrays.stream(sizes).filter(size -> size > settings.tailBytes()).count();
        long fairBytes = Math.max(settings.tailBytes(), settings.tailBudgetBytes() / Math.max(1, swollenTails));
        long allBytes = Math.max(settings.tailBytes(), BUDGETS_IN_ALL * settings.tailBudgetBytes());
        return (int) Math.min(HARD_LIMIT_BYTES, Math.min(fairBytes, levelWithin(sizes, allBytes)));
    }

    /** Returns the greatest size to which the larger tails can be cut so that all of them fit. */
    private static long levelWithin(long[] sizes, long allBytes) {
        if (Arrays.stream(sizes).sum() <= allBytes) {
            return allBytes;
        }
        long[] rising = Arrays.stream(sizes).sorted().toArray();
        long leftBytes = allBytes;
        int whole = 0;
        while (rising[whole] <= leftBytes / (rising.length - whole)) {
            leftBytes -= rising[whole++];
        }
        return leftBytes / (rising.length - whole);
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

    /** Returns the time up to which the tail should be dropped. */
    long dropThrough(Entries tail, int limitBytes) {
        long forAge = closedAgo(tailTicks);
        long forSize = Math.min(tail.timeToKeep(tailBytes), closedAgo(youngTicks));
        return Math.max(Math.max(forAge, forSize), tail.timeToKeep(limitBytes));
    }

    /**
     * Returns the time up to which a fold should go while it is at it. The entries stay in the tail, and need no fold when they
     * leave it. A batch of seven seconds takes a quarter less time for each change than one of a second.
     */
    long foldAheadThrough() {
        return closedAgo(youngTicks);
    }

    /** Returns how much the {@link RecentSteps} may keep. That is over a second of a busy group's feed. */
    long recentStepsBytes() {
        return recentStepsBytes;
    }

    /** Returns for how many ticks such a fold lasts. */
    int ticksFoldedAhead() {
        return tailTicks - youngTicks;
    }

    private long closedAgo(int ticks) {
        return closedAtTick[Math.floorMod(newest - ticks, closedAtTick.length)];
    }
}
