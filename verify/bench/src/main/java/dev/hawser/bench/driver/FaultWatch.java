package dev.hawser.bench.driver;

import dev.hawser.bench.workload.Job;
import java.util.Collections;
import java.util.Set;

/** The calls that a fault should not harm: those in a stretch of time that use none of the shares that it takes away. */
public record FaultWatch(long fromNanos, long untilNanos, Set<Integer> lostShares) {
    static final FaultWatch NONE = new FaultWatch(0, 0, Set.of());

    boolean covers(Job job, long nanos) {
        return nanos >= fromNanos && nanos < untilNanos && Collections.disjoint(lostShares, job.shares());
    }
}
