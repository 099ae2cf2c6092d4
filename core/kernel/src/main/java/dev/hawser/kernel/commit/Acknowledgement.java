package dev.hawser.kernel.commit;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * What an attempt says of the earlier outcomes of its id's origin. Each acknowledgement stays true for ever, so a group may take them late, twice,
 * out of order or not at all.
 */
public sealed interface Acknowledgement {
    Acknowledgement NONE = new HeardThrough(0);

    /** Returns the highest cluster time that it names. */
    long highestTime();

    void write(ByteWriter out);

    /** For ids that the application made: the sender has heard the outcome of each commit of the origin up to this time. */
    record HeardThrough(long time) implements Acknowledgement {
        @Override
        public long highestTime() {
            return time;
        }

        @Override
        public void write(ByteWriter out) {
            out.writeByte(0).writeVarint(time);
        }
    }

    /** For ids that the library made: the callers have been given the outcomes of all the origin's ids that were born in these ranges. */
    record Delivered(List<Births> ranges) implements Acknowledgement {
        public static final int MAX_RANGES = 8;

        @Override
        public long highestTime() {
            long highest = 0;
            for (Births range : ranges) {
                highest = Math.max(highest, range.to());
            }
            return highest;
        }

        @Override
        public void write(ByteWriter out) {
            out.writeByte(1 + ranges.size());
            for (Births range : ranges) {
                out.writeVarint(range.from()).writeVarint(range.to() - range.from());
            }
        }
    }

    /** The births from the first number up to, and not including, the second. */
    record Births(long from, long to) {}

    static void skip(ByteReader in) {
        int ranges = in.readByte() - 1;
        for (int numbers = ranges < 0 ? 1 : 2 * ranges; numbers > 0; numbers--) {
            in.skipVarint();
        }
    }

    static Acknowledgement read(ByteReader in) {
        int count = in.readByte() - 1;
        if (count < 0) {
            return new HeardThrough(in.readVarint());
        }
        ByteReader.require(count <= Delivered.MAX_RANGES, "an acknowledgement has too many ranges");
        List<Births> ranges = new ArrayList<>(count);
        while (ranges.size() < count) {
            long from = in.readVarint();
            long to = from + in.readVarint();
            ByteReader.require(to > from, "an acknowledgement has an empty range");
            ranges.add(new Births(from, to));
        }
        return new Delivered(ranges);
    }
}
