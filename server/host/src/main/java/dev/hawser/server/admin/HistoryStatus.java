package dev.hawser.server.admin;

import dev.hawser.server.directory.Layout;
import dev.hawser.server.store.history.HistoryReport;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * How much history each store has, and how far behind each consumer is.
 *
 * @param merging whether the stores of groups that have been merged, or recovered elsewhere, are still needed, as group 1's may lack their history
 */
public record HistoryStatus(List<Store> stores, List<HistoryReport.ConsumerLag> consumers, boolean merging) {
    /** The alert for a consumer has the same limit. */
    private static final double WORRYING_USE = 0.5;

    /** See {@link HistoryReport}. */
    public record Store(
            int server,
            long bytes,
            long wholeMicros,
            boolean fetching,
            @Nullable String shortage,
            boolean refusesWrites) {}

    static HistoryStatus of(Layout layout, Map<Integer, Survey.Reply> replies) {
        List<Store> stores = new ArrayList<>();
        Map<String, HistoryReport.ConsumerLag> consumers = new TreeMap<>();
        new TreeMap<>(replies).forEach((server, reply) -> {
            HistoryReport history = reply.report().history();
            if (!reply.report().replicas().isEmpty() || history.bytes() > 0) {
                stores.add(new Store(
                        server,
                        history.bytes(),
                        history.wholeMicros(),
                        history.fetching(),
                        history.shortage(),
                        history.refusesWrites()));
            }
            history.consumers()
                    .forEach(lag -> consumers.merge(
                            lag.name(),
                            lag,
                            (one, other) -> one.retentionUsed() <= other.retentionUsed() ? one : other));
        });
        boolean merging = layout.groupCount() == 1
                && (layout.highestGroup() > 1 || layout.storeSet().isFirst())
                && !layout.storeSet().members().isEmpty();
        return new HistoryStatus(stores, List.copyOf(consumers.values()), merging);
    }

    List<String> problems() {
        List<String> problems = new ArrayList<>();
        for (Store store : stores) {
            if (store.refusesWrites) {
                problems.add(
                        ("all writes but deletes are refused, as the disk of server %d is full of history that a consumer has yet to read."
                                        + " Make room on it, or start or remove the consumer that 'hawser consumers' shows furthest behind")
                                .formatted(store.server));
            } else if (store.shortage != null) {
                problems.add(
                        "server %d keeps less history than it is set to, as %s. Commits go on. See 'Behind the retention' in docs/history.md"
                                .formatted(store.server, store.shortage));
            }
        }
        for (HistoryReport.ConsumerLag consumer : consumers) {
            if (consumer.retentionUsed() >= 1) {
                problems.add(
                        "consumer '%s' has missed commits that are no longer retained. See 'Behind the retention' in docs/history.md"
                                .formatted(consumer.name()));
            } else if (consumer.retentionUsed() >= WORRYING_USE) {
                problems.add(
                        ("consumer '%s' is behind by %d%% of the history that can be kept. Start it, raise 'history.size' and 'history.seconds',"
                                        + " or run 'hawser consumers --remove %1$s'")
                                .formatted(consumer.name(), (int) (100 * consumer.retentionUsed())));
            }
        }
        return problems;
    }
}
