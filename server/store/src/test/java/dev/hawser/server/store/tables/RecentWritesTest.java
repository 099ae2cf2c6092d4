package dev.hawser.server.store.tables;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RecentWritesTest {
    private static final long START = 1_800_000_000_000_000L;
    private static final long DAY_MICROS = 86_400_000_000L;

    private final RecentWrites recent = new RecentWrites();
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void noWriteIsMissedThoughTheTableGrowsAndWeeksPass() {
        Map<Integer, Long> written = new HashMap<>();
        int[] hashes = random.ints(300).toArray();
        long now = START;
        for (int write = 0; write < 50_000; write++) {
            now += write % 1_000 == 0 ? random.nextLong(8 * DAY_MICROS) : 1;
            int hash = hashes[random.nextInt(hashes.length)];
            long time = now - random.nextInt(5);
            recent.add(hash, time);
            recent.fitRate(now);
            written.merge(hash, time, Math::max);

            int asked = hashes[random.nextInt(hashes.length)];
            assertThat(recent.timeOf(asked)).isBetween(written.getOrDefault(asked, 0L), now);
        }
    }

    @Test
    void aSnapshotThatIsASecondOldSeldomNeedsACloserLookAtThePortsRate() {
        recent.addAll(START);
        long now = START;
        while (now < START + 4_000_000) {
            now += 7;
            recent.add(random.nextInt(), now);
            recent.fitRate(now);
        }
        long snapshot = now - 1_000_000;

        assertThat(random.ints(10_000)
                        .filter(hash -> recent.timeOf(hash) > snapshot)
                        .count())
                .isLessThan(400);
    }
}
