package dev.hawser.server.gateway.hub;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.objects.LogEntry;
import java.util.Arrays;

/**
 * A log entry as it came in a feed.
 *
 * @param index that of the feed
 * @param encoded the entry's own bytes, which go on to processes as they are
 */
record FedEntry(long index, LogEntry entry, Slice encoded) implements Comparable<FedEntry> {
    /** Reads the entry at which a reader of some feed's entries stands. */
    static FedEntry read(long index, Slice entries, ByteReader in) {
        int start = in.position();
        LogEntry entry = LogEntry.read(in);
        return new FedEntry(index, entry, new Slice(entries.array(), start, in.position() - start));
    }

    /** Returns one that does not keep the rest of its feed alive. */
    FedEntry detached() {
        Slice own =
                Slice.of(Arrays.copyOfRange(encoded.array(), encoded.offset(), encoded.offset() + encoded.length()));
        return new FedEntry(index, LogEntry.read(own.reader()), own);
    }

    long time() {
        return entry.time();
    }

    @Override
    public int compareTo(FedEntry other) {
        return LogEntry.ORDER.compare(entry, other.entry);
    }
}
