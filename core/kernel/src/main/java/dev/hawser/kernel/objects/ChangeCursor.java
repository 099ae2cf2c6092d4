package dev.hawser.kernel.objects;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.Bytes;
import dev.hawser.kernel.keys.Key;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Stands on one encoded {@link Change} at a time, and copies nothing. Every copy of a share goes through every change,
 * and decoding them all into objects was most of what a process allocated.
 */
public final class ChangeCursor {
    public static final int PUT = 1;
    public static final int DELETE = 2;
    public static final int PATCH = 3;
    public static final int ADD = 4;

    private static final byte RESERVED_BYTE = Key.RESERVED.bytes()[0];

    private byte[] array = Fields.NONE;
    private int kind;
    private int start;
    private int keyStart;
    private int keyEnd;
    private int dataStart;
    private int end;

    /** Moves to the change that starts at the position, and does not reach past the limit. */
    public ChangeCursor moveTo(byte[] changes, int position, int limit) {
        ByteReader.require(position < limit, "the message is cut short");
        array = changes;
        start = position;
        kind = changes[position];
        long key = Bytes.extentAt(changes, position + 1, limit);
        keyStart = Bytes.startOf(key);
        keyEnd = Bytes.endOf(key);
        ByteReader.require(keyEnd - keyStart <= Key.MAX_DERIVED_BYTES, "a key is too long");
        if (kind == PATCH || kind == PUT) {
            long data = Bytes.extentAt(changes, keyEnd, limit);
            dataStart = Bytes.startOf(data);
            end = Bytes.endOf(data);
        } else {
            end = kind == DELETE ? keyEnd : endOfAdd(limit);
        }
        return this;
    }

    private int endOfAdd(int limit) {
        ByteReader.require(kind == ADD, "a write stands where only a change may");
        var in = new ByteReader(array, keyEnd, limit - keyEnd);
        in.readSigned();
        return in.position();
    }

    /** Lets go of the array. */
    public void release() {
        array = Fields.NONE;
        end = 0;
    }

    public byte[] array() {
        return array;
    }

    public int start() {
        return start;
    }

    public int end() {
        return end;
    }

    public int keyStart() {
        return keyStart;
    }

    public int keyEnd() {
        return keyEnd;
    }

    public boolean hasKey(Key key) {
        return Bytes.compare(array, keyStart, keyEnd, key.bytes(), 0, key.length()) == 0;
    }

    public boolean hasReservedKey() {
        return keyEnd > keyStart && array[keyStart] == RESERVED_BYTE;
    }

    /** Tells whether it is a patch or an add, whose result depends on the object before. */
    public boolean isPartial() {
        return kind == PATCH || kind == ADD;
    }

    /** Tells whether it has the same result whether or not the other change comes just before it. */
    public boolean supersedes(ChangeCursor earlier) {
        return Bytes.compare(array, keyStart, keyEnd, earlier.array, earlier.keyStart, earlier.keyEnd) == 0
                && supersedesOnSameKey(earlier);
    }

    /** Tells the same of a change that is known to have its key. */
    public boolean supersedesOnSameKey(ChangeCursor earlier) {
        return !isPartial()
                || (kind == PATCH
                        && earlier.kind == PATCH
                        && Fields.namesAll(array, dataStart, end, earlier.array, earlier.dataStart, earlier.end));
    }

    public boolean isAdd() {
        return kind == ADD;
    }

    public boolean isPatch() {
        return kind == PATCH;
    }

    public boolean isDelete() {
        return kind == DELETE;
    }

    public Key key() {
        return Key.wrap(Arrays.copyOfRange(array, keyStart, keyEnd));
    }

    /** Does what {@link Change#applyTo} does. */
    public byte @Nullable [] applyTo(byte @Nullable [] before) {
        return switch (kind) {
            case PUT -> Arrays.copyOfRange(array, dataStart, end);
            case PATCH -> {
                byte[] object = before == null ? Fields.NONE : before;
                yield Fields.merge(object, 0, object.length, array, dataStart, end);
            }
            default -> decode().applyTo(before);
        };
    }

    public Change decode() {
        return Change.read(new ByteReader(array, start, end() - start));
    }

    int kind() {
        return kind;
    }

    /** Returns where a put's object or a patch's fields start. They reach to the change's end. */
    public int dataStart() {
        return dataStart;
    }
}
