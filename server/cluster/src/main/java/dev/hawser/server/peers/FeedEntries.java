package dev.hawser.server.peers;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.objects.LogEntry;
import java.util.Arrays;

/** The entries of one step of a feed. They are parsed once, however many hubs then take their shares out of them. */
public final class FeedEntries {
    private static final int USUAL_ENTRY_BYTES = 128;

    private final byte[] bytes;

    /** The share of each run of entries, and where the run ends. */
    private int[] runs;

    private int runCount;

    /** Room for the numbers of the runs that pass a filter. */
    private final int[] passed;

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
        passed = new int[runCount];
    }

    /** Returns those that pass the filter, in their order. If all do, they are not copied. */
    public Slice passing(FeedFilter filter) {
        return passing(filter, new ByteWriter(0));
    }

    /** Does the same, and copies into an empty writer. */
    public Slice passing(FeedFilter filter, ByteWriter room) {
        int count = 0;
        for (int run = 0; run < runCount; run++) {
            // A branch here would often be guessed wrong.
            passed[count] = run;
            count += filter.passes(shareOf(run)) ? 1 : 0;
        }
        if (count == runCount) {
            return Slice.of(bytes);
        }
        int length = 0;
        for (int i = 0; i < count; i++) {
            length += startOf(passed[i] + 1) - startOf(passed[i]);
        }
        room.reserve(length);
        for (int i = 0; i < count; i++) {
            room.writeRaw(bytes, startOf(passed[i]), startOf(passed[i] + 1) - startOf(passed[i]));
        }
        return room.toSlice();
    }

    private int shareOf(int run) {
        return runs[2 * run];
    }

    private int startOf(int run) {
        return run == 0 ? 0 : runs[2 * run - 1];
    }
}
