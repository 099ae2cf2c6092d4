package dev.hawser.server.gateway.frames;

import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.keys.Cursor;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.keys.KeyRanges;
import dev.hawser.kernel.keys.Tree;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.wire.ResumePoint;
import dev.hawser.kernel.wire.Section;
import dev.hawser.server.gateway.hub.Entries;
import dev.hawser.server.memory.Room;
import dev.hawser.server.shares.ObjectTable;
import dev.hawser.server.shares.ShareCopy;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A fresh copy or a net change, as of the frame's own time: what a base has that is newer than some view, with the later entries
 * folded in. A busy share's tail can be many times as large as the share, and this is never much larger than the share.
 *
 * <p>It goes through the keys in their order, so a process that loses its link can go on from a {@link ResumePoint}.
 */
final class NetChangePiece implements Piece {
    private static final Key END = KeyRange.ALL.to();

    /** A section exceeds its room by one object. */
    private static final int USUAL_EXCESS_BYTES = 1024;

    /** What the process had when the piece began. */
    private final ResumePoint start;

    /** Whether the process has each key exactly as of its view, so that patches and adds can be sent as they are. */
    private final boolean isExact;

    private final Tree<Boolean> allDeletes;
    private final ObjectTable allObjects;
    private final FoldedChanges later;
    private Cursor<Boolean> deletes;
    private ObjectTable.Walk objects;
    private boolean hasDeletes;
    private boolean hasObjects;
    private long baseKeysLeft;
    private Section.Kind kind;
    private int lastSectionBytes;
    private boolean done;

    private NetChangePiece(
            Section.Kind kind, ResumePoint start, ObjectTable objects, Tree<Boolean> deletes, FoldedChanges later) {
        this.kind = kind;
        this.start = start;
        this.isExact = kind == Section.Kind.NET_CHANGE;
        this.allDeletes = deletes;
        this.allObjects = objects;
        this.later = later;
        baseKeysLeft = objects.size();
        walk(KeyRange.ALL);
    }

    private void walk(KeyRange keys) {
        deletes = allDeletes.scan(keys);
        objects = allObjects.scan(keys);
        hasDeletes = deletes.next();
        hasObjects = objects.next();
    }

    static NetChangePiece freshCopy(int share, ShareCopy base, Entries later) {
        var nothing = new ResumePoint(share, List.of());
        return new NetChangePiece(
                Section.Kind.FRESH_COPY, nothing, base.objects(), Tree.empty(), new FoldedChanges(later));
    }

    /** Is for a process whose view lies below the base. */
    static NetChangePiece since(long view, int share, ShareCopy base, Entries later) {
        return new NetChangePiece(
                Section.Kind.NET_CHANGE, allAt(view, share), base.objects(), base.deletes(), new FoldedChanges(later));
    }

    /** Is for a process that has kept a part of an earlier download. */
    static NetChangePiece resumed(ResumePoint point, ShareCopy base, Entries later) {
        return new NetChangePiece(
                Section.Kind.RESUMED_COPY, point, base.objects(), base.deletes(), new FoldedChanges(later));
    }

    /** Is for a process that has all that came before the changes. It knows no view, and so has no use for its resume points. */
    static Piece of(int share, FoldedChanges changes) {
        return new NetChangePiece(Section.Kind.NET_CHANGE, allAt(0, share), ObjectTable.empty(), Tree.empty(), changes);
    }

    private static ResumePoint allAt(long view, int share) {
        return new ResumePoint(share, List.of(new ResumePoint.Stretch(END, view)));
    }

    @Override
    public @Nullable Section next(Room room) {
        if (!later.fold(room)) {
            return null;
        }
        var changes = new ByteWriter(Math.min(room.bytes, 2 * lastSectionBytes) + USUAL_EXCESS_BYTES);
        for (; !done && room.work > 0 && changes.size() < room.bytes; room.work--) {
            done = !writeUntouched(changes, room) && room.allows(bytesOfNextKey()) && !writeNextKey(changes);
        }
        lastSectionBytes = changes.size();
        // Even an empty share needs its fresh or resumed copy, which replaces what the process had.
        if (changes.size() == 0 && !(done && kind != Section.Kind.NET_CHANGE)) {
            return null;
        }
        var section = new Section(share(), kind, changes.toSlice());
        kind = Section.Kind.NET_CHANGE;
        return section;
    }

