package dev.hawser.kernel.keys;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class IntMapTest {
    @Test
    void agreesWithAHashMapThroughGrowthAndRemovals() {
        var random = new Random(1);
        var map = new IntMap<Integer>();
        Map<Integer, Integer> model = new HashMap<>();
        for (int step = 0; step < 20_000; step++) {
            int key = random.nextInt(1 + step / 50) - 3;
            if (random.nextInt(3) == 0) {
                assertThat(map.remove(key)).isEqualTo(model.remove(key));
            } else {
                assertThat(map.put(key, step)).isEqualTo(model.put(key, step));
            }
            assertThat(map.get(key + 1)).isEqualTo(model.get(key + 1));
        }

        Map<Integer, Integer> visited = new HashMap<>();
        map.forEach(visited::put);
        assertThat(visited).isEqualTo(model).hasSize(map.size());
    }

    @Test
    void visitsKeysInAnOrderThatDoesNotCrowdACopy() {
        var map = new IntMap<Integer>();
        IntStream.rangeClosed(1, 100).forEach(key -> map.put(key, key));

        List<Integer> visited = new ArrayList<>();
        map.forEach((key, value) -> visited.add(key));

        assertThat(visited).hasSize(100).isSorted();
    }
}
