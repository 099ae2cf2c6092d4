package dev.hawser.server.gateway.sessions;

import dev.hawser.kernel.history.HistoryPage;
import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.server.directory.Answer;
import dev.hawser.server.memory.MemoryBudget;
import java.util.function.BiConsumer;

/**
 * Decides how large a session's next page of the history may be, and reserves that much. A consumer that has caught up gets small pages, and
 * so holds next to nothing while it waits. If there is no room, a page is small rather than refused.
 */
final class PageRoom {
    /** A page of this size needs no reservation. Any page has at least one record. */
    static final int LEAST_BYTES = 2 << 10;

    private static final int WAITING_BYTES = 64 << 10;
    private static final long RECENT_MICROS = Micros.ofMillis(500);
    private static final int GROWTH = 16;
    private static final long MEMORY_MICROS = Micros.ofSeconds(1);

    private final MemoryBudget budget;
    private final Loop loop;
    private long expectedBytes = HistoryPage.MAX_BYTES;
    private long expectedUntilMicros = Long.MIN_VALUE;

    PageRoom(MemoryBudget budget, Loop loop) {
        this.budget = budget;
        this.loop = loop;
    }

    /** Hands on the request, cut down to its room, which it holds until it is answered. */
    void read(
            ToGateway.ReadFeed read,
            long clusterTime,
            Answer<ToProcess> answer,
            BiConsumer<ToGateway.ReadFeed, Answer<ToProcess>> reader) {
        // A store stops at the size of all that it has scanned, so a reader of a quiet share can fall behind on empty
        // pages.
        boolean isRecent = clusterTime - read.after().time() < RECENT_MICROS;
        int wanted = Math.min(read.maxBytes(), HistoryPage.MAX_BYTES);
        if (isRecent) {
            wanted = (int) Math.min(wanted, Math.max(WAITING_BYTES, expectedBytes));
        }
        while (wanted > LEAST_BYTES && !budget.tryTake(this, wanted)) {
            wanted /= 2;
        }
        int reserved = wanted > LEAST_BYTES ? wanted : 0;
        int maxBytes = Math.min(read.maxBytes(), Math.max(wanted, LEAST_BYTES));
        reader.accept(
                new ToGateway.ReadFeed(
                        read.request(), read.pattern(), read.after(), maxBytes, read.collection(), read.key()),
                Answer.of(
                        reply -> {
                            budget.giveBack(this, reserved);
                            if (reply instanceof ToProcess.FeedPage page) {
                                expect((long) GROWTH * page.page().records().length());
                            }
                            answer.accept(reply);
                        },
                        problem -> {
                            budget.giveBack(this, reserved);
                            answer.fail(problem);
                        }));
    }

    /** One session may have a busy feed beside a quiet one. */
    private void expect(long bytes) {
        if (bytes >= expectedBytes || loop.nowMicros() >= expectedUntilMicros) {
            expectedBytes = bytes;
            expectedUntilMicros = loop.nowMicros() + MEMORY_MICROS;
        }
    }
}
