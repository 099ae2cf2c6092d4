package dev.hawser.kernel.values;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.MalformedException;
import dev.hawser.kernel.bytes.Slice;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.UUID;

/** Encodes and decodes each kind of value. Decoding throws {@link MalformedException} if the kind or payload is wrong. */
public final class Values {
    /** Shared, like every array that this class returns may be. Nobody changes them. */
    public static final byte[] NULL = Tag.NULL.start(0).toArray();

    private static final byte[] FALSE = Tag.FALSE.start(0).toArray();
    private static final byte[] TRUE = Tag.TRUE.start(0).toArray();
    private static final int MAX_VARINT_BYTES = 10;
    private static final int NANOS_PER_SECOND = 1_000_000_000;
    private static final long MAX_SAFE_INTEGER = (1L << 53) - 1;

    private Values() {}

    public static byte[] ofBoolean(boolean value) {
        return value ? TRUE : FALSE;
    }

    public static boolean toBoolean(Slice value) {
        if (Tag.TRUE.marks(value)) {
            return true;
        }
        Tag.FALSE.payload(value);
        return false;
    }

    public static byte[] ofLong(long value) {
        return Tag.INTEGER
                .start(varintBytes((value << 1) ^ (value >> 63)))
                .writeSigned(value)
                .toArray();
    }

    /** Returns the size of some bytes together with the length that goes before them. */
    public static int bytesWithLength(byte[] part) {
        return varintBytes(part.length) + part.length;
    }

    private static int varintBytes(long value) {
        return (Long.SIZE - Long.numberOfLeadingZeros(value | 1) + 6) / 7;
    }

    public static long toLong(Slice value) {
        return Tag.INTEGER.payload(value).reader().readSigned();
    }

    /** Writes a whole number as an integer, so that a language with one number type gives the same bytes. */
    public static byte[] ofDouble(double value) {
        long whole = (long) value;
        if (Double.compare((double) whole, value) == 0 && -MAX_SAFE_INTEGER <= whole && whole <= MAX_SAFE_INTEGER) {
            return ofLong(whole);
        }
        return Tag.FLOAT
                .start(Long.BYTES)
                .writeLong(Double.doubleToLongBits(value))
                .toArray();
    }

    public static double toDouble(Slice value) {
        return Tag.INTEGER.marks(value)
                ? (double) toLong(value)
                : Double.longBitsToDouble(Tag.FLOAT.payload(value).reader().readLong());
    }

    public static byte[] ofString(String value) {
        return Tag.STRING.with(utf8(value));
    }

    /**
     * Encodes text that must come back as it is.
     *
     * @throws IllegalArgumentException if it has half a surrogate pair, which the JDK would turn into a question mark
     */
    public static byte[] utf8(String text) {
        for (int i = 0; i < text.length(); i++) {
            if (Character.isSurrogate(text.charAt(i))) {
                if (text.codePointAt(i) <= Character.MAX_VALUE) {
                    throw new IllegalArgumentException("The text that has '" + text.substring(Math.max(0, i - 40), i)
                            + "' before index " + i + " is not well-formed Unicode: half a surrogate pair is there. "
                            + "Cut text between code points, or store it as bytes.");
                }
                i++;
            }
        }
        return text.getBytes(StandardCharsets.UTF_8);
    }

    public static String toString(Slice value) {
        return text(Tag.STRING.payload(value));
    }

    public static byte[] toBytes(Slice value) {
        return copy(Tag.BYTES.payload(value));
    }

    public static byte[] ofUuid(UUID value) {
        return Tag.UUID
                .start(2 * Long.BYTES)
                .writeLong(value.getMostSignificantBits())
                .writeLong(value.getLeastSignificantBits())
                .toArray();
    }

    public static UUID toUuid(Slice value) {
        ByteReader in = Tag.UUID.payload(value).reader();
        return new UUID(in.readLong(), in.readLong());
    }

    public static byte[] ofInstant(Instant value) {
        return ofSeconds(Tag.INSTANT, value.getEpochSecond(), value.getNano());
    }

    public static Instant toInstant(Slice value) {
        ByteReader in = Tag.INSTANT.payload(value).reader();
        long seconds = in.readSigned();
        ByteReader.require(
                Instant.MIN.getEpochSecond() <= seconds && seconds <= Instant.MAX.getEpochSecond(),
                "an instant is out of range");
        return Instant.ofEpochSecond(seconds, readNanos(in));
    }

