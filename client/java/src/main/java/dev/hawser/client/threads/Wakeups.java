package dev.hawser.client.threads;

import dev.hawser.kernel.runtime.Loop;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;

/**
 * Wakes the threads that are blocked in {@code transact}. A wake-up costs more than all else that the loop does for a call. So of those that
 * end together, the loop wakes only the first few, and each thread that wakes up wakes two more.
 */
public final class Wakeups {
    private static final int WOKEN_BY_EACH = 2;

    /** A thread may be suspended, or may have left without being woken. The loop then wakes the rest itself, after so long. */
    private static final long PATIENCE_MICROS = 5_000;

    private final Loop loop;
    private final Queue<Thread> waiting = new ConcurrentLinkedQueue<>();
    private int inThisPass;
    private boolean hasTimer;

    public Wakeups(Loop loop) {
        this.loop = loop;
    }

    /** Called on the loop. */
    public void add(Thread thread) {
        if (inThisPass++ == 0) {
            LockSupport.unpark(thread);
            loop.execute(this::endPass);
        } else {
            waiting.add(thread);
        }
    }

    private void endPass() {
        if (inThisPass > 1 + WOKEN_BY_EACH && !hasTimer) {
            hasTimer = true;
            loop.schedule(PATIENCE_MICROS, () -> {
                hasTimer = false;
                wakeAll();
            });
        }
        inThisPass = 0;
        passOn();
    }

    /** Called by each thread that has been woken. */
    public void passOn() {
        for (int i = 0; i < WOKEN_BY_EACH; i++) {
            LockSupport.unpark(waiting.poll());
        }
    }

    public void wakeAll() {
        while (!waiting.isEmpty()) {
            passOn();
        }
    }
}
