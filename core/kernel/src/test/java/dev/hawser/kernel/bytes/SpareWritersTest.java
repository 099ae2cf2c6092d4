package dev.hawser.kernel.bytes;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SpareWritersTest {
    private static final int LARGE_BYTES = 200_000;

    @Test
    void onlyTwoWritersStayLargeHoweverOftenTheyAreUsed() {
        var spare = new SpareWriters(8);
        for (int round = 0; round < 3; round++) {
            List<ByteWriter> writers = Stream.generate(spare::take).limit(5).toList();
            writers.forEach(writer -> spare.giveBack(writer.writeRaw(new byte[LARGE_BYTES])));

            assertThat(writers)
                    .allMatch(writer -> writer.size() == 0)
                    .filteredOn(writer -> writer.array().length >= LARGE_BYTES)
                    .hasSize(2);
        }
    }
}
