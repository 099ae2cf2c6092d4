package dev.hawser.server.directory;

import dev.hawser.kernel.keys.Key;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;

/** Orders names as people do, with a shorter number before a longer one: {@code yard/9} precedes {@code yard/10}. */
final class NaturalOrder {
    private static final Pattern NUMBER = Pattern.compile("[0-9]+");

    private NaturalOrder() {}

    /** Returns a key that sorts in this order, and that no other name has. */
    static Key keyOf(String name) {
        return Key.of(NUMBER.matcher(name)
                .replaceAll(number -> String.valueOf(1000 + number.group().length()) + number.group()));
    }

    static List<String> sorted(List<String> names) {
        Map<Key, String> byKey = new TreeMap<>();
        names.forEach(name -> byKey.put(keyOf(name), name));
        return List.copyOf(byKey.values());
    }
}
