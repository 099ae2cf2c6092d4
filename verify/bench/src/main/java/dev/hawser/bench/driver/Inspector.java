package dev.hawser.bench.driver;

import dev.hawser.InDoubtException;
import dev.hawser.Snapshot;
import dev.hawser.bench.check.Census;
import dev.hawser.bench.check.Contents;
import dev.hawser.bench.measure.Figure;
import dev.hawser.bench.measure.Measurements;
import dev.hawser.bench.plan.Timetable;
import dev.hawser.bench.plan.Waits;
import dev.hawser.bench.workload.Workload;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Reads whole views: some at random during the run, and every one at its end. */
final class Inspector {
    private static final long MIN_GAP_NANOS = Timetable.SECOND_NANOS / 2;
    private static final int SAMPLES_PER_PROCESS = 3;
    /** Keeps the sampling to a twentieth of a core. */
    private static final int REST_PER_WORK = 20;

    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private final Workload workload;
    private final int allShares;
    private final Measurements measurements;

    Inspector(Workload workload, Measurements measurements) {
        this.workload = workload;
        this.allShares = workload.shares().size();
        this.measurements = measurements;
    }

    void sampleDuring(Timetable timetable, List<Actor> actors) {
        long lengthNanos = timetable.endNanos() - timetable.startNanos();
        long gapNanos = Math.max(MIN_GAP_NANOS, lengthNanos / SAMPLES_PER_PROCESS / actors.size());
        Waits.thread("bench-inspector").execute(() -> {
            RandomGenerator random = ThreadLocalRandom.current();
            long dueNanos = timetable.startNanos() + random.nextLong(gapNanos);
            while (timetable.await(dueNanos)) {
                long cpuBeforeNanos = THREADS.getCurrentThreadCpuTime();
                sample(actors.get(random.nextInt(actors.size())));
                dueNanos += Math.max(gapNanos, (THREADS.getCurrentThreadCpuTime() - cpuBeforeNanos) * REST_PER_WORK);
            }
        });
    }

    void inspectFinalCopies(List<Actor> actors) {
        actors.parallelStream()
                .forEach(actor -> inspect(actor, contents -> {
                    measurements.evidence.onFinalCopy(contents.share(), contents.digest());
                    measurements.note(Figure.COMPARED_COPIES, 1);
                }));
    }

    private void sample(Actor actor) {
        try {
            inspect(actor, contents -> {});
            measurements.note(Figure.SAMPLED_VIEWS, 1);
        } catch (InDoubtException unsettled) {
            // While a group is down, a view may rightly say that it cannot tell. The next sample will do.
        } catch (RuntimeException failure) {
            measurements.violations.report("the view of process " + actor.number() + " is unreadable: " + failure);
        }
    }

    private void inspect(Actor actor, Consumer<Contents> reader) {
        Snapshot view = actor.hawser().snapshot();
        var census = new Census();
        actor.holdingsIn(view).forEach((share, holdings) -> {
            Contents contents = Contents.read(share, holdings, view);
            census.add(contents);
            reader.accept(contents);
        });
        census.fault(allShares, workload.containers())
                .ifPresent(fault -> measurements.violations.report(
                        "in the view of process " + actor.number() + " at " + view.time() + ", " + fault));
    }
}
