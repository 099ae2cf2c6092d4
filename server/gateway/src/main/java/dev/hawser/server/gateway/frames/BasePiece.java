package dev.hawser.server.gateway.frames;

import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.keys.Cursor;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.keys.Tree;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.wire.Section;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.server.gateway.lane.Outlet;
import dev.hawser.server.shares.ShareCopy;
import dev.hawser.server.shares.Stored;

/** What a base has that is newer than some view, or all of it. */
final class BasePiece implements Piece {
    /** A net change may pick a few keys out of millions, so the keys looked at are rationed as well as the bytes. */
    private static final int KEYS_PER_SECTION = 8_192;

    private final int share;
    private final long since;
    private final Cursor<Stored> objects;
    private final Cursor<Long> deletes;
    private boolean objectsDone;
    private Section.Kind kind;

    private BasePiece(int share, Tree<Stored> objects, Tree<Long> deletes, long since, Section.Kind kind) {
        this.share = share;
        this.since = since;
        this.objects = objects.scan(KeyRange.ALL);
        this.deletes = deletes.scan(KeyRange.ALL);
        this.kind = kind;
    }

    static BasePiece freshCopy(int share, ShareCopy base) {
        return new BasePiece(share, base.objects(), Tree.empty(), -1, Section.Kind.FRESH_COPY);
    }

    static BasePiece netChange(int share, ShareCopy base, long view) {
        return new BasePiece(share, base.objects(), base.deleteTimes(), view, Section.Kind.NET_CHANGE);
    }

    @Override
    public boolean writeSection(Outlet outlet, int roomBytes) {
        var changes = new ByteWriter(4096);
        boolean more = true;
        for (int keys = 0; more && keys < KEYS_PER_SECTION && changes.size() < roomBytes; keys++) {
            more = writeNextKey(changes);
        }
        if (changes.size() > 0 || kind == Section.Kind.FRESH_COPY) {
            outlet.send(new ToProcess.FramePart(new Section(share, kind, changes.toSlice())));
        }
        kind = Section.Kind.NET_CHANGE;
        return !more;
    }

    private boolean writeNextKey(ByteWriter changes) {
        if (!objectsDone && objects.next()) {
            Stored stored = objects.value();
            if (stored.time() > since) {
                new Change.Put(objects.key(), stored.object()).write(changes);
            }
            return true;
        }
        objectsDone = true;
        if (!deletes.next()) {
            return false;
        }
        if (deletes.value() > since) {
            new Change.Delete(deletes.key()).write(changes);
        }
        return true;
    }
}
