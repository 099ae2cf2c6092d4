package dev.hawser.kernel.wire;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import java.util.List;

/**
 * A bookmark as a process holds it. One that its group lacks stops the group, so the signature shows that a gateway of this cluster
 * gave it out. The process cannot check it, and only hands it back.
 */
public record SignedBookmark(Bookmark bookmark, long signature) {
    /** Returns that of a process which has seen nothing of the group. */
    public static SignedBookmark none(int group) {
        return new SignedBookmark(Bookmark.none(group), 0);
    }

    public int group() {
        return bookmark.group();
    }

    public long era() {
        return bookmark.era();
    }

    public long index() {
        return bookmark.index();
    }

    public boolean isNone() {
        return bookmark.isNone();
    }

    public void write(ByteWriter out) {
        bookmark.write(out);
        out.writeLong(signature);
    }

    public static List<SignedBookmark> readList(ByteReader in) {
        return Bookmark.readList(
                in, item -> new SignedBookmark(Bookmark.read(item), item.readLong()), SignedBookmark::group);
    }
}
