package dev.hawser.server.store.tables;

import dev.hawser.kernel.keys.KeyHash;

/** The ids on which a leader has decided something that its log has not yet applied. */
public final class PendingIds {
    private static final int OWNER = 0;
    private static final int ORIGIN = 1;
    private static final int BIRTH = 2;
    private static final int NUMBER = 3;

    public final HashedQueue rows = new HashedQueue();

    /** Notes that the decision may bear on the votes of the id's attempts up to this number. */
    public void add(long owner, long origin, long birth, int number) {
        long row = rows.add(hashOf(origin, birth), null);
        rows.set(row, OWNER, owner);
        rows.set(row, ORIGIN, origin);
        rows.set(row, BIRTH, birth);
        rows.set(row, NUMBER, number);
    }

    public boolean mayBearOn(long owner, long origin, long birth, int number) {
        int steps = 0;
        for (long row = rows.newest(hashOf(origin, birth)); row != HashedQueue.NONE; row = rows.before(row)) {
            boolean isSame =
                    rows.get(row, BIRTH) == birth && rows.get(row, ORIGIN) == origin && rows.get(row, OWNER) == owner;
            if (++steps > HashedQueue.MAX_STEPS || (isSame && rows.get(row, NUMBER) >= number)) {
                return true;
            }
        }
        return false;
    }

    public long load(long origin, long birth) {
        return rows.load(hashOf(origin, birth));
    }

    private static int hashOf(long origin, long birth) {
        return KeyHash.of(Long.rotateLeft(origin, Integer.SIZE) + birth);
    }
}
