package dev.hawser.server.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.server.memory.Heap;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class AllBudgetsTest {
    /** They are for a gateway's commits, replies, pages and lookups, and for the leaders. */
    private static final int BUDGETS_FOR_WORK = 5;

    @Test
    @ExpectedToFail(
            value = "journal/bugs/all-budgets-at-once-exceed-a-small-heap.md",
            withExceptions = AssertionError.class)
    void theBudgetsOfASmallHeapFitIntoItTogether() {
        long realBytes = 256 << 20;
        var heap = new Heap(Heap.usableOf(realBytes), true, 0);
        heap.shareWorkWith(List.of(heap.room()));

        assertThat(BUDGETS_FOR_WORK * heap.roomForWork() + heap.roomForArrivals() + heap.roomForOpenShares())
                .isLessThan(realBytes);
    }
}
