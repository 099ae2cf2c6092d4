package dev.hawser.torture.referee;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Waiting, for code that nobody interrupts. */
public final class Waits {
    private static final Duration POLL = Duration.ofMillis(50);

    private Waits() {}

    /** Returns whether the condition came true within the limit. */
    public static boolean until(Duration limit, BooleanSupplier condition) {
        long startNanos = System.nanoTime();
        while (!condition.getAsBoolean()) {
            if (since(startNanos).compareTo(limit) > 0) {
                return false;
            }
            sleep(POLL);
        }
        return true;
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
