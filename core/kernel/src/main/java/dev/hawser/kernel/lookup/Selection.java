package dev.hawser.kernel.lookup;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.keys.Span;
import org.jspecify.annotations.Nullable;

/** The first objects of a range, or the last. */
public record Selection(KeyRange range, int limit, boolean backwards) {
    public static Selection of(Span span) {
        return span instanceof KeyRange range
                ? new Selection(range, Integer.MAX_VALUE, false)
                : new Selection(new KeyRange(span.from(), span.from().successor()), 1, false);
    }

    /** Returns the part of the range that a walk has seen when it stops at the key. */
    public KeyRange through(Key key) {
        return backwards ? new KeyRange(key, range.to()) : new KeyRange(range.from(), key.successor());
    }

    /** Returns what a walk has yet to see after a first part of the range, or null if that was all. */
    public @Nullable KeyRange after(KeyRange seen) {
        Key from = backwards ? range.from() : seen.to();
        Key to = backwards ? seen.from() : range.to();
        return from.compareTo(to) < 0 ? new KeyRange(from, to) : null;
    }

    public void write(ByteWriter out) {
        range.write(out);
        out.writeVarint(limit).writeBoolean(backwards);
    }

    public static Selection read(ByteReader in) {
        var selection = new Selection(KeyRange.read(in), in.readInt(), in.readBoolean());
        ByteReader.require(selection.limit > 0, "a selection has no room for an object");
        ByteReader.require(selection.range.to().compareTo(Key.RESERVED) <= 0, "a reserved key is selected");
        return selection;
    }
}
