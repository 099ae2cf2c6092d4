package dev.hawser.kernel.lookup;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.keys.Span;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The first objects of a range, or the last.
 *
 * @param keys if it has any, only their objects are selected. They rise, and lie in the range
 */
public record Selection(KeyRange range, int limit, boolean backwards, List<Key> keys) {
    public static final int MAX_KEYS = 1_000;
    private static final int OF_KEYS = 173;

    public Selection(KeyRange range, int limit, boolean backwards) {
        this(range, limit, backwards, List.of());
    }

    public static Selection ofKeys(List<Key> rising) {
        var range = new KeyRange(rising.get(0), rising.get(rising.size() - 1).successor());
        return new Selection(range, Integer.MAX_VALUE, false, rising);
    }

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
        out.writeVarint(limit);
        if (keys.isEmpty()) {
            out.writeBoolean(backwards);
        } else {
            out.writeByte(OF_KEYS).writeList(keys, Key::write);
        }
    }

    public static Selection read(ByteReader in) {
        KeyRange range = KeyRange.read(in);
        int limit = in.readInt();
        int kind = in.readByte();
        ByteReader.require(kind <= 1 || kind == OF_KEYS, "a selection is of an unknown kind");
        var selection = kind == OF_KEYS
                ? new Selection(range, Integer.MAX_VALUE, false, readKeys(range, in))
                : new Selection(range, limit, kind == 1);
        ByteReader.require(selection.limit > 0, "a selection has no room for an object");
        ByteReader.require(selection.range.to().compareTo(Key.RESERVED) <= 0, "a reserved key is selected");
        return selection;
    }

    private static List<Key> readKeys(KeyRange range, ByteReader in) {
        List<Key> keys = in.readList(Key::read);
        ByteReader.require(!keys.isEmpty() && keys.size() <= MAX_KEYS, "a selection names no keys, or too many");
        for (int i = 0; i < keys.size(); i++) {
            ByteReader.require(
                    range.contains(keys.get(i)) && (i == 0 || keys.get(i - 1).compareTo(keys.get(i)) < 0),
                    "the keys of a selection do not rise within its range");
        }
        return keys;
    }
}
