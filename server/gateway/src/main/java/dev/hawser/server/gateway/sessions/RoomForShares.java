package dev.hawser.server.gateway.sessions;

import dev.hawser.server.memory.MemoryBudget;
import java.util.function.LongPredicate;

/**
 * What it takes to keep track of the shares that one session holds, apart from their copies. All but a few count against its identity. The
 * session's tables never shrink, so it keeps room for the most that it has held.
 */
final class RoomForShares {
    static final String LACKING = "the gateway has no memory left for more open shares of this identity";

    private static final int FREE_SHARES = 64;
    static final long BYTES_PER_SHARE = 144;

    private final MemoryBudget budget;
    private final Object holder;
    private int coveredShares = FREE_SHARES;

    RoomForShares(MemoryBudget budget, Object holder) {
        this.budget = budget;
        this.holder = holder;
    }

    /** Returns a second count against the same identity. */
    RoomForShares another() {
        return new RoomForShares(budget, holder);
    }

    /** Takes room for so many shares in all, and tells whether there was enough. */
    boolean tryCover(int shares) {
        return tryCover(shares, bytes -> budget.tryTakeForLong(holder, bytes));
    }

    /** Does the same for what the session can do without. */
    boolean tryCoverOptional(int shares) {
        return tryCover(shares, bytes -> budget.tryTakeOptional(holder, bytes));
    }

    private boolean tryCover(int shares, LongPredicate tryTake) {
        if (shares > coveredShares) {
            if (!tryTake.test((shares - coveredShares) * BYTES_PER_SHARE)) {
                return false;
            }
            coveredShares = shares;
        }
        return true;
    }

    void giveBack() {
        if (coveredShares > FREE_SHARES) {
            budget.giveBack(holder, (coveredShares - FREE_SHARES) * BYTES_PER_SHARE);
            coveredShares = FREE_SHARES;
        }
    }
}
