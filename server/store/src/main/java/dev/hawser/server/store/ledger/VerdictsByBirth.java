package dev.hawser.server.store.ledger;

import java.util.Iterator;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * At most one verdict for each birth of an origin. Most processes make one call at a time, and so have one verdict here, which is kept
 * apart. The others are in a tree, as ranges are cut out of it, and as a sender could choose births that all hash alike.
 */
final class VerdictsByBirth {
    private final NavigableMap<Long, Verdict> older = new TreeMap<>();

    /** If it is not null, it has the highest birth. */
    private @Nullable Verdict newest;

    private int size;
    private long highestBirth = -1;

    int size() {
        return size;
    }

    @Nullable
    Verdict get(long birth) {
        if (birth > highestBirth) {
            return null;
        }
        return newest != null && birth == highestBirth ? newest : older.get(birth);
    }

    void put(Verdict verdict) {
        if (verdict.birth() > highestBirth) {
            if (newest != null) {
                older.put(highestBirth, newest);
            }
            highestBirth = verdict.birth();
            newest = verdict;
            size++;
        } else if (newest != null && verdict.birth() == highestBirth) {
            newest = verdict;
        } else if (older.put(verdict.birth(), verdict) == null) {
            size++;
        }
    }

    /** Offers each verdict from the first birth up to, and not including, the second, and removes those that are taken. */
    void removeIf(long from, long to, Predicate<Verdict> isTaken) {
        if (size > (newest == null ? 0 : 1)) {
            for (Iterator<Verdict> each = older.subMap(from, to).values().iterator(); each.hasNext(); ) {
                if (isTaken.test(each.next())) {
                    each.remove();
                    size--;
                }
            }
        }
        if (newest != null && highestBirth >= from && highestBirth < to && isTaken.test(newest)) {
            newest = null;
            size--;
        }
    }

    void forEach(Consumer<Verdict> action) {
        older.values().forEach(action);
        if (newest != null) {
            action.accept(newest);
        }
    }
}
