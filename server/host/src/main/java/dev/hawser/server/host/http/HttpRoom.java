package dev.hawser.server.host.http;

import dev.hawser.server.memory.MemoryBudget;
import dev.hawser.server.memory.WorkAccount;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the heap that a port's HTTP requests take. Any thread may use it.
 *
 * <p>What a request holds while it waits, such as its body or the pages that it has read, counts against a budget. JSON takes many times as
 * much, but only while it is parsed or made, and so only a few threads do that.
 */
public final class HttpRoom {
    /** The largest commit and the longest list must each fit into half, which is the most that a request counts. */
    private static final long LEAST_BYTES = 32 << 20;

    private static final int HEAP_SHARE = 8;
    private static final int LARGE_BYTES = 256 << 10;
    private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();
    private static final long LIMIT_BYTES =
            Math.max(LEAST_BYTES, Math.min(MemoryBudget.MOST_BYTES, HEAP_BYTES / HEAP_SHARE));
    private static final Executor FOR_SMALL = threadForEach(64 << 20);
    private static final Executor FOR_LARGE = threadForEach(1 << 30);

    private final MemoryBudget budget;

    final UnusedIds ids = new UnusedIds();

    /** Says that a request does not fit beside the others. */
    static final class FullException extends RuntimeException {
        private static final long serialVersionUID = 1;

        FullException() {
            super("This gateway has too many large requests under way. Send this one again, unchanged.");
        }
    }

    public HttpRoom(WorkAccount work) {
        budget = new MemoryBudget(() -> LIMIT_BYTES, work.newPart(LIMIT_BYTES / 2));
    }

    private static Executor threadForEach(int heapBytes) {
        int count = (int) Math.max(1, Math.min(Runtime.getRuntime().availableProcessors(), HEAP_BYTES / heapBytes));
        var threads = new ThreadPoolExecutor(
                count,
                count,
                1,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                new DefaultThreadFactory("hawser-json", true));
        threads.allowCoreThreadTimeOut(true);
        return threads;
    }

    static Executor workersFor(long heldBytes) {
        return heldBytes > LARGE_BYTES ? FOR_LARGE : FOR_SMALL;
    }

    Claim newClaim() {
        return new Claim();
    }

    /** What one connection's request holds. It runs the work on that request's JSON, which must not block. */
    final class Claim implements Executor {
        private long heldBytes;
        private boolean closed;

        /** Has it hold so much in all, and tells whether there was room. There is none once the connection has closed. */
        synchronized boolean tryHold(long wantedBytes) {
            long bytes = Math.min(wantedBytes, LIMIT_BYTES / 2);
            if (bytes < heldBytes) {
                budget.giveBack(this, heldBytes - bytes);
            } else if (bytes > heldBytes && (closed || !budget.tryTake(this, bytes - heldBytes))) {
                return false;
            }
            heldBytes = bytes;
            return true;
        }

        synchronized long heldBytes() {
            return heldBytes;
        }

        void hold(long bytes) {
            if (!tryHold(bytes)) {
                throw new FullException();
            }
        }

        /** Lets it grow no more. The request still holds what it has, until it ends. */
        synchronized void close() {
            closed = true;
        }

        @Override
        public synchronized void execute(Runnable work) {
            workersFor(heldBytes).execute(work);
        }
    }
}
