package dev.hawser.kernel.keys;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import org.junit.jupiter.api.Test;

class TreeDiffTest {
    private static final int KEYS = 5_000;

    @Test
    void findsExactlyTheKeysThatDifferBetweenAnyTwoVersions() {
        Random random = new Random(3);
        TreeEditor<Object> editor = new TreeEditor<>();
        List<Tree<Object>> versions = new ArrayList<>(List.of(editor.freeze()));
        for (int round = 0; round < 300; round++) {
            boolean shrinking = round / 50 % 2 == 1;
            for (int edits = 1 << random.nextInt(12); edits > 0; edits--) {
                Key key = key(random.nextInt(KEYS));
                if (random.nextInt(20) < (shrinking ? 19 : 4)) {
                    editor.remove(key);
                } else {
                    editor.put(key, new Object());
                }
            }
            Tree<Object> newest = editor.freeze();
            Tree<Object> older = versions.get(Math.max(0, versions.size() - (1 << random.nextInt(5))));
            versions.add(newest);

            int from = random.nextInt(KEYS / 2);
            int to = from + 1 + random.nextInt(KEYS);
            List<Key> expected = new ArrayList<>();
            for (int i = from; i < to; i++) {
                if (!Objects.equals(older.get(key(i)), newest.get(key(i)))) {
                    expected.add(key(i));
                }
            }
            List<Key> found = new ArrayList<>();
            older.diff(newest, new KeyRange(key(from), key(to)), found::add);
            assertThat(found).isEqualTo(expected);
        }
    }

    private static Key key(int number) {
        return Key.EMPTY.plusLong(number);
    }
}
