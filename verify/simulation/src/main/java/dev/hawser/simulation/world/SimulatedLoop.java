package dev.hawser.simulation.world;

import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.runtime.Timer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Runs its tasks in order, a few at a time after a random lag, so that the loops of a process interleave. */
final class SimulatedLoop implements Loop {
    private static final int MAX_TASKS_PER_WAKE = 4;
    private static final long HOLD_CHECK_MICROS = 20_000;
    private static final long MAX_DELAY_MICROS = 1L << 50;

    private final SimulatedProcess process;
    private final Timeline timeline;
    private final String name;
    private final Dice dice;
    private final RandomGenerator random;
    private final int usualLagMicros;
    private int lagMicros;
    private final Deque<Runnable> tasks = new ArrayDeque<>();
    private final Runnable wake = this::wake;
    private boolean wakeIsDue;
    private long stalledUntilMicros;
    private long busyUntilMicros;

    SimulatedLoop(SimulatedProcess process, String name, Dice dice, int lagMicros) {
        this.process = process;
        this.timeline = process.timeline;
        this.name = name;
        this.dice = dice;
        this.random = dice.fork().generator();
        this.usualLagMicros = lagMicros;
        this.lagMicros = lagMicros;
    }

    @Override
    public long nowMicros() {
        return process.clockMicros();
    }

    @Override
    public long wallMicros() {
        return process.wallMicros();
    }

    @Override
    public void execute(Runnable task) {
        if (process.isAlive()) {
            tasks.add(task);
            wakeSoon();
        }
    }

    @Override
    public Timer schedule(long delayMicros, Runnable task) {
        var timer = new Pending(task);
        timeline.after(process.trueMicros(Math.min(Math.max(delayMicros, 0), MAX_DELAY_MICROS)), timer::fire);
        return timer;
    }

    @Override
    public RandomGenerator random() {
        return random;
    }

    void stall(long micros) {
        stalledUntilMicros = Math.max(stalledUntilMicros, timeline.nowMicros() + micros);
    }

    void slowDownTo(int micros) {
        lagMicros = Math.max(lagMicros, micros);
    }

    void regainPace() {
        lagMicros = usualLagMicros;
    }

    void resume() {
        stalledUntilMicros = 0;
    }

    @Override
    public String toString() {
        return name;
    }

    private void wakeSoon() {
        if (!wakeIsDue && !tasks.isEmpty()) {
            wakeIsDue = true;
            timeline.after(Math.max(dice.between(1, lagMicros), busyUntilMicros - timeline.nowMicros()), wake);
        }
    }

    private void wake() {
        long heldMicros = Math.max(process.pauseLeftMicros(), stalledUntilMicros - timeline.nowMicros());
        if (heldMicros > 0) {
            timeline.after(Math.min(heldMicros, HOLD_CHECK_MICROS) + dice.between(0, lagMicros), wake);
            return;
        }
        for (int left = dice.between(1, MAX_TASKS_PER_WAKE); left > 0 && !tasks.isEmpty(); left--) {
            if (!process.isAlive()) {
                return;
            }
            run(tasks.remove());
        }
        busyUntilMicros = timeline.nowMicros() + process.takeWorkMicros();
        wakeIsDue = false;
        wakeSoon();
    }

    private void run(Runnable task) {
        try {
            task.run();
        } catch (Violation violation) {
            timeline.fail(violation);
        } catch (RuntimeException | Error failure) {
            // A process that dies in the middle of a task is unwound by an error.
            if (process.isAlive()) {
                timeline.fail(new Violation(name + " failed: " + failure, failure));
            }
        }
    }

    private final class Pending implements Timer, Runnable {
        private @Nullable Runnable task;

        Pending(Runnable task) {
            this.task = task;
        }

        void fire() {
            if (task != null) {
                execute(this);
            }
        }

        @Override
        public void run() {
            if (task != null) {
                task.run();
            }
        }

        @Override
        public void cancel() {
            task = null;
        }
    }
}
