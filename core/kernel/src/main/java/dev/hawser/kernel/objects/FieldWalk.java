package dev.hawser.kernel.objects;

import dev.hawser.kernel.bytes.ByteReader;
import java.util.Arrays;

/** Stands on one of some {@link Fields} after another. It can be used again, and a step allocates nothing. */
final class FieldWalk {
    private final ByteReader in = new ByteReader(Fields.NONE);
    byte[] array = Fields.NONE;
    boolean present;
    int start;
    int nameStart;
    int nameEnd;
    int valueStart;
    int end;

    static FieldWalk over(byte[] fields) {
        return new FieldWalk().startOn(fields, 0, fields.length);
    }

    FieldWalk startOn(byte[] fields, int from, int to) {
        array = fields;
        in.startOn(fields, from, to);
        end = from;
        advance();
        return this;
    }

    void advance() {
        start = end;
        present = in.hasMore();
        if (present) {
            nameStart = in.skipBytes();
            nameEnd = in.position();
            valueStart = in.skipBytes();
            end = in.position();
        }
    }

    boolean hasValue() {
        return end > valueStart;
    }

    /** Returns true only if a merge would write the field's two lengths as they are. A sender may have padded them. */
    boolean hasShortLengths() {
        return nameStart - start == 1 && valueStart - nameEnd == (end - valueStart < 128 ? 1 : 2);
    }

    /** Passes the fields whose names are below that of the other walk, and tells whether it then stands on that. */
    boolean skipTo(FieldWalk other) {
        for (; present; advance()) {
            int order = compareName(other.array, other.nameStart, other.nameEnd);
            if (order >= 0) {
                return order == 0;
            }
        }
        return false;
    }

    /** Names are short, and mostly differ at once, where a plain loop beats {@link Arrays#compareUnsigned}. */
    int compareName(byte[] name, int from, int to) {
        int length = nameEnd - nameStart;
        for (int i = 0; i < Math.min(length, to - from); i++) {
            int order = Byte.compareUnsigned(array[nameStart + i], name[from + i]);
            if (order != 0) {
                return order;
            }
        }
        return length - (to - from);
    }
}
