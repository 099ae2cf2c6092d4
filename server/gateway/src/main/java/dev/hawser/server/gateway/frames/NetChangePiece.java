package dev.hawser.server.gateway.frames;

import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.keys.Cursor;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.keys.Tree;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.wire.Section;
import dev.hawser.server.gateway.hub.Entries;
import dev.hawser.server.shares.ShareCopy;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A fresh copy or a net change, as of the frame's own time: what a base has that is newer than some view, with the later entries
 * folded in. A busy share's tail can be many times as large as the share, and this is never much larger than the share.
 */
final class NetChangePiece implements Piece {
    private static final long EVERYTHING = -1;

    private final int share;
    private final long since;
    private final Cursor<Boolean> deletes;
    private final Cursor<byte[]> objects;
    private final FoldedChanges later;
    private boolean hasDeletes;
    private boolean hasObjects;
    private Section.Kind kind;
    private boolean done;

    private NetChangePiece(int share, Tree<byte[]> objects, Tree<Boolean> deletes, long since, FoldedChanges later) {
        this.share = share;
        this.since = since;
        this.deletes = deletes.scan(KeyRange.ALL);
        this.objects = objects.scan(KeyRange.ALL);
        this.later = later;
        hasDeletes = this.deletes.next();
        hasObjects = this.objects.next();
        kind = since == EVERYTHING ? Section.Kind.FRESH_COPY : Section.Kind.NET_CHANGE;
    }

    static NetChangePiece freshCopy(int share, ShareCopy base, Entries later) {
        return new NetChangePiece(share, base.objects(), Tree.empty(), EVERYTHING, new FoldedChanges(later));
    }

    /** Is for a process whose view lies below the base. */
    static NetChangePiece since(long view, int share, ShareCopy base, Entries later) {
        return new NetChangePiece(share, base.objects(), base.deletes(), view, new FoldedChanges(later));
    }

    /** Is for a process that has all that came before the changes. */
    static NetChangePiece of(int share, FoldedChanges changes) {
        return new NetChangePiece(share, Tree.empty(), Tree.empty(), 0, changes);
    }

    @Override
    public @Nullable Section next(Room room) {
        if (!later.fold(room)) {
            return null;
        }
        var changes = new ByteWriter(Math.min(room.bytes, 4096));
        for (; !done && room.work > 0 && changes.size() < room.bytes; room.work--) {
            done = !writeNextKey(changes);
        }
        // Even an empty share needs its fresh copy, which drops what the process had.
        if (changes.size() == 0 && !(done && kind == Section.Kind.FRESH_COPY)) {
            return null;
        }
        var section = new Section(share, kind, changes.toSlice());
        kind = Section.Kind.NET_CHANGE;
        return section;
    }

    @Override
    public int share() {
        return share;
    }

    @Override
    public boolean isDone() {
        return done;
    }

    @Override
    public long ownBytes() {
        return later.heldBytes();
    }

    /** The base's deletes go first, as a later change may bring the key back. Its objects and the later changes then go in key order. */
    private boolean writeNextKey(ByteWriter out) {
        if (hasDeletes) {
            if (deletes.time() > since) {
                new Change.Delete(deletes.key()).write(out);
            }
            hasDeletes = deletes.next();
            return true;
        }
        Key changed = later.firstKey();
        if (changed == null && !hasObjects) {
            return false;
        }
        int order = changed == null ? -1 : hasObjects ? objects.key().compareTo(changed) : 1;
        byte[] object = order <= 0 && objects.time() > since ? objects.value() : null;
        List<Change> changes = order >= 0 ? later.takeFirst() : List.of();
        if (object != null || since == EVERYTHING) {
            writeWhole(changes.isEmpty() ? objects.key() : changes.get(0).key(), object, changes, out);
        } else {
            // The process has the object as it is in the base.
            changes.forEach(change -> change.write(out));
        }
        hasObjects = order <= 0 ? objects.next() : hasObjects;
        return true;
    }

    private void writeWhole(Key key, byte @Nullable [] inBase, List<Change> changes, ByteWriter out) {
        byte[] object = inBase;
        for (Change change : changes) {
            object = change.applyTo(object);
        }
        if (object != null) {
            new Change.Put(key, object).write(out);
        } else if (since != EVERYTHING) {
            new Change.Delete(key).write(out);
        }
    }
}
