package dev.hawser.bench.workload;

import java.util.random.RandomGenerator;

/** The jobs of one closed loop. */
@FunctionalInterface
public interface Script {
    Job next(RandomGenerator random);

    /** Hears that the last job was applied. If it was not, {@link #next} is called without this. */
    default void onApplied() {}
}
