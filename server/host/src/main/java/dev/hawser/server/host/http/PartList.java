package dev.hawser.server.host.http;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.Slice;
import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/**
 * Encoded values that lie in one array, each after its length, or else fields, each of which is a name and a value like that. An object can
 * have half a million parts, so this keeps only their offsets.
 */
final class PartList {
    private final byte[] array;
    private final boolean hasNames;
    private int[] offsets = new int[1];
    private int size;

    private PartList(byte[] array, boolean hasNames) {
        this.array = array;
        this.hasNames = hasNames;
    }

    static PartList ofValuesIn(byte[] array) {
        return new PartList(array, false);
    }

    static PartList ofFieldsIn(byte[] array) {
        return new PartList(array, true);
    }

    byte[] array() {
        return array;
    }

    int size() {
        return size;
    }

    void add(int offset) {
        if (size == offsets.length) {
            offsets = Arrays.copyOf(offsets, 2 * size);
        }
        offsets[size++] = offset;
    }

    /** Adds those parts of a list in the same array whose values pass the test. */
    PartList addAll(PartList parts, Predicate<Slice> test) {
        for (int i = 0; i < parts.size; i++) {
            if (test.test(parts.value(i))) {
                add(parts.offsets[i]);
            }
        }
        return this;
    }

    /** Returns the values of these fields. */
    PartList values() {
        PartList values = ofValuesIn(array);
        for (int i = 0; i < size; i++) {
            values.add(endOf(name(i)));
        }
        return values;
    }

    Slice name(int index) {
        return at(offsets[index]);
    }

    Slice value(int index) {
        return at(hasNames ? endOf(name(index)) : offsets[index]);
    }

    /** Sorts by name, and then by value. The JDK sorts no {@code int[]} by a comparator. */
    PartList sort() {
        sort(0, size, new int[size / 2]);
        return this;
    }

    private void sort(int from, int to, int[] spare) {
        int half = (to - from) / 2;
        if (half == 0) {
            return;
        }
        sort(from, from + half, spare);
        sort(from + half, to, spare);
        if (compare(offsets[from + half - 1], this, offsets[from + half]) <= 0) {
            return;
        }
        System.arraycopy(offsets, from, spare, 0, half);
        for (int left = 0, right = from + half, next = from; left < half; next++) {
            boolean takesLeft = right == to || compare(spare[left], this, offsets[right]) <= 0;
            offsets[next] = takesLeft ? spare[left++] : offsets[right++];
        }
    }

    /** Each of the others cancels one equal part. Both lists must be sorted. */
    PartList without(PartList others) {
        var rest = new PartList(array, hasNames);
        for (int own = 0, other = 0; own < size; ) {
            int order = other == others.size ? -1 : compare(offsets[own], others, others.offsets[other]);
            if (order < 0) {
                rest.add(offsets[own]);
            }
            own += order <= 0 ? 1 : 0;
            other += order >= 0 ? 1 : 0;
        }
        return rest;
    }

    /** Counts the parts of this sorted list that equal one of another list. */
    int count(PartList list, int index) {
        int offset = list.offsets[index];
        return firstWhere(i -> compare(offsets[i], list, offset) > 0)
                - firstWhere(i -> compare(offsets[i], list, offset) >= 0);
    }

    /** Returns the fields of this sorted list that have the name. */
    PartList named(Slice name) {
        var named = new PartList(array, true);
        for (int i = firstWhere(at -> compare(name(at), name) >= 0); i < size && compare(name(i), name) == 0; i++) {
            named.add(offsets[i]);
        }
        return named;
    }

    private int firstWhere(IntPredicate holds) {
        int from = 0;
        for (int to = size; from < to; ) {
            int middle = (from + to) >>> 1;
            if (holds.test(middle)) {
                to = middle;
            } else {
                from = middle + 1;
            }
        }
        return from;
    }

    private int compare(int offset, PartList list, int otherOffset) {
        Slice own = at(offset);
        Slice other = list.at(otherOffset);
        int order = compare(own, other);
        return order != 0 || !hasNames ? order : compare(at(endOf(own)), list.at(endOf(other)));
    }

    private static int compare(Slice left, Slice right) {
        return Arrays.compareUnsigned(
                left.array(), left.offset(), endOf(left), right.array(), right.offset(), endOf(right));
    }

    private Slice at(int offset) {
        return new ByteReader(array, offset, array.length - offset).readSlice();
    }

    private static int endOf(Slice part) {
        return part.offset() + part.length();
    }
}
