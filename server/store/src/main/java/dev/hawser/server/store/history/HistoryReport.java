package dev.hawser.server.store.history;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a store says of its history.
 *
 * @param wholeMicros how far back it has every commit of the groups that it holds
 * @param fetching whether it has yet to fetch some from other stores, which should stay until then
 * @param shortage why it keeps less than it is set to, if it does
 * @param refusesWrites whether its disk has no room left, as it has the last copy of what a consumer has yet to read
 * @param consumers empty unless it holds group 1
 */
public record HistoryReport(
        long bytes,
        long wholeMicros,
        boolean fetching,
        @Nullable String shortage,
        boolean refusesWrites,
        List<ConsumerLag> consumers) {
    static final String DISK_NEARLY_FULL = "its disk is nearly full";

    public static final HistoryReport NONE = new HistoryReport(0, 0, false, null, false, List.of());

    /**
     * How far a consumer's acknowledged position is behind.
     *
     * @param retentionUsed the part of the retention's time or size that this takes, in the group where that is most. At 1 the position is lost
     */
    public record ConsumerLag(String name, String pattern, long lagMicros, double retentionUsed) {}
}
