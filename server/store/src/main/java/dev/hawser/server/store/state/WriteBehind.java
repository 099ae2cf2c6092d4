package dev.hawser.server.store.state;

import dev.hawser.server.shares.ChangeRun;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Lends a group's shares the room for their {@link PendingChanges}, and so bounds the memory of those.
 * With no room left, the shares that have had their changes longest settle them.
 */
final class WriteBehind {
    private static final int MAX_LENT = 96;

    /** In a group of thousands of shares each has only a change or two, so several settle together. */
    private static final int LEAST_SETTLED_CHANGES = 64;

    private final Set<StoredShare> borrowers = new LinkedHashSet<>();
    private final Deque<PendingChanges> spare = new ArrayDeque<>();

    PendingChanges lend(StoredShare share) {
        if (borrowers.size() == MAX_LENT) {
            settle(LEAST_SETTLED_CHANGES);
        }
        borrowers.add(share);
        return spare.isEmpty() ? new PendingChanges() : spare.pop();
    }

    /** Settles whole shares, until that makes so many changes or none is left. */
    void settle(int changes) {
        var run = new ChangeRun();
        for (int left = changes; left > 0 && !borrowers.isEmpty(); ) {
            left -= borrowers.iterator().next().settleInto(run);
        }
        run.finish();
    }

    void takeBack(StoredShare share, PendingChanges emptied) {
        borrowers.remove(share);
        spare.push(emptied);
    }
}
