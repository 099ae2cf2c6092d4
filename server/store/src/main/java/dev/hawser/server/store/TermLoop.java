package dev.hawser.server.store;

import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.runtime.Timer;
import java.util.random.RandomGenerator;

/**
 * A group's loop, as the parts of one leader see it. Nothing that they have posted or scheduled runs once the term has ended. The state
 * then takes another leader's batches, and whatever they would say of it could be false.
 */
final class TermLoop implements Loop {
    private final Loop loop;
    private boolean hasEnded;

    TermLoop(Loop loop) {
        this.loop = loop;
    }

    void end() {
        hasEnded = true;
    }

    boolean hasEnded() {
        return hasEnded;
    }

    @Override
    public void execute(Runnable task) {
        loop.execute(withinTerm(task));
    }

    @Override
    public void executeFirst(Runnable task) {
        loop.executeFirst(withinTerm(task));
    }

    @Override
    public Timer schedule(long delayMicros, Runnable task) {
        return loop.schedule(delayMicros, withinTerm(task));
    }

    private Runnable withinTerm(Runnable task) {
        return () -> {
            if (!hasEnded) {
                task.run();
            }
        };
    }

    @Override
    public long nowMicros() {
        return loop.nowMicros();
    }

    @Override
    public long wallMicros() {
        return loop.wallMicros();
    }

    @Override
    public RandomGenerator random() {
        return loop.random();
    }
}
