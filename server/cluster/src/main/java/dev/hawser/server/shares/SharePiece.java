package dev.hawser.server.shares;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.wire.Bookmark;

/**
 * A piece of a moving share, as its source sends it and its target logs it. The pieces of one <em>pass</em> are cut from one moment of the
 * share, and have all that was written after the time {@code since}.
 *
 * @param cutAt how far the source's log had got at that moment
 * @param since 0 for a pass that has the whole share
 * @param number counts the pieces of the pass from 0
 * @param through the share's closed time at that moment, so whatever the pass lacks has a later time
 * @param sealed whether the share had been sealed by then, in which case {@code through} is the time of the seal
 * @param data for {@link ShareObjects#load}
 */
public record SharePiece(
        int share,
        int move,
        Bookmark cutAt,
        long since,
        int number,
        boolean last,
        long through,
        boolean sealed,
        byte[] data) {

    public void write(ByteWriter out) {
        cutAt.write(out.writeVarint(share).writeVarint(move));
        out.writeVarint(since).writeVarint(number);
        out.writeBoolean(last).writeVarint(through).writeBoolean(sealed).writeBytes(data);
    }

    public static SharePiece read(ByteReader in) {
        return new SharePiece(
                in.readInt(),
                in.readInt(),
                Bookmark.read(in),
                in.readVarint(),
                in.readInt(),
                in.readBoolean(),
                in.readVarint(),
                in.readBoolean(),
                in.readBytes());
    }
}
