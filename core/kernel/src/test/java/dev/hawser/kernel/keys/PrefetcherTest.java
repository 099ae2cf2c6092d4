package dev.hawser.kernel.keys;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PrefetcherTest {
    private final List<Object> reached = new ArrayList<>();
    private final Prefetcher prefetcher = new Prefetcher(value -> {
        reached.add(value);
        return new byte[(Integer) value % 3];
    });

    @Test
    void reachesThePresentKeysOfTreesOfAnyDepth() {
        for (int size : List.of(0, 1, 100, 10_000)) {
            TreeEditor<Integer> tree = treeOf(size);
            prefetcher.add(tree, key(size - 1));
            prefetcher.add(tree, key(size));
        }
        prefetcher.run();

        assertThat(reached).containsExactlyInAnyOrder(0, 99, 9_999);
    }

    @Test
    void leavesOutWhatDoesNotFitAndThenStartsAgain() {
        TreeEditor<Integer> tree = treeOf(10_000);
        for (int number = 0; number < tree.size(); number++) {
            prefetcher.add(tree, key(number));
        }
        assertThat(prefetcher.isFull()).isTrue();
        prefetcher.run();
        assertThat(reached).contains(0).doesNotContain(9_999);

        reached.clear();
        prefetcher.add(tree, key(9_999));
        prefetcher.run();
        assertThat(reached).containsExactly(9_999);
    }

    private static TreeEditor<Integer> treeOf(int size) {
        var tree = new TreeEditor<Integer>();
        for (int number = 0; number < size; number++) {
            tree.put(key(number), number);
        }
        return tree;
    }

    private static Key key(int number) {
        return Key.of("slots").plusLong(number);
    }
}
