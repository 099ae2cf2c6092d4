package dev.hawser.rig;

import dev.hawser.UnavailableException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Waiting, retrying and background threads, for code that nobody interrupts. */
public final class Waits {
    static final Duration POLL = Duration.ofMillis(50);

    private Waits() {}

    /** Returns whether the condition came true within the limit. */
    public static boolean until(Duration limit, BooleanSupplier condition) {
        return until(limit, POLL, condition);
    }

    /** Does the same, with a given pause between two looks. */
    public static boolean until(Duration limit, Duration pause, BooleanSupplier condition) {
        long startNanos = System.nanoTime();
        while (!condition.getAsBoolean()) {
            if (since(startNanos).compareTo(limit) > 0) {
                return false;
            }
            sleep(pause);
        }
        return true;
    }

    /** Repeats a call for as long as the cluster is unavailable, within the patience. */
    public static <T> T patiently(Duration patience, Supplier<T> call) {
        long startNanos = System.nanoTime();
        while (true) {
            try {
                return call.get();
            } catch (UnavailableException unavailable) {
                if (since(startNanos).compareTo(patience) > 0) {
                    throw unavailable;
                }
                sleepMillis(200);
            }
        }
    }

    public static Thread inBackground(String name, Runnable task) {
        var thread = new Thread(task, name);
        thread.setDaemon(true);
        thread.start();
        return thread;
    }

    public static void join(List<Thread> threads) {
        try {
            for (Thread thread : threads) {
                thread.join();
            }
        } catch (InterruptedException interrupted) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("Interrupted.", interrupted);
        }
    }

    public static void sleepMillis(long millis) {
        sleep(Duration.ofMillis(millis));
    }

    public static void sleep(Duration time) {
        long endNanos = System.nanoTime() + time.toNanos();
        for (long leftNanos = time.toNanos(); leftNanos > 0; leftNanos = endNanos - System.nanoTime()) {
            LockSupport.parkNanos(leftNanos);
        }
    }

    public static Duration since(long startNanos) {
        return Duration.ofNanos(System.nanoTime() - startNanos);
    }
}
