package dev.hawser.kernel.runtime;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** Converts to the one unit of time that protocol code uses. */
public final class Micros {
    private Micros() {}

    public static long ofMillis(long millis) {
        return millis * 1_000;
    }

    public static long ofSeconds(long seconds) {
        return seconds * 1_000_000;
    }

    public static long of(Duration duration) {
        return TimeUnit.MICROSECONDS.convert(duration);
    }
}
