package dev.hawser.server.peers;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The times below which no view may stop that has a group together with another. A call may have read a commit of the group up to there, and
 * have returned, before the other group gave a lower time to a later commit.
 *
 * @param low the floor beside the groups that are {@code inTime}
 * @param high the floor beside any other group
 * @param inTime the groups that had logged each time between the two before such a call could return
 */
public record Floor(long low, long high, List<Integer> inTime) {
    public static final Floor NONE = new Floor(0, 0, List.of());

    public long beside(int otherGroup) {
        return inTime.contains(otherGroup) ? low : high;
    }

    /** Returns the floor once a further time is due, which only these groups have logged. */
    public Floor raisedTo(long time, List<Integer> logged) {
        return time <= high ? this : new Floor(inTime.containsAll(logged) ? low : high, time, logged);
    }

    static void write(@Nullable Floor floor, ByteWriter out) {
        out.writeBoolean(floor != null);
        if (floor != null) {
            out.writeVarint(floor.low).writeVarint(floor.high).writeInts(floor.inTime);
        }
    }

    static @Nullable Floor read(ByteReader in) {
        return in.readBoolean() ? new Floor(in.readVarint(), in.readVarint(), in.readList(ByteReader::readInt)) : null;
    }
}
