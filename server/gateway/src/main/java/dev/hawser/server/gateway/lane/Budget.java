package dev.hawser.server.gateway.lane;

import dev.hawser.server.gateway.access.Identity;
import dev.hawser.server.memory.MemoryBudget;
import java.util.HashMap;
import java.util.Map;

/**
 * A limit on how many pieces of one kind of work a lane has. A session may take no more than it leaves free, so a lone one
 * gets half, and however greedy some are there is room for a newcomer. An identity can have many sessions, so there is a
 * {@link Reserve} too. The memory for each piece comes from one budget for the whole gateway.
 */
public final class Budget {
    private final int maxCount;
    private final int maxCountPerSession;
    private final MemoryBudget memory;

    private final Map<Long, Integer> countByOwner = new HashMap<>();
    private int count;

    public Budget(int maxCount, int maxCountPerSession, MemoryBudget memory) {
        this.maxCount = maxCount;
        this.maxCountPerSession = maxCountPerSession;
        this.memory = memory;
    }

    public Account newAccount(Identity identity) {
        return new Account(identity);
    }

    /** One session's part of the budget. */
    public final class Account {
        private final Long owner;
        private final boolean admin;
        private int ownCount;

        private Account(Identity identity) {
            owner = identity.owner();
            admin = identity.isAdmin();
        }

        /** Takes room for one more piece of work, if there is any. */
        public boolean tryTake(int bytes) {
            if (ownCount >= Math.min(maxCountPerSession, maxCount - count)
                    || (!admin && Reserve.isClosedTo(countByOwner.getOrDefault(owner, 0), count, maxCount))
                    || !memory.tryTake(holder(), bytes)) {
                return false;
            }
            add(1);
            return true;
        }

        public void giveBack(int bytes) {
            memory.giveBack(holder(), bytes);
            add(-1);
        }

        public boolean isEmpty() {
            return ownCount == 0;
        }

        /** Without access control every process is the same admin, so an admin's sessions each count for themselves. */
        private Object holder() {
            return admin ? this : owner;
        }

        private void add(int pieces) {
            if (!admin) {
                countByOwner.merge(owner, pieces, (held, more) -> held + more == 0 ? null : held + more);
            }
            ownCount += pieces;
            count += pieces;
        }
    }
}
