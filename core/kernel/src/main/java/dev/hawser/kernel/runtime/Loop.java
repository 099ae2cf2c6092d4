package dev.hawser.kernel.runtime;

import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/**
 * One thread of control, with its clock and randomness. Every piece of protocol state belongs to one loop. Tasks run
 * one at a time in the order given, and must not block.
 */
public interface Loop extends Executor {
    /** Reads a monotonic clock with an arbitrary origin, which all loops of a process share. Any thread may call it. */
    long nowMicros();

    /**
     * Reads the wall clock, which goes on while the machine sleeps, but may be set back or forward at any time. It serves
     * only to notice or guess at time that {@link #nowMicros} has missed. Any thread may call it.
     */
    default long wallMicros() {
        return nowMicros();
    }

    /**
     * Runs the task after the current one, never within the call. Any thread may call it. Posting a flush this way is
     * how work is batched without a timer.
     */
    @Override
    void execute(Runnable task);

    /**
     * Does the same, but the task may pass the other tasks and the messages that wait. Such tasks keep their order among themselves. It is for
     * the few that a whole queue of callers waits for.
     */
    default void executeFirst(Runnable task) {
        execute(task);
    }

    /** Runs the task once the delay has passed. Any thread may call it. */
    Timer schedule(long delayMicros, Runnable task);

    /**
     * Lets the loop sleep on until the next multiple of the period, whenever it runs out of work and the condition holds. Messages, tasks and
     * timers that come meanwhile wait, and then share one waking. It must be called on this loop.
     */
    default void napWhile(long periodMicros, BooleanSupplier condition) {}

    /** Returns randomness for use on this loop only. */
    RandomGenerator random();

    /** Runs the task again and again, a period after each run. The timer must be cancelled on this loop. */
    default Timer every(long periodMicros, Runnable task) {
        return RepeatingTimer.start(this, periodMicros, task);
    }
}
