package dev.hawser.bench;

import com.sun.management.OperatingSystemMXBean;
import dev.hawser.bench.plan.Plan;
import dev.hawser.bench.workload.Workload;
import dev.hawser.launch.ClusterPlan;
import dev.hawser.launch.Jdk;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * JVM options for this machine's part of a measured run: heaps of a fixed size, in huge pages that are touched beforehand. With
 * heaps that grow, page faults stall a JVM for up to a second at a time. See {@code journal/decisions/host/collector.md}.
 */
final class WarmHeaps {
    private static final int LEAST_CONTAINERS = 100_000;

    /** A small run with a shorter warm-up is a trial, which is not worth the memory or the slower start. */
    private static final int LEAST_WARMUP_SECONDS = 10;

    private static final int SERVER_BASE_MIB = 2048;
    private static final int SERVER_KIB_PER_CONTAINER = 6;

    /** What a server takes by default on a machine of its own. It gets that where there is plenty. */
    private static final int AMPLE_SERVER_MIB = 8192;

    private static final int MACHINE_MIB_PER_SERVER_MIB = 16;

    /** Each JVM sizes its collector as if it had the machine to itself. More would finish sooner, but hold up the run. */
    private static final String FEW_COLLECTOR_THREADS = "-XX:ConcGCThreads=2";

    private final long serverMib;
    private final boolean suitable;
    private final List<String> options;

    WarmHeaps(Plan plan, int servers) {
        Workload workload = plan.workload();
        long leastMib = SERVER_BASE_MIB + (long) workload.containers() * SERVER_KIB_PER_CONTAINER / 1024;
        long ampleMib = Math.min(AMPLE_SERVER_MIB, machineMib() / MACHINE_MIB_PER_SERVER_MIB);
        serverMib = workload.containers() >= LEAST_CONTAINERS ? Math.max(leastMib, ampleMib) : leastMib;
        long copies = IntStream.range(0, workload.processes())
                .mapToLong(process -> workload.sharesOf(process).size())
                .sum();
        long neededMib = servers * serverMib + copies * workload.heapMibPerShare() / plan.parts();
        boolean measuresSpeed =
                workload.containers() >= LEAST_CONTAINERS || plan.warmupSeconds() >= LEAST_WARMUP_SECONDS;
        suitable = measuresSpeed && neededMib <= machineMib() * 3 / 4;
        options = suitable ? Jdk.newest().warmHeapOptions() : List.of();
    }

    /** Gives the servers the {@code memory} setting, as an operator would. */
    void applyTo(ClusterPlan plan) {
        if (suitable) {
            plan.setting("memory", serverMib + "m").jvmOptions(FEW_COLLECTOR_THREADS);
        }
    }

    List<String> forDrivers(List<String> given) {
        return appliesBeside(given) ? join(join(options, List.of(FEW_COLLECTOR_THREADS)), given) : given;
    }

    /** Whoever names a collector gets only what they ask for. */
    private boolean appliesBeside(List<String> given) {
        return !options.isEmpty() && given.stream().noneMatch(Jdk::namesCollector);
    }

    private static List<String> join(List<String> first, List<String> second) {
        List<String> joined = new ArrayList<>(first);
        joined.addAll(second);
        return joined;
    }

    private static long machineMib() {
        return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() >> 20;
    }
}
