package dev.hawser.server.peers;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;

/**
 * The end of a share in one group. That group's feed has all of the share's entries up to the time, and says nothing of it from then on,
 * whatever its closed times are. The target's feed has all later entries.
 *
 * @param move the number of the share's move
 * @param time 0 if the group has lost the end of its log, so that the target may have entries which neither feed shows
 */
public record Seal(int share, int move, int target, long time) {
    void write(ByteWriter out) {
        out.writeVarint(share).writeVarint(move).writeVarint(target).writeVarint(time);
    }

    static Seal read(ByteReader in) {
        return new Seal(in.readInt(), in.readInt(), in.readInt(), in.readVarint());
    }
}
