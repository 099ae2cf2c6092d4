package dev.hawser.kernel.objects;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.MalformedException;
import dev.hawser.kernel.keys.Key;
import java.util.Arrays;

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

    private final ByteReader in = new ByteReader(Fields.NONE);
    private byte[] array = Fields.NONE;
    private int kind;
    private int start;
    private int keyStart;
    private int keyEnd;
    private int dataStart;

    /** Moves to the change that starts at the position, and does not reach past the limit. */
    public ChangeCursor moveTo(byte[] changes, int position, int limit) {
        array = changes;
        start = position;
        in.startOn(changes, position, limit);
        kind = in.readByte();
        keyStart = in.skipBytes();
        keyEnd = in.position();
        ByteReader.require(keyEnd - keyStart <= Key.MAX_DERIVED_BYTES, "a key is too long");
        switch (kind) {
            case PUT, PATCH -> dataStart = in.skipBytes();
            case DELETE -> {}
            case ADD -> in.readSigned();
            default -> throw new MalformedException("a write stands where only a change may");
        }
        return this;
    }

    /** Lets go of the array. */
    public void release() {
        array = Fields.NONE;
        in.startOn(array, 0, 0);
    }

    public byte[] array() {
        return array;
    }

    public int start() {
        return start;
    }

    public int end() {
        return in.position();
    }

    public int keyStart() {
        return keyStart;
    }

    public int keyEnd() {
        return keyEnd;
    }

    public boolean hasKey(Key key) {
        return Arrays.equals(array, keyStart, keyEnd, key.bytes(), 0, key.length());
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
        if (!Arrays.equals(array, keyStart, keyEnd, earlier.array, earlier.keyStart, earlier.keyEnd)) {
            return false;
        }
        return !isPartial() || (kind == PATCH && earlier.kind == PATCH && Fields.namesAll(fields(), earlier.fields()));
    }

    private FieldWalk fields() {
        return new FieldWalk().startOn(array, dataStart, end());
    }

    public boolean isAdd() {
        return kind == ADD;
    }

    public boolean isDelete() {
        return kind == DELETE;
    }

    public Key key() {
        return Key.wrap(Arrays.copyOfRange(array, keyStart, keyEnd));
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
