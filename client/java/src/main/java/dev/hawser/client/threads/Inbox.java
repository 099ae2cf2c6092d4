package dev.hawser.client.threads;

import dev.hawser.kernel.runtime.Loop;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * The way onto a client's loop from any thread. Tasks that come close together cost one wake-up, and what they send
 * goes out as one message. Unlike the loop, it tells a caller who comes too late, who can then answer for itself.
 */
public final class Inbox {
    /** Lets sockets, timers and the loop's other clients have their turn. */
    private static final int TASKS_PER_PASS = 512;

    private final Loop loop;
    private final Runnable afterTasks;
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean drainPosted = new AtomicBoolean();
    private final Runnable drain = this::drain;
    private volatile boolean closed;

    public Inbox(Loop loop, Runnable afterTasks) {
        this.loop = loop;
        this.afterTasks = afterTasks;
    }

    /** Returns true if the task will run, and false if the client has been closed. */
    public boolean post(Runnable task) {
        tasks.add(task);
        if (closed) {
            return !tasks.remove(task);
        }
        postDrain();
        return true;
    }

    /** Takes no more tasks, and runs those that it has taken. Called on the loop. */
    public void close() {
        closed = true;
        for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
            task.run();
        }
    }

    /** Does the same for a client that has failed, in which any task may fail too. */
    public void closeAfterFailure() {
        while (!closed || !tasks.isEmpty()) {
            try {
                close();
            } catch (RuntimeException | AssertionError alsoFailed) {
                // Whoever waits for that task is told of the first failure.
            }
        }
    }

    private void postDrain() {
        if (!drainPosted.get() && drainPosted.compareAndSet(false, true)) {
            loop.execute(drain);
        }
    }

    private void drain() {
        try {
            Runnable task;
            for (int count = 0; count < TASKS_PER_PASS && (task = tasks.poll()) != null; count++) {
                task.run();
            }
            afterTasks.run();
        } finally {
            drainPosted.set(false);
            if (!tasks.isEmpty()) {
                postDrain();
            }
        }
    }
}
