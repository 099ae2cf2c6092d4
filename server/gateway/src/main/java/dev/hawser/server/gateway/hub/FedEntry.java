package dev.hawser.server.gateway.hub;

import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.objects.LogEntry;

/**
 * A log entry as it came in a feed.
 *
 * @param index that of the feed
 * @param encoded the entry's own bytes, which go on to processes as they are
 */
record FedEntry(long index, LogEntry entry, Slice encoded) implements Comparable<FedEntry> {
    long time() {
        return entry.time();
    }

    @Override
    public int compareTo(FedEntry other) {
        return LogEntry.ORDER.compare(entry, other.entry);
    }
}
