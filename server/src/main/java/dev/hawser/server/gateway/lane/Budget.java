package dev.hawser.server.gateway.lane;

/**
 * A limit on the number and size of one kind of work in a lane. A session may take no more than it leaves free, so a
 * lone one gets half, and however greedy some are there is room for a newcomer.
 */
public final class Budget {
    private final int maxCount;
    private final int maxCountPerSession;
    private final long maxBytes;
    private int count;
    private long bytes;

    public Budget(int maxCount, int maxCountPerSession, long maxBytes) {
        this.maxCount = maxCount;
        this.maxCountPerSession = maxCountPerSession;
        this.maxBytes = maxBytes;
    }

    public Account newAccount() {
        return new Account();
    }

    /** One session's part of the budget. */
    public final class Account {
        private int ownCount;
        private long ownBytes;

        private Account() {}

        /** Takes room for one more piece of work, if there is any. */
        public boolean tryTake(int size) {
            if (ownCount >= Math.min(maxCountPerSession, maxCount - count) || ownBytes + size > maxBytes - bytes) {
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

        private void add(int pieces, int size) {
            ownCount += pieces;
            ownBytes += size;
            count += pieces;
            bytes += size;
        }
    }
}
