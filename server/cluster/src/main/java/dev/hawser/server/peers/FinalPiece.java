package dev.hawser.server.peers;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.Slice;
import java.util.List;

/**
 * A part of the final state of a group that has ended its log, on its way into the survivor's.
 *
 * @param highestTime the group has given out and pledged no later time
 * @param number counts from 0, and the first piece replaces all that came before it
 * @param chunks as in the group's checkpoints
 */
public record FinalPiece(int group, long highestTime, int number, boolean last, List<Slice> chunks) {
    public void write(ByteWriter out) {
        out.writeVarint(group).writeVarint(highestTime).writeVarint(number).writeBoolean(last);
        out.writeList(chunks, (Slice chunk, ByteWriter list) -> list.writeSlice(chunk));
    }

    public static FinalPiece read(ByteReader in) {
        return new FinalPiece(
                in.readInt(), in.readVarint(), in.readInt(), in.readBoolean(), in.readList(ByteReader::readSlice));
    }
}
