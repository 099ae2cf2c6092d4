package dev.hawser.kernel.keys;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** The name of an object within its share: bytes, ordered as unsigned numbers. */
public final class Key implements Span, Comparable<Key> {
    /** The longest key that a transaction may name. */
    public static final int MAX_BYTES = 1024;

    /** The longest key of all: appends, lists and range ends make keys a little longer than the ones named. */
    public static final int MAX_DERIVED_BYTES = MAX_BYTES + 64;

    public static final Key EMPTY = new Key(new byte[0]);

    /** Keys from this one up belong to the system, and no transaction may write them. */
    public static final Key RESERVED = new Key(new byte[] {(byte) 0xFF});

    private final byte[] bytes;

    /** Worked out when it is first asked for. Threads that race to do so get the same. */
    private int hash;

    private Key(byte[] bytes) {
        this.bytes = bytes;
    }

    /** Wraps the bytes, which nobody may change afterwards. */
    public static Key wrap(byte[] bytes) {
        return new Key(bytes);
    }

    public static Key of(String text) {
        return new Key(text.getBytes(StandardCharsets.UTF_8));
    }

    /** Returns the key's own array, which must not be changed. */
    public byte[] bytes() {
        return bytes;
    }

    public int length() {
        return bytes.length;
    }

    public Key plus(byte[] suffix) {
        byte[] joined = Arrays.copyOf(bytes, bytes.length + suffix.length);
        System.arraycopy(suffix, 0, joined, bytes.length, suffix.length);
        return new Key(joined);
    }

    /** Appends a number in eight bytes, so that numbers that are not negative keep their order. */
    public Key plusLong(long number) {
        return plus(new ByteWriter(Long.BYTES).writeLong(number).toArray());
    }

    /** Returns the lowest key above this one. */
    public Key successor() {
        return new Key(Arrays.copyOf(bytes, bytes.length + 1));
    }

    public boolean isReserved() {
        return bytes.length > 0 && beginsReserved(bytes[0]);
    }

    public static boolean beginsReserved(byte first) {
        return first == RESERVED.bytes[0];
    }

    @Override
    public Key from() {
        return this;
    }

    @Override
    public boolean contains(Key key) {
        return equals(key);
    }

    public void write(ByteWriter out) {
        out.writeBytes(bytes);
    }

    public static Key read(ByteReader in) {
        return new Key(in.readRaw(readLength(in)));
    }

    /** Reads the length that precedes a key's bytes. */
    public static int readLength(ByteReader in) {
        int length = in.readInt();
        ByteReader.require(length <= MAX_DERIVED_BYTES, "a key is too long");
        return length;
    }

    @Override
    public int compareTo(Key other) {
        return Arrays.compareUnsigned(bytes, other.bytes);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Key that && Arrays.equals(bytes, that.bytes);
    }

    @Override
    public int hashCode() {
        if (hash == 0) {
            hash = KeyHash.of(bytes, 0, bytes.length);
        }
        return hash;
    }

    /** Shows printable ASCII as it is, and other bytes as {@code \xNN}. */
    @Override
    public String toString() {
        var text = new StringBuilder();
        for (byte next : bytes) {
            if (next >= ' ' && next <= '~' && next != '\\') {
                text.append((char) next);
            } else {
                text.append("\\x").append(HexFormat.of().toHexDigits(next));
            }
        }
        return text.toString();
    }
}
