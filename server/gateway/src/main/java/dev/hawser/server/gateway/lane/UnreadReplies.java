package dev.hawser.server.gateway.lane;

import dev.hawser.server.memory.MemoryBudget;

/** The replies that have piled up on one session's congested link. All but a few count against its identity's budget. */
public final class UnreadReplies {
    private static final long FREE_BYTES = 256 << 10;
    private static final int LEAST_REPLIES_IN_BUDGET = 4;

    private final MemoryBudget budget;
    private final Object holder;
    private final Runnable onTooMany;
    private long bytes;
    private long chargedBytes;

    public UnreadReplies(MemoryBudget budget, Object holder, Runnable onTooMany) {
        this.budget = budget;
        this.holder = holder;
        this.onTooMany = onTooMany;
    }

    /** Counts more, and tells whether there was room. No reply is too large by itself, and the port counts its true size. */
    boolean tryAdd(long moreBytes) {
        bytes += Math.min(moreBytes, budget.limitBytes() / LEAST_REPLIES_IN_BUDGET);
        long dueBytes = bytes - FREE_BYTES - chargedBytes;
        if (dueBytes > 0 && !budget.tryTake(holder, dueBytes)) {
            onTooMany.run();
            return false;
        }
        chargedBytes += Math.max(0, dueBytes);
        return true;
    }

    void clear() {
        if (chargedBytes > 0) {
            budget.giveBack(holder, chargedBytes);
        }
        bytes = 0;
        chargedBytes = 0;
    }
}
