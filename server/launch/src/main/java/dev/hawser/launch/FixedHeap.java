package dev.hawser.launch;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The JVM options that a server's {@code memory} setting stands for. The whole heap is claimed and touched at the start,
 * since page faults under load cost more than any collector's pauses. See {@code journal/decisions/host/collector.md}.
 */
public final class FixedHeap {
    private static final String LIMIT = "-Xmx";
    private static final int MOST_TOUCHING_THREADS = 16;

    private FixedHeap() {}

    /** Returns options to put before the given ones. A collector or an {@code -Xmx} among those wins. */
    public static List<String> options(Jdk jdk, long mib, List<String> given) {
        return options(jdk, HugePages.ofThisMachine(), mib, given);
    }

    /**
     * By default half of the cores touch the heap, which is most of a start in a virtual machine. And after a start or a requested collection,
     * five cycles follow each other for as long as 30% of the heap is in use. See {@code journal/decisions/store/quiet-background.md}.
     */
    private static List<String> shenandoahOptions(List<String> given) {
        List<String> options = new ArrayList<>(Jdk.SHENANDOAH);
        // The JVM would refuse to start with fewer of these than of the concurrent ones.
        if (given.stream().noneMatch(option -> option.contains("GCThreads="))) {
            options.add("-XX:ParallelGCThreads="
                    + Math.min(MOST_TOUCHING_THREADS, Runtime.getRuntime().availableProcessors()));
        }
        options.addAll(List.of("-XX:ShenandoahInitFreeThreshold=35", "-XX:MetaspaceSize=128m"));
        return options;
    }

    static List<String> options(Jdk jdk, HugePages hugePages, long mib, List<String> given) {
        String size = Stream.concat(Stream.of(LIMIT + mib + "m"), given.stream())
                .filter(option -> option.startsWith(LIMIT))
                .reduce((earlier, later) -> later)
                .orElseThrow()
                .substring(LIMIT.length());
        List<String> options = new ArrayList<>(List.of("-Xms" + size, LIMIT + size, "-XX:+AlwaysPreTouch"));
        if (given.stream().noneMatch(Jdk::namesCollector)) {
            // ZGC keeps its heap in shared memory, for which Linux mostly has huge pages off.
            boolean onlyShenandoahGetsHugePages = hugePages == HugePages.FOR_PRIVATE_MEMORY && jdk.hasShenandoah();
            options.addAll(onlyShenandoahGetsHugePages ? shenandoahOptions(given) : jdk.collectorOptions());
        }
        boolean usesZgc = options.contains(Jdk.ZGC) || given.contains(Jdk.ZGC);
        if (hugePages == HugePages.FOR_ALL_MEMORY || (hugePages == HugePages.FOR_PRIVATE_MEMORY && !usesZgc)) {
            options.add("-XX:+UseTransparentHugePages");
        }
        return options;
    }
}
