package dev.hawser.server.gateway.frames;

import dev.hawser.kernel.runtime.Timer;
import dev.hawser.server.gateway.hub.Alarm;
import java.util.Objects;
import java.util.TreeSet;

/** Tasks that wait for a cluster time. */
final class TimeQueue {
    private final TreeSet<Waiter> waiters = new TreeSet<>();
    private long added;

    private final class Waiter implements Timer, Comparable<Waiter> {
        final long time;
        final long order = added++;
        final Runnable task;

        Waiter(long time, Runnable task) {
            this.time = time;
            this.task = task;
        }

        @Override
        public void cancel() {
            waiters.remove(this);
        }

        @Override
        public int compareTo(Waiter other) {
            return time != other.time ? Long.compare(time, other.time) : Long.compare(order, other.order);
        }
    }

    Timer add(long time, Runnable task) {
        var waiter = new Waiter(time, task);
        waiters.add(waiter);
        return waiter;
    }

    boolean isEmpty() {
        return waiters.isEmpty();
    }

    /** Returns the first time waited for, or {@link Alarm#NEVER}. */
    long earliest() {
        return waiters.isEmpty() ? Alarm.NEVER : waiters.first().time;
    }

    void runThrough(long time) {
        while (earliest() <= time) {
            Objects.requireNonNull(waiters.pollFirst()).task.run();
        }
    }
}
