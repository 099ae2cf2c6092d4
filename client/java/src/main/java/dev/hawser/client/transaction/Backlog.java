package dev.hawser.client.transaction;

import dev.hawser.kernel.runtime.Micros;

/**
 * Decides when a queue of calls takes no more.
 *
 * <p>Once a call leaves after a long wait, the number of calls in progress is noted. If that goes on growing, the
 * application starts work faster than it ends, and a queue that is over its tolerance is cut to what it serves in a second. A limit on the length
 * or the wait alone would also refuse those who do no harm: a caller that keeps a fixed number in progress, a single
 * burst, or what piles up during a stall.
 *
 * <p>By the rate of a slow spell any queue looks long, so growth that comes in one is not held against it.
 */
final class Backlog {
    private static final long LONG_WAIT_MICROS = Micros.ofSeconds(1);
    private static final int NO_LIMIT = Integer.MAX_VALUE;

    private final Door door;
    private final int leastLimit;
    private final long toleratedMicros;
    private int length;
    private int maxCalls = NO_LIMIT;
    private int maxLength = NO_LIMIT;
    private long countedSinceMicros;
    private int leftSince;
    private volatile boolean full;

    /** A queue is never full while it is shorter than the least limit, nor before it holds more work than is tolerated. */
    Backlog(Door door, int leastLimit, long toleratedMicros) {
        this.door = door;
        this.toleratedMicros = toleratedMicros;
        this.leastLimit = leastLimit;
    }

    void onJoined() {
        full = ++length >= maxLength;
    }

    void onLeft(long joinedMicros, long nowMicros) {
        length--;
        leftSince++;
        if (length == 0) {
            relax();
        } else if (maxCalls != NO_LIMIT) {
            review(nowMicros);
        } else if (nowMicros - joinedMicros >= LONG_WAIT_MICROS) {
            noteCalls();
            startCounting(nowMicros);
        }
        full = length >= maxLength;
    }

    boolean isEmpty() {
        return length == 0;
    }

    /** Tells whether a newcomer is refused. Any thread may call it. */
    boolean isFull() {
        return full;
    }

    private void review(long nowMicros) {
        long countedMicros = nowMicros - countedSinceMicros;
        if (countedMicros < LONG_WAIT_MICROS / 2) {
            return;
        }
        int served = (int) (leftSince * LONG_WAIT_MICROS / countedMicros);
        boolean isOverlong = length * countedMicros > leftSince * toleratedMicros;
        if (length < served / 2) {
            relax();
        } else if (maxLength == NO_LIMIT && door.mayBeInSlowSpell(nowMicros)) {
            noteCalls();
        } else if (maxLength != NO_LIMIT || (isOverlong && door.callsInProgress() > maxCalls)) {
            maxLength = Math.max(leastLimit, served);
        }
        startCounting(nowMicros);
    }

    private void noteCalls() {
        int calls = door.callsInProgress();
        // Even a steady load comes unevenly.
        maxCalls = calls + calls / 16 + 2;
    }

    private void startCounting(long nowMicros) {
        countedSinceMicros = nowMicros;
        leftSince = 0;
    }

    private void relax() {
        maxCalls = NO_LIMIT;
        maxLength = NO_LIMIT;
    }
}
