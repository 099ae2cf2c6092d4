package dev.hawser.server.peers;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.objects.LogEntry;
import java.util.Arrays;
import java.util.BitSet;

/** The entries of one step of a feed. They are parsed once, however many hubs then take their shares out of them. */
public final class FeedEntries {
    private static final int USUAL_ENTRY_BYTES = 128;

    private final byte[] bytes;

    /** The share of each run of entries, and where the run ends. */
    private int[] runs;

    private int runCount;

    public FeedEntries(byte[] bytes) {
        this.bytes = bytes;
        runs = new int[2 + 2 * Math.min(1_024, bytes.length / USUAL_ENTRY_BYTES)];
        for (var in = new ByteReader(bytes); in.hasMore(); ) {
            int share = in.readInt();
            LogEntry.readTime(in);
            in.skipBytes();
            if (runCount == 0 || shareOf(runCount - 1) != share) {
                runs = 2 * runCount < runs.length ? runs : Arrays.copyOf(runs, 4 * runCount);
                runs[2 * runCount++] = share;
            }
            runs[2 * runCount - 1] = in.position();
        }
    }

    /** Returns those that pass the filter, in their order. If all do, they are not copied. */
    public Slice passing(FeedFilter filter) {
        var passed = new BitSet(runCount);
        int length = 0;
        for (int run = 0; run < runCount; run++) {
            if (filter.passes(shareOf(run))) {
                passed.set(run);
                length += startOf(run + 1) - startOf(run);
            }
        }
        if (length == bytes.length) {
            return Slice.of(bytes);
        }
        var out = new ByteWriter(length);
        for (int run = passed.nextSetBit(0); run >= 0; run = passed.nextSetBit(run + 1)) {
            out.writeRaw(bytes, startOf(run), startOf(run + 1) - startOf(run));
        }
        return out.toSlice();
    }

    private int shareOf(int run) {
        return runs[2 * run];
    }

    private int startOf(int run) {
        return run == 0 ? 0 : runs[2 * run - 1];
    }
}
