package dev.hawser.server.gateway;

import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.runtime.Timer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/** Passes its tasks to another loop, except while a test holds them back. */
final class HeldLoop implements Loop {
    private final Loop loop;
    private final List<Runnable> waiting = new ArrayList<>();
    private boolean isHeld;

    /** How many it has been given. */
    int tasks;

    BooleanSupplier mayNap = () -> false;

    HeldLoop(Loop loop) {
        this.loop = loop;
    }

    void hold() {
        isHeld = true;
    }

    void release() {
        isHeld = false;
        waiting.forEach(loop::execute);
        waiting.clear();
    }

    @Override
    public void execute(Runnable task) {
        tasks++;
        if (isHeld) {
            waiting.add(task);
        } else {
            loop.execute(task);
        }
    }

    @Override
    public Timer schedule(long delayMicros, Runnable task) {
        return loop.schedule(delayMicros, () -> execute(task));
    }

    @Override
    public void napWhile(long periodMicros, BooleanSupplier condition) {
        mayNap = condition;
    }

    @Override
    public long nowMicros() {
        return loop.nowMicros();
    }

    @Override
    public RandomGenerator random() {
        return loop.random();
    }
}
