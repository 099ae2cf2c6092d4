package dev.hawser.server.store.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.commit.Acknowledgement.Births;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class BirthRangesTest {
    @Test
    void agreesWithASetOfBitsHoweverManyRangesItHas() {
        var random = new SplittableRandom(1);
        for (int run = 0; run < 30; run++) {
            var ranges = new BirthRanges();
            var births = new BitSet();
            for (int step = 0; step < 500; step++) {
                int from = random.nextInt(10 + 2 * step);
                int to = from + 1 + random.nextInt(random.nextInt(30) == 0 ? 60 : 2);
                ranges.add(from, to);
                births.set(from, to);
                if (random.nextInt(300) == 0) {
                    ranges.forgetBelow(to);
                    births.clear(0, births.previousClearBit(to) + 1);
                }
                List<Births> expected = rangesOf(births);
                assertThat(ranges.toList()).isEqualTo(expected);
                assertThat(ranges.count()).isEqualTo(expected.size());
                int birth = random.nextInt(10 + 2 * step);
                assertThat(ranges.endOfRangeAt(birth)).isEqualTo(births.nextClearBit(birth));
            }
        }
    }

    private static List<Births> rangesOf(BitSet births) {
        List<Births> ranges = new ArrayList<>();
        for (int from = births.nextSetBit(0); from >= 0; from = births.nextSetBit(births.nextClearBit(from))) {
            ranges.add(new Births(from, births.nextClearBit(from)));
        }
        return ranges;
    }
}
