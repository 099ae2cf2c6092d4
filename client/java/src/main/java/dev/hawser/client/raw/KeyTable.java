package dev.hawser.client.raw;

import dev.hawser.kernel.keys.Key;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Numbers keys in the order in which they are added. Most runs use two or three keys in a share, so only many get an index. */
final class KeyTable {
    private static final int MOST_SEARCHED = 8;
    private static final Key[] NONE = {};

    private Key[] keys = NONE;
    private int size;
    private @Nullable Map<Key, Integer> numbers;

    int size() {
        return size;
    }

    Key get(int number) {
        return keys[number];
    }

    /** Returns the key's number, or -1 if it has not been added. */
    int find(Key key) {
        if (numbers != null) {
            return numbers.getOrDefault(key, -1);
        }
        for (int number = 0; number < size; number++) {
            if (keys[number].hashCode() == key.hashCode() && keys[number].equals(key)) {
                return number;
            }
        }
        return -1;
    }

    /** Adds the key unless it is there, and returns its number. */
    int add(Key key) {
        int found = find(key);
        if (found >= 0) {
            return found;
        }
        if (size == keys.length) {
            keys = Arrays.copyOf(keys, Math.max(4, 2 * size));
        }
        keys[size++] = key;
        if (size > MOST_SEARCHED) {
            numbers = numbers == null ? new HashMap<>() : numbers;
            for (int number = numbers.size(); number < size; number++) {
                numbers.put(keys[number], number);
            }
        }
        return size - 1;
    }
}
