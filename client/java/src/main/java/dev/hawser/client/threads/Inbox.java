package dev.hawser.client.threads;

import dev.hawser.kernel.runtime.Loop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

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
    private final Queue<Object[]> taken = new ArrayDeque<>();

    // These are guarded by this object's lock.
    private final Queue<Object[]> posted = new ArrayDeque<>();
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
        do {
            runTaken();
        } while (take() > 0);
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
            for (int count = 0; count < TASKS_PER_PASS && take() > 0; runTaken()) {
                count += taken.size();
            }
            afterTasks.run();
        } finally {
            if (hasMoreToDrain()) {
                loop.execute(drain);
            }
        }
    }

    private synchronized boolean hasMoreToDrain() {
        drainPosted = !posted.isEmpty();
        return drainPosted;
    }

    /** Takes a batch of tasks, and returns how many. */
    private int take() {
        List<Object[]> batch = new ArrayList<>(Prefetcher.GROUPS_AT_ONCE);
        synchronized (this) {
            while (batch.size() < Prefetcher.GROUPS_AT_ONCE && !posted.isEmpty()) {
                batch.add(posted.remove());
            }
        }
        batch.forEach(taken::add);
        prefetcher.load(batch);
        return batch.size();
    }

    private void runTaken() {
        while (!taken.isEmpty()) {
            ((Runnable) taken.remove()[0]).run();
        }
    }
}
