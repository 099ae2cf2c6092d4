package dev.hawser.client.threads;

import dev.hawser.kernel.runtime.Loop;
import java.util.ArrayDeque;

/**
 * The way onto a client's loop from any thread. Tasks that come close together cost one wake-up, and what they send
 * goes out as one message. Unlike the loop, it tells a caller who comes too late, who can then answer for itself.
 */
public final class Inbox {
    /** Lets sockets, timers and the loop's other clients have their turn, and the servers begin on what has been sent. */
    private static final int TASKS_PER_PASS = 128;

    private final Loop loop;
    private final Runnable afterTasks;
    private final Runnable drain = this::drain;
    private final Prefetcher prefetcher = new Prefetcher();

    /** The tasks that the loop has taken and has yet to run. Each is first among the objects that it needs. */
    private ArrayDeque<Object[]> taken = new ArrayDeque<>();

    // These are guarded by this object's lock.
    private ArrayDeque<Object[]> posted = new ArrayDeque<>();
    private boolean drainPosted;
    private boolean closed;

    public Inbox(Loop loop, Runnable afterTasks) {
        this.loop = loop;
        this.afterTasks = afterTasks;
    }

    /** Returns true if the task will run, and false if the client has been closed. */
    public boolean post(Runnable task) {
        return postWithObjects(task);
    }

    /** Does the same for a task that is followed by the objects that it will read, which the loop then prefetches. */
    public boolean postWithObjects(Object... taskAndObjects) {
        synchronized (this) {
            if (closed) {
                return false;
            }
            posted.add(taskAndObjects);
            if (drainPosted) {
                return true;
            }
            drainPosted = true;
        }
        loop.execute(drain);
        return true;
    }

    /** Takes no more tasks, and runs those that it has taken. Called on the loop. */
    public void close() {
        synchronized (this) {
            closed = true;
        }
        while (!taken.isEmpty() || take()) {
            runTaken(taken.size());
        }
    }

    /** Does the same for a client that has failed, in which any task may fail too. */
    public void closeAfterFailure() {
        while (true) {
            try {
                close();
                return;
            } catch (RuntimeException | AssertionError alsoFailed) {
                // Whoever waits for that task is told of the first failure.
            }
        }
    }

    private void drain() {
        try {
            for (int count = 0;
                    count < TASKS_PER_PASS && (!taken.isEmpty() || take());
                    count += Prefetcher.GROUPS_AT_ONCE) {
                prefetcher.load(taken);
                runTaken(Prefetcher.GROUPS_AT_ONCE);
            }
            afterTasks.run();
        } finally {
            if (!taken.isEmpty() || hasMoreToDrain()) {
                loop.execute(drain);
            }
        }
    }

    private synchronized boolean hasMoreToDrain() {
        drainPosted = !posted.isEmpty();
        return drainPosted;
    }

    /** Takes all that has been posted, and tells whether that is anything. The bodies' threads so seldom find the loop in the lock. */
    private synchronized boolean take() {
        ArrayDeque<Object[]> emptied = taken;
        taken = posted;
        posted = emptied;
        return !taken.isEmpty();
    }

    private void runTaken(int most) {
        for (int left = most; left > 0 && !taken.isEmpty(); left--) {
            ((Runnable) taken.remove()[0]).run();
        }
    }
}
