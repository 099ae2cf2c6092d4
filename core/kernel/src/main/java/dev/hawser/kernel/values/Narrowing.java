package dev.hawser.kernel.values;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.MalformedException;
import dev.hawser.kernel.bytes.Slice;
import java.util.NavigableMap;
import java.util.function.Predicate;

/** Recognises a value that may be a stored one as a program with a narrower type has read it: without some digits, its scale or its null. */
public final class Narrowing {
    /** A writer could nest lists until the stack overflows. */
    private static final int MAX_DEPTH = 16;

    private Narrowing() {}

    /** Tells whether the patch gives some field of the object such a value. */
    public static boolean mayBeIn(byte[] patch, byte[] object) {
        NavigableMap<byte[], byte[]> stored = Values.toPairs(Tag.RECORD, Slice.of(Tag.RECORD.with(object)));
        for (ByteReader in = new ByteReader(patch); in.hasMore(); ) {
            byte[] old = stored.get(in.readBytes());
            Slice written = in.readSlice();
            if (old != null && !Values.same(Slice.of(old), written) && narrows(Slice.of(old), written)) {
                return true;
            }
        }
        return false;
    }

    private static boolean narrows(Slice stored, Slice written) {
        try {
            return switch (Tag.of(stored)) {
                case NULL -> written.length() == 0 || Tag.FALSE.marks(written) || isRounded(0, written);
                case FLOAT -> isRounded(Values.toDouble(stored), written);
                // A BigDecimal would take quadratic time for a long text.
                case DECIMAL ->
                    isBinary(written)
                            && isRounded(Double.parseDouble(Values.text(Tag.DECIMAL.payload(stored))), written);
                case LIST, SET, MAP ->
                    hasAny(stored, Narrowing::isWide, 0)
                            && hasAny(written, Narrowing::isBinary, 0)
                            && !hasAny(written, Narrowing::isWide, 0);
                default -> false;
            };
        } catch (MalformedException | NumberFormatException unreadable) {
            return false;
        }
    }

    private static boolean isRounded(double exact, Slice written) {
        return isBinary(written) && (Values.toDouble(written) == exact || Values.toDouble(written) == (float) exact);
    }

    private static boolean isBinary(Slice value) {
        return Tag.INTEGER.marks(value) || Tag.FLOAT.marks(value);
    }

    private static boolean isWide(Slice value) {
        return Tag.DECIMAL.marks(value)
                || (Tag.FLOAT.marks(value)
                        && Double.compare(Values.toDouble(value), (float) Values.toDouble(value)) != 0);
    }

    private static boolean hasAny(Slice value, Predicate<Slice> test, int depth) {
        boolean isCollection = Tag.LIST.marks(value) || Tag.SET.marks(value) || Tag.MAP.marks(value);
        return (isCollection && depth < MAX_DEPTH)
                ? Values.toParts(Tag.of(value), value).stream().anyMatch(part -> hasAny(part, test, depth + 1))
                : test.test(value);
    }
}
