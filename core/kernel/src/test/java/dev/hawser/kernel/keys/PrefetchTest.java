package dev.hawser.kernel.keys;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PrefetchTest {
    @Test
    void reachesTheValueOfEveryPresentKeyInTreesOfAnyDepth() {
        List<String> reached = new ArrayList<>();
        List<String> present = new ArrayList<>();
        var prefetch = new Prefetch<String>(value -> {
            reached.add(value);
            return new byte[value.length() % 3];
        });
        List<Tree<String>> trees = List.of(treeOf(0), treeOf(5), treeOf(200), treeOf(5_000));

        for (int number = 0; number < 6_000; number += 100) {
            for (Tree<String> tree : trees) {
                prefetch.add(tree, Key.of("key " + number), true);
                if (number < tree.size()) {
                    present.add(number + " of " + tree.size());
                }
            }
        }
        prefetch.finish();

        assertThat(reached).isEqualTo(present);
    }

    private static Tree<String> treeOf(int size) {
        var editor = new TreeEditor<String>();
        for (int number = 0; number < size; number++) {
            editor.put(Key.of("key " + number), number + " of " + size);
        }
        return editor.freeze();
    }
}
