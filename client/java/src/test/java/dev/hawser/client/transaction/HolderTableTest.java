package dev.hawser.client.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HolderTableTest {
    @ParameterizedTest
    @ValueSource(ints = {7, 300, 60_000})
    void itAgreesWithAMapAsItFillsAndEmpties(int keys) {
        var random = new Random(keys);
        long[] hashes = random.longs(keys).toArray();
        var table = new HolderTable<Integer>();
        Map<Long, Integer> model = new HashMap<>();
        int disagreements = 0;
        for (int step = 0; step < 600_000; step++) {
            long hash = hashes[random.nextInt(keys)];
            disagreements += Objects.equals(table.get(hash), model.get(hash)) ? 0 : 1;
            if (random.nextInt(100) < (step < 300_000 ? 80 : 2)) {
                table.put(hash, step);
                model.put(hash, step);
            } else if (model.remove(hash) != null) {
                table.remove(hash);
            }
        }

        assertThat(disagreements).isZero();
    }
}
