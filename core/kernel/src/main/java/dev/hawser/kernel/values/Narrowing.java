package dev.hawser.kernel.values;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.MalformedException;
import dev.hawser.kernel.bytes.Slice;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Recognises a value that may be a stored one as a program with a narrower type has read it: without some digits, its scale or its null. */
public final class Narrowing {
    /** A writer could nest lists until the stack overflows. */
    private static final int MAX_DEPTH = 16;

    private Narrowing() {}

    /**
     * Tells whether the patch gives some field of the object such a value.
     *
     * @param isWhole whether it is a whole record, which has defaults in the fields that its program has left alone. An update names only those
     *     that it means to change, so its false or zero is no copy of a null
     * @param floats the fields whose whole numbers are floats to the program
     */
    public static boolean mayBeIn(byte[] patch, boolean isWhole, Set<String> floats, byte[] object) {
        return mayBeIn(patch, isWhole, floats, object, 0);
    }

    private static boolean mayBeIn(byte[] patch, boolean isWhole, Set<String> floats, byte[] object, int depth) {
        NavigableMap<byte[], byte[]> stored = Values.toPairs(Tag.RECORD, Slice.of(Tag.RECORD.with(object)));
        for (ByteReader in = new ByteReader(patch); in.hasMore(); ) {
            byte[] name = in.readBytes();
            byte[] old = stored.get(name);
            Slice written = in.readSlice();
            boolean isFloat = !floats.isEmpty() && floats.contains(new String(name, StandardCharsets.UTF_8));
            if (old != null
                    && !Values.same(Slice.of(old), written)
                    && narrows(Slice.of(old), written, isWhole, isFloat, depth)) {
                return true;
            }
        }
        return false;
    }

    private static boolean narrows(Slice stored, Slice written, boolean isWhole, boolean isFloat, int depth) {
        try {
            return switch (Tag.of(stored)) {
                case NULL -> isWhole && (written.length() == 0 || Tag.FALSE.marks(written) || isRounded(0, written));
                case FLOAT, DECIMAL -> isBinary(written) && isRounded(numberIn(stored), written);
                case INTEGER ->
                    (isFloat || Tag.FLOAT.marks(written))
                            && isWideInteger(stored)
                            && isRounded(numberIn(stored), written);
                case LIST, SET, MAP ->
                    hasRoundedCopy(stored, written, isFloat) || narrowsARecord(stored, written, depth);
                case RECORD -> narrowsARecord(stored, written, depth);
                default -> false;
            };
        } catch (MalformedException | NumberFormatException unreadable) {
            return false;
        }
    }

    /** Compares the records that have the same place in the two values. */
    private static boolean narrowsARecord(Slice stored, Slice written, int depth) {
        List<Slice> before = leavesOf(stored, 0).filter(Tag.RECORD::marks).toList();
        List<Slice> after = leavesOf(written, 0).filter(Tag.RECORD::marks).toList();
        for (int i = 0; depth < MAX_DEPTH && i < Math.min(before.size(), after.size()); i++) {
            byte[] fields = Values.copy(Tag.RECORD.payload(after.get(i)));
            if (mayBeIn(fields, true, Set.of(), Values.copy(Tag.RECORD.payload(before.get(i))), depth + 1)) {
                return true;
            }
        }
        return false;
    }

    private static boolean hasRoundedCopy(Slice stored, Slice written, boolean isFloat) {
        if (leavesOf(written, 0).anyMatch(Narrowing::isWide)) {
            return false;
        }
        Set<Float> numbers = leavesOf(written, 0)
                .filter(Narrowing::isBinary)
                .map(Narrowing::floatIn)
                .collect(Collectors.toSet());
        return leavesOf(stored, 0)
                .filter(leaf -> isWide(leaf) || (isFloat && isWideInteger(leaf)))
                .map(Narrowing::floatIn)
                .anyMatch(numbers::contains);
    }

    private static float floatIn(Slice value) {
        return (float) numberIn(value);
    }

    private static double numberIn(Slice value) {
        // A BigDecimal would take quadratic time for a long text.
        return Tag.DECIMAL.marks(value)
                ? Double.parseDouble(Values.text(Tag.DECIMAL.payload(value)))
                : Values.toDouble(value);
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

    private static boolean isWideInteger(Slice value) {
        return Tag.INTEGER.marks(value) && Values.toLong(value) != (long) (float) Values.toLong(value);
    }

    private static Stream<Slice> leavesOf(Slice value, int depth) {
        boolean isCollection = Tag.LIST.marks(value) || Tag.SET.marks(value) || Tag.MAP.marks(value);
        return (isCollection && depth < MAX_DEPTH)
                ? Values.toParts(Tag.of(value), value).stream().flatMap(part -> leavesOf(part, depth + 1))
                : Stream.of(value);
    }
}
