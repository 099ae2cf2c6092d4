package dev.hawser.server.store.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import org.junit.jupiter.api.Test;

class AgesTest {
    @Test
    void fewMarksNeverMakeATimeSeemOlderThanItIsAndHardlyYounger() {
        var ages = new Ages();
        for (long now = 1; now <= 20_000; now++) {
            ages.advance(1, now);
        }
        var out = new ByteWriter();
        ages.write(out);
        var restored = new Ages();
        restored.load(new ByteReader(out.toArray()));

        assertThat(out.size()).isLessThan(16 << 10);
        for (long age = 0; age < 20_000; age += 7) {
            assertThat(restored.settledAgo(age)).isBetween(20_000 - age - 20, 20_000 - age);
        }
    }
}
