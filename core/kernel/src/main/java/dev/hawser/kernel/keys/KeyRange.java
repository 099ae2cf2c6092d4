package dev.hawser.kernel.keys;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import java.util.Arrays;

/** The keys from {@code from} up to but not including {@code to}. It is never empty. */
public record KeyRange(Key from, Key to) implements Span {
    /** Every key that a transaction may write. */
    public static final KeyRange ORDINARY = new KeyRange(Key.EMPTY, Key.RESERVED);

    /** Every key that can exist, the system's included. */
    public static final KeyRange ALL = new KeyRange(Key.EMPTY, Key.RESERVED.plus(new byte[] {1}));

    public KeyRange {
        if (from.compareTo(to) >= 0) {
            throw new IllegalArgumentException("The range from " + from + " to " + to + " is empty");
        }
    }

    /** Returns the keys that start with the prefix, which must not be reserved. */
    public static KeyRange withPrefix(Key prefix) {
        byte[] bytes = prefix.bytes();
        for (int last = bytes.length - 1; last >= 0; last--) {
            if (bytes[last] != (byte) 0xFF) {
                byte[] end = Arrays.copyOf(bytes, last + 1);
                end[last]++;
                return new KeyRange(prefix, Key.wrap(end));
            }
        }
        return new KeyRange(prefix, Key.RESERVED);
    }

    @Override
    public boolean contains(Key key) {
        return from.compareTo(key) <= 0 && key.compareTo(to) < 0;
    }

    public void write(ByteWriter out) {
        from.write(out);
        to.write(out);
    }

    public static KeyRange read(ByteReader in) {
        Key from = Key.read(in);
        Key to = Key.read(in);
        ByteReader.require(from.compareTo(to) < 0, "a range is empty");
        return new KeyRange(from, to);
    }
}
