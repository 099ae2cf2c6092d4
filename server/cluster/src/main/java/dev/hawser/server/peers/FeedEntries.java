package dev.hawser.server.peers;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.objects.LogEntry;
import java.util.ArrayList;
import java.util.List;

/** The entries of one step of a feed. They are parsed once, however many hubs then take their shares out of them. */
public final class FeedEntries {
    /** Entries of one share that follow each other, and the bytes that they take. */
    private record Run(int share, int start, int end) {}

    private final byte[] bytes;
    private final List<Run> runs = new ArrayList<>();

    public FeedEntries(byte[] bytes) {
        this.bytes = bytes;
        for (var in = new ByteReader(bytes); in.hasMore(); ) {
            int start = in.position();
            int share = in.readInt();
            LogEntry.read(in);
            if (!runs.isEmpty() && runs.get(runs.size() - 1).share() == share) {
                start = runs.remove(runs.size() - 1).start();
            }
            runs.add(new Run(share, start, in.position()));
        }
    }

    /** Returns those that pass the filter, in their order. If all do, they are not copied. */
    public Slice passing(FeedFilter filter) {
        List<Run> passed = new ArrayList<>();
        int length = 0;
        for (Run run : runs) {
            if (filter.passes(run.share())) {
                passed.add(run);
                length += run.end() - run.start();
            }
        }
        if (length == bytes.length) {
            return Slice.of(bytes);
        }
        var out = new ByteWriter(length);
        passed.forEach(run -> out.writeRaw(bytes, run.start(), run.end() - run.start()));
        return out.toSlice();
    }
}
