package dev.hawser.simulation;

import dev.hawser.simulation.world.Violation;
import org.jspecify.annotations.Nullable;

/**
 * How the run of one seed went.
 *
 * @param violation what went wrong, or null if nothing did
 * @param fingerprint sums up every message and its moment
 * @param events how much was scheduled, on which two runs of one seed must agree as well
 */
public record Verdict(
        long seed,
        @Nullable Violation violation,
        long fingerprint,
        long simulatedMicros,
        long events,
        long commits,
        long faults) {
    public boolean passed() {
        return violation == null;
    }

    @Override
    public String toString() {
        return violation == null
                ? "seed %d passed: %.1f s simulated, %d commits, %d faults, fingerprint %016x"
                        .formatted(seed, simulatedMicros / 1e6, commits, faults, fingerprint)
                : "seed %d FAILED at %.6f s: %s".formatted(seed, simulatedMicros / 1e6, violation.getMessage());
    }
}
