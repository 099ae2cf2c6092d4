package dev.hawser.server.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.server.memory.Heap;
import dev.hawser.server.memory.MemoryBudget;
import dev.hawser.server.memory.WorkAccount;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AllBudgetsTest {
    /** They are for a gateway's commits, replies, pages and lookups, and for the leaders. */
    private static final int BUDGETS_FOR_WORK = 5;

    private static final long MB = 1 << 20;

    @Test
    void theBudgetsOfAnyHeapFitIntoItTogether() {
        for (int seed = 0; seed < 100; seed++) {
            var random = new Random(seed);
            long usableBytes = Heap.usableOf(random.nextLong(256, 2_048) * MB);
            Heap heap = heapOf(usableBytes, random.nextLong(usableBytes / 5));
            List<MemoryBudget> budgets = new ArrayList<>(
                    Stream.generate(heap::newWorkBudget).limit(BUDGETS_FOR_WORK).toList());
            budgets.add(heap.newOpenSharesBudget());

            for (int holder = 0; holder < 5_000; holder++) {
                budgets.get(random.nextInt(budgets.size())).tryTake(holder, random.nextLong(1, 2 * MB));
            }

            long leastBytes = BUDGETS_FOR_WORK * WorkAccount.LEAST_BYTES + usableBytes / 10;
            assertThat(budgets.stream().mapToLong(MemoryBudget::takenBytes).sum())
                    .as("seed %d", seed)
                    .isLessThan(usableBytes * 65 / 100 - heap.report().dataBytes() + leastBytes / 2);
        }
    }

    @Test
    void workThatHasUsedUpTheAccountStopsNeitherSmallWorkNorAnotherKind() {
        Heap heap = heapOf(192 * MB, 0);
        MemoryBudget commits = heap.newWorkBudget();
        assertThat(commits.tryTake("first", 6 * MB)).isTrue();
        WorkAccount.Part others = heap.work().newPart(0);
        others.add(others.roomBytes());

        assertThat(commits.tryTake("second", 2 * MB)).isFalse();
        assertThat(commits.tryTake("second", 1_000)).isTrue();
        assertThat(heap.newWorkBudget().tryTake("second", 2 * MB)).isTrue();

        others.add(-others.takenBytes());
        assertThat(commits.tryTake("second", 2 * MB)).isTrue();
    }

    @Test
    void aLongerLogAndWorkTakeTheirRoomFromEachOther() {
        Heap heap = heapOf(192 * MB, 0);
        WorkAccount.Part work = heap.work().newPartForLasting(0);
        long forWork = work.roomBytes();
        long forLog = heap.roomForLongerLog(1);

        work.add(40 * MB);
        heap.noteLog(1, heap.roomForEachLog() + 40 * MB);
        heap.shareWorkWith(List.of(heap.room()));

        assertThat(work.roomBytes()).isLessThan(forWork - 30 * MB);
        assertThat(heap.roomForLongerLog(1)).isLessThan(forLog - 30 * MB);
    }

    private static Heap heapOf(long usableBytes, long objectBytes) {
        var heap = new Heap(usableBytes, true, 0);
        heap.noteReplica(1, new Heap.Use(objectBytes, 0, 0));
        heap.shareWorkWith(List.of(heap.room()));
        return heap;
    }
}
