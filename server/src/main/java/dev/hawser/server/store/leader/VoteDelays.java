package dev.hawser.server.store.leader;

import dev.hawser.kernel.runtime.Micros;
import java.util.HashMap;
import java.util.Map;

/**
 * Tells a vote that is stuck from one that is as late as all the others of its group.
 *
 * <p>Chasing a vote takes several messages, where the vote took one. If every late vote were chased, a group that is
 * working off a backlog would get several times the messages, and so stay late.
 */
final class VoteDelays {
    private static final long LEAST_PATIENCE_MICROS = Micros.ofMillis(15);
    private static final long MOST_PATIENCE_MICROS = Micros.ofMillis(250);
    private static final int SMOOTHING = 8;

    private final Map<Integer, Long> usualMicrosByGroup = new HashMap<>();

    /** Notes that a group's vote has come by the direct way, so long after this group began to wait. */
    void onVote(int group, long waitedMicros) {
        long usualMicros = usualMicrosByGroup.getOrDefault(group, 0L);
        usualMicrosByGroup.put(
                group, usualMicros + (Math.min(waitedMicros, MOST_PATIENCE_MICROS) - usualMicros) / SMOOTHING);
    }

    /** Returns how long a group's vote may take before it is chased. */
    long patienceMicros(int group) {
        long usualMicros = usualMicrosByGroup.getOrDefault(group, 0L);
        return Math.max(LEAST_PATIENCE_MICROS, Math.min(3 * usualMicros, MOST_PATIENCE_MICROS));
    }
}
