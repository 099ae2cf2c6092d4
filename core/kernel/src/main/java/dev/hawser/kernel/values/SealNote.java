package dev.hawser.kernel.values;

import dev.hawser.kernel.keys.Key;
import java.util.Arrays;

/**
 * Says that a share is being archived, and takes no more writes. It is an ordinary object, so it outlasts whatever the share's data does. It
 * lies among the {@link LeaseNote}s, because leaders already know which shares have any of those, and spare all others the look.
 */
public final class SealNote {
    public static final Key KEY = LeaseNote.KEYS.from().plus(new byte[] {'!'});

    private SealNote() {}

    /** Tells whether a part of an array is its key. */
    public static boolean isKey(byte[] array, int from, int to) {
        return to - from == KEY.length() && Arrays.equals(array, from, to, KEY.bytes(), 0, KEY.length());
    }
}
