package dev.hawser.kernel.values;

import java.time.ZoneOffset;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/** The offsets, such as {@code +01:00}, that the keys of a share have had. There are seldom more than a few. Immutable. */
public final class SeenOffsets {
    public static final SeenOffsets NONE = new SeenOffsets(new BitSet());

    private static final int MAX_MINUTES = 18 * 60;
    private static final int EARLIEST_COLON = "2027-01-05T10:00+01".length();
    private static final int NEGATIVE = 1;
    private static final int WITH_SECONDS = 2;

    /** Has four bits for each number of minutes, by the two flags above. */
    private final BitSet seen;

    private SeenOffsets(BitSet seen) {
        this.seen = seen;
    }

    /** Adds whatever looks like an offset in the key that lies between two positions of an array. */
    public SeenOffsets with(byte[] key, int from, int to) {
        SeenOffsets all = this;
        for (int colon = from + EARLIEST_COLON; colon + 2 < to; colon++) {
            if (key[colon] == ':' && (key[colon - 3] == '+' || key[colon - 3] == '-')) {
                int minutes = 60 * twoDigits(key, colon - 2) + twoDigits(key, colon + 1);
                boolean hasSeconds = colon + 5 < to && key[colon + 3] == ':' && twoDigits(key, colon + 4) != 0;
                all = all.with(minutes, (key[colon - 3] == '-' ? NEGATIVE : 0) | (hasSeconds ? WITH_SECONDS : 0));
            }
        }
        return all;
    }

    private SeenOffsets with(int minutes, int flags) {
        int bit = 4 * minutes + flags;
        if (bit <= NEGATIVE || bit > 4 * MAX_MINUTES + NEGATIVE || seen.get(bit)) {
            return this;
        }
        var more = (BitSet) seen.clone();
        more.set(bit);
        return new SeenOffsets(more);
    }

    private static int twoDigits(byte[] key, int at) {
        return 10 * (key[at] - '0') + key[at + 1] - '0';
    }

    /** Leaves out that of zero. One with seconds stands for all of its minute. */
    List<ZoneOffset> toList() {
        return seen.stream()
                .flatMap(bit -> ((bit & WITH_SECONDS) == 0 ? IntStream.of(0) : IntStream.range(1, 60))
                        .map(seconds -> ((bit & NEGATIVE) == 0 ? 1 : -1) * (bit / 4 * 60 + seconds)))
                .mapToObj(ZoneOffset::ofTotalSeconds)
                .toList();
    }
}
