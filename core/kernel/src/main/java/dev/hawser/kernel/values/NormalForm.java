package dev.hawser.kernel.values;

import dev.hawser.kernel.bytes.MalformedException;
import dev.hawser.kernel.bytes.Slice;
import java.util.ArrayList;
import java.util.List;

/**
 * Gives one form to the values that are equal, though they are stored differently. A record may store a null field, which to Java can
 * differ from a missing one, or leave it out. And release 0.4.0's TypeScript client stored a decimal in whatever text it was given.
 */
public final class NormalForm {
    private static final int MAX_DEPTH = 32;

    /** Parsing takes time by the square of the digits. */
    private static final int MAX_DECIMAL_BYTES = 256;

    private NormalForm() {}

    /** What is malformed, or of an unknown kind, stays as it is. */
    public static Slice of(Slice value) {
        return of(value, 0);
    }

    private static Slice of(Slice value, int depth) {
        try {
            if (Tag.DECIMAL.marks(value) && value.length() <= MAX_DECIMAL_BYTES) {
                return Slice.of(Values.ofDecimal(Values.toDecimal(value)));
            }
            boolean hasParts =
                    Tag.RECORD.marks(value) || Tag.LIST.marks(value) || Tag.SET.marks(value) || Tag.MAP.marks(value);
            return hasParts && depth < MAX_DEPTH ? ofParts(Tag.of(value), value, depth + 1) : value;
        } catch (MalformedException unreadable) {
            return value;
        }
    }

    private static Slice ofParts(Tag tag, Slice value, int depth) {
        List<Slice> parts = Values.toParts(tag, value);
        List<Slice> normal = new ArrayList<>(parts.size());
        boolean differs = false;
        int step = tag == Tag.RECORD ? 2 : 1;
        for (int i = step - 1; i < parts.size(); i += step) {
            Slice part = of(parts.get(i), depth);
            boolean isLeftOut = tag == Tag.RECORD && Tag.NULL.marks(part);
            differs |= isLeftOut || !Values.same(part, parts.get(i));
            if (!isLeftOut) {
                normal.addAll(tag == Tag.RECORD ? List.of(parts.get(i - 1), part) : List.of(part));
            }
        }
        return differs
                ? Slice.of(Values.ofUnsortedParts(
                        tag, normal.stream().map(Values::copy).toList()))
                : value;
    }
}
