package dev.hawser.kernel.keys;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class TreeEditorTest {
    private final Random random = new Random(1);

    @Test
    void ordersKeysThatDifferOnlyLateOrInTrailingZeros() {
        byte[] digits = {0, 0, 0, 0, 1, (byte) 0xFE};
        var tree = new TreeEditor<Integer>();
        var model = new TreeMap<Key, Integer>();
        for (int step = 0; step < 20_000; step++) {
            byte[] bytes = new byte[random.nextInt(20)];
            for (int i = 0; i < bytes.length; i++) {
                bytes[i] = digits[random.nextInt(digits.length)];
            }
            Key key = Key.wrap(bytes);

            assertThat(tree.get(key)).isEqualTo(model.put(key, step));
            tree.put(key, step);
        }

        assertThat(List.copyOf(contents(tree, KeyRange.ALL).keySet())).isEqualTo(List.copyOf(model.keySet()));
    }

    @Test
    void behavesAsASortedMapWhileItGrowsAndShrinksToNothing() {
        var tree = new TreeEditor<Integer>();
        var model = new TreeMap<Key, Integer>();
        for (int step = 0; step < 200_000; step++) {
            Key key = randomKey();
            if (random.nextInt(100) < (step < 100_000 ? 70 : 5)) {
                tree.put(key, step);
                model.put(key, step);
            } else {
                assertThat(tree.remove(key)).isEqualTo(model.remove(key));
            }
            if (step % 500 == 0) {
                assertSameInARandomRange(tree, model);
            }
        }
        model.keySet().forEach(tree::remove);
        assertThat(tree.size()).isZero();
        assertThat(tree.firstIn(KeyRange.ALL)).isNull();
    }

    @Test
    void aFrozenTreeIsUntouchedByLaterEdits() {
        var editor = new TreeEditor<Integer>();
        var model = new TreeMap<Key, Integer>();
        Map<Tree<Integer>, Map<Key, Integer>> versions = new LinkedHashMap<>();
        for (int step = 0; step < 30_000; step++) {
            Key key = randomKey();
            if (random.nextBoolean()) {
                editor.put(key, step);
                model.put(key, step);
            } else {
                editor.remove(key);
                model.remove(key);
            }
            if (step % 1000 == 0) {
                versions.put(editor.freeze(), new TreeMap<>(model));
            }
        }
        versions.forEach(
                (tree, expected) -> assertThat(contents(tree, KeyRange.ALL)).isEqualTo(expected));
    }

    @Test
    void findsKeysByTheirTimes() {
        var tree = new TreeEditor<Integer>();
        var model = new TreeMap<Key, Integer>();
        Key newest = randomKey();
        for (int step = 1; step < 60_000; step++) {
            // Taking back the last write leaves the nodes above it with a time that no value has.
            Key key = random.nextInt(4) == 0 ? newest : randomKey();
            if (key.equals(newest) || random.nextInt(100) >= (step < 40_000 ? 80 : 20)) {
                tree.remove(key);
                model.remove(key);
            } else {
                tree.put(key, step, step);
                model.put(key, step);
                newest = key;
            }
            if (step % 20 == 0) {
                tree.freeze();
                KeyRange range = randomRange();
                int time = step - random.nextInt(1 << random.nextInt(1, 12));
                assertThat(tree.firstAfter(range, time)).isEqualTo(firstAfter(model, range, time));
                assertThat(tree.timeOf(key)).isEqualTo((long) model.getOrDefault(key, 0));
                assertNewestTimesAreExact(tree.root());
            }
            if (step % 500 == 0) {
                int time = random.nextInt(step);
                assertThat(tree.keysThrough(time))
                        .isEqualTo(model.keySet().stream()
                                .filter(held -> model.getOrDefault(held, 0) <= time)
                                .toList());
            }
        }
    }

    /** That is what lets a search pass over all but the edges of its range. */
    private static long assertNewestTimesAreExact(Node node) {
        long newest = 0;
        for (int index = 0; index < node.slots.length; index++) {
            newest = Math.max(newest, node.leaf ? node.times[index] : assertNewestTimesAreExact(node.child(index)));
        }
        assertThat(node.newest).isEqualTo(newest);
        return newest;
    }

    @Test
    void forgetsTheOldestTimesWithTheirKeys() {
        var tree = new TreeEditor<Integer>();
        for (int time = 1; time <= 5_000; time++) {
            tree.put(randomKey().plusLong(time), time, time);
        }
        tree.keysThrough(3_000).forEach(tree::remove);

        assertThat(tree.size()).isEqualTo(2_000);
        assertThat(tree.root().oldest).isEqualTo(3_001);
    }

    @Test
    void aKeysTimeNeverFallsAndAFrozenTreeKeepsItsOwn() {
        var tree = new TreeEditor<Integer>();
        Key key = randomKey();
        tree.put(key, 7, 1);
        Tree<Integer> frozen = tree.freeze();
        tree.put(key, 9, 2);
        tree.put(key, 8, 3);

        assertThat(tree.timeOf(key)).isEqualTo(9);
        assertThat(frozen.timeOf(key)).isEqualTo(7);
    }

    private static @Nullable Key firstAfter(NavigableMap<Key, Integer> model, KeyRange range, int time) {
        return model.subMap(range.from(), range.to()).entrySet().stream()
                .filter(entry -> entry.getValue() > time)
                .map(Map.Entry::getKey)
                .findFirst()
                .orElse(null);
    }

    private KeyRange randomRange() {
        Key a = randomKey();
        Key b = randomKey();
        return a.compareTo(b) < 0 ? new KeyRange(a, b) : new KeyRange(b, a.successor());
    }

    @Test
    void holdsKeysOfTheGreatestLength() {
        var tree = new TreeEditor<Integer>();
        Key prefix = Key.wrap(new byte[Key.MAX_DERIVED_BYTES]);
        for (int i = 0; i < 5000; i++) {
            tree.put(prefix.plusLong(i), i);
        }
        assertThat(tree.get(prefix.plusLong(4321))).isEqualTo(4321);
    }

    private void assertSameInARandomRange(OrderedMap<Integer> tree, NavigableMap<Key, Integer> model) {
        KeyRange range = randomRange();
        NavigableMap<Key, Integer> expected = model.subMap(range.from(), true, range.to(), false);
        assertThat(List.copyOf(contents(tree, range).entrySet())).isEqualTo(List.copyOf(expected.entrySet()));
        assertThat(tree.lastIn(range)).isEqualTo(expected.isEmpty() ? null : expected.lastKey());
        assertThat(tree.size()).isEqualTo(model.size());
    }

    private static Map<Key, Integer> contents(OrderedMap<Integer> tree, KeyRange range) {
        Map<Key, Integer> found = new LinkedHashMap<>();
        for (Cursor<Integer> cursor = tree.scan(range); cursor.next(); ) {
            found.put(cursor.key(), cursor.value());
        }
        return found;
    }

    private Key randomKey() {
        return Key.of(Integer.toString(random.nextInt(8000), 7));
    }
}
