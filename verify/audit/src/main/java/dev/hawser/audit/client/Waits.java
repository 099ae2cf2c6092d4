package dev.hawser.audit.client;

import dev.hawser.UnavailableException;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;

/** Sleeping, retrying and background threads. */
public final class Waits {
    private Waits() {}

    public static void sleep(long millis) {
        try {
            Thread.sleep(millis);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("Interrupted.", e);
        }
    }

    /** Repeats a call for as long as the cluster is unavailable, within the patience. */
    public static <T> T patiently(Duration patience, Supplier<T> call) {
        long start = System.nanoTime();
        while (true) {
            try {
                return call.get();
            } catch (UnavailableException e) {
                if (System.nanoTime() - start > patience.toNanos()) {
                    throw e;
                }
                sleep(200);
            }
        }
    }

    public static Thread inBackground(String name, Runnable task) {
        Thread thread = new Thread(task, name);
        thread.setDaemon(true);
        thread.start();
        return thread;
    }

    public static void join(List<Thread> threads) {
        try {
            for (Thread thread : threads) {
                thread.join();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("Interrupted.", e);
        }
    }
}
