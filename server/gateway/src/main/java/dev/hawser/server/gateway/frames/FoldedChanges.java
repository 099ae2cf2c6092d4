package dev.hawser.server.gateway.frames;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.ChangeCursor;
import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.objects.LogEntry;
import dev.hawser.server.gateway.hub.Entries;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Boils some entries down to as few changes as have the same effect, which is nearly always one for each key.
 *
 * <p>Patches stay patches and adds stay adds. So it needs nothing but those entries, and the result is never larger than they are.
 * Large objects stay in the entries, which all sessions share, until their keys are taken.
 */
final class FoldedChanges {
    /** A change costs the work of looking at a few keys of a base, and of one more for so many bytes that are copied. */
    private static final int WORK_PER_CHANGE = 4;

    private static final int BYTES_PER_WORK = 256;

    /** An entry of the map, its list, and the records of a change. */
    private static final int HELD_BYTES_PER_KEY = 184;

    private static final int LEAST_SHARED_BYTES = 256;

    private final byte[] encoded;
    private final ByteReader log;
    private final ChangeCursor nextChange = new ChangeCursor();
    private ByteReader entry = new ByteReader(Fields.NONE);
    private final TreeMap<Key, OfKey> byKey = new TreeMap<>();
    private @Nullable Key firstKey;
    private long entryTime;
    private long bytes;
    private long sharedBytes;

    /** The map keeps the key of the first change, and each later change has a copy of its own. */
    private long keyBytes;

    /** The changes of one key in their order, and the time of the last. */
    static final class OfKey {
        final List<Change> changes = new ArrayList<>(1);
        long time;

        private boolean isSharedAPatch;

        /** A large object or patch that came before the changes. It is null once the key has been taken. */
        private @Nullable Slice shared;
    }

    FoldedChanges(Entries entries) {
        this(entries.encoded());
    }

    FoldedChanges(Slice entries) {
        encoded = entries.array();
        log = entries.reader();
    }

    /** Folds as much as the room has work for, and tells whether all is folded. */
    boolean fold(Piece.Room room) {
        return fold(room, key -> true);
    }

    /** Does the same, but passes over the changes of other keys. */
    boolean fold(Piece.Room room, Predicate<Key> isWanted) {
        while (entry.hasMore() || log.hasMore()) {
            if (room.work <= 0 || !room.allows(heldBytes())) {
                return false;
            } else if (entry.hasMore()) {
                int start = entry.position();
                if (!room.allows(
                        nextChange.moveTo(encoded, start, log.position()).end() - start)) {
                    return false;
                }
                Change change = Change.read(entry);
                room.work -= isWanted.test(change.key())
                        ? WORK_PER_CHANGE + sizeOf(add(change)) / BYTES_PER_WORK
                        : 1 + sizeOf(change) / BYTES_PER_WORK;
            } else {
                LogEntry next = LogEntry.read(log);
                entryTime = next.time();
                entry = next.changes().reader();
            }
        }
        return true;
    }

    /** Returns about how large the folded changes are. */
    long bytes() {
        return bytes + sharedBytes;
    }

    /** Returns at most about how much of the heap they take. */
    long heldBytes() {
        return bytes + keyBytes + (long) HELD_BYTES_PER_KEY * byKey.size();
    }

    int keysLeft() {
        return byKey.size();
    }

    /** Returns the lowest key that has not been taken. All must have been folded. */
    @Nullable
    Key firstKey() {
        if (firstKey == null && !byKey.isEmpty()) {
            firstKey = byKey.firstKey();
        }
        return firstKey;
    }

    /** Returns about how large the changes of the lowest key are. There must be one. */
    int firstBytes() {
        OfKey first = byKey.firstEntry().getValue();
        int total = first.shared == null ? 0 : first.shared.length();
        for (Change change : first.changes) {
            total += sizeOf(change);
        }
        return total;
    }

    /** Removes the changes of the lowest key, and returns them. There must be one. */
    OfKey takeFirst() {
        Map.Entry<Key, OfKey> first = byKey.pollFirstEntry();
        firstKey = null;
        OfKey ofKey = first.getValue();
        Slice shared = ofKey.shared;
        if (shared != null) {
            byte[] object = Arrays.copyOfRange(encoded, shared.offset(), shared.offset() + shared.length());
            List<Change> later = List.copyOf(ofKey.changes);
            ofKey.shared = null;
            ofKey.changes.clear();
            Change all = ofKey.isSharedAPatch
                    ? new Change.Patch(first.getKey(), object)
                    : new Change.Put(first.getKey(), object);
            for (Change change : later) {
                Change both = combine(all, change);
                if (both == null) {
                    ofKey.changes.add(all);
                }
                all = Objects.requireNonNullElse(both, change);
            }
            ofKey.changes.add(all);
        }
        return ofKey;
    }

    /** Takes the change that has just been read from the entry. */
    private Change add(Change next) {
        int keysBefore = byKey.size();
        OfKey ofKey = byKey.computeIfAbsent(next.key(), key -> new OfKey());
        ofKey.time = entryTime;
        List<Change> changes = ofKey.changes;
        keyBytes += byKey.size() > keysBefore ? next.key().length() : 0;
        if (ofKey.shared != null && (next instanceof Change.Put || next instanceof Change.Delete)) {
            bytes -= Integer.BYTES + next.key().length();
            sharedBytes -= ofKey.shared.length();
            ofKey.shared = null;
        }
        int length = dataBytesOf(next);
        boolean comesFirst = next instanceof Change.Put || (ofKey.shared == null && changes.isEmpty());
        if (comesFirst && length >= LEAST_SHARED_BYTES) {
            changes.forEach(change -> bytes -= sizeOf(change));
            changes.clear();
            // The encoding of a put or a patch ends with its fields.
            ofKey.isSharedAPatch = next instanceof Change.Patch;
            ofKey.shared = new Slice(encoded, entry.position() - length, length);
            bytes += Integer.BYTES + next.key().length();
            sharedBytes += length;
            return next;
        }
        Change last = next;
        while (!changes.isEmpty()) {
            Change both = combine(changes.get(changes.size() - 1), last);
            if (both == null) {
                break;
            }
            bytes -= sizeOf(changes.remove(changes.size() - 1));
            last = both;
        }
        changes.add(last);
        bytes += sizeOf(last);
        return last;
    }

    /** Returns one change with the effect of both, or null if one is a patch and the other an add. */
    private static @Nullable Change combine(Change first, Change second) {
        Key key = second.key();
        if (second instanceof Change.Put || second instanceof Change.Delete) {
            return second;
        } else if (first instanceof Change.Put || first instanceof Change.Delete) {
            byte[] object = second.applyTo(first.applyTo(null));
            return object == null ? new Change.Delete(key) : new Change.Put(key, object);
        } else if (first instanceof Change.Add one && second instanceof Change.Add other) {
            return new Change.Add(key, one.delta() + other.delta());
        } else if (first instanceof Change.Patch one && second instanceof Change.Patch other) {
            return new Change.Patch(key, Fields.combine(one.fields(), other.fields()));
        }
        return null;
    }

    private static int sizeOf(Change change) {
        return Integer.BYTES + change.key().length() + dataBytesOf(change);
    }

    private static int dataBytesOf(Change change) {
        return change instanceof Change.Put put
                ? put.object().length
                : change instanceof Change.Patch patch ? patch.fields().length : 0;
    }
}