    @SuppressWarnings({"JavaDurationGetSecondsGetNano", "JavaDurationGetSecondsToToSeconds"}) // Both parts are kept.
    public static byte[] ofDuration(Duration value) {
        return ofSeconds(Tag.DURATION, value.getSeconds(), value.getNano());
    }

    public static Duration toDuration(Slice value) {
        ByteReader in = Tag.DURATION.payload(value).reader();
        return Duration.ofSeconds(in.readSigned(), readNanos(in));
    }

    public static byte[] ofDecimal(BigDecimal value) {
        return Tag.DECIMAL.with(value.toString().getBytes(StandardCharsets.UTF_8));
    }

    /** Also reads an integer, so that a field can grow from {@code long} to {@code BigDecimal}. */
    public static BigDecimal toDecimal(Slice value) {
        if (Tag.INTEGER.marks(value)) {
            return BigDecimal.valueOf(toLong(value));
        }
        try {
            return new BigDecimal(text(Tag.DECIMAL.payload(value)));
        } catch (NumberFormatException e) {
            throw new MalformedException("a decimal is not a number");
        }
    }

    /** Returns a list, set, map, record or reference: a tag, then each part after its length. */
    public static byte[] ofParts(Tag tag, Collection<byte[]> parts) {
        int capacity = 0;
        for (byte[] part : parts) {
            capacity += bytesWithLength(part);
        }
        ByteWriter out = tag.start(capacity);
        parts.forEach(out::writeBytes);
        return out.toArray();
    }

    /** Does the same, but first puts the parts of a set, map or record in their order. Of parts that are alike the last counts. */
    public static byte[] ofUnsortedParts(Tag tag, List<byte[]> parts) {
        if (tag == Tag.LIST) {
            return ofParts(tag, parts);
        }
        NavigableMap<byte[], byte[]> sorted = newPairs();
        int step = tag == Tag.SET ? 1 : 2;
        for (int i = 0; i < parts.size(); i += step) {
            sorted.put(parts.get(i), parts.get(i + step - 1));
        }
        return tag == Tag.SET ? ofParts(tag, sorted.keySet()) : ofPairs(tag, sorted);
    }

    /** Splits what {@link #ofParts} joined. The parts of a map, record or reference come in pairs. */
    public static List<Slice> toParts(Tag tag, Slice value) {
        List<Slice> parts = new ArrayList<>();
        for (ByteReader in = tag.payload(value).reader(); in.hasMore(); ) {
            parts.add(in.readSlice());
        }
        ByteReader.require(tag == Tag.LIST || tag == Tag.SET || parts.size() % 2 == 0, "half of a pair is missing");
        return parts;
    }

    /** Returns a map or record. The pairs must be in the order of their first halves' bytes. */
    public static byte[] ofPairs(Tag tag, NavigableMap<byte[], byte[]> pairs) {
        List<byte[]> parts = new ArrayList<>(2 * pairs.size());
        pairs.forEach((first, second) -> {
            parts.add(first);
            parts.add(second);
        });
        return ofParts(tag, parts);
    }

    /** Splits what {@link #ofPairs} joined. */
    public static NavigableMap<byte[], byte[]> toPairs(Tag tag, Slice value) {
        NavigableMap<byte[], byte[]> pairs = newPairs();
        List<Slice> parts = toParts(tag, value);
        for (int i = 0; i < parts.size(); i += 2) {
            pairs.put(copy(parts.get(i)), copy(parts.get(i + 1)));
        }
        return pairs;
    }

    /** Returns an empty map that keeps pairs in their encoded order. */
    public static NavigableMap<byte[], byte[]> newPairs() {
        return new TreeMap<>(Arrays::compareUnsigned);
    }

    public static byte[] copy(Slice bytes) {
        return Arrays.copyOfRange(bytes.array(), bytes.offset(), bytes.offset() + bytes.length());
    }

    public static String text(Slice utf8) {
        return new String(utf8.array(), utf8.offset(), utf8.length(), StandardCharsets.UTF_8);
    }

    public static boolean same(Slice left, Slice right) {
        return Arrays.equals(
                left.array(),
                left.offset(),
                left.offset() + left.length(),
                right.array(),
                right.offset(),
                right.offset() + right.length());
    }

    private static byte[] ofSeconds(Tag tag, long seconds, int nanos) {
        return tag.start(MAX_VARINT_BYTES)
                .writeSigned(seconds)
                .writeVarint(nanos)
                .toArray();
    }

    private static int readNanos(ByteReader in) {
        int nanos = in.readInt();
        ByteReader.require(nanos < NANOS_PER_SECOND, "a time has too many nanoseconds");
        return nanos;
    }
}
