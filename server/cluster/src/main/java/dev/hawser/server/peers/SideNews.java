package dev.hawser.server.peers;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import java.util.List;

/**
 * What a leader's answers pass on of the warnings of lanes that lack a majority of the stores.
 *
 * @param groups those that every {@code ToGroup.OnSide} in force names. It is empty if there is none
 * @param since the group's index when that last changed, or when this leader began. It shows a warning that came and went unseen
 */
public record SideNews(List<Integer> groups, long since) {
    public static final SideNews NONE = new SideNews(List.of(), 0);

    /** Tells whether some lane may commit in the group that has said this, without regard to the other one. */
    public boolean leavesOut(int otherGroup) {
        return !groups.isEmpty() && !groups.contains(otherGroup);
    }

    void write(ByteWriter out) {
        out.writeInts(groups).writeVarint(since);
    }

    static SideNews read(ByteReader in) {
        return new SideNews(in.readList(ByteReader::readInt), in.readVarint());
    }
}
