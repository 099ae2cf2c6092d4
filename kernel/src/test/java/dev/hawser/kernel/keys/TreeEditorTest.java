package dev.hawser.kernel.keys;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class TreeEditorTest {
    private final Random random = new Random(1);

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
    void holdsKeysOfTheGreatestLength() {
        var tree = new TreeEditor<Integer>();
        Key prefix = Key.wrap(new byte[Key.MAX_DERIVED_BYTES]);
        for (int i = 0; i < 5000; i++) {
            tree.put(prefix.plusLong(i), i);
        }
        assertThat(tree.get(prefix.plusLong(4321))).isEqualTo(4321);
    }

    private void assertSameInARandomRange(OrderedMap<Integer> tree, NavigableMap<Key, Integer> model) {
        Key a = randomKey();
        Key b = randomKey();
        KeyRange range = a.compareTo(b) < 0 ? new KeyRange(a, b) : new KeyRange(b, a.successor());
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
