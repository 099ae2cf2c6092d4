package dev.hawser.server.store.ledger;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * How old a group's times are at least. It has a clock that runs only while outcomes age, and marks of the time up to which the group had
 * settled at some readings of that clock. A mark may be dropped at any time, as that only makes some times seem younger.
 */
public final class Ages {
    private static final int MAX_MARKS = 2_048;

    private record Mark(long clockMicros, long settled) {}

    private final List<Mark> marks = new ArrayList<>();
    private long clockMicros;

    public long clockMicros() {
        return clockMicros;
    }

    /** Moves the clock on, and marks the time that has been settled by now. */
    public void advance(long micros, long settled) {
        clockMicros += micros;
        if (marks.isEmpty() || micros > 0) {
            marks.add(new Mark(clockMicros, settled));
        }
        if (marks.size() > MAX_MARKS) {
            dropClosestMark();
        }
    }

    /** Returns a time that was settled at least so long ago, or 0. */
    public long settledAgo(long micros) {
        long settled = 0;
        for (int i = 0; i < marks.size() && marks.get(i).clockMicros <= clockMicros - micros; i++) {
            settled = marks.get(i).settled;
        }
        return settled;
    }

    /** Drops the marks of earlier times, whose age no longer matters. */
    public void forgetBefore(long time) {
        marks.removeIf(mark -> mark.settled < time);
    }

    public void write(ByteWriter out) {
        out.writeVarint(clockMicros)
                .writeList(marks, (mark, to) -> to.writeVarint(mark.clockMicros).writeVarint(mark.settled));
    }

    /** Fills an empty one with what {@link #write} wrote. */
    public void load(ByteReader in) {
        clockMicros = in.readVarint();
        marks.addAll(in.readList(from -> new Mark(from.readVarint(), from.readVarint())));
    }

    /** This leaves the marks about evenly spaced. */
    private void dropClosestMark() {
        int closest = 1;
        for (int i = 2; i < marks.size() - 1; i++) {
            if (gapWithout(i) < gapWithout(closest)) {
                closest = i;
            }
        }
        marks.remove(closest);
    }

    private long gapWithout(int mark) {
        return marks.get(mark + 1).clockMicros - marks.get(mark - 1).clockMicros;
    }
}
