package dev.hawser.server.peers;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.wire.Bookmark;

/** How far the leader of a term had committed its group's log.  */
public record Progress(int term, Bookmark bookmark) {

    public void write(ByteWriter out) {
        bookmark.write(out.writeVarint(term));
    }

    public static Progress read(ByteReader in) {
        return new Progress(in.readInt(), Bookmark.read(in));
    }
}
