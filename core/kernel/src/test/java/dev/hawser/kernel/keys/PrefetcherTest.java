package dev.hawser.kernel.keys;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class PrefetcherTest {
    private final Prefetcher prefetcher = new Prefetcher();

    @Test
    void reachesThePresentKeysOfTreesOfAnyDepth() {
        for (int size : List.of(0, 1, 100, 10_000)) {
            TreeEditor<byte[]> tree = treeOf(size);
            prefetcher.add(tree, key(size - 1));
            prefetcher.add(tree, key(size));
            prefetcher.add(tree, Key.EMPTY);
        }

        assertThat(prefetcher.run()).isEqualTo(3);
    }

    @Test
    void leavesOutWhatDoesNotFitAndThenStartsAgain() {
        TreeEditor<byte[]> tree = treeOf(10_000);
        for (int number = 0; number < tree.size(); number++) {
            prefetcher.add(tree, key(number));
        }
        assertThat(prefetcher.isFull()).isTrue();
        assertThat(prefetcher.run()).isBetween(2, 1_000);

        prefetcher.add(tree, key(9_999));
        assertThat(prefetcher.run()).isEqualTo(1);
    }

    private static TreeEditor<byte[]> treeOf(int size) {
        var tree = new TreeEditor<byte[]>();
        for (int number = 0; number < size; number++) {
            tree.put(key(number), new byte[number % 3]);
        }
        return tree;
    }

    private static Key key(int number) {
        return Key.of("slots").plusLong(number);
    }
}
