package dev.hawser.server.gateway.lane;

import dev.hawser.server.gateway.access.Identity;
import java.util.HashMap;
import java.util.Map;

/**
 * A limit on the number and size of one kind of work in a lane. A session may take no more than it leaves free, so a
 * lone one gets half, and however greedy some are there is room for a newcomer. An identity can have many sessions, so there is a {@link Reserve} too.
 */
public final class Budget {
    private final int maxCount;
    private final int maxCountPerSession;
    private final long maxBytes;
    private final Map<Integer, Holding> byOwner = new HashMap<>();
    private int count;
    private long bytes;

    public Budget(int maxCount, int maxCountPerSession, long maxBytes) {
        this.maxCount = maxCount;
        this.maxCountPerSession = maxCountPerSession;
        this.maxBytes = maxBytes;
    }

    public Account newAccount(Identity identity) {
        return new Account(identity);
    }

    /** What all sessions of one identity have taken. */
    private static final class Holding {
        int count;
        long bytes;
    }

    /** One session's part of the budget. */
    public final class Account {
        private final int owner;
        private final boolean admin;
        private int ownCount;
        private long ownBytes;

        private Account(Identity identity) {
            owner = identity.owner();
            admin = identity.isAdmin();
        }

        /** Takes room for one more piece of work, if there is any. */
        public boolean tryTake(int size) {
            if (ownCount >= Math.min(maxCountPerSession, maxCount - count)
                    || ownBytes + size > maxBytes - bytes
                    || isShutOut(size)) {
                return false;
            }
            add(1, size);
            return true;
        }

        public void giveBack(int size) {
            add(-1, -size);
        }

        public boolean isEmpty() {
            return ownCount == 0;
        }

        private boolean isShutOut(int size) {
            Holding held = admin ? null : byOwner.get(owner);
            return held != null
                    && (Reserve.isClosedTo(held.count, count, maxCount)
                            || Reserve.isClosedTo(held.bytes, bytes + size, maxBytes));
        }

        private void add(int pieces, int size) {
            if (!admin) {
                Holding held = byOwner.computeIfAbsent(owner, unused -> new Holding());
                held.count += pieces;
                held.bytes += size;
                if (held.count == 0) {
                    byOwner.remove(owner);
                }
            }
            ownCount += pieces;
            ownBytes += size;
            count += pieces;
            bytes += size;
        }
    }
}
