package dev.hawser.server;

import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.runtime.Silence;
import java.util.function.BooleanSupplier;

/** Waits on a loop for something that may never happen. */
record BoundedWait(Loop loop, Silence silence, long micros) {

    /** Takes the next step once the condition holds, or the patience has run out. */
    void await(BooleanSupplier condition, Runnable nextStep) {
        poll(condition, loop.nowMicros() + micros, nextStep);
    }

    private void poll(BooleanSupplier condition, long deadlineMicros, Runnable nextStep) {
        if (condition.getAsBoolean() || loop.nowMicros() >= deadlineMicros) {
            nextStep.run();
        } else {
            loop.schedule(silence.tickMicros() / 5, () -> poll(condition, deadlineMicros, nextStep));
        }
    }
}
