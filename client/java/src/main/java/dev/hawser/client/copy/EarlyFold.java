package dev.hawser.client.copy;

import java.lang.ref.WeakReference;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;

/** The fold of a tail as far as it had got, on another thread, while the loop goes on appending. */
final class EarlyFold implements Runnable {
    /** The helper may be far behind. What waits for it must not keep an old copy alive. */
    private final WeakReference<Tail> tail;

    private final int count;
    private final int nextCapacityBytes;
    private volatile @Nullable Tail next;
    private volatile boolean over;

    private EarlyFold(Tail tail, int nextCapacityBytes) {
        this.nextCapacityBytes = nextCapacityBytes;
        this.tail = new WeakReference<>(tail);
        count = tail.count();
    }

    static EarlyFold start(Tail tail, int nextCapacityBytes, Executor helper) {
        var fold = new EarlyFold(tail, nextCapacityBytes);
        try {
            helper.execute(fold);
        } catch (RejectedExecutionException fullOrShutDown) {
            fold.over = true;
        }
        return fold;
    }

    @Override
    public void run() {
        Tail wanted = tail.get();
        try {
            if (wanted != null) {
                next = new Tail(wanted.fold(count, this::pause), nextCapacityBytes);
            }
        } catch (CancellationException abandoned) {
            // The loop has folded for itself.
        }
        over = true;
    }

    @SuppressWarnings("ThreadPriorityCheck") // Only latency rests on it.
    private void pause() {
        // A woken body is often put on this core, and would wait out the fold while a whole queue waits for it.
        Thread.yield();
        if (tail.refersTo(null)) {
            throw new CancellationException();
        }
    }

    /** Says that the loop has gone on without it. */
    void abandon() {
        tail.clear();
        next = null;
    }

    /** Tells whether the helper has got to it, or has refused it. */
    boolean isOver() {
        return over;
    }

    /** Returns how many of the tail's changes it covers. */
    int count() {
        return count;
    }

    /** Returns an empty tail on the folded pages, or null if there is none for this tail. */
    @Nullable
    Tail successorOf(Tail current) {
        return current.equals(tail.get()) ? next : null;
    }
}
