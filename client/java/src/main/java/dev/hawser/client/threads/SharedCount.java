package dev.hawser.client.threads;

import java.util.concurrent.atomic.AtomicIntegerArray;

/** A count that many threads change. It has a cache line to itself, or each change would stall the readers of its neighbours in memory. */
public final class SharedCount {
    private static final int MIDDLE = 16;

    private final AtomicIntegerArray padded = new AtomicIntegerArray(2 * MIDDLE);

    public int get() {
        return padded.get(MIDDLE);
    }

    /** Returns the new count. */
    public int add(int change) {
        return padded.addAndGet(MIDDLE, change);
    }
}
