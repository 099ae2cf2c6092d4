package dev.hawser.kernel.compute;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The values that an attempt's {@link Program}s have returned: for each, its ordinal and some encoded fields. It is kept with the outcome. */
public final class Returned {
    /** The most that one attempt may return from one group. */
    public static final int MAX_BYTES = 256 << 10;

    public static final Returned NONE = new Returned(new byte[0]);

    private final byte[] bytes;

    private Returned(byte[] bytes) {
        this.bytes = bytes;
    }

    public static Returned of(NavigableMap<Integer, byte[]> fieldsByOrdinal) {
        var out = new ByteWriter(32);
        fieldsByOrdinal.forEach((ordinal, fields) -> out.writeVarint(ordinal).writeBytes(fields));
        return new Returned(out.toArray());
    }

    public NavigableMap<Integer, byte[]> fieldsByOrdinal() {
        NavigableMap<Integer, byte[]> all = new TreeMap<>();
        for (var in = new ByteReader(bytes); in.hasMore(); ) {
            all.put(in.readInt(), in.readBytes());
        }
        return all;
    }

    /** Adds what another group knows. Repeats do no harm. */
    public Returned plus(Returned other) {
        if (isEmpty() || other.isEmpty()) {
            return isEmpty() ? other : this;
        }
        NavigableMap<Integer, byte[]> both = fieldsByOrdinal();
        both.putAll(other.fieldsByOrdinal());
        return of(both);
    }

    public boolean isEmpty() {
        return bytes.length == 0;
    }

    public int sizeBytes() {
        return bytes.length;
    }

    public void write(ByteWriter out) {
        out.writeBytes(bytes);
    }

    public static Returned read(ByteReader in) {
        int length = in.readInt();
        return length == 0 ? NONE : new Returned(in.readRaw(length));
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Returned that && Arrays.equals(bytes, that.bytes);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(bytes);
    }

    /** The application's data must not get into a log file. */
    @Override
    public String toString() {
        return bytes.length + " bytes";
    }
}
