package dev.hawser.server.store.safety;

import static dev.hawser.kernel.runtime.Invariants.invariant;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Tasks that their owner leaves to a helping thread. They run in order, one at a time. An owner that needs them done runs the rest itself,
 * so it never waits for the helper to be scheduled, and a simulation needs no second thread.
 */
final class SharedTasks {
    private record Task(Runnable work, long weightThrough) {}

    private final Executor helper;
    private final Queue<Task> tasks = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean isHelpAsked = new AtomicBoolean();

    /** It is fair, or an owner that needs one task done would wait for all. */
    private final Lock running = new ReentrantLock(true);

    private long addedWeight;
    private volatile long doneWeight;
    private boolean isAmidTask;

    SharedTasks(Executor helper) {
        this.helper = helper;
    }

    /** Takes a task, and a positive measure of its work. */
    void add(long weight, Runnable work) {
        addedWeight += weight;
        tasks.add(new Task(work, addedWeight));
    }

    /** Returns the weight of the tasks that have not ended. The owner sees all that the others have done. */
    long weight() {
        return addedWeight - doneWeight;
    }

    void askForHelp() {
        if (!isHelpAsked.getAndSet(true)) {
            helper.execute(() -> {
                isHelpAsked.set(false);
                while (!tasks.isEmpty()) {
                    runOne();
                }
            });
        }
    }

    void reduceTo(long weight) {
        while (weight() > weight) {
            runOne();
        }
    }

    private void runOne() {
        running.lock();
        try {
            invariant(!isAmidTask, "a task has failed on another thread");
            Task task = tasks.poll();
            if (task != null) {
                isAmidTask = true;
                task.work.run();
                isAmidTask = false;
                doneWeight = task.weightThrough;
            }
        } finally {
            running.unlock();
        }
    }
}