    @Override
    public void skipToAnyOf(RangeFilter filter, Room room) {
        if (kind == Section.Kind.FRESH_COPY) {
            filter.onFreshCopy();
        }
        Key next = nextInBase();
        if (later.fold(room, key -> filter.ranges.takes(key) || filter.seeks(key))
                && next != null
                && mayPassOver(next, filter.ranges)) {
            walk(new KeyRange(filter.ceiling(next), END));
        }
    }

    /** A process that has a copy may hold keys of another form from anywhere in their collection, and must hear that they have gone. */
    private boolean mayPassOver(Key next, KeyRanges ranges) {
        return !ranges.takes(next)
                && (start.stretches().isEmpty() || ranges.formsFor(next).isEmpty());
    }

    @Override
    public int share() {
        return start.share();
    }

    @Override
    public boolean isDone() {
        return done;
    }

    @Override
    public long ownBytes() {
        return later.heldBytes();
    }

    /** Returns about how many keys it has yet to go through. */
    long keysLeft() {
        return baseKeysLeft + later.keysLeft();
    }

    /** Returns where a process stands that has the section that was made last, given the frame's view. */
    ResumePoint resumePoint(long view) {
        Key next = nextKey();
        return start.advancedTo(next == null ? END : next, view);
    }

    private @Nullable Key nextKey() {
        return lower(nextInBase(), later.firstKey());
    }

    private @Nullable Key nextInBase() {
        return lower(hasDeletes ? deletes.key() : null, hasObjects ? objects.key() : null);
    }

    static @Nullable Key lower(@Nullable Key one, @Nullable Key other) {
        return one == null || (other != null && other.compareTo(one) < 0) ? other : one;
    }

    /** Goes through some objects that are still as the base has them, and tells whether there were any. Most are, and need no decoding. */
    private boolean writeUntouched(ByteWriter out, Room room) {
        if (!hasObjects || start.stretches().size() > 1) {
            return false;
        }
        Key touched = lower(hasDeletes ? deletes.key() : null, later.firstKey());
        long since = start.viewOf(Key.EMPTY);
        Key end = start.stretches().isEmpty() ? END : start.stretches().get(0).end();
        int count = objects.countNearbyBelow(Objects.requireNonNull(lower(touched, end)));
        for (int left = count; left > 0 && out.size() < room.bytes; left--) {
            if (objects.time() > since) {
                if (!room.allows(objects.valueBytes())) {
                    break;
                }
                objects.writeAsPut(out);
            }
            hasObjects = objects.next();
            baseKeysLeft--;
            room.work--;
        }
        return count > 0;
    }

    private int bytesOfNextKey() {
        Key key = nextKey();
        return (hasObjects && objects.key().equals(key) ? objects.valueBytes() : 0)
                + (key != null && key.equals(later.firstKey()) ? later.firstBytes() : 0);
    }

    private boolean writeNextKey(ByteWriter out) {
        Key key = nextKey();
        if (key == null) {
            return false;
        }
        long lastWrite = 0;
        byte[] object = null;
        if (hasDeletes && deletes.key().equals(key)) {
            lastWrite = deletes.time();
            hasDeletes = deletes.next();
        }
        if (hasObjects && objects.key().equals(key)) {
            lastWrite = Math.max(lastWrite, objects.time());
            object = objects.value();
            hasObjects = objects.next();
            baseKeysLeft--;
        }
        long since = start.viewOf(key);
        boolean hasItAsInBase = isExact && lastWrite <= since;
        List<Change> changes = List.of();
        if (key.equals(later.firstKey())) {
            FoldedChanges.OfKey folded = later.takeFirst();
            changes = folded.changes;
            lastWrite = folded.time;
        }
        if (hasItAsInBase) {
            changes.forEach(change -> change.write(out));
        } else if (lastWrite > since) {
            writeWhole(key, object, changes, since != ResumePoint.NO_VIEW, out);
        }
        return true;
    }

    private static void writeWhole(
            Key key, byte @Nullable [] inBase, List<Change> changes, boolean mayHaveIt, ByteWriter out) {
        byte[] object = inBase;
        for (Change change : changes) {
            object = change.applyTo(object);
        }
        if (object != null) {
            new Change.Put(key, object).write(out);
        } else if (mayHaveIt) {
            new Change.Delete(key).write(out);
        }
    }
}
