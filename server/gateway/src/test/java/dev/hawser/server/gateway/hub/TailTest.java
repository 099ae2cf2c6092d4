package dev.hawser.server.gateway.hub;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TailTest {
    private final Tail tail = new Tail();

    @Test
    void entriesAreCutByTimeAndNeverBetweenEqualTimes() {
        append(10, 20, 20, 20, 30);
        assertThat(timesOf(tail.entries().after(10).through(20))).containsExactly(20, 20, 20);
        assertThat(timesOf(tail.entries().after(20))).containsExactly(30);
        assertThat(timesOf(tail.entries().through(9))).isEmpty();
        assertThat(timesOf(tail.entries().after(30))).isEmpty();
    }

    @Test
    void aHeadHoldsWholeEntriesAndAtLeastOne() {
        append(1, 2, 3);
        assertThat(timesOf(tail.entries().head(1))).containsExactly(1);
        assertThat(timesOf(tail.entries().head(2 * Long.BYTES))).containsExactly(1, 2);
        assertThat(timesOf(tail.entries().head(3 * Long.BYTES - 1))).containsExactly(1, 2);
    }

    @Test
    void entriesThatWereHandedOutAreNotDisturbedByWhatTheTailDoesLater() {
        append(1, 2, 3);
        Entries held = tail.entries();
        for (int time = 4; time < 10_000; time++) {
            append(time);
            if (time % 1_000 == 0) {
                tail.dropFirst(tail.entries().count() - 2);
            }
        }
        assertThat(timesOf(held)).containsExactly(1, 2, 3);
        assertThat(timesOf(tail.entries())).hasSize(1_001).startsWith(8_999).isSorted();
    }

    private void append(int... times) {
        for (int time : times) {
            tail.append(time, new ByteWriter().writeLong(time).toSlice());
        }
    }

    private static List<Integer> timesOf(Entries entries) {
        List<Integer> times = new ArrayList<>();
        for (ByteReader in = entries.encoded().reader(); in.hasMore(); ) {
            times.add((int) in.readLong());
        }
        return times;
    }
}
