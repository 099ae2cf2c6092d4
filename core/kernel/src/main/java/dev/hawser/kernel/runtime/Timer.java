package dev.hawser.kernel.runtime;

/** A task that waits to run on a {@link Loop}. */
public interface Timer {
    /** Stands where no task waits. */
    Timer NONE = () -> {};

    /** Called on the timer's loop, guarantees that the task does not run afterwards. */
    void cancel();
}
