package dev.hawser.kernel.objects;

import dev.hawser.kernel.bytes.Bytes;

/** Stands on one of some {@link Fields} after another. It can be used again, and a step allocates nothing. */
final class FieldWalk {
    byte[] array = Fields.NONE;
    boolean present;
    int start;
    int nameStart;
    int nameEnd;
    int valueStart;
    int end;
    private int limit;

    static FieldWalk over(byte[] fields) {
        return new FieldWalk().startOn(fields, 0, fields.length);
    }

    FieldWalk startOn(byte[] fields, int from, int to) {
        array = fields;
        limit = to;
        end = from;
        advance();
        return this;
    }

    void advance() {
        start = end;
        present = start < limit;
        if (present) {
            long name = Bytes.extentAt(array, start, limit);
            nameStart = Bytes.startOf(name);
            nameEnd = Bytes.endOf(name);
            long value = Bytes.extentAt(array, nameEnd, limit);
            valueStart = Bytes.startOf(value);
            end = Bytes.endOf(value);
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

    int compareName(byte[] name, int from, int to) {
        return Bytes.compare(array, nameStart, nameEnd, name, from, to);
    }
}
