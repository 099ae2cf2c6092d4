package dev.hawser.server.store.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class OriginLogTest {
    @Test
    void birthsInNoOrderDoNotMakeEachSearchDecodeMoreAndMoreBlocks() {
        var log = new OriginLog();
        long[] births =
                new Random(1).longs(1, 1L << 32).distinct().limit(100_000).toArray();
        for (long birth : births) {
            assertThat(log.find(birth)).isEmpty();
            log.add(new Verdict(Verdict.Kind.FENCED, birth, 0, 0));
        }

        assertThat(log.vainDecodings()).isLessThan(births.length);
        var unsearched = new OriginLog();
        Arrays.stream(births).forEach(birth -> unsearched.add(new Verdict(Verdict.Kind.FENCED, birth, 0, 0)));
        assertThat(log.heldBytes() - unsearched.heldBytes())
                .as("its sorted births")
                .isGreaterThan(4L * births.length);
        for (int i = 0; i < births.length; i += 97) {
            assertThat(log.find(births[i])).hasSize(1);
        }
    }
}
