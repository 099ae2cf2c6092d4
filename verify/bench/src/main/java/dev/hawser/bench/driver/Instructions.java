package dev.hawser.bench.driver;

import dev.hawser.ShareUnavailableException;
import dev.hawser.Snapshot;
import dev.hawser.bench.measure.Measurements;
import dev.hawser.bench.plan.Timetable;
import dev.hawser.bench.workload.Holdings;
import dev.hawser.bench.workload.Job;
import dev.hawser.bench.workload.Script;
import dev.hawser.bench.workload.SimulatedProcess;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** Carries out what a workload tells one process to do. */
record Instructions(
        Actor actor,
        SplittableRandom random,
        Pacer pacer,
        Sender sender,
        ScheduledExecutorService background,
        Timetable timetable,
        Measurements measurements)
        implements SimulatedProcess {
    /** Keeps a closed loop from spinning while it is being refused. The peers' driver waits as long. */
    private static final long PAUSE_AFTER_FAILURE_MILLIS = 10;

    @Override
    public int number() {
        return actor.number();
    }

    @Override
    public Snapshot snapshot() {
        return actor.hawser().snapshot();
    }

    @Override
    public Holdings holdings(int share) {
        return actor.holdings(share);
    }

    @Override
    public void sendAtRate(double perSecond, Function<RandomGenerator, Job> jobs) {
        pacer.atRandom(perSecond, random.split(), (own, dueNanos) -> {
            if (own.nextDouble() < timetable.loadAt(dueNanos)) {
                sender.send(actor, jobs.apply(own), dueNanos, applied -> {});
            }
        });
    }

    @Override
    public void sendInTurn(Script script) {
        pacer.atStart(random.split(), (own, dueNanos) -> sendNext(script, own));
    }

    @Override
    public void everySecond(Consumer<RandomGenerator> task) {
        pacer.everySecond(random.split(), (own, dueNanos) -> task.accept(own));
    }

    @Override
    public void inBackground(Runnable reading) {
        background.execute(() -> {
            try {
                reading.run();
            } catch (ShareUnavailableException groupIsDown) {
                // A console would show that, and read the share again when it is back.
            } catch (RuntimeException failure) {
                measurements.violations.report("process " + number() + " could not read its view: " + failure);
            }
        });
    }

    @Override
    public CompletableFuture<?> open(int share) {
        long startNanos = System.nanoTime();
        return actor.open(share).whenComplete((opened, failure) -> {
            if (timetable.measures(startNanos)) {
                measurements.windowShift.recordNanos(failure == null ? System.nanoTime() - startNanos : Long.MAX_VALUE);
            }
        });
    }

    @Override
    public boolean closeIfIdle(int share) {
        if (actor.inFlight.get() > 0) {
            return false;
        }
        actor.close(share);
        return true;
    }

    @Override
    public void sawGoingBackwards(String what) {
        measurements.violations.report("process " + number() + " saw " + what + " go back to an older state");
    }

    private void sendNext(Script script, RandomGenerator own) {
        long nowNanos = System.nanoTime();
        if (nowNanos >= timetable.endNanos()) {
            return;
        }
        sender.send(actor, script.next(own), nowNanos, applied -> {
            if (applied) {
                script.onApplied();
                sendNext(script, own);
            } else {
                background.schedule(() -> sendNext(script, own), PAUSE_AFTER_FAILURE_MILLIS, TimeUnit.MILLISECONDS);
            }
        });
    }
}
