package dev.hawser.server.shares;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.bytes.ByteWriter;
import java.util.BitSet;
import java.util.Random;
import org.junit.jupiter.api.Test;

class IdRangesTest {
    private static final int IDS = 40;

    @Test
    void sumsAndDifferencesAgreeWithThoseOfPlainSets() {
        var random = new Random(1);
        for (int round = 0; round < 500; round++) {
            BitSet first = drawn(random);
            BitSet second = drawn(random);
            var sum = (BitSet) first.clone();
            sum.or(second);
            var difference = (BitSet) first.clone();
            difference.andNot(second);

            assertHolds(rangesOf(first).plus(rangesOf(second)), sum);
            assertHolds(rangesOf(first).minus(rangesOf(second)), difference);
        }
    }

    private static void assertHolds(IdRanges ranges, BitSet ids) {
        int runs = 0;
        for (int id = 1; id <= IDS + 1; id++) {
            assertThat(ranges.contains(id)).isEqualTo(ids.get(id));
            runs += ids.get(id) && !ids.get(id - 1) ? 1 : 0;
        }
        assertThat(ranges.size()).isEqualTo(ids.cardinality());
        assertThat(ranges.rangeCount()).isEqualTo(runs);
        var out = new ByteWriter();
        ranges.write(out);
        assertThat(IdRanges.read(out.toSlice().reader())).isEqualTo(ranges);
    }

    private static BitSet drawn(Random random) {
        var ids = new BitSet();
        random.ints(random.nextInt(2 * IDS), 1, IDS + 1).forEach(ids::set);
        return ids;
    }

    private static IdRanges rangesOf(BitSet ids) {
        return ids.stream().mapToObj(IdRanges::of).reduce(IdRanges.NONE, IdRanges::plus);
    }
}
