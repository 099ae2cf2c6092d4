package dev.hawser.client.threads;

import dev.hawser.kernel.runtime.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;

/**
 * The way off the loop for results, whose futures run the application's code when they complete. The loop hands over
 * one task for a few dozen results. That task gives each result a task of its own, so one slow callback delays no other.
 */
public final class Completions {
    /** The application can go on with so many while the loop ends more calls. */
    private static final int MOST_WAITING = 32;

    private final Loop loop;
    private final Executor executor;
    private List<Runnable> waiting = new ArrayList<>();
    private boolean flushPosted;

    public Completions(Loop loop, Executor executor) {
        this.loop = loop;
        this.executor = executor;
    }

    /** Called on the loop. */
    public void add(Runnable completion) {
        waiting.add(completion);
        if (!flushPosted) {
            flushPosted = true;
            loop.execute(() -> {
                flushPosted = false;
                flush();
            });
        }
    }

    /** Called on the loop, between two calls' endings. */
    public void flushIfMany() {
        if (waiting.size() >= MOST_WAITING) {
            flush();
        }
    }

    /** Called on the loop. */
    public void flush() {
        if (waiting.isEmpty()) {
            return;
        }
        List<Runnable> batch = waiting;
        waiting = new ArrayList<>();
        execute(() -> {
            batch.subList(1, batch.size()).forEach(this::execute);
            batch.get(0).run();
        });
    }

    /** Runs a completion on the executor, or here if that has been shut down: a result is never dropped. */
    public void execute(Runnable completion) {
        try {
            executor.execute(completion);
        } catch (RejectedExecutionException shutDown) {
            completion.run();
        }
    }
}
