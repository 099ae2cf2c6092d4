package dev.hawser.server.gateway;

import dev.hawser.kernel.runtime.Micros;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when a gateway refers some of its processes to others, as to one that has been restarted and has none.
 *
 * <p>Every gateway decides for itself, from the counts in heartbeats. A process only ever goes from a fuller gateway to an
 * emptier one, and the gap that starts this is much wider than the one that ends it, so nobody is sent back and forth.
 * Gateways are compared in pairs, since some may be empty on purpose. See {@code journal/even-gateways.md}.
 */
final class Balance {
    /** The counts in heartbeats are well under a round old, so the last round's moves show in them. */
    static final long ROUND_MICROS = Micros.ofMillis(500);

    private static final Logger LOG = LoggerFactory.getLogger(Balance.class);

    /** Moves begin when another gateway has less by a third, and by more than a few. */
    private static final int WIDE_GAP_DIVISOR = 3;

    private static final int FEW = 3;

    /** They end when it has less by only a tenth. */
    private static final int NARROW_GAP_DIVISOR = 10;

    private static final int MOST_AT_ONCE = 16;

    private final int self;
    private final long patienceMicros;

    /** The gateways to which the gap is wide, or has been so for long enough and is not yet narrow. */
    private final Map<Integer, Long> unevenSinceMicros = new TreeMap<>();

    private boolean referring;

    /**
     * What to do in one round.
     *
     * @param servers where processes should go, the emptiest first
     * @param atOnce how many processes may be on their way
     */
    record Advice(List<Integer> servers, int atOnce) {}

    /** The patience is how long a gap must last. */
    Balance(int self, long patienceMicros) {
        this.self = self;
        this.patienceMicros = patienceMicros;
    }

    /** Takes how many processes each healthy gateway has, and returns null if none should move. */
    @Nullable
    Advice review(Map<Integer, Integer> processes, long nowMicros) {
        int own = processes.getOrDefault(self, 0);
        noteGaps(processes, own, nowMicros);
        // Each fuller gateway may be sending one too, and would together overfill the empty one.
        long fuller = processes.entrySet().stream()
                .filter(other -> other.getValue() > own || (other.getValue() == own && other.getKey() < self))
                .count();
        List<Map.Entry<Integer, Integer>> takers = processes.entrySet().stream()
                .filter(other -> hasLasted(other.getKey(), nowMicros) && own - other.getValue() - fuller > 1)
                .sorted(Map.Entry.comparingByValue())
                .toList();
        List<Integer> emptier = takers.stream().map(Map.Entry::getKey).toList();
        long total = processes.values().stream().mapToLong(Integer::longValue).sum();
        boolean refers = !emptier.isEmpty() && (long) own * processes.size() > total;
        if (refers && !referring) {
            LOG.info("Referring processes to servers {}, as the gateways have {}", emptier, processes);
        }
        referring = refers;
        if (!refers) {
            return null;
        }
        int narrowestGap = own - takers.get(takers.size() - 1).getValue();
        return new Advice(emptier, Math.max(1, Math.min(narrowestGap / (2 * processes.size()), MOST_AT_ONCE)));
    }

    private boolean hasLasted(int server, long nowMicros) {
        Long sinceMicros = unevenSinceMicros.get(server);
        return sinceMicros != null && nowMicros - sinceMicros >= patienceMicros;
    }

    private void noteGaps(Map<Integer, Integer> processes, int own, long nowMicros) {
        unevenSinceMicros.keySet().retainAll(processes.keySet());
        processes.forEach((server, count) -> {
            if (own - count > Math.max(FEW, own / WIDE_GAP_DIVISOR)) {
                unevenSinceMicros.putIfAbsent(server, nowMicros);
            } else if (!hasLasted(server, nowMicros) || own - count <= Math.max(1, own / NARROW_GAP_DIVISOR)) {
                unevenSinceMicros.remove(server);
            }
        });
    }
}
