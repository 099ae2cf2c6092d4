package dev.hawser.server.placement;

import dev.hawser.kernel.runtime.Micros;

/**
 * What can be set of balancing by load. No promise rests on it.
 *
 * @param periodMicros how often leaders report their load. All other times of balancing are counted in reports.
 * @param busyOperationsPerSecond while no group does so much, nothing is moved for its load
 * @param steadiness nothing is moved either unless the quietest third of the reports has this fraction of the busiest third's work
 */
public record BalanceSettings(long periodMicros, long busyOperationsPerSecond, double steadiness) {
    /** A group counts as busy from about a thousand small commits a second, which take a twentieth of its thread. */
    public static final BalanceSettings DEFAULT = new BalanceSettings(Micros.ofSeconds(3), 5_000, 0.85);
}
