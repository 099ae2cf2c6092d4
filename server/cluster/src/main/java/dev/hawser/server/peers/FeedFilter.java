package dev.hawser.server.peers;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.objects.LogEntry;
import java.util.Collections;
import java.util.List;

/**
 * The shares of a group that one hub wants in its feed. Each feed names the filter that it was made with, so a hub never takes the absence
 * of a share's entries for proof that there were none.
 *
 * @param number rises with each change. A hub starts from a random one, so that a feed for its last run cannot pass.
 * @param shares in rising order. An empty list stands for all of them.
 */
public record FeedFilter(long number, List<Integer> shares) {
    public boolean passes(int share) {
        return shares.isEmpty() || Collections.binarySearch(shares, share) >= 0;
    }

    /** Returns those of a feed's entries that pass. If all do, they are not copied. */
    public Slice applyTo(byte[] entries) {
        if (shares.isEmpty()) {
            return Slice.of(entries);
        }
        var passed = new ByteWriter(0);
        int runStart = 0;
        for (var in = new ByteReader(entries); in.hasMore(); ) {
            int start = in.position();
            int share = in.readInt();
            LogEntry.read(in);
            if (!passes(share)) {
                passed.writeRaw(entries, runStart, start - runStart);
                runStart = in.position();
            }
        }
        return runStart == 0
                ? Slice.of(entries)
                : passed.writeRaw(entries, runStart, entries.length - runStart).toSlice();
    }

    void write(ByteWriter out) {
        out.writeLong(number).writeInts(shares);
    }

    static FeedFilter read(ByteReader in) {
        return new FeedFilter(in.readLong(), in.readList(ByteReader::readInt));
    }
}
