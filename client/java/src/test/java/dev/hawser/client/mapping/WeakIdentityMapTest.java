package dev.hawser.client.mapping;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WeakIdentityMapTest {
    private record Alike() {}

    @Test
    void findsEachLivingInstanceAndNoEqualOneWhileOthersDieAndTheTablesGrow() {
        var map = new WeakIdentityMap<Integer>();
        List<Alike> kept = new ArrayList<>();
        for (int round = 0; round < 3; round++) {
            int first = kept.size();
            IntStream.range(0, 30_000).forEach(unused -> kept.add(new Alike()));
            IntStream.range(first, kept.size()).parallel().forEach(i -> {
                map.put(new Alike(), -1, i % 2 == 0);
                map.put(kept.get(i), i, i % 3 == 0);
            });
            System.gc();

            assertThat(kept.stream().map(map::get).toList())
                    .isEqualTo(IntStream.range(0, kept.size()).boxed().toList());
            assertThat(kept.stream().map(unused -> map.get(new Alike()))).containsOnlyNulls();
        }
    }
}
