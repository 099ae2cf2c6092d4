package dev.hawser.bench.run;

import dev.hawser.bench.driver.Assignment;
import dev.hawser.bench.driver.Progress;
import dev.hawser.bench.driver.Step;
import dev.hawser.bench.plan.Access;
import dev.hawser.bench.plan.Plan;
import dev.hawser.bench.workload.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** The drivers of one part, which take each step together. */
final class Drivers implements AutoCloseable {
    private static final int PROCESSES_PER_JVM = 50;

    /** Each JVM compiles the same code anew, just as the load sets in. */
    private static final int CORES_PER_JVM = 16;

    private static final int MAX_THREADS_PER_JVM = 8;

    private final List<DriverProcess> all = new ArrayList<>();
    private int part;

    /** Starts with none. */
    Drivers() {}

    Drivers(Plan plan, Access access, PartSettings settings) {
        part = settings.index();
        Set<Integer> paused = plan.pausedProcesses();
        List<Integer> processes = plan.processesOf(settings.index());
        List<Integer> idle = processes.stream().filter(paused::contains).toList();
        List<Integer> working = new ArrayList<>(processes);
        working.removeAll(paused);

        int cores = Runtime.getRuntime().availableProcessors();
        int suitable = Math.max(1, Math.min(cores / CORES_PER_JVM, working.size() / PROCESSES_PER_JVM));
        int jvms = Math.min(working.size(), settings.jvms() > 0 ? settings.jvms() : suitable);
        int threads = Math.max(1, Math.min(MAX_THREADS_PER_JVM, cores / Math.max(1, jvms)));
        for (List<Integer> hand : deal(plan.workload(), working, jvms)) {
            var assignment = new Assignment(plan, access, settings.seed(), hand, false);
            all.add(new DriverProcess(assignment, threads, settings.jvmOptions()));
        }
        if (!idle.isEmpty()) {
            var assignment = new Assignment(plan, access, settings.seed(), idle, true);
            all.add(new DriverProcess(assignment, threads, settings.jvmOptions()));
        }
    }

    /** Starts a driver for each process, with the JVM options that suit it, and waits until they have opened their shares. */
    void openOneEach(
            Plan plan, Access access, long seed, List<Integer> processes, IntFunction<List<String>> jvmOptions) {
        int cores = Runtime.getRuntime().availableProcessors();
        int threads = Math.max(1, Math.min(MAX_THREADS_PER_JVM, cores / Math.max(1, processes.size())));
        int earlier = all.size();
        for (int process : processes) {
            var assignment = new Assignment(plan, access, seed, List.of(process), false);
            all.add(new DriverProcess(assignment, threads, jvmOptions.apply(process)));
        }
        AtOnce.map(all.subList(earlier, all.size()), driver -> driver.take(Step.of(Step.Kind.OPEN), String.class));
    }

    int count() {
        return all.size();
    }

    /** Returns the driver of the consoles that are to be paused, if this part has any. */
    Optional<DriverProcess> idle() {
        return all.stream().filter(DriverProcess::isIdle).findAny();
    }

    /** Returns the process ids of those that are among every third driver of the whole run. */
    List<Long> everyThird() {
        return IntStream.range(0, all.size())
                .filter(jvm -> (part * all.size() + jvm) % 3 == 0)
                .mapToObj(jvm -> all.get(jvm).pid())
                .toList();
    }

    <T> List<T> take(Step step, Class<T> answerType) {
        return AtOnce.map(all, driver -> driver.take(step, answerType));
    }

    void take(Step step) {
        take(step, String.class);
    }

    Progress progress() {
        return all.stream()
                .filter(driver -> !driver.isIdle())
                .map(driver -> driver.take(Step.of(Step.Kind.REPORT_PROGRESS), Progress.class))
                .reduce(Progress.NONE, Progress::plus);
    }

    Duration cpuTime() {
        return all.stream().map(DriverProcess::cpuTime).reduce(Duration.ZERO, Duration::plus);
    }

    @Override
    public void close() {
        all.forEach(DriverProcess::close);
    }

    /** Deals out the largest processes first, so that each JVM gets as many services as the others. */
    private static List<List<Integer>> deal(Workload workload, List<Integer> processes, int jvms) {
        List<Integer> bySize = new ArrayList<>(processes);
        bySize.sort(
                Comparator.comparingInt(process -> -workload.sharesOf(process).size()));
        return IntStream.range(0, jvms)
                .mapToObj(jvm -> IntStream.iterate(jvm, i -> i < bySize.size(), i -> i + jvms)
                        .mapToObj(bySize::get)
                        .toList())
                .toList();
    }
}
