package dev.hawser.checker;

import org.jspecify.annotations.Nullable;

/**
 * One read. Correct reads of a list are all prefixes of one order, so a length says everything.
 *
 * @param stray the values, if they are no such prefix
 */
record Seen(ListHistory list, int length, long @Nullable [] stray) {
    boolean isPrefix() {
        return stray == null;
    }

    long[] values() {
        return stray == null ? list.prefix(length) : stray;
    }

    @Override
    public String toString() {
        return length == 0 ? list + " empty" : list + " up to " + values()[length - 1];
    }
}
