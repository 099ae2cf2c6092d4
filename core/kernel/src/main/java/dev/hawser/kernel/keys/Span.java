package dev.hawser.kernel.keys;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;

/** One key, or a range of them. */
public sealed interface Span permits Key, KeyRange {
    /** Returns the lowest key that the span holds. */
    Key from();

    boolean contains(Key key);

    default boolean overlaps(Span other) {
        return contains(other.from()) || other.contains(from());
    }

    static void write(Span span, ByteWriter out) {
        if (span instanceof KeyRange range) {
            range.write(out.writeBoolean(true));
        } else {
            span.from().write(out.writeBoolean(false));
        }
    }

    static Span read(ByteReader in) {
        return in.readBoolean() ? KeyRange.read(in) : Key.read(in);
    }
}
