package dev.hawser.bench.measure;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StoreCoresTest {
    @Test
    void storesAreEvenOnlyOnceTheNewOnesCountAndNoLaterSpanIsUneven() {
        var withoutTheNew = new StoreCores(0, 10, Map.of(1, 2.0), 1);
        var evenByChance = new StoreCores(10, 20, Map.of(1, 1.0, 2, 1.0), 1);
        var uneven = new StoreCores(20, 30, Map.of(1, 1.3, 2, 0.7), 1);
        var even = new StoreCores(30, 40, Map.of(1, 1.2, 2, 0.8), 1);

        assertThat(StoreCores.evenFromSecond(List.of(withoutTheNew, evenByChance), 0.25))
                .isEqualTo(10);
        assertThat(StoreCores.evenFromSecond(List.of(evenByChance, uneven, even), 0.25))
                .isEqualTo(30);
        assertThat(StoreCores.evenFromSecond(List.of(evenByChance, uneven), 0.25))
                .isInfinite();
    }
}
