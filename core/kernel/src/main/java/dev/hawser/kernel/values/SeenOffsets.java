package dev.hawser.kernel.values;

import java.time.ZoneOffset;
import java.util.BitSet;
import java.util.List;

/** The offsets, such as {@code +01:00}, that the keys of a share have had. There are seldom more than a few. Immutable. */
public final class SeenOffsets {
    public static final SeenOffsets NONE = new SeenOffsets(new BitSet());

    private static final int MAX_MINUTES = 18 * 60;
    private static final int EARLIEST_COLON = "2027-01-05T10:00+01".length();

    /** Counted in minutes from the lowest. */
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
                all = all.with(key[colon - 3] == '+' ? minutes : -minutes);
            }
        }
        return all;
    }

    private SeenOffsets with(int minutes) {
        if (minutes == 0 || Math.abs(minutes) > MAX_MINUTES || seen.get(MAX_MINUTES + minutes)) {
            return this;
        }
        var more = (BitSet) seen.clone();
        more.set(MAX_MINUTES + minutes);
        return new SeenOffsets(more);
    }

    private static int twoDigits(byte[] key, int at) {
        return 10 * (key[at] - '0') + key[at + 1] - '0';
    }

    /** Leaves out that of zero. */
    List<ZoneOffset> toList() {
        return seen.stream()
                .mapToObj(bit -> ZoneOffset.ofTotalSeconds(60 * (bit - MAX_MINUTES)))
                .toList();
    }
}
